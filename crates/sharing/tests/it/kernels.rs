//! Kernels and replans: what they cost, and that they change no answer.

use freshet_dataflow::local::Local;
use freshet_plan::kernel::Strategy;
use freshet_plan::{Catalog, NodeId, Task, Value};
use freshet_protocol::engine::Engine;
use freshet_protocol::results::{Question, Reply};
use freshet_protocol::work::Operation::{Delete, Insert};

use crate::harness::Cluster;

const TABLES: &str = "
    CREATE TABLE clock (id INT PRIMARY KEY, at INT);
    CREATE TABLE shops (shop INT PRIMARY KEY, city TEXT, rent INT);
    CREATE TABLE items (item INT PRIMARY KEY, kind TEXT);
    CREATE TABLE sales (shop INT, item INT, at INT);
    CREATE TABLE returns (shop INT, item INT, at INT);";

/// Six views over a table of facts, named after it: `sales0`, `sales1` and so on.
/// Each filters the facts differently, so that they are too many to aggregate first.
fn dashboard(facts: &str) -> String {
    let groups = ["city", "kind", "city, kind", "rent > 100", "upper(city)", "upper(kind)"];
    let view = |(number, group)| {
        format!(
            "CREATE MATERIALIZED VIEW {facts}{number} AS SELECT {group}, count(*) FROM {facts}
             JOIN shops USING (shop) JOIN items USING (item) WHERE at > {number} GROUP BY {group};"
        )
    };
    groups.iter().enumerate().map(view).collect()
}

fn filled(views: &str) -> Cluster {
    let mut cluster = Cluster::new(2, &(TABLES.to_owned() + views));
    cluster.write("shops", Insert, "1,oslo,50; 2,rome,150");
    cluster.write("items", Insert, "1,tea");
    cluster.write("sales", Insert, "1,1,10; 1,1,20; 2,1,30");
    cluster
}

/// It yields each replayed fact twice: to retract it, and to add it again.
fn is_kernel(task: &Task) -> bool {
    matches!(task, Task::Kernel(_))
}

#[test]
fn an_edit_replays_facts_only_if_a_view_can_tell() {
    let mut cluster = filled(&dashboard("sales"));
    assert_eq!(cluster.read("sales3"), "f,2; t,1");
    let before = cluster.rows_out(is_kernel);
    cluster.write("shops", Insert, "1,oslo,60");
    assert_eq!(cluster.read("sales3"), "f,2; t,1");
    assert_eq!(cluster.rows_out(is_kernel), before);
    cluster.write("shops", Insert, "1,oslo,160");
    assert_eq!(cluster.read("sales3"), "t,3");
    assert_eq!(cluster.rows_out(is_kernel), before + 2 * 2);
}

#[test]
fn facts_that_are_stored_in_pages_are_replayed_like_the_others() {
    let mut cluster = filled(&dashboard("sales"));
    // Equal pages twice, with facts for a shop that comes later, and a few that are left over as rows.
    let sales = (0..3000).map(|sale| format!("{},1,{}", [1, 1, 3][sale % 3], 10 + sale % 7));
    let sales = sales.chain(["2,1,40".to_owned()]).collect::<Vec<_>>().join("; ");
    for _ in 0..2 {
        cluster.write("sales", Insert, &sales);
    }
    assert_eq!(cluster.read("sales0"), "oslo,4002; rome,3");
    let before = cluster.rows_out(is_kernel);
    cluster.write("shops", Insert, "1,lima,50; 3,oslo,500");
    assert_eq!(cluster.read("sales0"), "lima,4002; oslo,2000; rome,3");
    assert!(cluster.rows_out(is_kernel) <= before + 2 * 6002);
    cluster.write("items", Insert, "1,jam");
    assert_eq!(cluster.read("sales2"), "lima,jam,4002; oslo,jam,2000; rome,jam,3");
    cluster.write("shops", Delete, "1,lima,50");
    assert_eq!(cluster.read("sales3"), "t,2003");
}

#[test]
fn a_table_can_be_dropped_after_its_kernel_has_shared_a_dimension() {
    let mut cluster = filled(&(dashboard("sales") + &dashboard("returns")));
    assert_eq!(cluster.count(|task| matches!(task, Task::Dimension(_))), 2);
    cluster.define("DROP TABLE returns CASCADE");
    assert_eq!(cluster.count(is_kernel), 1);
    cluster.write("shops", Insert, "1,lima,50");
    assert_eq!(cluster.read("sales0"), "lima,2; rome,1");
}

#[test]
fn a_kernel_that_is_stopped_stops_no_other_kernel_that_shares_its_dimensions() {
    let views = dashboard("sales") + &dashboard("returns").replace("count(*)", "count(*), max(length(note))");
    let sql = format!("{TABLES} ALTER TABLE returns ADD COLUMN note TEXT; {views}");
    let mut cluster = Cluster::on(Local::with_budget(2, 0, 4 << 20), &sql);
    assert_eq!(cluster.count(|task| matches!(task, Task::Dimension(_))), 2);
    cluster.write("shops", Insert, "1,oslo,50");
    cluster.write("items", Insert, "1,tea");
    cluster.write("sales", Insert, "1,1,10");
    cluster.write("returns", Insert, "1,1,10,torn");
    assert_eq!(cluster.read("returns0"), "oslo,1,4");

    let wide = |n| vec![Value::Int(1), Value::Int(1), Value::Int(10), Value::Text(format!("{n:60000}"))];
    cluster.0.write(cluster.table("returns"), Insert, &(0..300).map(wide).collect::<Vec<_>>());
    assert_eq!([cluster.read("returns0"), cluster.read("sales0")], ["out_of_memory", "oslo,1"]);
    cluster.write("shops", Insert, "1,lima,50");
    cluster.write("sales", Insert, "1,1,20");
    assert_eq!(cluster.read("sales0"), "lima,2");
    cluster.define(
        "CREATE MATERIALIZED VIEW later AS SELECT max(city), min(kind) FROM sales
         JOIN shops USING (shop) JOIN items USING (item)",
    );
    cluster.write("shops", Insert, "1,rome,50");
    assert_eq!([cluster.read("sales0"), cluster.read("later")], ["rome,2", "rome,tea"]);
}

#[test]
fn a_replan_is_cancelled_and_leaves_the_plans_as_they_were() {
    let mut cluster = filled(&dashboard("sales"));
    let before = cluster.catalog().graph.contents.clone();
    let begin = |catalog: &mut Catalog| {
        catalog.begin_replan(Strategy::NeverKernel);
        Ok::<_, ()>(catalog.version)
    };
    cluster.0.settle();
    let version = cluster.0.alter(begin).unwrap();
    assert!(cluster.0.is_building());
    cluster.0.alter(|catalog| Ok::<_, ()>(catalog.cancel_replan(version))).unwrap();
    assert!(!cluster.0.is_building());
    assert_eq!(cluster.catalog().graph.contents, before);
    cluster.write("shops", Insert, "1,oslo,160");
    assert_eq!(cluster.read("sales3"), "t,3");
}

#[test]
fn a_fact_that_a_failing_filter_lets_through_is_not_replayed_for_other_views() {
    let view = |name: &str, join: &str, filter: &str| {
        format!("CREATE MATERIALIZED VIEW {name} AS SELECT {join} WHERE {filter};")
    };
    let (by_city, by_kind) =
        ("city, at FROM sales JOIN shops USING (shop)", "kind, at FROM sales JOIN items USING (item)");
    // Together they want just the times that `listed` does, so the kernel checks that condition in its place.
    let mut views = view("listed", by_city, "at IN (1, 2, 3, 4, 5, 6, 7, 8)");
    views += &view("failing", by_city, "at = 1 AND 1 / sales.item > 0");
    views.extend((1..=8).map(|at| view(&format!("at{at}"), by_kind, &format!("at = {at}"))));
    let mut cluster = filled(&views);
    cluster.write("sales", Insert, "1,0,; 1,1,2");
    assert_eq!(cluster.read("listed"), "oslo,2");
    cluster.write("shops", Insert, "1,lima,50");
    assert_eq!(cluster.read("listed"), "lima,2");
}

#[test]
fn windows_of_any_length_share_their_facts_and_fail_only_their_own_views() {
    let window = |length| {
        format!(
            "CREATE MATERIALIZED VIEW last{length} AS SELECT city, count(*) FROM sales JOIN shops USING (shop)
             WHERE at > (SELECT at FROM clock) - {length} GROUP BY city;"
        )
    };
    let mut cluster = filled(&(dashboard("sales") + &window(5) + &window(15)));
    assert_eq!(cluster.count(is_kernel), 1);
    cluster.write("clock", Insert, "1,30");
    assert_eq!([cluster.read("last5"), cluster.read("last15")], ["rome,1", "oslo,1; rome,1"]);
    cluster.write("clock", Insert, "2,0");
    assert_eq!([cluster.read("last5"), cluster.read("sales0")], ["cardinality_violation", "oslo,2; rome,1"]);
    cluster.write("clock", Delete, "1,0");
    assert_eq!(cluster.read("last5"), "oslo,2; rome,1");
}

#[test]
fn a_tick_of_a_joined_clock_changes_only_the_rows_that_its_bound_passes() {
    let mut cluster = filled(
        "CREATE MATERIALIZED VIEW recent AS SELECT shop, count(*) FROM sales s, clock c WHERE s.at > c.at GROUP BY shop",
    );
    let is_join = |task: &Task| matches!(task, Task::Op(freshet_plan::Op::Join(_)));
    cluster.write("clock", Insert, "1,5");
    assert_eq!(cluster.read("recent"), "1,2; 2,1");
    let before = cluster.rows_out(is_join);
    cluster.write("clock", Insert, "1,15");
    assert_eq!(cluster.read("recent"), "1,1; 2,1");
    assert_eq!(cluster.rows_out(is_join), before + 1);
    cluster.write("clock", Insert, "2,25");
    assert_eq!(cluster.read("recent"), "1,1; 2,2");
}

/// How many facts each member's kernel has yielded.
fn joined_by_member(cluster: &mut Cluster) -> Vec<u64> {
    let (question, nodes) = (Question::Profile { epoch: cluster.0.settle() }, cluster.catalog().graph.nodes.clone());
    let joins = |node| nodes.get(&NodeId(node)).is_some_and(|node| matches!(node.task, Task::Kernel(_)));
    let joined = |engine: &mut dyn Engine| {
        let Reply::Profile(profiles) = engine.answer(&question) else { panic!("no profile") };
        profiles.iter().filter(|profile| joins(profile.node)).map(|profile| profile.rows_out).sum()
    };
    cluster.0.engines().map(|engine| joined(engine)).collect()
}

#[test]
fn a_large_replay_on_one_worker_is_joined_by_many() {
    let mut cluster = Cluster::on(Local::new(16, 5), &(TABLES.to_owned() + &dashboard("sales")));
    cluster.write("shops", Insert, "1,oslo,50");
    cluster.write("items", Insert, "1,tea; 2,jam");
    // They all come in one epoch, before the shop can be known as hot.
    let sales: Vec<_> = (0..60_000).map(|sale| format!("1,{},{}", 1 + sale % 2, 10 + sale)).collect();
    cluster.write("sales", Insert, &sales.join("; "));
    assert_eq!(cluster.read("sales2"), "oslo,jam,30000; oslo,tea,30000");

    let before = joined_by_member(&mut cluster);
    cluster.write("shops", Insert, "1,rome,50");
    cluster.write("items", Insert, "2,ham");
    assert_eq!(cluster.read("sales2"), "rome,ham,30000; rome,tea,30000");
    let joined: Vec<_> =
        joined_by_member(&mut cluster).iter().zip(before).map(|(after, before)| after - before).collect();
    assert!(4 * joined.iter().max().unwrap() < joined.iter().sum(), "{joined:?}");
}
