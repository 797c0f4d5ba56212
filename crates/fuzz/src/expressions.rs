//! The differential fuzzer of scalar functions: one call a seed, on values at the edges of their types.
//!
//! Both systems must give the same type and value, or fail with the same SQLSTATE. The values keep within the limits
//! that are documented to differ, such as 38 digits, and the years 1 to 99,999.

use freshet_dataflow::OneShot;
use freshet_plan::{Catalog, Type};
use freshet_protocol::Timestamp;
use freshet_rows::value_at;
use freshet_sql::Command;
use rand::prelude::*;

use crate::campaign::{Campaign, Report, Tally, catch};
use crate::cells;
use crate::postgres::{Refusal, Server, Session};

/// Lines of `name: a ¦ b ¦ c`. Each `{name}` in an alternative stands for any alternative of that name. Braces
/// that are meant as such are written `⦃` and `⦄`.
const GRAMMAR: &str = include_str!("expressions.txt");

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
    campaign.run(|| {
        let mut session = server.connect()?;
        Ok(move |seed, tally: &mut Tally| {
            let sql = query(&mut SmallRng::seed_from_u64(seed));
            let difference = catch(|| compare(&sql, &mut session, tally)).unwrap_or_else(Some);
            Ok(difference.map(|difference| format!("{sql};\n-- {difference}")))
        })
    })
}

fn compare(sql: &str, session: &mut Session, tally: &mut Tally) -> Option<String> {
    let theirs =
        session.types(sql).and_then(|mut types| Ok((session.query(sql)?.remove(0).remove(0), types.remove(0))));
    let outcome = match (ours(sql), theirs) {
        (Ok((value, ty)), Ok((their_value, their_type))) => {
            let [a, b] = [&value, &their_value].map(|value| match value {
                Some(value) if ty != Type::Interval => cells::canonical(value, ty),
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
        (ours, theirs) => return Some(format!("{ours:?}, not {theirs:?}")),
    };
    tally.add(outcome, 1);
    None
}

fn is_beyond_our_limits(ours: &Refusal, value: &str, ty: &str) -> bool {
    let ty = match ty {
        "numeric" => freshet_scalar::QUOTIENT,
        "date" | "timestamp" | "timestamptz" => Type::TimestampTz,
        "interval" => Type::Interval,
        _ => return false,
    };
    !ours.sqlstate.starts_with("42") && freshet_scalar::parse(value, ty).is_err()
}

fn ours(sql: &str) -> Result<(Option<String>, Type), Refusal> {
    let refusal = |sqlstate: &str, message: String| Refusal { sqlstate: sqlstate.to_owned(), message };
    let command =
        freshet_sql::parse(sql).and_then(|statements| freshet_sql::bind(&Catalog::default(), &statements[0], &[]));
    let Command::Select(select) = command.map_err(|error| refusal(error.condition.sqlstate, error.message))? else {
        unreachable!("it is a query")
    };
    let batches = OneShot::new(&select.plan, Timestamp(0)).finish();
    let batches = batches.map_err(|error| refusal(error.code.sqlstate(), error.to_string()))?;
    let ty = select.columns[0].ty;
    Ok((cells::printed(&[value_at(&batches[0].columns[0], 0)], &[ty]).remove(0), ty))
}
