//! When the rewrites that make a view cheaper are chosen, and when they are not. The fuzzer's command `rules` compares
//! their answers with PostgreSQL's.

use freshet_plan::Catalog;
use freshet_sql::{Command, Explain, bind, define, parse};

const TABLES: &str = "
    CREATE TABLE clock (id int PRIMARY KEY, at timestamp);
    CREATE TABLE devices (id int PRIMARY KEY, site int, kind text, seen timestamp);
    CREATE TABLE readings (device int, sensor int, level int, price numeric(8, 2), at timestamp);
    CREATE TABLE recent (device int, sensor int, level int, at timestamp, WATERMARK FOR at AS at - INTERVAL '1 hour');
    CREATE TABLE sites (id int, region int);
    CREATE TABLE regions (id int, name text);
    CREATE MATERIALIZED VIEW totals AS SELECT device, count(*) AS n, max(at) AS at FROM readings GROUP BY 1;
    CREATE MATERIALIZED VIEW pumps AS SELECT * FROM devices WHERE kind = 'pump'";

fn plan(query: &str) -> String {
    let mut catalog = Catalog::default();
    define(&mut catalog, &parse(TABLES).unwrap()).unwrap();
    match bind(&catalog, &parse(&format!("EXPLAIN {query}")).expect(query)[0], &[]).expect(query) {
        Command::Explain(Explain::Text(plan)) => plan,
        _ => panic!("{query} has no plan"),
    }
}

/// Checks that a rule is chosen for `query`, also after each replacement in `chosen`, and after none in `not_chosen`.
fn check(query: &str, is_chosen: impl Fn(&str) -> bool, chosen: &[(&str, &str)], not_chosen: &[(&str, &str)]) {
    let mut wrong = Vec::new();
    for (edits, expected) in [(&[("", "")][..], true), (chosen, true), (not_chosen, false)] {
        for (from, to) in edits {
            assert!(query.contains(from), "{from}");
            let query = query.replace(from, to);
            let plan = plan(&query);
            if is_chosen(&plan) != expected {
                wrong.push(format!("chosen should be {expected} for {query}\n{plan}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn exists_compares_a_moving_bound_with_each_keys_extreme() {
    let bound = "r.at > (SELECT at FROM clock)";
    check(
        "SELECT id FROM devices d WHERE NOT EXISTS
         (SELECT 1 FROM readings r WHERE r.at > (SELECT at FROM clock) - INTERVAL '5 minutes' AND r.device = d.id)",
        |plan| plan.contains("Aggregate group=[#0] calls=[m"),
        &[
            ("NOT EXISTS", "EXISTS"),
            (bound, "r.at <= now()"),
            ("readings", "recent"),
            ("r WHERE r.at > (SELECT at FROM clock)", "r, clock c WHERE r.at > c.at"),
        ],
        &[
            (bound, "r.at > now()"),
            (bound, "r.at = now()"),
            (bound, "r.at + r.level * INTERVAL '1 day' < now()"),
            ("readings", "totals"),
            ("= d.id", "= d.id AND r.level > d.site"),
        ],
    );
}

#[test]
fn as_of_lookup_gets_its_operator() {
    check(
        "SELECT (SELECT level FROM readings r WHERE r.device = d.id AND r.at <= d.seen ORDER BY r.at DESC LIMIT 1) FROM devices d",
        |plan| plan.contains("AsOf Join") && !plan.contains("Window"),
        &[
            ("<= d.seen ORDER BY r.at DESC", "> d.seen ORDER BY r.at"),
            ("devices d", "pumps d JOIN sites s ON s.id = d.site WHERE d.site > 3"),
            ("= d.id", "= d.id AND r.sensor = d.site"),
            ("d.id", "d.site"),
            ("d.id", "d.id / 2"),
            ("readings", "recent"),
            ("d.seen", "d.seen + d.site * INTERVAL '1 day'"),
            ("devices", "(SELECT device AS id, at AS seen FROM readings)"),
        ],
        &[("LIMIT 1", "LIMIT 2"), ("ORDER BY r.at DESC", "ORDER BY level")],
    );
}

#[test]
fn correlated_aggregate_reads_only_the_keys_that_are_kept() {
    check(
        "SELECT r.at FROM readings r JOIN devices d ON d.id = r.device WHERE d.kind = 'pump'
         AND r.level < (SELECT avg(level) FROM readings WHERE device = d.id)",
        |plan| {
            plan.split_once("Aggregate group")
                .is_some_and(|(_, below)| below.lines().take(3).any(|it| it.contains("Join Semi")))
        },
        &[("device = d.id", "device = r.device"), ("devices d", "regions d (id, kind)"), ("avg(level)", "count(*)")],
        &[
            ("d.kind = 'pump'", "d.kind <> 'pump'"),
            ("device = d.id", "sensor = d.id"),
            ("device = d.id", "device = d.site"),
            ("readings r", "(SELECT * FROM readings WHERE sensor = 1) r"),
            ("readings r", "(SELECT *, n AS level FROM totals) r"),
            ("readings", "recent"),
            ("'pump'", "'pump' AND r.at > now() - INTERVAL '1 hour'"),
            ("avg", "max"),
        ],
    );
}

fn limits_before_joining(plan: &str) -> bool {
    plan.find("Join").unwrap() < plan.rfind("TopN").unwrap()
}

#[test]
fn limit_goes_below_a_left_lookup() {
    check(
        "SELECT d.id, t.id FROM devices d LEFT JOIN totals t (id) ON t.id = d.site
         WHERE d.seen < (SELECT max(at) FROM clock) ORDER BY d.kind LIMIT 5",
        limits_before_joining,
        &[("LIMIT 5", "LIMIT 5 OFFSET 2")],
        &[
            ("LEFT ", ""),
            ("totals", "devices"),
            ("totals", "pumps"),
            ("d.site", "10 / d.site"),
            ("d.kind", "t.n"),
            ("max(at)", "at"),
        ],
    );
    check(
        "SELECT level, kind FROM readings LEFT JOIN devices ON id = device ORDER BY at DESC LIMIT 5",
        limits_before_joining,
        &[],
        &[("id = device", "site = device"), ("readings", "totals t (device, level)")],
    );
}

#[test]
fn limit_goes_below_a_moving_bound_on_its_first_sort_key() {
    check(
        "SELECT device FROM totals t WHERE n > (SELECT avg(level) FROM readings) ORDER BY n DESC, device LIMIT 5",
        limits_before_joining,
        &[("totals t", "readings t (device, n)"), ("5", "5 OFFSET 1")],
        &[("n DESC", "n"), ("n DESC, device", "device, n DESC"), ("totals t", "devices t (device, n)")],
    );
    check(
        "SELECT device FROM readings WHERE at > now() - INTERVAL '1 hour' ORDER BY at DESC LIMIT 5",
        limits_before_joining,
        &[],
        &[("readings", "totals"), ("readings", "readings JOIN devices ON id = device")],
    );
}

#[test]
fn two_searches_for_another_value_are_one_join() {
    check(
        "SELECT at FROM readings a WHERE EXISTS (SELECT 1 FROM readings b WHERE b.device = a.device AND b.sensor <> a.sensor)
         AND NOT EXISTS (SELECT 1 FROM readings c WHERE c.device = a.device AND c.sensor <> a.sensor AND c.level > 9)",
        |plan| plan.matches("Join").count() == 1 && plan.matches("Aggregate").count() == 1,
        &[("NOT ", ""), ("c.sensor <> a.sensor", "a.sensor <> c.sensor")],
        &[
            ("WHERE EXISTS", "WHERE NOT EXISTS"),
            ("readings c", "recent c"),
            ("c.device", "c.level"),
            ("c.sensor <> a.sensor", "c.sensor <> a.level"),
            ("c.level > 9", "c.level = 9"),
            ("c.level > 9", "90 / c.level > 9"),
        ],
    );
}

#[test]
fn comparison_is_solved_for_its_moving_side() {
    let condition = "price - (SELECT avg(price) FROM readings) > 10";
    check(
        &format!("SELECT at FROM readings WHERE {condition}"),
        |plan| ["#2", "#3"].iter().any(|column| plan.contains(&format!("{column}::numeric > "))),
        &[("price", "level"), ("avg", "min"), (condition, "(SELECT avg(price) FROM readings) - price < 10")],
        &[
            (condition, "level - (SELECT min(level) FROM readings) > 10"),
            ("avg(price)", "avg(price::float8)"),
            ("avg(price)", "variance(price)"),
            (" - ", " / "),
            (condition, "EXISTS (SELECT 1 FROM devices WHERE price - site > 10 AND level / id > 1)"),
        ],
    );
}

#[test]
fn filter_of_a_small_table_reduces_the_tables_before_it() {
    check(
        "SELECT level FROM readings r JOIN sites s ON s.id = r.sensor JOIN regions g ON g.id = s.region WHERE name = 'north'",
        |plan| plan.contains("Join Semi keys"),
        &[("'north'", "'north' AND level > 3")],
        &[
            ("name =", "name <>"),
            ("readings", "recent"),
            ("sites s", "devices s (id, region)"),
            ("regions g", "devices g (id, site, name)"),
            ("r.sensor", "100 / r.sensor"),
            ("'north'", "'north' AND at > now()"),
        ],
    );
}

#[test]
fn reduction_goes_below_an_anti_join() {
    check(
        "SELECT level FROM regions g JOIN readings r ON g.id = r.sensor
         WHERE name = 'north' AND NOT EXISTS (SELECT 1 FROM sites WHERE id = r.device)",
        |plan| plan.split_once("Join Anti").unwrap().1.contains("Join Semi"),
        &[],
        &[("name =", "name <>"), ("sites", "devices")],
    );
}

/// Ids repeat in snapshots, among tenants and in lists of members. Another order could then pair far more rows.
#[test]
fn a_column_that_is_named_like_a_key_changes_no_order_of_joins() {
    let is_as_written = |plan: &str| {
        let tables = ["readings", "sites", "regions"].map(|table| plan.find(&format!("Table {table}")).unwrap());
        tables.is_sorted() && plan[..tables[0]].matches("Join").count() == 2
    };
    check(
        "SELECT level, name FROM readings r JOIN sites s ON s.id = r.sensor JOIN regions g ON g.id = s.region",
        is_as_written,
        &[("s.region", "s.region AND g.id < level"), ("JOIN", "LEFT JOIN"), ("s.region", "r.device WHERE name > 'n'")],
        &[],
    );
}
