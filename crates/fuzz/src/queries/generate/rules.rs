//! Scenarios for the rewrites that depend on what kind of table a query reads. Their views are in `rules.txt`.
//!
//! The tables `f`, `g` and `u` have integers `c0`, `c1` and `c3`, a time `c2` and a decimal `c4`. `f` is append-only, `u` is
//! keyed by `c0`, and `g` is of any kind. `d` and `e` are small, have only two integers, and seldom have a key. So are
//! `c0s` and `dim_c0`, whose first columns are named like their keys. Those values repeat all the same.

use freshet_protocol::work::Operation;
use rand::prelude::*;

use super::Class;
use crate::queries::scenario::{Kind, Scenario, Step, Table, View};

const SHAPES: &str = include_str!("rules.txt");
const CLASSES: [Class; 5] = [Class::Int, Class::Int, Class::Timestamp, Class::Int, Class::Decimal];

/// Each may use those that come after it.
const ABBREVIATIONS: [(&str, &str); 7] = [
    (
        "$time",
        "{now()::timestamp|(SELECT max(c2) FROM {u|g})|(SELECT c2 FROM u WHERE c0 = 1)} - interval '{0|2|7} min'",
    ),
    ("$number", "(SELECT {avg|min|max|count}({c1|c3|c4}) FROM {f|g|u})"),
    ("$op", "{<|<=|>|>=}"),
    ("$not", "{|NOT}"),
    ("$dir", "{|DESC|DESC|DESC NULLS LAST|NULLS FIRST}"),
    ("$pin", "{0|1|1|2|3}"),
    ("$facts", "{f|f|f|g}"),
];

pub(in crate::queries) fn scenario(seed: u64) -> Scenario {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let tables = tables(rng);
    let shapes: Vec<&str> = SHAPES.lines().filter(|line| !line.starts_with('#')).collect();
    // Some rewrites treat a key differently once it has dozens of rows.
    let facts_max = *[4, 12, 60].choose(rng).unwrap();
    let (mut steps, mut minute, mut views) = (Vec::new(), 0, 0);
    for epoch in 0..rng.random_range(8..16) {
        for (position, table) in tables.iter().enumerate() {
            let rows = rng.random_range(1..=[facts_max, 6, 6, 3, 3, 3, 3][position]);
            steps.extend(rng.random_bool(0.7).then(|| write(position, table, rows, minute, rng)));
        }
        if epoch == 0 || rng.random_bool(0.15) {
            let family = shapes.choose(rng).filter(|_| rng.random_bool(0.2));
            let view = |_| {
                let query = expand(family.or(shapes.choose(rng)).unwrap(), rng);
                views += 1;
                let query = format!("SELECT * FROM ({query}) q (c0, c1)");
                View { name: format!("v{views}"), query, is_materialized: true, zone: "UTC" }
            };
            steps.push(Step::Create((0..10).map(view).collect()));
        }
        steps.extend(rng.random_bool(0.2).then(|| Step::Drop(format!("v{}", rng.random_range(1..=views)))));
        steps.extend(rng.random_bool(0.1).then(|| Step::Replan(rng.random())));
        let minutes = rng.random_range(0..=5);
        minute += minutes as i64;
        steps.push(Step::Seal(minutes));
        steps.extend(rng.random_bool(0.2).then_some(Step::Shake));
        steps.extend(rng.random_bool(0.6).then_some(Step::Compare));
    }
    Scenario { seed, members: rng.random_range(1..=4), tables, steps }
}

fn tables(rng: &mut SmallRng) -> Vec<Table> {
    let any = *[Kind::AppendOnly, Kind::Watermarked(8), Kind::Keyed(2)].choose(rng).unwrap();
    let [d, e] = [(); 2].map(|()| if rng.random_bool(0.2) { Kind::Keyed(1) } else { Kind::AppendOnly });
    let types = ["int", "int", "timestamp", "int", *["numeric(12,2)", "numeric(8,3)"].choose(rng).unwrap()];
    let table = |(name, kind, width): (&str, Kind, usize)| Table {
        name: name.to_owned(),
        types: types[..width].to_vec(),
        kind,
        retention_minutes: None,
    };
    [
        ("f", Kind::AppendOnly, 5),
        ("g", any, 5),
        ("u", Kind::Keyed(1), 5),
        ("d", d, 2),
        ("e", e, 2),
        ("c0s", d, 2),
        ("dim_c0", e, 2),
    ]
    .map(table)
    .into()
}

fn write(position: usize, table: &Table, rows: usize, minute: i64, rng: &mut SmallRng) -> Step {
    let key = if let Kind::Keyed(columns) = table.kind { columns } else { 0 };
    let operation = if key > 0 && rng.random_bool(0.2) { Operation::Delete } else { Operation::Insert };
    let mut cell = |column: usize| match CLASSES[column] {
        _ if column == 0 && position == 0 && rng.random_bool(0.3) => Some("1".to_owned()),
        _ if column >= key && (operation == Operation::Delete || rng.random_bool(0.12)) => None,
        Class::Timestamp if !matches!(table.kind, Kind::Watermarked(_)) && rng.random_bool(0.02) => {
            ["infinity", "-infinity"].choose(rng).map(ToString::to_string)
        }
        class => Some(class.value(minute, rng)),
    };
    let rows = (0..rows).map(|_| (0..table.types.len()).map(&mut cell).collect()).collect();
    Step::Write { table: position, operation, rows }
}

/// Replaces each `{a|b}` with one of its alternatives, from the inside out.
fn expand(shape: &str, rng: &mut SmallRng) -> String {
    let mut sql = ABBREVIATIONS.iter().fold(shape.to_owned(), |sql, (short, long)| sql.replace(short, long));
    while let Some(start) = sql.rfind('{') {
        let end = start + sql[start..].find('}').expect("braces come in pairs");
        let chosen = sql[start + 1..end].split('|').choose(rng).unwrap().to_owned();
        sql.replace_range(start..=end, &chosen);
    }
    sql
}
