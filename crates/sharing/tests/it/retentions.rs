//! Views that are created while their table's rows expire.

use std::time::Duration;

use freshet_dataflow::local::Local;
use freshet_plan::Task;
use freshet_plan::kernel::Strategy;
use freshet_protocol::engine::Engine;
use freshet_protocol::results::Failure;
use freshet_protocol::work::Operation::Insert;

use crate::harness::Cluster;

const TABLES: &str =
    "CREATE TABLE shops (shop INT PRIMARY KEY, city TEXT); CREATE TABLE items (item INT PRIMARY KEY, kind TEXT);
    CREATE TABLE sales (shop INT, item INT, n INT) WITH (retention = '1 hour')";

/// Creates the view once all earlier sales have expired, and then sends a sale.
fn create_later(cluster: &mut Cluster, name: &str, query: &str, sale: &str) {
    cluster.0.pass_time(Duration::from_hours(2));
    cluster.define(&format!("CREATE MATERIALIZED VIEW {name} AS {query}"));
    cluster.0.settle();
    cluster.write("sales", Insert, sale);
    cluster.0.settle();
    cluster.0.shake();
}

/// After one more version of the catalog, such as a gateway makes.
fn stores(cluster: &mut Cluster) -> usize {
    cluster.0.alter(|_| Ok::<_, ()>(())).unwrap();
    cluster.count(|task| matches!(task, Task::Facts(_)))
}

/// With eight views, of which `v0` covers eight sales and `v7` one.
fn aged(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, TABLES);
    cluster.write("shops", Insert, "1,oslo");
    cluster.write("items", Insert, "1,tea");
    for number in 0..8 {
        let query = "SELECT city, sum(n) FROM sales JOIN shops USING (shop) WHERE n > 0 GROUP BY 1";
        create_later(&mut cluster, &format!("v{number}"), query, "1,1,1; 1,1,-100");
    }
    cluster
}

#[test]
fn views_that_cover_different_rows_share_one_store() {
    for seed in 0..4 {
        let mut cluster = aged(seed);
        assert_eq!(stores(&mut cluster), 1);
        cluster.write("shops", Insert, "1,rome");
        for number in 0..8 {
            assert_eq!(cluster.read(&format!("v{number}")), format!("rome,{}", 8 - number));
        }
    }
}

#[test]
fn a_store_takes_new_lookups_and_new_columns_and_outlives_its_first_view() {
    for seed in 0..4 {
        let mut cluster = aged(seed);
        cluster.define(
            "DROP MATERIALIZED VIEW v4; ALTER TABLE sales ADD COLUMN tip INT; ALTER TABLE shops ADD COLUMN rent INT",
        );
        let query = "SELECT kind, rent, sum(tip), count(*) FROM sales JOIN items USING (item) JOIN shops USING (shop) GROUP BY 1, 2";
        create_later(&mut cluster, "tips", query, "1,1,1,5");
        assert_eq!(stores(&mut cluster), 1);
        cluster.write("items", Insert, "1,jam");
        cluster.write("shops", Insert, "1,rome,9");
        assert_eq!([cluster.read("tips"), cluster.read("v5")], ["jam,9,5,1", "rome,4"]);
    }
}

#[test]
fn a_view_that_an_expired_fact_could_stop_keeps_its_own_store() {
    let mut cluster = aged(0);
    for (name, term, expected) in
        [("a", "lower(city || n)", 1), ("b", "repeat(city, 2)", 1), ("c", "repeat('x', n)", 2)]
    {
        let query = format!("SELECT city, {term} AS term FROM sales JOIN shops USING (shop)");
        create_later(&mut cluster, name, &query, "1,1,3");
        assert_eq!(stores(&mut cluster), expected, "{term}");
    }
    cluster.write("shops", Insert, "1,rome");
    assert_eq!(cluster.read("c"), "rome,xxx");
}

#[test]
fn a_view_may_look_up_what_is_computed_from_the_older_store() {
    let mut cluster = aged(0);
    let totals = "SELECT item, count(*) AS sold FROM sales JOIN shops USING (shop) WHERE city <> 'rome' GROUP BY 1";
    create_later(&mut cluster, "totals", totals, "1,1,1");
    create_later(&mut cluster, "shares", "SELECT n, sold FROM sales LEFT JOIN totals USING (item)", "1,1,7");
    create_later(&mut cluster, "large", "SELECT n FROM sales WHERE n > (SELECT max(sold) FROM totals)", "1,1,8");
    stores(&mut cluster);
    assert_eq!([cluster.read("shares"), cluster.read("large")], ["7,3; 8,3", "8"]);
    cluster.write("shops", Insert, "1,rome");
    assert_eq!(cluster.read("large"), "");
}

/// The catalog that moves the new view to the older store is made before a worker halts in an earlier epoch.
#[test]
fn fork_of_new_view_stops_older_views_no_more() {
    let by_kind = "SELECT kind, sum(n) FROM sales JOIN items USING (item) GROUP BY 1";
    let by_both = "SELECT kind, city, sum(n) FROM sales JOIN items USING (item) JOIN shops USING (shop) GROUP BY 1, 2";
    let by_path =
        "SELECT city, sum(n) FROM sales JOIN items USING (item) JOIN shops s ON s.shop = length(kind) GROUP BY 1";
    for (seed, query) in (0..).zip([by_kind, by_both, by_path]) {
        let mut cluster = aged(seed);
        create_later(&mut cluster, "untested", query, "1,1,1");
        cluster.0.checkpoint();
        cluster.write("sales", Insert, "1,1,1");
        cluster.0.seal();
        assert_eq!((cluster.count(|task| matches!(task, Task::Facts(_))), stores(&mut cluster)), (2, 1));
        cluster.0.seal();
        // A stop that is repeated holds in the older catalog's epochs too.
        let failure = Failure::out_of_memory(cluster.view("untested"));
        cluster.0.stop(failure.clone());
        cluster.0.stop(failure);
        cluster.write("sales", Insert, "1,1,1");
        cluster.write("items", Insert, "1,a");
        cluster.write("shops", Insert, "1,rome");
        assert_eq!([cluster.read("v0"), cluster.read("v7")], ["rome,11", "rome,4"]);
        cluster.0.shake();
        create_later(&mut cluster, "later", by_kind, "1,1,1");
        assert_eq!(stores(&mut cluster), 1);
        cluster.write("items", Insert, "1,jam");
        assert_eq!([cluster.read("v0"), cluster.read("later")], ["rome,12", "jam,1"]);
    }
}

#[test]
fn a_newer_view_comes_to_share_the_facts_of_views_that_have_just_been_forked_off() {
    let joins = [
        "JOIN items USING (item)",
        "JOIN items USING (item) JOIN shops USING (shop)",
        "JOIN items USING (item) JOIN shops s ON s.shop = length(kind) - 2",
        "JOIN shops USING (shop) JOIN items i ON i.item = length(city) - 3",
    ];
    for (seed, joins) in (0..12).zip(joins.iter().cycle()) {
        let mut cluster = aged(seed / 4);
        create_later(&mut cluster, "newer", &format!("SELECT kind, sum(n) FROM sales {joins} GROUP BY 1"), "1,1,1");
        cluster.0.checkpoint();
        cluster.write("sales", Insert, "1,1,10");
        cluster.write("shops", Insert, "1,rome");
        cluster.0.seal();
        assert_eq!((cluster.count(|task| matches!(task, Task::Facts(_))), stores(&mut cluster)), (2, 1));
        cluster.0.seal();
        // A stop that is repeated holds in the older catalog's epochs too.
        let older = Vec::from_iter((0..8).map(|number| Failure::elsewhere(cluster.view(&format!("v{number}")))));
        cluster.0.stop_together(older.clone());
        cluster.0.stop_together(older);
        cluster.write("sales", Insert, "1,1,100");
        assert_eq!(cluster.read("newer"), "tea,111");
        cluster.0.shake();
        cluster.write("items", Insert, "1,jam");
        assert_eq!(cluster.read("newer"), "jam,111");
    }
}

#[test]
fn a_lookup_that_comes_and_goes_does_not_double_its_kernels_state() {
    let mut cluster = Cluster::on(Local::spilling(1, 0), TABLES);
    cluster.0.alter(|catalog| Ok::<_, ()>(std::mem::replace(&mut catalog.strategy, Strategy::AlwaysKernel))).unwrap();
    cluster.0.settle();
    cluster.define(
        "CREATE MATERIALIZED VIEW stays AS SELECT city, max(n + item) FROM sales JOIN shops USING (shop) GROUP BY 1",
    );
    cluster.write("sales", Insert, "1,1,1; 1,2,1; 2,3,1");
    let mut sizes = Vec::new();
    for _ in 0..16 {
        for sql in [
            "CREATE MATERIALIZED VIEW passes AS SELECT kind, max(n + shop) FROM sales JOIN items USING (item) GROUP BY 1",
            "COMMENT ON TABLE items IS 'This version has both views share one store'",
            "DROP MATERIALIZED VIEW passes",
        ] {
            cluster.0.settle();
            cluster.define(sql);
        }
        sizes.push(cluster.0.engines().next().unwrap().meter().bytes);
    }
    assert!(sizes[15] < 3 * sizes[7], "{sizes:?}");
}
