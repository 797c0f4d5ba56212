//! Queries and views of a session whose time zone is not UTC.

use std::time::Duration;

use freshet_dataflow::local::Local;
use freshet_plan::{Task, Value};
use freshet_protocol::results::Source;
use freshet_protocol::work::Operation;
use freshet_sql::{Command, Environment, parse};

/// The clocks of Oslo go forward between the two rows.
const TIMES: &str = "WITH t (id, zoned, plain) AS (VALUES
    (1, TIMESTAMPTZ '2027-03-27 12:00', TIMESTAMP '2027-03-27 12:00'), (2, '2027-03-28 12:30', '2027-03-28 12:30'))";

#[test]
fn session_zone_arithmetic() {
    let (mut local, environment) = (Local::new(1, 0), Environment::default());
    environment.settings.borrow_mut().start_with("timezone", "Europe/Oslo").unwrap();
    let cases = [
        ("SELECT zoned - plain FROM t WHERE id = 1", "00:00:00"),
        (
            "SELECT string_agg(day::text, ',') FROM generate_series(DATE '2027-03-28', '2027-03-29', '1 day') day",
            "2027-03-28 00:00:00+01,2027-03-29 00:00:00+02",
        ),
        // The clocks skip 02:30 on the 28th, and each value is computed from the one before it.
        (
            "SELECT max(at)::text FROM (SELECT generate_series(zoned - INTERVAL '9:30', '2027-03-30', '1 day') at FROM t WHERE id = 1) s",
            "2027-03-29 03:30:00+02",
        ),
        ("SELECT count(*) FROM t, generate_series(zoned, '2027-01-28', '-1 month')", "5"),
        ("SELECT age(TIMESTAMPTZ '2027-10-31 01:10Z', '2027-10-31 00:50Z')", "-00:40:00"),
        ("SELECT nullif(plain - INTERVAL '10 hours', zoned) FROM t WHERE id = 2", "2027-03-28 02:30:00"),
        ("SELECT count(nullif(plain, zoned)) FROM t", "0"),
        ("SELECT count(nullif(plain::date, nullif(zoned, zoned))) FROM t", "2"),
        ("SELECT count(nullif(plain::date, date_trunc('day', zoned))) FROM t", "0"),
        ("SELECT now() - localtimestamp", "00:00:00"),
        ("SELECT age(plain, zoned) FROM t WHERE id = 2", "00:00:00"),
        ("SELECT date_bin('1 day', zoned, TIMESTAMP '2027-01-01')::text FROM t WHERE id = 1", "2027-03-27 00:00:00+01"),
        (
            "SELECT b.zoned - a.zoned FROM t a JOIN t b ON b.id > a.id AND b.zoned - a.zoned < INTERVAL '1 day'",
            "23:30:00",
        ),
        (
            "SELECT b.plain - a.zoned FROM t a JOIN t b ON b.id > a.id AND b.plain - a.zoned < INTERVAL '1 day'",
            "23:30:00",
        ),
    ];
    for (query, expected) in cases {
        let statement = &parse(&format!("{TIMES} {query}")).unwrap()[0];
        let Ok(Command::Select(select)) = environment.bind(local.catalog(), statement, &[]) else { panic!("{query}") };
        let rows = local.run_once(&select.plan).unwrap();
        let printed: Vec<_> = rows.iter().map(|row| freshet_scalar::print(&row[0], select.plan.types[0])).collect();
        assert_eq!(printed, [expected], "{query}");
    }
}

/// A day before now falls by an hour twice around a change of the clocks, so rows come back into the window.
#[test]
fn moving_bounds_follow_the_clocks_of_their_zone() {
    follow_the_clocks("");
}

/// A local time comes twice, so a watermark that has passed it once must not close its group.
#[test]
fn watermarks_follow_the_clocks_of_their_zone() {
    follow_the_clocks(", WATERMARK FOR zoned AS zoned - INTERVAL '1 minute'");
}

fn follow_the_clocks(watermark: &str) {
    let (mut local, environment) = (Local::new(2, 0), Environment::default());
    environment.settings.borrow_mut().start_with("timezone", "Europe/Oslo").unwrap();
    let conditions = [
        "zoned > now() - INTERVAL '1 day'",
        "zoned >= current_date",
        "zoned::date = current_date",
        "zoned - INTERVAL '1 day' IN (SELECT zoned FROM t)",
        "zoned::timestamp IN (SELECT zoned::timestamp FROM t GROUP BY 1 HAVING count(*) > 1)",
        "date_trunc('day', zoned) IN (SELECT date_trunc('day', zoned) FROM t GROUP BY 1 HAVING count(*) > 72)",
        "zoned::date = current_date - 1",
        "zoned >= date_trunc('day', now())",
        "plain > localtimestamp - INTERVAL '30 minutes'",
        "plain > now() - INTERVAL '1 day'",
    ];
    let queries = conditions.map(|condition| format!("SELECT count(*) FROM t WHERE {condition}"));
    let views = queries.iter().enumerate().map(|(at, query)| format!("CREATE MATERIALIZED VIEW v{at} AS {query};"));
    let copy = "CREATE MATERIALIZED VIEW copy AS SELECT * FROM t";
    let ddl = parse(&format!(
        "CREATE TABLE t (zoned TIMESTAMPTZ, plain TIMESTAMP{watermark}); {} {copy}",
        String::from_iter(views)
    ));
    let zone = environment.settings.borrow().zone_name();
    let ddl = Vec::from_iter(ddl.unwrap().into_iter().map(|statement| statement.in_time_zone(zone.clone())));
    local.alter(|catalog| freshet_sql::define(catalog, &ddl)).unwrap();
    let indexes = local.catalog().graph.nodes.values().filter_map(|node| match &node.task {
        Task::Facts(facts) => Some(facts.expiry.is_some()),
        _ => None,
    });
    assert!(indexes.min() == Some(true), "old rows must expire");

    let table = *local.catalog().tables.keys().next().unwrap();
    for day in ["2027-03-27", "2027-10-30"] {
        let start = freshet_scalar::text::timestamp(day).unwrap();
        local.pass_time(Duration::from_micros((start - local.time().0) as u64));
        for _ in 0..3 * 52 {
            local.pass_time(Duration::from_mins(20));
            let at = |minutes: i64| Value::Int(local.time().0 + minutes * 60_000_000);
            local.write(table, Operation::Insert, &[vec![at(-1), at(100)]]);
            local.settle();
            for (id, query) in Vec::from_iter(local.catalog().views.keys().copied()).into_iter().zip(&queries) {
                let bound =
                    environment.bind(local.catalog(), &parse(&query.replace("FROM t", "FROM copy")).unwrap()[0], &[]);
                let Ok(Command::Select(select)) = bound else { panic!("{query}") };
                let standing = local.rows(Source::View(id)).unwrap().remove(0).0;
                assert_eq!(local.run_once(&select.plan).unwrap(), [standing], "{query} at {:?}", local.time());
            }
        }
    }
}

#[test]
fn a_table_takes_infinite_times_once_its_imported_view_is_gone() {
    let mut catalog = freshet_plan::Catalog::default();
    let ddl = "CREATE TABLE t (a DATE, b DATE); CREATE MATERIALIZED VIEW v AS SELECT b - a FROM t";
    freshet_sql::define(&mut catalog, &parse(ddl).unwrap()).unwrap();
    let view = *catalog.views.keys().next().unwrap();
    catalog.tables.values_mut().next().unwrap().alterations.finite_for.insert(view, "v".into());
    for (ddl, names) in [("ALTER MATERIALIZED VIEW v RENAME TO w", &["w"][..]), ("DROP MATERIALIZED VIEW w", &[])] {
        freshet_sql::define(&mut catalog, &parse(ddl).unwrap()).unwrap();
        catalog.note_views_of_finite_times();
        assert_eq!(Vec::from_iter(catalog.tables.values().flat_map(|it| it.alterations.finite_for.values())), names);
    }
}

#[test]
fn posix_zone_that_changes_at_the_new_year_is_refused() {
    let (mut local, environment) = (Local::new(1, 0), Environment::default());
    let zones = [("AAA0BBB,J200/0,J1/0:30", false), ("AAA5BBB,J365/22,J100", false), ("AAA0BBB,J200/0,J2/0:30", true)];
    for (zone, is_taken) in zones {
        assert_eq!(freshet_sql::zone_name(zone).is_ok(), is_taken, "{zone}");
        let written = format!("2023-12-31 23:55 {zone}");
        assert_eq!(freshet_scalar::text::timestamptz(&written).is_ok(), is_taken, "{zone}");
        assert_eq!(freshet_scalar::parse(&written, freshet_plan::Type::TimestampTz).is_ok(), is_taken, "{zone}");
        for call in [
            "at AT TIME ZONE #",
            "date_trunc('day', at, #)",
            "('2023-12-31 23:55 ' || #)::timestamptz",
            "ARRAY['2023-12-31 23:55 ' || #]::timestamptz[]",
            "('{\"2023-12-31 23:55 ' || # || '\"}')::timestamptz[]",
        ] {
            for argument in ["name", &format!("'{zone}'")] {
                let rows = format!("(VALUES (TIMESTAMP '2023-12-31 23:55', '{zone}'), (NULL, 'UTC')) t (at, name)");
                let query = format!("SELECT {} FROM {rows}", call.replace('#', argument));
                let bound = environment.bind(local.catalog(), &parse(&query).unwrap()[0], &[]);
                let runs = matches!(bound, Ok(Command::Select(select)) if local.run_once(&select.plan).is_ok());
                assert_eq!(runs, is_taken, "{query}");
            }
        }
    }
}

#[test]
fn replaced_view_keeps_no_outdated_plan() {
    let mut catalog = freshet_plan::Catalog::default();
    let view = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT to_char(n, 'FM9.') FROM t";
    let define = |catalog: &mut freshet_plan::Catalog, ddl: &str| {
        freshet_sql::define(catalog, &parse(ddl).unwrap()).unwrap();
        *catalog.views.keys().next_back().unwrap()
    };
    let old = define(&mut catalog, &format!("CREATE TABLE t (n INT) WITH (retention = '1 day'); {view}"));
    assert_eq!(define(&mut catalog, view), old);
    catalog.outdated.insert(old);
    let new = define(&mut catalog, view);
    assert!(new != old && !catalog.needs_new_plan(new));
}

#[test]
fn an_outdated_view_is_built_again_unless_that_loses_rows() {
    for (options, reader, at_stake) in [
        ("", "SELECT * FROM v", None),
        ("WITH (retention = '1 day')", "SELECT * FROM v", Some("v")),
        ("", "SELECT * FROM v JOIN log USING (n)", Some("w")),
    ] {
        let mut catalog = freshet_plan::Catalog::default();
        let ddl = format!(
            "CREATE TABLE t (n INT) {options}; CREATE TABLE log (n INT) WITH (retention = '1 day');
             CREATE MATERIALIZED VIEW v AS SELECT *, to_char(n, 'FM9.') FROM t; CREATE MATERIALIZED VIEW w AS {reader};
             ALTER TABLE t ADD later INT"
        );
        freshet_sql::define(&mut catalog, &parse(&ddl).unwrap()).unwrap();
        let (old, resume) = (*catalog.views.keys().next().unwrap(), parse("ALTER MATERIALIZED VIEW v RESUME").unwrap());
        catalog.outdated.insert(old);
        // The gateway refuses the request unless these views' tables still have all their rows.
        let defined = freshet_sql::define_request(&mut catalog.clone(), &resume, &Default::default()).unwrap();
        assert_eq!(defined.history_at_stake.values().next().map(String::as_str), at_stake);
        assert!(freshet_sql::define(&mut catalog, &resume).unwrap());
        let (&new, view) = catalog.views.iter().next().unwrap();
        assert_eq!((catalog.is_outdated(new), view.columns.len()), (false, 2));
        assert!(!freshet_sql::define(&mut catalog, &resume).unwrap());
    }
}

#[test]
fn nested_nullif_doubles() {
    let (mut local, environment) = (Local::new(1, 0), Environment::default());
    environment.settings.borrow_mut().start_with("timezone", "Europe/Oslo").unwrap();
    let nest = |first: &str, step: &str| (0..40).fold(first.to_owned(), |inner, _| step.replace('#', &inner));
    let chain = format!("cardinality({})", nest("none", "# || list || none"));
    for (value, expected) in
        [(nest("plain", "nullif(#, zoned + (id - 1) * INTERVAL '1 hour')"), "2027-03-28 12:30:00"), (chain, "40")]
    {
        let rows =
            "(SELECT *, CASE id WHEN 2 THEN ARRAY[id] END AS list, CASE id WHEN 3 THEN ARRAY[id] END AS none FROM t) t";
        let query = format!("{TIMES} SELECT string_agg(({value})::text, ',') FROM {rows}");
        let Command::Select(select) = environment.bind(local.catalog(), &parse(&query).unwrap()[0], &[]).unwrap()
        else {
            panic!("{query}")
        };
        assert_eq!(local.run_once(&select.plan).unwrap(), [[Value::Text(expected.into())]]);
    }
}
