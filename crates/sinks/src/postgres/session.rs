//! The settings of a sink's session.
//!
//! The sink's own queries need texts that never vary, and names that nobody can shadow. The user's defaults, rules and
//! triggers need the settings that any other writer would have. So every statement that may run those is [`as_any_writer`].

/// A commit must be durable before the backlog is deleted, and a frozen gateway must not hold its locks for long. The
/// staging tables have no statistics, so the planner is kept from scanning a large table for a few keys.
const ALWAYS: &str = "SET extra_float_digits = 3; SET statement_timeout = 0; SET idle_in_transaction_session_timeout = '20s'; \
    SET lock_timeout = '30s'; SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_seqscan = off; SET jit = off; \
    SET default_transaction_isolation = 'read committed'; SET client_min_messages = error; \
    SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off'";
const OF_TEXTS: [(&str, &str); 4] =
    [("DateStyle", "ISO"), ("IntervalStyle", "postgres"), ("TimeZone", "UTC"), ("bytea_output", "hex")];
const OF_NAMES_AND_ROWS: [(&str, &str); 2] = [("search_path", "pg_catalog"), ("row_security", "off")];

/// It gives a value's text as the sink's own queries have it, whatever the settings are.
pub const TEXT_FUNCTION: &str = "pg_temp.freshet_text";

fn set_all(statement: impl Fn(&str, &str) -> String) -> String {
    OF_TEXTS.iter().chain(&OF_NAMES_AND_ROWS).map(|(name, value)| statement(name, value)).collect()
}

/// A connection's first statements.
pub fn opening() -> String {
    set_all(|name, value| format!("SET {name} = '{value}';")) + ALWAYS
}

pub fn create_text_function() -> String {
    let settings = String::from_iter(OF_TEXTS.map(|(name, value)| format!(" SET {name} = '{value}'")));
    format!(
        "CREATE OR REPLACE FUNCTION {TEXT_FUNCTION}(anyelement) RETURNS text LANGUAGE sql STABLE STRICT{settings} AS 'SELECT $1::text'"
    )
}

/// For statements within a transaction, or its `COMMIT`. They must qualify each function and operator whose arguments have
/// not exactly its types, since a better match in the user's path would be taken for it.
pub fn as_any_writer(statements: &str) -> String {
    let reset = set_all(|name, _| format!("SET LOCAL {name} TO DEFAULT;"));
    format!("{reset}{statements};{}", set_all(|name, value| format!("SET LOCAL {name} = '{value}';")))
}
