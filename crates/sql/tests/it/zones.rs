//! One-off queries in a session whose time zone is not UTC.

use freshet_dataflow::local::Local;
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
