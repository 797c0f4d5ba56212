//! Scenarios with thousands of rows and groups, on clusters of up to 64 members.
//!
//! Many paths of the operators are taken only at such sizes: rankings are pruned, sums outgrow their packed widths, the
//! blocks of a DISTINCT fill pages, facts are stored in pages, filters sort their rows, and workers pool their batches.

use freshet_protocol::work::Operation::{Delete, Insert};
use rand::prelude::*;

use crate::queries::scenario::{Kind, Scenario, Step, Table, View};

/// `entry` and `event` have the facts, with and without a key. Their `c3` and `c10` refer to `kind` and `place`.
const TABLES: [&str; 4] = ["entry", "event", "kind", "place"];
const ENTRY: usize = 0;
const EVENT: usize = 1;
const KIND: usize = 2;
/// `c1` has many values. `c4` and `c6` have values of every magnitude.
const TYPES: [&str; 11] =
    ["int", "int", "timestamp", "int", "bigint", "text", "numeric(24,2)", "float8", "time", "boolean", "int"];
const DIMENSION_KEYS: u32 = 6;
/// So many views that differ only in a threshold are enough for their rows to be added up once for all.
const FAMILY_VIEWS: u32 = 34;
const MEMBERS: [usize; 8] = [1, 1, 2, 2, 3, 9, 17, 64];

/// In these, `#` stands for a small number, and `%` for a list of more constants than a bitmap index takes.
const GROUPS: [&str; 13] = [
    "f.c1",
    "f.c1",
    "f.c1",
    "f.c1 / 8, f.c9",
    "f.c5",
    "f.c2",
    "f.c3",
    "k.c5, f.c1",
    "f.c7, f.c3",
    "k.c3, p.c3",
    "f.c9, f.c3 > 1, f.c10 > 1, f.c0 < 0",
    "f.c9, p.c9, k.c9, k.c5",
    "k.c5, f.c2, f.c5",
];
const CALLS: [&str; 35] = [
    "count(*)",
    "count(*)",
    "count(f.c4)",
    "sum(f.c3)",
    "sum(f.c3 - 3)",
    "sum(f.c4)",
    "sum(f.c4)",
    "sum(f.c6)",
    "sum(f.c7)",
    "sum(k.c1)",
    "round(avg(f.c3), 2)",
    "min(f.c4)",
    "max(f.c6)",
    "min(f.c7)",
    "max(f.c7)",
    "max(f.c2)",
    "min(f.c5)",
    "max(f.c8)",
    "max(p.c1)",
    "bool_and(f.c9)",
    "count(DISTINCT f.c1)",
    "count(DISTINCT f.c1 * 37)",
    "count(DISTINCT 'visit 10000' || f.c3::text)",
    "count(DISTINCT f.c4::text)",
    "count(DISTINCT f.c4)",
    "count(DISTINCT f.c5)",
    "count(DISTINCT f.c7)",
    "count(DISTINCT f.c9)",
    "sum(DISTINCT f.c6)",
    "sum(CASE WHEN f.c3 > # OR NOT f.c9 THEN 1 ELSE 0 END)",
    "sum(CASE WHEN f.c1 NOT IN (%) THEN 1 ELSE 0 END)",
    "100 / (count(*) - 1#)",
    // These fail for many groups at once, until a row of `kind` or `place` is edited.
    "100 / sum(k.c3)",
    "100 / max(p.c3)",
    "sum(100 / k.c3)",
];
/// How the calls begin that can fail after their rows have been aggregated.
const QUOTIENT: &str = "100 /";
const FILTERS: [&str; 16] = [
    "f.c3 > #",
    "f.c3 <> #",
    "f.c9",
    "f.c1 IN (%)",
    "f.c1 NOT IN (%)",
    "f.c1 BETWEEN #0 AND #00",
    "f.c5 < 'w#'",
    "f.c7 >= 0",
    "k.c3 <> #",
    "p.c9",
    "f.c2 + interval '#0 minutes' > now()::timestamp",
    "f.c2 + interval '#0 minutes' > (SELECT min(c2) FROM kind)",
    "f.c8 + interval '# hours' > (SELECT max(c8) FROM kind)",
    "f.c8 - interval '# hours' <= (SELECT c8 FROM place WHERE c0 = 1)",
    "f.c1 > (SELECT c0 + 10 / coalesce(c0 + 1, 0) FROM place WHERE c0 = #)",
    "f.c2::date = (SELECT max(c2)::date FROM place)",
];
const HAVINGS: [&str; 4] = ["count(*) > #", "sum(f.c4) < 0", "max(f.c3) <> #", "count(DISTINCT f.c3) = #"];
/// Tables that are joined without a key, and only compared with.
const BOUNDS: [&str; 4] = [
    "JOIN kind b ON f.c2 + interval '#0 minutes' > b.c2",
    "JOIN place b ON f.c2 > b.c2 - interval '#0 minutes' AND b.c0 < #",
    "JOIN place b ON f.c1 BETWEEN b.c1 AND b.c1 + #0",
    "JOIN kind b ON b.c3 = f.c3 AND f.c4 < b.c4",
];

pub(in crate::queries) fn scenario(seed: u64) -> Scenario {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let table = |(number, name): (usize, &&str)| {
        let kind = if number == EVENT { Kind::AppendOnly } else { Kind::Keyed(1) };
        Table { retention_minutes: None, name: (*name).to_owned(), types: TYPES.to_vec(), kind }
    };
    let sizes = Sizes { groups: pick(&[20, 300, 3000], rng), magnitude_bits: pick(&[6, 16, 33, 63], rng) };
    let shaking = pick(&[0.0, 0.3, 0.8], rng);
    // Views with the same facts and groups share their rankings.
    let shapes = [(); 3].map(|()| (TABLES[rng.random_range(0..2)], pick(&GROUPS, rng)));

    let (mut steps, mut minute, mut views) = (Vec::new(), 0, 0);
    for epoch in 0..rng.random_range(6..12) {
        steps.extend((0..rng.random_range(2..8)).map(|_| write(sizes, minute, rng)));
        if epoch == 0 || rng.random_bool(0.2) {
            let count = rng.random_range(if epoch == 0 { 8..30 } else { 1..4 });
            let view = |number| {
                let (facts, groups) = pick(&shapes, rng);
                View {
                    name: format!("v{number}"),
                    query: query(facts, groups, rng),
                    is_materialized: true,
                    zone: "UTC",
                }
            };
            steps.push(Step::Create((views..views + count).map(view).collect()));
            views += count;
        }
        if rng.random_bool(0.03) {
            let (facts, groups) = pick(&shapes, rng);
            let view = |(query, number)| View { name: format!("v{number}"), query, is_materialized: true, zone: "UTC" };
            steps.push(Step::Create(family(facts, groups, rng).zip(views..).map(view).collect()));
            views += FAMILY_VIEWS;
        }
        steps.extend(rng.random_bool(0.2).then(|| Step::Drop(format!("v{}", rng.random_range(0..views)))));
        steps.extend(rng.random_bool(0.1).then(|| Step::Replan(rng.random())));
        let minutes = rng.random_range(0..=8);
        minute += minutes as i64;
        steps.push(Step::Seal(minutes));
        steps.extend(rng.random_bool(shaking).then_some(Step::Shake));
        steps.extend(rng.random_bool(0.4).then_some(Step::Compare));
    }
    Scenario { seed, members: pick(&MEMBERS, rng), tables: TABLES.iter().enumerate().map(table).collect(), steps }
}

#[derive(Clone, Copy)]
struct Sizes {
    /// How many values `c1` has.
    groups: u32,
    /// The most bits that a value of `c4` has beside its sign.
    magnitude_bits: u32,
}

fn pick<T: Copy>(choices: &[T], rng: &mut SmallRng) -> T {
    *choices.choose(rng).expect("there are choices")
}

fn write(sizes: Sizes, minute: i64, rng: &mut SmallRng) -> Step {
    let table = rng.random_range(0..TABLES.len());
    let (keys, count) = match table {
        ENTRY | EVENT => (1500, pick(&[3, 40, 200, 1200], rng)),
        _ => (DIMENSION_KEYS, rng.random_range(1..=4)),
    };
    let operation = if table != EVENT && rng.random_bool(0.25) { Delete } else { Insert };
    // A run of keys, so that a large delete leaves few rows, and takes the leaders of most rankings with it.
    let first_key = rng.random_range(0..keys);
    let row = |number: u32| {
        let time = (24 * 60 + minute + rng.random_range(-40..=4)).max(0);
        let day = if time < 24 * 60 { "2026-12-31" } else { "2027-01-01" };
        let mut large = || rng.random::<i64>() >> (63 - rng.random_range(1..=sizes.magnitude_bits));
        let (integer, units) = (large(), large());
        let cells = [
            ((first_key + number) % keys).to_string(),
            (rng.random_range(0..sizes.groups) >> rng.random_range(0..3)).to_string(),
            // Programs often write the earliest time that there is to mean "never".
            if table == KIND && rng.random_bool(0.1) {
                "0001-01-01 00:00:00".to_owned()
            } else {
                format!("{day} {:02}:{:02}:00", time / 60 % 24, time % 60)
            },
            rng.random_range(0..=DIMENSION_KEYS).to_string(),
            integer.to_string(),
            format!("w{}", rng.random_range(0..sizes.groups)),
            format!("{units}.{}", pick(&["00", "25"], rng)),
            match rng.random_range(0..100) {
                0 => pick(&["NaN", "Infinity", "-Infinity"], rng).to_owned(),
                1..10 => pick(&["0", "-0"], rng).to_owned(),
                _ => (f64::from(rng.random_range(-20..20)) / 4.0).to_string(),
            },
            format!("{:02}:30:00", rng.random_range(0..24)),
            rng.random_bool(0.8).to_string(),
            (rng.random_range(0..=DIMENSION_KEYS) * rng.random_range(0..2)).to_string(),
        ];
        let cell = |(column, cell)| (column == 0 || operation == Insert && rng.random_bool(0.93)).then_some(cell);
        cells.into_iter().enumerate().map(cell).collect()
    };
    Step::Write { table, operation, rows: (0..count).map(row).collect() }
}

fn query(facts: &str, groups: &str, rng: &mut SmallRng) -> String {
    let mut columns: Vec<String> = (0..rng.random_range(0..4)).map(|_| call(rng)).collect();
    let (calls, groups) = (columns.len(), if !columns.is_empty() && rng.random_bool(0.1) { "" } else { groups });
    columns.extend(groups.split_terminator(", ").map(str::to_owned));
    let list: Vec<String> = columns.iter().enumerate().map(|(at, column)| format!("{column} AS c{at}")).collect();

    let mut rest = if rng.random_bool(0.1) { draw(&BOUNDS, rng) } else { String::new() };
    let filters: Vec<String> = (0..pick(&[0, 0, 1, 1, 2], rng)).map(|_| draw(&FILTERS, rng)).collect();
    if !filters.is_empty() {
        rest += &format!(" WHERE {}", filters.join(" AND "));
    }
    if !groups.is_empty() {
        rest += &format!(" GROUP BY {groups}");
        if rng.random_bool(0.2) {
            rest += &format!(" HAVING {}", draw(&HAVINGS, rng));
        }
        if rng.random_bool(0.8) {
            // SQL does not say for which rows a column is computed that they are not ordered by, so none of those may fail.
            let may_tie = calls > 0 && !columns[1..].iter().any(|column| column.starts_with(QUOTIENT));
            let (keys, limit) = if may_tie && rng.random_bool(0.15) {
                (1, "FETCH FIRST # ROWS WITH TIES")
            } else {
                (columns.len(), pick(&["LIMIT #", "LIMIT 1# OFFSET #"], rng))
            };
            let key = |at: usize| format!("{at} {}", pick(&["", "DESC", "DESC NULLS LAST", "NULLS FIRST"], rng));
            let order = (1..=keys).map(key).collect::<Vec<_>>().join(", ");
            rest += &format!(" ORDER BY {order} {}", draw(&[limit], rng));
        }
    }

    let (list, mut from) = (list.join(", "), format!("{facts} f"));
    for (alias, join) in [("k.", "JOIN kind k ON k.c0 = f.c3"), ("p.", "JOIN place p ON p.c0 = f.c10")] {
        if list.contains(alias) || rest.contains(alias) {
            from += &format!(" {} {join}", pick(&["INNER", "LEFT"], rng));
        }
    }
    format!("SELECT {list} FROM {from} {rest}")
}

/// Queries that differ only in a threshold.
fn family(facts: &str, groups: &str, rng: &mut SmallRng) -> impl Iterator<Item = String> + use<> {
    let groups = if rng.random_bool(0.7) { pick(&["f.c9", "f.c3"], rng) } else { groups };
    let query = query(facts, groups, rng);
    let (select, rest) = query.split_once(&format!(" FROM {facts} f")).expect("it has a FROM clause");
    let (select, rest, facts) = (select.to_owned(), rest.to_owned(), facts.to_owned());
    (0..FAMILY_VIEWS).map(move |least| format!("{select} FROM (SELECT * FROM {facts} WHERE c1 > {least}) f{rest}"))
}

fn call(rng: &mut SmallRng) -> String {
    let call = draw(&CALLS, rng);
    let takes_filter = !call.starts_with("round") && !call.starts_with(QUOTIENT);
    if takes_filter && rng.random_bool(0.2) {
        format!("{call} FILTER (WHERE {})", draw(&FILTERS[..10], rng))
    } else {
        call
    }
}

/// One of these templates, with its placeholders filled in.
fn draw(templates: &[&str], rng: &mut SmallRng) -> String {
    let template = pick(templates, rng);
    let fill = |char| match char {
        '#' => rng.random_range(1..=4).to_string(),
        '%' => (0..200).map(|_| rng.random_range(0..600).to_string()).collect::<Vec<_>>().join(", "),
        _ => String::from(char),
    };
    template.chars().map(fill).collect()
}
