//! The differential fuzzer of scalar functions: one call a seed, on values at the edges of their types.
//!
//! Both systems must give the same type and value, or fail with the same SQLSTATE. The values keep within the limits
//! that are documented to differ, such as 38 digits in a fixed scale, and the years 1 to 99,999.

use std::ops::Range;

use freshet_dataflow::OneShot;
use freshet_plan::{Catalog, Type};
use freshet_protocol::Timestamp;
use freshet_rows::value_at;
use freshet_sql::{Command, Environment, Parameter};
use rand::prelude::*;

use crate::campaign::{Campaign, Report, Tally, catch};
use crate::cells;
use crate::postgres::{Refusal, Server, Session};

/// Lines of `name: a ¦ b ¦ c`. Each `{name}` in an alternative stands for any alternative of that name. Braces
/// that are meant as such are written `⦃` and `⦄`.
const GRAMMAR: &str = include_str!("expressions.txt");
const ZONES: [&str; 3] = ["Europe/Oslo", "America/New_York", "Asia/Kolkata"];

pub(crate) fn query(rng: &mut SmallRng) -> String {
    format!("SELECT {}", expand("call", rng)).replace('⦃', "{").replace('⦄', "}")
}

fn expand(name: &str, rng: &mut SmallRng) -> String {
    let lines = GRAMMAR.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix(": "));
    let alternative = lines.flat_map(|line| line.split(" ¦ ")).choose(rng).unwrap_or_else(|| panic!("no rule {name}"));
    let piece =
        |(position, piece): (usize, &str)| if position % 2 == 0 { piece.to_owned() } else { expand(piece, rng) };
    alternative.split(['{', '}']).enumerate().map(piece).collect()
}

pub fn run(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_calls(campaign, server, |rng| Call { sql: query(rng), zone: "UTC", parameter: None })
}

/// The same calls as drivers send them: in a session with another time zone, and with a parameter in place of a literal.
pub fn run_in_sessions(campaign: &Campaign, server: &Server) -> anyhow::Result<Report> {
    run_calls(campaign, server, |rng| {
        let sql = if rng.random_bool(0.3) { format!("SELECT {}", expand("mixed", rng)) } else { query(rng) };
        let (sql, parameter) = match (rng.random_range(0..4), number(&sql, rng)) {
            (0 | 1, Some(number)) => (sql, Some(number)),
            // Many drivers send a number as a text of unknown type. After a minus it would be a malformed date.
            (2, Some(Range { start, end })) if !sql[start..end].contains('.') && !sql[..start].ends_with("- ") => {
                (format!("{}'{}'{}", &sql[..start], &sql[start..end], &sql[end..]), Some(start..end + 2))
            }
            _ => (sql.clone(), quoted_literal(&sql, rng)),
        };
        Call { zone: ZONES.choose(rng).expect("there are zones"), parameter, sql }
    })
}

/// One of the quoted literals that have no type written before them.
fn quoted_literal(sql: &str, rng: &mut SmallRng) -> Option<Range<usize>> {
    let quotes: Vec<usize> = sql.match_indices('\'').map(|(at, _)| at).collect();
    let is_bare = |literal: &Range<usize>| {
        !sql[..literal.start].trim_end().ends_with(|c: char| c.is_alphanumeric() || "')".contains(c))
            && !sql[literal.end..].starts_with('\'')
    };
    quotes.chunks_exact(2).map(|ends| ends[0]..ends[1] + 1).filter(is_bare).choose(rng)
}

/// One of the numbers in whose place a parameter can stand.
fn number(sql: &str, rng: &mut SmallRng) -> Option<Range<usize>> {
    let digits = |(at, _): (usize, &str)| {
        at + 1..at + 1 + sql[at + 1..].bytes().take_while(|byte| byte.is_ascii_digit() || *byte == b'.').count()
    };
    let is_operand = |number: &Range<usize>| {
        let (before, after) = (&sql[..number.start], &sql[number.end..]);
        !number.is_empty()
            && before.matches('\'').count() % 2 == 0
            && (after.is_empty() || after.starts_with([' ', ',', ')']))
            && !after.starts_with(") '")
            && freshet_sql::parse(&format!("{before}$1{after}")).is_ok()
    };
    sql.match_indices([' ', '(']).map(digits).filter(is_operand).choose(rng)
}

struct Call {
    sql: String,
    zone: &'static str,
    /// The literal that Freshet is given as a parameter, which must come to the same. A quoted one is of unknown type.
    parameter: Option<Range<usize>>,
}

/// Among the zones that come with PostgreSQL, as among ours, Oslo is a link to Berlin. Debian's server uses the system's
/// zones instead, which give Oslo a history of its own before 1970.
fn as_postgres_bundles_it(zone: &str) -> &str {
    if zone == "Europe/Oslo" { "Europe/Berlin" } else { zone }
}

fn run_calls(campaign: &Campaign, server: &Server, generate: fn(&mut SmallRng) -> Call) -> anyhow::Result<Report> {
    campaign.run(|| {
        let mut session = server.connect()?;
        Ok(move |seed, tally: &mut Tally| {
            let call = generate(&mut SmallRng::seed_from_u64(seed));
            session.query(&format!("SET timezone = '{}'", as_postgres_bundles_it(call.zone)))?;
            tally.add("calls with a parameter", call.parameter.is_some().into());
            let difference = catch(|| compare(&call, &mut session, tally)).unwrap_or_else(Some);
            let Call { sql, zone, parameter } = call;
            let parameter =
                parameter.map_or(String::new(), |literal| format!(", with {} as a parameter", &sql[literal]));
            Ok(difference.map(|difference| format!("{sql};\n-- in {zone}{parameter}: {difference}")))
        })
    })
}

fn compare(call: &Call, session: &mut Session, tally: &mut Tally) -> Option<String> {
    let outcome = match (ours(call), theirs(call, session)) {
        // An offset with seconds, as zones had before 1900, can't be read back.
        (Ok((_, Type::TimestampTz)), Ok((Some(value), _)))
            if call.zone != "UTC" && freshet_scalar::parse(&value, Type::TimestampTz).is_err() =>
        {
            "results beyond our limits"
        }
        (Ok((value, ty)), Ok((their_value, their_type))) => {
            let [a, b] = [&value, &their_value].map(|value| match value {
                Some(value) if ty != Type::Interval && !cells::short_name(ty).ends_with("numeric") => {
                    cells::canonical(value, ty)
                }
                _ => format!("{value:?}"),
            });
            if !cells::is_close(&a, &b, ty) || cells::short_name(ty) != their_type {
                return Some(format!("{value:?} of {ty:?}, not {their_value:?} of {their_type}"));
            }
            "equal values"
        }
        (Err(ours), Err(theirs)) if ours.sqlstate == theirs.sqlstate => "equal errors",
        (_, Err(theirs)) if theirs.sqlstate.starts_with("42") => "calls that PostgreSQL does not have",
        (Err(ours), Ok((Some(value), ty))) if is_beyond_our_limits(&ours, &value, &ty) => "results beyond our limits",
        // PostgreSQL 15 computes with the integer that stands for an infinity.
        (Err(_), Ok(_)) if call.sql.contains("age(") && call.sql.contains("infinity") => "results beyond our limits",
        // A constant zone is checked at once. PostgreSQL does not look at it for an infinite time.
        (Err(ours), Ok(_))
            if ours.message.starts_with("time zone")
                && ours.message.ends_with("not recognized")
                && call.sql.contains("infinity") =>
        {
            "zones refused at once"
        }
        (ours, theirs) => return Some(format!("{ours:?}, not {theirs:?}")),
    };
    tally.add(outcome, 1);
    None
}

/// A quoted literal has the effect of a parameter without a type, except before `BETWEEN`. That compares it twice, and a
/// literal takes a type for each comparison while a parameter keeps the first. So there, PostgreSQL gets the parameter too.
fn theirs(call: &Call, session: &mut Session) -> Result<(Option<String>, String), Refusal> {
    let mut sql = call.sql.clone();
    let is_compared_twice =
        |literal: &Range<usize>| sql[literal.start..].starts_with('\'') && sql[literal.end..].starts_with(" BETWEEN ");
    let Some(literal) = call.parameter.clone().filter(is_compared_twice) else {
        let ty = session.types(&sql)?.remove(0);
        return Ok((session.query(&sql)?.remove(0).remove(0), ty));
    };
    sql.replace_range(literal.clone(), "$1");
    let ty = session.types(&sql)?.remove(0);
    session.query(&format!("PREPARE twice AS {sql}"))?;
    let rows = session.query(&format!("EXECUTE twice({})", &call.sql[literal]));
    session.query("DEALLOCATE twice")?;
    Ok((rows?.remove(0).remove(0), ty))
}

fn is_beyond_our_limits(ours: &Refusal, value: &str, ty: &str) -> bool {
    let ty = match ty {
        "numeric" if ours.message == "numeric field overflow" => Type::Numeric { precision: 38, scale: 18 },
        "numeric" => Type::VarNumeric,
        "date" | "timestamp" | "timestamptz" => Type::TimestampTz,
        "interval" => Type::Interval,
        _ => return false,
    };
    !ours.sqlstate.starts_with("42") && freshet_scalar::parse(value, ty).is_err()
}

/// The value and the type that a query of one constant has here.
pub(crate) fn evaluate(sql: &str) -> Result<(Option<String>, Type), Refusal> {
    ours(&Call { sql: sql.to_owned(), zone: "UTC", parameter: None })
}

fn ours(call: &Call) -> Result<(Option<String>, Type), Refusal> {
    let refusal = |sqlstate: &str, message: String| Refusal { sqlstate: sqlstate.to_owned(), message };
    let (mut sql, environment) = (call.sql.clone(), Environment::default());
    environment.settings.borrow_mut().start_with("timezone", call.zone).expect("it is a zone");
    let parameters = Vec::from_iter(call.parameter.clone().map(|literal| {
        sql.replace_range(literal.clone(), "$1");
        match &call.sql[literal] {
            quoted if quoted.starts_with('\'') => Parameter::Unknown(Some(quoted[1..quoted.len() - 1].to_owned())),
            number => Parameter::Literal(number.to_owned()),
        }
    }));
    let command = freshet_sql::parse(&sql)
        .and_then(|statements| environment.bind(&Catalog::default(), &statements[0], &parameters));
    let Command::Select(select) = command.map_err(|error| refusal(error.condition.sqlstate, error.message))? else {
        unreachable!("it is a query")
    };
    let batches = OneShot::new(&select.plan, Timestamp(0)).finish();
    let batches = batches.map_err(|error| refusal(error.code.sqlstate(), error.to_string()))?;
    let ty = select.columns[0].ty;
    Ok((cells::printed(&[value_at(&batches[0].columns[0], 0)], &[ty]).remove(0), ty))
}
