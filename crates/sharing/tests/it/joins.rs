//! Which rows the joins that are no lookups have to store, and which spellings of a sliding window share their facts.

use freshet_plan::{Op, Task};
use freshet_protocol::work::Operation::{Delete, Insert};

use crate::harness::Cluster;

const TABLES: &str = "
    CREATE TABLE clock (id INT PRIMARY KEY, at TIMESTAMP);
    CREATE TABLE shops (shop INT PRIMARY KEY, city TEXT, rent INT);
    CREATE TABLE items (item INT PRIMARY KEY, kind TEXT);
    CREATE TABLE sales (ticket INT, shop INT, item INT, sold_at TIMESTAMP);
    CREATE TABLE returns (ticket INT);";

/// A cluster with a view for each query, named `v0`, `v1` and so on, and three sales.
fn with_views<Query: std::fmt::Display>(queries: impl IntoIterator<Item = Query>) -> Cluster {
    let view = |(number, query)| format!("CREATE MATERIALIZED VIEW v{number} AS {query};");
    let views: String = queries.into_iter().enumerate().map(view).collect();
    let mut cluster = Cluster::new(3, &(TABLES.to_owned() + &views));
    cluster.write("shops", Insert, "1,oslo,50; 2,rome,150");
    cluster.write("items", Insert, "1,tea; 2,rice");
    cluster.write("sales", Insert, "1,1,1,2027-01-01 10:00; 2,1,2,2027-01-02 10:00; 3,2,1,2027-01-03 10:00");
    cluster
}

fn is_join(task: &Task) -> bool {
    matches!(task, Task::Op(Op::Join(_)))
}

#[test]
fn a_chain_of_lookups_begins_with_the_one_that_drops_rows() {
    let mut cluster =
        with_views(["SELECT kind FROM sales JOIN items USING (item) JOIN shops USING (shop) WHERE city = 'rome'"]);
    assert_eq!(cluster.read("v0"), "tea");
    assert_eq!(cluster.rows_out(is_join), 2);
}

#[test]
fn many_views_that_filter_by_different_lookups_share_one_join() {
    // Each looks its shop up by another key, and so would have a join of its own.
    let query = |number| {
        format!(
            "SELECT ticket FROM sales s JOIN returns USING (ticket) JOIN shops ON shops.shop = s.shop % {number} WHERE rent > 100"
        )
    };
    let mut cluster = with_views((2..12).map(query));
    cluster.write("returns", Insert, "1; 3");
    assert_eq!(cluster.count(is_join), 10 + 1, "ten lookups, and one join with the returns");
    assert_eq!([cluster.read("v0"), cluster.read("v1")], ["", "3"]);
    cluster.write("shops", Insert, "1,oslo,200");
    assert_eq!([cluster.read("v0"), cluster.read("v1")], ["1", "1; 3"]);
}

#[test]
fn views_over_the_same_fences_share_one_spatial_join() {
    let (fence, place) = ("ST_MakeEnvelope(0, 0, shops.shop, 2)", "ST_Point(ticket, item)");
    let mut cluster = with_views([
        format!("SELECT ticket FROM sales JOIN shops ON ST_Covers({fence}, {place}) WHERE city = 'rome'"),
        format!("SELECT count(*) FROM sales JOIN shops ON ST_Intersects({place}, {fence}) WHERE item = 1"),
        format!("SELECT max(rent) FROM sales, shops WHERE ST_Within({place}, {fence})"),
    ]);
    assert_eq!(cluster.count(is_join), 1);
    assert_eq!(["v0", "v1", "v2"].map(|view| cluster.read(view)), ["1; 2", "2", "150"]);
}

#[test]
fn all_spellings_of_a_window_share_one_copy_of_the_facts() {
    let windows = [
        "WHERE sold_at > (SELECT at FROM clock) - INTERVAL '1 day'",
        "WHERE sold_at > (SELECT at - INTERVAL '1 day' FROM clock)",
        "WHERE sold_at + INTERVAL '1 day' > (SELECT at FROM clock)",
        "CROSS JOIN clock WHERE sold_at > at - INTERVAL '1 day'",
        "WHERE sold_at = (SELECT at FROM clock)",
    ];
    let mut cluster = with_views(windows.map(|window| format!("SELECT ticket FROM sales {window}")));
    assert_eq!(cluster.count(|task| matches!(task, Task::Facts(_))), 1);
    let read_all = |cluster: &mut Cluster| ["v0", "v1", "v2", "v3", "v4"].map(|view| cluster.read(view));
    assert_eq!(read_all(&mut cluster), [""; 5]);
    cluster.write("clock", Insert, "1,2027-01-02 10:00");
    assert_eq!(read_all(&mut cluster), ["2; 3", "2; 3", "2; 3", "2; 3", "2"]);
    cluster.write("clock", Insert, "1,2027-01-03 10:00");
    assert_eq!(read_all(&mut cluster), ["3"; 5]);
}

#[test]
fn a_joined_clock_may_have_any_number_of_rows() {
    let mut cluster = with_views(["SELECT ticket FROM sales, clock WHERE sold_at > at - INTERVAL '1 day'"]);
    cluster.write("clock", Insert, "1,2027-01-03 10:00");
    assert_eq!(cluster.read("v0"), "3");
    cluster.write("clock", Insert, "2,2027-01-02 10:00; 3,");
    assert_eq!(cluster.read("v0"), "2; 3; 3");
    cluster.write("clock", Delete, "1");
    assert_eq!(cluster.read("v0"), "2; 3");
    cluster.write("clock", Delete, "3");
    assert_eq!(cluster.read("v0"), "2; 3");
    cluster.write("clock", Delete, "2");
    assert_eq!(cluster.read("v0"), "");
}

#[test]
fn a_window_over_a_term_that_fails_fails_only_its_own_view() {
    let query = |term| format!("SELECT ticket FROM sales WHERE {term} > (SELECT min(rent) FROM shops)");
    let mut cluster = with_views(["100 / item", "ticket * 20"].map(query));
    assert_eq!(cluster.count(|task| matches!(task, Task::Facts(_))), 1);
    assert_eq!(cluster.read("v0"), "1; 3");
    cluster.write("sales", Insert, "4,1,0");
    assert_eq!([cluster.read("v0"), cluster.read("v1")], ["division_by_zero", "3; 4"]);
}

#[test]
fn a_shifted_time_of_day_wraps_around_at_midnight() {
    let mut cluster = with_views([
        "SELECT ticket FROM sales WHERE sold_at::time + INTERVAL '15 hours' > (SELECT max(at::time) FROM clock)",
    ]);
    cluster.write("sales", Insert, "4,1,1,2027-01-01 08:00");
    cluster.write("clock", Insert, "1,2027-01-01 20:00");
    assert_eq!(cluster.read("v0"), "4");
}

#[test]
fn the_earliest_timestamp_can_be_the_bound_of_a_shifted_term() {
    let query = |comparison| {
        format!("SELECT ticket FROM sales WHERE sold_at + INTERVAL '1 day' {comparison} (SELECT at FROM clock)")
    };
    let mut cluster = with_views([">", ">=", "<", "<="].map(query));
    let read_all = |cluster: &mut Cluster| ["v0", "v1", "v2", "v3"].map(|view| cluster.read(view));
    cluster.write("sales", Insert, "4,1,1,0001-01-01");
    cluster.write("clock", Insert, "1,0001-01-01");
    assert_eq!(read_all(&mut cluster), ["1; 2; 3; 4", "1; 2; 3; 4", "", ""]);
    cluster.write("clock", Insert, "1,0001-01-02");
    assert_eq!(read_all(&mut cluster), ["1; 2; 3", "1; 2; 3; 4", "", "4"]);
}

#[test]
fn a_shifted_term_can_be_compared_with_a_joined_clock_of_several_rows() {
    let mut cluster = with_views(["SELECT ticket FROM sales, clock WHERE sold_at + INTERVAL '1 day' > at"]);
    cluster.write("clock", Insert, "1,2027-01-03 10:00; 2,2027-01-02 10:00");
    assert_eq!(cluster.read("v0"), "2; 3; 3");
}

#[test]
fn a_bound_is_not_computed_for_a_row_that_is_missing() {
    let mut cluster = with_views([
        "SELECT ticket FROM sales WHERE ticket > (SELECT id + 1 / coalesce(id, 0) FROM clock)",
        "SELECT ticket FROM sales, clock WHERE sold_at > at + 1 / coalesce(extract(day FROM at)::int, 0) * INTERVAL '1 hour'",
    ]);
    assert_eq!([cluster.read("v0"), cluster.read("v1")], ["", ""]);
    cluster.write("clock", Insert, "1,2027-01-02 12:00");
    assert_eq!([cluster.read("v0"), cluster.read("v1")], ["3", "3"]);
}
