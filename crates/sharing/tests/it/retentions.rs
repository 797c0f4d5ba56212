//! Views that are created while their table's rows expire.

use std::time::Duration;

use freshet_plan::Task;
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
