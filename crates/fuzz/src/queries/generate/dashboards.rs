//! Scenarios like a BI tool's dashboards: many aggregates over one snowflake schema, with dimensions that are edited all the
//! time, sliding windows, and replans. Views in the general scenarios seldom have enough in common to share a star join.

use std::fmt::Write;

use rand::prelude::*;

use crate::queries::scenario::{Kind, Scenario, Step, Table, View};

/// Each table's name, how many values its key `c0` has, and the tables that its columns `c3` and `c4` refer to.
///
/// All have an integer in `c1`, a time in `c2`, a word in `c5`, a numeric in `c6`, a float in `c7`, and in `c8` a text
/// that is nearly always a number. An interval, a `jsonb` and an array follow.
const TABLES: [(&str, u32, [Option<usize>; 2]); 9] = [
    ("region", 3, [None, None]),
    ("site", 6, [Some(0), None]),
    ("owner", 8, [Some(1), Some(0)]),
    ("job", 30, [Some(2), Some(1)]),
    ("visit", 0, [Some(3), Some(1)]),
    ("charge", 0, [Some(3), Some(2)]),
    ("clock", 1, [None, None]),
    ("rate", 6, [None, None]),
    ("term", 6, [Some(0), None]),
];
/// The tables whose key is no integer, each with the column of any table that has such values.
const ODD_KEYS: [(usize, usize); 2] = [(7, 7), (8, 9)];
const FACTS: [usize; 4] = [3, 4, 4, 5];
const CLOCK: usize = 6;
const TYPES: [&str; 12] =
    ["int", "int", "timestamp", "int", "int", "text", "numeric(8,2)", "float8", "text", "interval", "jsonb", "int[]"];
/// Each of these has values that are equal but print differently.
const FLOATS: [&str; 6] = ["0", "-0", "1.5", "2.5", "3.5", "NaN"];
const INTERVALS: [&str; 6] = ["1 day", "24 hours", "1 mon", "30 days", "5 minutes", "-1 day"];
const DOCUMENTS: [&str; 6] = [r#"{"a": 1}"#, r#"{"a": 1.0}"#, r#"{"a": 2}"#, r#"{"b": 1}"#, "[]", "null"];

/// In these, `@` stands for a table's alias, and `#` for a small number.
const GROUPS: [&str; 14] = [
    "@.c1",
    "@.c5",
    "@.c1 > #",
    "coalesce(@.c5, 'none')",
    "@.c0",
    "date_trunc('hour', @.c2)",
    "@.c6",
    "@.c7",
    "upper(@.c5)",
    "@.c7::text",
    "@.c9",
    "@.c9::text",
    "@.c10 ->> 'a'",
    "@.c11",
];
const FILTERS: [&str; 12] = [
    "@.c1 > #",
    "@.c1 <> #",
    "@.c5 = 'w#'",
    "@.c5 IN ('w1', 'w#')",
    "@.c5 IS NULL",
    "@.c6 < #.5",
    "@.c7 >= #",
    "coalesce(@.c1, 0) < #",
    "(@.c1 = # OR f.c1 = #)",
    "@.c9 >= interval '1 day'",
    "@.c10 ? 'a'",
    "# = ANY (@.c11)",
];
const CALLS: [&str; 19] = [
    "count(*)",
    "count(*)",
    "count(@.c1)",
    "sum(@.c1)",
    "sum(@.c6)",
    "sum(@.c7)",
    "sum(@.c6 * f.c1)",
    "round(avg(@.c1), 2)",
    "round(avg(@.c6), 2)",
    "min(@.c1)",
    "max(@.c2)",
    "max(@.c5)",
    "max(@.c7::text)",
    "min(@.c9::text)",
    "count(DISTINCT @.c10)",
    "count(DISTINCT @.c3)",
    "sum(DISTINCT @.c1)",
    "bool_or(@.c1 > #)",
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY @.c1)",
];
const WINDOWS: [&str; 22] = [
    "f.c2 > now()::timestamp - interval '#0 minutes'",
    "f.c2 >= now()::timestamp - interval '1# minutes'",
    "f.c2 < now()::timestamp - interval '# minutes'",
    "f.c2 BETWEEN now()::timestamp - interval '2# minutes' AND now()::timestamp - interval '# minutes'",
    "f.c2 > (SELECT c2 FROM clock) - interval '1# minutes'",
    "f.c2 <= (SELECT c2 FROM clock WHERE c0 = 0)",
    "f.c2 > (SELECT max(c2) FROM visit) - interval '1# minutes'",
    "f.c1 > (SELECT min(c1) FROM site WHERE c5 = 'w#')",
    "f.c7 >= (SELECT c7 FROM clock)",
    "f.c9 <= (SELECT c9 FROM clock)",
    "f.c6 > (SELECT c1 FROM clock)",
    "f.c1 < (SELECT c6 * 1.5 FROM clock)",
    "f.c5 >= (SELECT c5 FROM clock)",
    "f.c2::date >= (now() - interval '#0 minutes')::date",
    "f.c2 + interval '1# minutes' > now()::timestamp",
    "f.c2 - interval '# minutes' <= (SELECT c2 FROM clock)",
    "f.c2 > (SELECT c2 - interval '1# minutes' FROM clock)",
    "f.c2::date = (now() - interval '#0 minutes')::date",
    "date_trunc('hour', f.c2) = date_trunc('hour', now()::timestamp)",
    "f.c2 = (SELECT c2 FROM clock)",
    "f.c2 + f.c1 * interval '1 minute' > now()::timestamp",
    "f.c1 + f.c3 > (SELECT c1 FROM clock)",
];
const JOINED_WINDOWS: [&str; 5] = [
    "@.c2 > k.c2 - interval '1# minutes'",
    "f.c2 BETWEEN k.c2 - interval '1# minutes' AND k.c2",
    "f.c1 <= k.c1 AND k.c5 <> 'w#'",
    "(f.c7 > k.c7 OR f.c5 = k.c5)",
    "f.c3 = k.c3 AND f.c6 < k.c6",
];
/// Views that others read in place of a table, with the same columns.
const BLOCKS: [(&str, usize, &str); 2] = [
    ("open_job", 3, "SELECT * FROM job WHERE c1 < 4"),
    (
        "site_in_region",
        1,
        "SELECT s.c0, s.c1, s.c2, s.c3, s.c4, r.c5, s.c6, r.c7, s.c8, r.c9, s.c10, r.c11 \
         FROM site s LEFT JOIN region r ON r.c0 = s.c3",
    ),
];

pub(in crate::queries) fn scenario(seed: u64) -> Scenario {
    let mut rng = SmallRng::seed_from_u64(seed);
    let table = |number: usize| {
        let ((name, keys, _), mut types) = (TABLES[number], TYPES.to_vec());
        types[0] = TYPES[key_like(number)];
        Table {
            retention_minutes: None,
            name: name.to_owned(),
            types,
            kind: if keys == 0 { Kind::AppendOnly } else { Kind::Keyed(1) },
        }
    };
    // A key becomes hot only after some hundreds of its facts, and is salted only some epochs later.
    let (bulk, epochs) = if rng.random_bool(0.1) { (1500, 20) } else { (12, rng.random_range(6..16)) };
    // With only windows over `now()`, the stars may drop old facts.
    let windows = if rng.random_bool(0.15) { (1.0, &WINDOWS[..2]) } else { (0.3, &WINDOWS[..]) };
    // With this many views of one table, some readers of its star share a bit.
    let is_crowded = bulk < 100 && rng.random_bool(0.04);
    let facts = if is_crowded { &FACTS[..1] } else { &FACTS[..] };
    let facts = if is_crowded && rng.random() { &FACTS[1..2] } else { facts };
    // Many facts would have too many partners in a join with other facts.
    let second_facts = if bulk < 100 { *[0.0, 0.1, 0.8].choose(&mut rng).expect("there are choices") } else { 0.0 };
    let shaking = *[0.0, 0.2, 0.7].choose(&mut rng).expect("there are choices");
    let view = |name: String, query: String| View { name, query, is_materialized: true, zone: "UTC" };

    let mut steps = vec![Step::Create(BLOCKS.map(|(name, _, query)| view(name.to_owned(), query.to_owned())).to_vec())];
    let (mut minute, mut views) = (0, 0);
    for epoch in 0..epochs {
        for _ in 0..rng.random_range(3..16) {
            steps.push(write(rng.random_range(0..TABLES.len()), bulk, minute, &mut rng));
        }
        if epoch == 0 || rng.random_bool(0.2) {
            let count = match epoch {
                0 if is_crowded => 250,
                0 => rng.random_range(8..40),
                _ => rng.random_range(1..6),
            };
            let created = (views..views + count)
                .map(|number| view(format!("v{number}"), query(facts, windows, second_facts, &mut rng)));
            steps.push(Step::Create(created.collect()));
            views += count;
            steps.extend(rankings(seed, epoch).map(Step::Create));
        }
        steps.extend(rng.random_bool(0.3).then(|| Step::Drop(format!("v{}", rng.random_range(0..views)))));
        steps.extend(rng.random_bool(0.2).then(|| Step::Replan(rng.random())));
        let minutes = rng.random_range(0..=8);
        minute += minutes as i64;
        steps.push(Step::Seal(minutes));
        steps.extend(rng.random_bool(0.3).then_some(Step::CancelReplan));
        steps.extend(rng.random_bool(shaking).then_some(Step::Shake));
        steps.extend(rng.random_bool(0.4).then_some(Step::Compare));
    }
    Scenario { seed, members: rng.random_range(1..=4), tables: (0..TABLES.len()).map(table).collect(), steps }
}

/// Now and then, some rankings of the same many groups, so that they are shared and most of their groups are pruned.
/// They draw from a generator of their own, which leaves the rest of the seed's scenario as it is without them.
fn rankings(seed: u64, epoch: u32) -> Option<Vec<View>> {
    const KEYS: [&str; 3] = ["f.c2", "f.c2, f.c1", "f.c3, f.c4, d.c5"];
    const SCORES: [&str; 8] = [
        "count(*)",
        "sum(f.c6)",
        "sum(d.c1)",
        "max(f.c1 + d.c1)",
        "min(d.c5)",
        "count(*) FILTER (WHERE d.c1 > #)",
        "sum(CASE WHEN f.c1 > # OR d.c5 = 'w#' THEN 1 ELSE 0 END)",
        "round(avg(CASE WHEN d.c6 < #.5 THEN 1 ELSE 0 END), 2)",
    ];
    let rng = &mut SmallRng::seed_from_u64(!seed);
    let (has_rankings, fact) = (rng.random_bool(0.3), TABLES[FACTS[rng.random_range(0..FACTS.len())]]);
    let key = *KEYS.choose(rng).expect("there are keys");
    let rng = &mut SmallRng::seed_from_u64(rng.random::<u64>() ^ u64::from(epoch));
    let draw = |templates: &[&str], rng: &mut SmallRng| {
        let text = templates.choose(rng).expect("there are templates").replace('@', ["f", "d"][rng.random_range(0..2)]);
        text.replace('#', &rng.random_range(1..=4).to_string())
    };
    let ranking = |number| {
        let (score, other, filter) = (draw(&SCORES, rng), draw(&SCORES, rng), draw(&FILTERS[..2], rng));
        let direction = draw(&["", "DESC", "DESC NULLS LAST"], rng);
        let having = draw(&["", "", "HAVING count(*) > 1", "HAVING max(@.c1) <> #"], rng);
        let (facts, dimension) = (fact.0, TABLES[fact.2[0].expect("facts have a dimension")].0);
        let columns = key.split(", ").enumerate().map(|(at, column)| format!("{column} AS g{at}")).collect::<Vec<_>>();
        let query = format!(
            "SELECT {score} AS score, {other} AS other, {} FROM {facts} f LEFT JOIN {dimension} d ON d.c0 = f.c3 \
             WHERE {filter} GROUP BY {key} {having} ORDER BY score {direction}, {key} LIMIT {}",
            columns.join(", "),
            rng.random_range(1..3)
        );
        View { name: format!("r{epoch}_{number}"), query, is_materialized: true, zone: "UTC" }
    };
    has_rankings.then(|| (0..3).map(ranking).collect())
}

/// The column that a table's key has its type and values from.
fn key_like(table: usize) -> usize {
    ODD_KEYS.iter().find(|(odd, _)| *odd == table).map_or(0, |(_, column)| *column)
}

fn write(table: usize, bulk: usize, minute: i64, rng: &mut SmallRng) -> Step {
    use freshet_protocol::work::Operation::{Delete, Insert};
    let (_, keys, parents) = TABLES[table];
    let operation = if keys > 0 && rng.random_bool(0.1) { Delete } else { Insert };
    let count = rng.random_range(1..=if keys == 0 { bulk } else { keys.div_ceil(2) as usize });
    let mut row = || {
        // With two rows the clock would fail its readers, for rows that depend on the order in which PostgreSQL joins.
        let key = if table == CLOCK { 0 } else { rng.random_range(0..keys.max(3)) };
        // Half of all references are to one key, and some to none.
        let mut reference =
            |parent: Option<usize>| rng.random_range(0..=parent.map_or(3, |at| TABLES[at].1)) * rng.random_range(0..2);
        let references = parents.map(&mut reference);
        let time = (24 * 60 + minute + rng.random_range(-20..=4)).max(0);
        // Most edits of a dimension leave most of its columns as they were.
        let mut value = |column: u32| {
            if keys > 0 && rng.random_bool(0.7) { (key * 7 + column) % 5 } else { rng.random_range(0..6) }
        };
        let cells = [
            match TYPES[key_like(table)] {
                "float8" => FLOATS[key as usize].to_owned(),
                "interval" => INTERVALS[key as usize].to_owned(),
                _ => key.to_string(),
            },
            value(1).to_string(),
            format!(
                "{} {:02}:{:02}:00",
                if time < 24 * 60 { "2026-12-31" } else { "2027-01-01" },
                time / 60 % 24,
                time % 60
            ),
            references[0].to_string(),
            references[1].to_string(),
            format!("w{}", value(5)),
            format!("{}.25", value(6)),
            FLOATS[value(7) as usize].to_owned(),
            if keys > 0 && value(8) == 5 { "n/a".to_owned() } else { value(8).to_string() },
            INTERVALS[value(9) as usize].to_owned(),
            DOCUMENTS[value(10) as usize].to_owned(),
            format!("{{1,{}}}", value(11)),
        ];
        let cell = |(column, cell)| (column == 0 || operation == Insert && rng.random_bool(0.93)).then_some(cell);
        cells.into_iter().enumerate().map(cell).collect()
    };
    Step::Write { table, operation, rows: (0..count).map(|_| row()).collect() }
}

/// `windows` are how likely the query is to have a sliding window, and the ones to choose from. `second_facts` is how
/// likely it is to have a join that is no lookup.
fn query(facts: &[usize], (chance, windows): (f64, &[&str]), second_facts: f64, rng: &mut SmallRng) -> String {
    let relation = |table: usize, rng: &mut SmallRng| {
        let block = BLOCKS.iter().find(|(_, like, _)| *like == table && rng.random_bool(0.2));
        block.map_or(TABLES[table].0, |(name, ..)| name)
    };
    let fact = *facts.choose(rng).expect("there are facts");
    let (mut from, mut joined, mut next) = (format!("{} f", relation(fact, rng)), vec![("f".to_owned(), fact)], 0);
    let mut filters = Vec::new();
    if rng.random_bool(second_facts) {
        let other = *facts.choose(rng).expect("there are facts");
        let (name, on) = (TABLES[other].0, "g.c3 = f.c3 AND g.c1 = f.c1 AND g.c5 = f.c5");
        match *["JOIN", "JOIN", "JOIN", "LEFT JOIN", "EXISTS", "NOT EXISTS"].choose(rng).expect("there are kinds") {
            kind if kind.ends_with("JOIN") => {
                from += &format!(" {kind} {name} g ON {on}");
                joined.push(("g".to_owned(), other));
            }
            kind => filters.push(format!("{kind} (SELECT FROM {name} g WHERE {on})")),
        }
    }
    while let Some((alias, table)) = joined.get(next).cloned() {
        let usual = TABLES[table].2.into_iter().zip(3..).filter_map(|(parent, column)| Some((parent?, column, 0.55)));
        for (parent, column, chance) in usual.chain(ODD_KEYS.map(|(parent, column)| (parent, column, 0.06))) {
            if !rng.random_bool(chance) {
                continue;
            }
            let (kind, name) = (if rng.random_bool(0.5) { "LEFT JOIN" } else { "JOIN" }, format!("d{}", joined.len()));
            write!(from, " {kind} {} {name} ON {name}.c0 = {alias}.c{column}", relation(parent, rng))
                .expect("it is text");
            joined.push((name, parent));
        }
        next += 1;
    }
    let draw = |templates: &[&str], rng: &mut SmallRng| {
        let text = templates
            .choose(rng)
            .expect("there are templates")
            .replace('@', &joined.choose(rng).expect("there is f").0);
        text.chars().map(|char| if char == '#' { rng.random_range('1'..='4') } else { char }).collect::<String>()
    };

    filters.extend((0..rng.random_range(0..3)).map(|_| draw(&FILTERS, rng)));
    filters.extend(rng.random_bool(chance).then(|| draw(windows, rng)));
    filters.extend(rng.random_bool(chance / 5.0).then(|| draw(windows, rng)));
    if rng.random_bool(0.12) {
        // The bound is a table that is joined. Unlike the clock, `region` has several rows.
        write!(from, " CROSS JOIN {} k", ["clock", "region"].choose(rng).expect("there are choices"))
            .expect("it is text");
        filters.push(draw(&JOINED_WINDOWS, rng));
    }
    let mut columns: Vec<String> = (0..rng.random_range(0..3)).map(|_| draw(&GROUPS, rng)).collect();
    let (groups, is_aggregate) = (columns.len(), columns.is_empty() || rng.random_bool(0.92));
    for _ in 0..if is_aggregate { rng.random_range(1..4) } else { 0 } {
        let call = if rng.random_bool(0.03) { draw(&["sum(@.c8::int)"], rng) } else { draw(&CALLS, rng) };
        let filter = (!call.starts_with("round") && rng.random_bool(0.25))
            .then(|| format!(" FILTER (WHERE {})", draw(&FILTERS, rng)));
        columns.push(call + &filter.unwrap_or_default());
    }
    if is_aggregate && rng.random_bool(0.04) {
        from += " CROSS JOIN (SELECT sum(c1) AS total FROM site) single";
        columns.push("max(single.total)".to_owned());
    }

    let positions =
        |range: &mut dyn Iterator<Item = usize>| range.map(|at| at.to_string()).collect::<Vec<_>>().join(", ");
    let list: Vec<String> = columns.iter().enumerate().map(|(at, column)| format!("{column} AS c{at}")).collect();
    let mut query = format!("SELECT {} FROM {from}", list.join(", "));
    if !filters.is_empty() {
        query += &format!(" WHERE {}", filters.join(" AND "));
    }
    if is_aggregate && groups > 0 {
        query += &format!(" GROUP BY {}", positions(&mut (1..=groups)));
    }
    if groups > 0 && rng.random_bool(0.35) {
        query += &format!(" ORDER BY {} LIMIT 2", positions(&mut (1..=columns.len()).rev()));
    }
    query
}
