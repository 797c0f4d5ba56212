//! Turns SQL in PostgreSQL's dialect into plans and changes of the catalog.
//!
//! A query passes through `syntax` (the parser), `bind` (which makes a `rel`) and `optimize`. Planning a view reads
//! nothing but the statement and the catalog, so every gateway makes the same plan for it. `limits` bounds what any
//! statement can cost.

mod bind;
mod command;
mod define;
mod environment;
mod error;
mod explain;
mod limits;
mod live;
mod narrowing;
mod optimize;
mod rel;
mod row_write;
mod settings;
mod show_create;
mod statement;
mod syntax;
mod system;

use freshet_plan::{Catalog, Expr, PendingSwap, Reader, Relation, SearchPath, Type, ZoneName};

pub use bind::Recursions;
pub use command::*;
use define::Definer;
pub use define::infer::{ForeignTable, Question};
pub use define::json_policies::{check_policy, with_json_as_text};
pub use define::policy_indexes::PolicyIndexes;
pub use define::rewrite::Rewrite;
pub use define::swap::{Defined, abandon_swap, define_or_stage, define_request, swap, swap_request};
pub use define::{BEING_RESUMED, plan_anew};
pub use environment::{Environment, Evaluate};
pub use error::{Condition, Error, Result};
pub use explain::describe_operator;
pub use limits::STACK_BYTES;
use limits::on_large_stack;
pub use live::{LiveList, LiveSelect, bind_live, may_name_several, named_relation, unqualified_relation};
pub use narrowing::at_time;
pub use optimize::noting_passes;
pub use row_write::{RowWrite, RunKind};
pub use settings::{Assignment, Control, Settings, zone_name};
pub use show_create::enum_type;
pub use syntax::event_time::quote_asof;
pub use syntax::{CopyFormat, Directive, Subscribe, written_name_as_sql};
pub use system::key_name;

/// One statement, known to parse.
#[derive(Clone, Debug, PartialEq)]
pub struct Statement {
    sql: String,
    tag: &'static str,
    directive: Option<Box<Directive>>,
    control: Option<Control>,
    /// Whether the statement says `OR REPLACE`.
    replaces: bool,
    /// Whether it is a write with `RETURNING`.
    returns: bool,
    parameters: usize,
    time_zone: ZoneName,
    search_path: SearchPath,
}

impl Statement {
    /// The statement's text.
    pub fn sql(&self) -> &str {
        &self.sql
    }

    /// The statement as sent by a session in this time zone, which a view, a policy or a live query keeps. It is UTC unless
    /// this is called. Any other statement takes its zone from its [`Environment`].
    #[must_use]
    pub fn in_time_zone(self, time_zone: ZoneName) -> Self {
        Self { time_zone, ..self }
    }

    /// The statement as sent by a session with this `search_path`. Like the time zone, it is for DDL and live queries.
    #[must_use]
    pub fn with_search_path(self, search_path: SearchPath) -> Self {
        Self { search_path, ..self }
    }

    /// See [`Statement::in_time_zone`].
    pub fn time_zone(&self) -> &ZoneName {
        &self.time_zone
    }

    /// PostgreSQL's command tag without counts: `SELECT`, `INSERT`, `CREATE TABLE`, `BEGIN`.
    pub fn tag(&self) -> &'static str {
        self.tag
    }

    /// The statement as a [`Directive`], if it is one. A directive is not planned, but carried out by the connection
    /// that received it.
    pub fn directive(&self) -> Option<&Directive> {
        self.directive.as_deref()
    }

    /// The statement as a [`Control`], if it only concerns the session. [`Settings::apply`] carries those out.
    pub fn control(&self) -> Option<&Control> {
        self.control.as_ref()
    }

    /// The highest `n` of its `$n`.
    pub fn parameters(&self) -> usize {
        self.parameters
    }

    /// Fails if one of so many values has no parameter, as when a program has left out its `WHERE id = $2`.
    pub fn check_takes(&self, values: usize) -> Result<()> {
        let message = format_args!("{values} parameters were given, but the statement has {}", self.parameters);
        Condition::INVALID_PARAMETER.unless(values <= self.parameters, message)
    }

    /// Whether the statement is a query or a write.
    pub fn touches_rows(&self) -> bool {
        matches!(self.tag, "SELECT" | "INSERT" | "UPDATE" | "DELETE")
    }

    /// Whether the statement changes the catalog.
    pub fn is_ddl(&self) -> bool {
        ["CREATE", "ALTER", "DROP", "TRUNCATE", "COMMENT", "GRANT", "REVOKE", "IMPORT"]
            .iter()
            .any(|verb| self.tag.starts_with(verb))
    }

    /// Whether the statement is a `RESUME`, whose effect [`define`] does not show.
    pub fn resumes(&self) -> bool {
        self.tag.starts_with("ALTER")
            && on_large_stack(|| matches!(syntax::parse_statement(&self.sql), Ok(syntax::Syntax::Resume(..))))
    }

    /// Whether the statement is a write that gives rows.
    pub fn has_returning(&self) -> bool {
        self.returns
    }

    /// Whether the statement is an `ALTER TABLE` that may have a [`Rewrite`].
    pub fn may_rewrite(&self) -> bool {
        let may_rewrite = || {
            matches!(syntax::parse_statement(&self.sql), Ok(syntax::Syntax::Alter(alter))
                if alter.actions.iter().any(syntax::Action::may_rewrite))
        };
        self.tag == "ALTER TABLE" && on_large_stack(may_rewrite)
    }

    /// What the caller must do with a table's rows, in the transaction in which it applies the statement to this catalog.
    pub fn rewrite(&self, catalog: &Catalog) -> Result<Option<Rewrite>> {
        Definer::new(&mut catalog.clone()).rewrite_for(self)
    }

    /// Whether the statement is DDL that leaves all existing tables and views as they are.
    pub fn only_creates(&self) -> bool {
        self.tag.starts_with("CREATE") && !self.replaces
    }

    /// Every word in it that could be a name, spelled as the catalog would have it. Keywords are among them.
    pub fn words(&self) -> Vec<String> {
        syntax::words(&self.sql)
    }
}

/// Splits a script into its statements.
pub fn parse(sql: &str) -> Result<Vec<Statement>> {
    on_large_stack(|| syntax::split(sql))
}

/// Parses the statements that the catalog has stored for a request, and gives each its session's settings back.
fn parse_stored(pending: &PendingSwap) -> Result<Vec<Statement>> {
    let mut parsed = Vec::new();
    for (position, sql) in pending.statements.iter().enumerate() {
        parsed.extend(parse(sql)?.into_iter().map(|statement| Statement {
            time_zone: pending.time_zones.get(position).cloned().unwrap_or_default(),
            search_path: pending.search_paths.get(position).cloned().unwrap_or_default(),
            ..statement
        }));
    }
    Ok(parsed)
}

/// The name in the catalog of the relation that a [`Directive`] names. It may be [cut](Catalog::whole_name).
pub fn resolve_name(catalog: &Catalog, path: &SearchPath, written: &str) -> Result<String> {
    syntax::Names { catalog, path, find: &|name| catalog.find(name) }.existing(written)
}

/// Applies DDL statements in order, and returns whether anything changed. It leaves the catalog's `graph`, `build` and
/// `epochs` alone. The caller must first set `catalog.version` to the new version, and must discard the catalog after
/// an error.
///
/// A replaced view is removed at once. A running cluster uses [`define_request`] instead, which keeps it until its
/// successor is ready. Nothing counts as stopped, so `RESUME` does nothing.
pub fn define(catalog: &mut Catalog, statements: &[Statement]) -> Result<bool> {
    Definer::new(catalog).apply_all(statements)
}

/// The condition that a row must pass for this reader to see it, or `None` if the relation has no row security. It refers to
/// the relation's columns by position. The caller must treat an error in evaluating it as false, since the error could
/// reveal a hidden row.
pub fn row_filter(catalog: &Catalog, relation: Relation, reader: Reader) -> Option<Expr> {
    let policies = catalog.policies.get(&relation).into_iter().flat_map(|policies| policies.values());
    catalog.is_protected(relation).then(|| on_large_stack(|| bind::any_policy(catalog, relation, policies, reader)))
}

/// The subqueries whose values [`row_filter`] needs in [`Reader::members`]. It is quick if there are none.
pub fn policy_subqueries(catalog: &Catalog, relation: Relation, reader: Reader) -> Vec<LiveSelect> {
    let has_any = catalog.policies.get(&relation).is_some_and(|policies| policies.values().any(|it| it.has_subquery));
    let bind = || on_large_stack(|| bind::policy_subqueries(catalog, relation, reader));
    if has_any && catalog.is_protected(relation) { bind() } else { Vec::new() }
}

/// [`Environment::bind`], in a new session.
pub fn bind(catalog: &Catalog, statement: &Statement, parameters: &[Parameter]) -> Result<Command> {
    Environment::default().bind(catalog, statement, parameters)
}

/// [`Environment::describe`], in a new session.
pub fn describe(catalog: &Catalog, statement: &Statement, declared: &[Option<Type>]) -> Result<Description> {
    Environment::default().describe(catalog, statement, declared)
}
