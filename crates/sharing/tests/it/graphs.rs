//! What is shared, and what is kept from one catalog version to the next.

use freshet_plan::{Catalog, Op, Task, TeamCatalog};
use freshet_protocol::gateway::BuildChange;
use freshet_protocol::work::Operation::{Delete, Insert};
use freshet_sharing::update_teams;

use crate::harness::Cluster;

const TABLES: &str = "CREATE TABLE sales (shop INT, item INT, price INT, id SMALLINT PRIMARY KEY);
    CREATE TABLE shops (shop INT PRIMARY KEY, city TEXT, size INT);
    CREATE TABLE items (item INT PRIMARY KEY, kind TEXT);";

const VIEWS: [&str; 4] = [
    "SELECT city, sum(price) FROM sales JOIN shops USING (shop) WHERE price > 10 GROUP BY 1",
    "SELECT kind, max(size) FROM sales LEFT JOIN items USING (item) JOIN shops USING (shop) GROUP BY 1",
    "SELECT count(*) FROM shops JOIN sales USING (shop) WHERE city IN ('oslo', 'rome')",
    "SELECT count(*) FROM sales s WHERE NOT EXISTS (SELECT 1 FROM items i WHERE i.item = s.item)",
];

fn create(index: usize) -> String {
    format!("CREATE MATERIALIZED VIEW v{index} AS {};", VIEWS[index])
}

fn is_join(task: &Task) -> bool {
    matches!(task, Task::Op(Op::Join(_)) | Task::Kernel(_))
}

fn explain(cluster: &Cluster, view: &str) -> String {
    freshet_sharing::explain(cluster.catalog(), cluster.view(view), freshet_sql::describe_operator)
}

#[test]
fn views_made_one_by_one_share_as_much_as_those_made_together() {
    let together = Cluster::new(1, &(TABLES.to_owned() + &(0..VIEWS.len()).map(create).collect::<String>()));
    let mut one_by_one = Cluster::new(1, TABLES);
    (0..VIEWS.len()).for_each(|index| one_by_one.define(&create(index)));
    assert_eq!(together.count(is_join), 1);
    assert_eq!(together.count(|task| matches!(task, Task::Facts(_))), 1);
    assert_eq!(one_by_one.count(|_| true), together.count(|_| true));
    for view in ["v0", "v1", "v2", "v3"] {
        assert_eq!(explain(&one_by_one, view), explain(&together, view));
    }
}

#[test]
fn a_large_pool_spreads_new_nodes_further_and_leaves_older_ones_where_they_are() {
    let next = |old: &Catalog, workers, sql: &str| {
        let mut new = Catalog { version: old.version.next(), ..old.clone() };
        new.pools.teams.pool_workers.insert(freshet_protocol::DEFAULT_POOL.into(), workers);
        freshet_sql::define(&mut new, &freshet_sql::parse(sql).unwrap()).unwrap();
        update_teams(old, &mut new, |_| false, |_| Vec::new(), &[]).unwrap();
        new
    };
    let view = |n| format!("CREATE MATERIALIZED VIEW a{n} AS SELECT price + {n}, count(*) FROM sales GROUP BY 1;");
    let small = next(&Catalog::default(), 31, &(TABLES.to_owned() + &(1..=128).map(view).collect::<String>()));
    let large = next(&small, 300, &(view(129) + &create(0) + &create(1) + &create(2) + &create(3)));
    let [small, large] = [small, large].map(|catalog| catalog.into_team(&Default::default()).graph);
    for (id, node) in &large.nodes {
        let placement = large.placed_as(*id);
        match node.task {
            Task::Totals(_) => assert_eq!(placement.vnodes_min, if small.nodes.contains_key(id) { 4 } else { 16 }),
            Task::Facts(_) => assert_eq!(freshet_plan::Lanes::FACTS.of(placement), 4096),
            _ => {}
        }
    }
    assert!(large.nodes.values().any(|node| matches!(node.task, Task::Facts(_))));
}

#[test]
fn only_the_first_few_shortlists_have_their_vnodes_apart() {
    let next = |old: &Catalog, sql: &str| {
        let mut new = Catalog { version: old.version.next(), ..old.clone() };
        freshet_sql::define(&mut new, &freshet_sql::parse(sql).unwrap()).unwrap();
        update_teams(old, &mut new, |_| false, |_| Vec::new(), &[]).unwrap();
        new
    };
    let view = |n| format!("CREATE MATERIALIZED VIEW t{n} AS SELECT k FROM scores ORDER BY v % {n}, k LIMIT 3;");
    let one = next(&Catalog::default(), &("CREATE TABLE scores (k INT PRIMARY KEY, v INT);".to_owned() + &view(2)));
    let graph = next(&one, &(3..12).map(view).collect::<String>()).into_team(&Default::default()).graph;
    let shortlists = graph.nodes.iter().filter(|(_, node)| matches!(node.task, Task::Shortlist(_)));
    let strides = Vec::from_iter(shortlists.map(|(id, _)| freshet_plan::Lanes::stride(graph.placed_as(*id))));
    assert_eq!(strides, [3, 1, 1, 1, 1, 1, 1, 1, 1, 1]);
}

#[test]
fn a_view_alone_filters_before_it_joins() {
    let mut cluster = Cluster::new(1, &(TABLES.to_owned() + &create(0)));
    assert_eq!(explain(&cluster, "v0"), include_str!("alone.plan"));
    cluster.define(&create(2));
    assert_eq!(explain(&cluster, "v0"), include_str!("shared.plan"));
}

#[test]
fn a_drop_frees_what_the_view_alone_used() {
    let mut cluster = Cluster::new(1, &(TABLES.to_owned() + &create(0) + &create(1)));
    cluster.define("DROP MATERIALIZED VIEW v1");
    assert_eq!(cluster.count(is_join), 1);
    let used = cluster.catalog().graph.next;
    cluster.define("DROP MATERIALIZED VIEW v0");
    assert_eq!(cluster.count(|_| true), 0);
    cluster.define(&create(0));
    assert!(cluster.catalog().graph.nodes.keys().all(|id| *id >= used));
}

/// The coordinator refuses such a change if the build has ended meanwhile, and so has freed those plans.
#[test]
fn a_drop_that_goes_back_to_older_plans_reduces_the_build() {
    let next = |old: &TeamCatalog, sql: &str, is_building| {
        let mut new = TeamCatalog::unplanned(Catalog { version: old.version.next(), ..old.definitions.clone() });
        freshet_sql::define(&mut new, &freshet_sql::parse(sql).unwrap()).unwrap();
        (freshet_sharing::update(old, &mut new, is_building, &[]), new)
    };
    let older = "CREATE TABLE f (k INT, a INT, b INT); CREATE TABLE d (k INT, x INT); CREATE TABLE u (n INT);
        CREATE MATERIALIZED VIEW narrow AS SELECT max(a * x) FROM f JOIN d USING (k)";
    let newer = "CREATE MATERIALIZED VIEW wide AS SELECT max(a * b * x) FROM f JOIN d USING (k);
        CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM u";
    let (_, building) = next(&next(&TeamCatalog::default(), older, false).1, newer, false);
    assert_eq!(next(&building, "DROP TABLE u CASCADE", true).0, BuildChange::Reduce);
    assert_eq!(next(&building, "DROP MATERIALIZED VIEW wide", true).0, BuildChange::Reduce);
    assert_eq!(next(&building, "DROP MATERIALIZED VIEW other", true).0, BuildChange::Keep);
    assert_eq!(next(&building, "DROP MATERIALIZED VIEW narrow", true).0, BuildChange::Keep);
}

#[test]
fn a_join_lets_go_of_the_rows_that_only_dropped_views_wanted() {
    let view = |n| {
        format!("CREATE MATERIALIZED VIEW v{n} AS SELECT city FROM sales JOIN shops USING (shop) WHERE item = {n};")
    };
    let alone = Cluster::new(1, &(TABLES.to_owned() + &view(0)));
    let mut cluster = Cluster::new(1, &(TABLES.to_owned() + &(0..6).map(view).collect::<String>()));
    cluster.define("DROP MATERIALIZED VIEW v1, v2, v3, v4, v5");
    assert_eq!(explain(&cluster, "v0"), explain(&alone, "v0"));
}

#[test]
fn views_that_cover_different_history_share_no_state() {
    let table = "CREATE TABLE log (x INT) WITH (retention = '1 day');";
    let view = |name: &str| format!("CREATE MATERIALIZED VIEW {name} AS SELECT x, count(*) FROM log GROUP BY x;");
    let mut cluster = Cluster::new(1, &(table.to_owned() + &view("a") + &view("b")));
    cluster.write("log", Insert, "1");
    cluster.0.settle();
    cluster.define(&view("c"));
    assert_eq!(cluster.count(|task| matches!(task, Task::Totals(_))), 1, "no row has expired yet");
    cluster.0.settle();
    cluster.0.pass_time(std::time::Duration::from_hours(25));
    cluster.define(&view("d"));
    assert_eq!([cluster.read("c"), cluster.read("d")], ["1,1", ""]);
    assert_eq!(cluster.count(|task| matches!(task, Task::Totals(_))), 2);
    assert_eq!(cluster.count(|task| matches!(task, Task::Partials(_))), 1);
}

#[test]
fn a_few_aggregates_go_before_their_lookups_and_many_share_them() {
    let view = |n: usize| {
        let query = format!(
            "SELECT city, count(*), avg(n), max(n) FROM visits JOIN shops USING (shop) WHERE n > {n} GROUP BY 1"
        );
        format!("CREATE MATERIALIZED VIEW v{n} AS {query};")
    };
    let mut cluster = Cluster::new(1, &format!("{TABLES} CREATE TABLE visits (shop INT, n INT);"));
    cluster.write("shops", Insert, "1,oslo; 2,oslo");
    cluster.write("visits", Insert, "1,10; 1,10; 2,12; 3,50");
    cluster.0.seal();
    for (n, joins) in [1, 2, 3, 4, 1].into_iter().enumerate() {
        cluster.define(&view(n));
        assert_eq!(cluster.count(is_join), joins);
        assert_eq!(cluster.read("v0"), "oslo,3,10.6666666666666667,12");
    }
}

#[test]
fn a_family_of_thresholds_adds_up_each_row_once() {
    let view = |n| {
        let calls =
            "count(*) a, sum(id) b, sum(price * 0.5::FLOAT8) c, max(item) d, count(*) FILTER (WHERE id < 100) e";
        format!("CREATE MATERIALIZED VIEW v{n} AS SELECT {calls} FROM sales WHERE price >= {n} AND shop <> item;")
    };
    let mut cluster = Cluster::new(1, &(TABLES.to_owned() + &(0..40).map(view).collect::<String>()));
    for shift in 0..2 {
        let sales: Vec<_> = (0..9000).map(|id| [id % 2, id % 3, (id + shift) % 50, id]).collect();
        cluster.write(
            "sales",
            Insert,
            &sales.iter().map(|sale| sale.map(|value| value.to_string()).join(",")).collect::<Vec<_>>().join(";"),
        );
        for n in [0, 17, 39] {
            let taken = sales.iter().filter(|[shop, item, price, _]| *price >= n && shop != item);
            let sum = |column: usize| taken.clone().map(|sale| sale[column]).sum::<i32>();
            let early = taken.clone().filter(|sale| sale[3] < 100).count();
            let expected = format!("{},{},{},2,{early}", taken.clone().count(), sum(3), f64::from(sum(2)) / 2.0);
            assert_eq!(cluster.read(&format!("v{n}")), expected);
        }
    }
}

#[test]
fn a_top_n_of_many_groups_follows_its_leaders_out() {
    let view = "SELECT item, sum(price) s FROM stock GROUP BY 1 ORDER BY s DESC LIMIT 2";
    let table = "CREATE TABLE stock (item INT PRIMARY KEY, price INT);";
    let mut cluster = Cluster::new(1, &format!("{table} CREATE MATERIALIZED VIEW v AS {view}"));
    let rows = |items: std::ops::Range<i32>| items.map(|item| format!("{item},{item}")).collect::<Vec<_>>().join(";");
    let expected = |end: i32| format!("{0},{0}; {1},{1}", end - 2, end - 1);
    for end in (600..=6000).step_by(600) {
        cluster.write("stock", Insert, &rows(end - 600..end));
        assert_eq!(cluster.read("v"), expected(end));
    }
    for end in (300..6000).step_by(300).rev() {
        cluster.write("stock", Delete, &rows(end..end + 300));
        cluster.0.shake();
        assert_eq!(cluster.read("v"), expected(end));
    }
}

#[test]
fn an_error_fails_only_the_views_that_want_its_row() {
    let view = |shop| {
        format!(
            "CREATE MATERIALIZED VIEW v{shop} AS SELECT sum(100 / price) FROM sales JOIN shops USING (shop) WHERE shop = {shop};"
        )
    };
    let mut cluster = Cluster::new(1, &(TABLES.to_owned() + &(1..=12).map(view).collect::<String>()));
    cluster.write("shops", Insert, "1,oslo; 2,rome");
    cluster.write("sales", Insert, "1,1,50,1; 2,1,0,2; 3,1,0,3");
    assert_eq!(["v1", "v2", "v3"].map(|view| cluster.read(view)), ["2", "division_by_zero", ""]);
}

#[test]
fn a_family_shares_its_join_though_its_constant_is_below_an_aggregate() {
    let queries = [
        "SELECT city, n FROM (SELECT shop, count(*) n FROM sales WHERE item = $n GROUP BY 1 ORDER BY 2 DESC LIMIT 1) s JOIN shops USING (shop)",
        "SELECT city, size FROM shops WHERE shop IN (SELECT shop FROM sales WHERE item = $n AND price > 5)",
    ];
    for (query, expected) in queries.into_iter().zip(["rome,2", "rome,9"]) {
        let mut cluster = Cluster::new(1, TABLES);
        cluster.write("shops", Insert, "1,oslo,3; 2,rome,9");
        cluster.write("sales", Insert, "1,0,1,1; 2,0,8,2; 2,0,9,3; 1,1,9,4; 1,1,9,5; 1,1,9,6");
        for (n, joins) in [1, 2, 3, 4, 1, 1].into_iter().enumerate() {
            cluster.define(&format!("CREATE MATERIALIZED VIEW v{n} AS {}", query.replace("$n", &n.to_string())));
            assert_eq!((cluster.count(is_join), cluster.read("v0").as_str()), (joins, expected), "{query}");
        }
    }
}

#[test]
fn a_join_that_computes_is_shared_and_fails_only_the_views_that_want_the_row() {
    let view = |item| {
        let join = "sales a JOIN sales b ON a.shop + 1 = b.shop AND a.price * 1000 > b.price";
        format!("CREATE MATERIALIZED VIEW v{item} AS SELECT count(*) FROM {join} WHERE a.item = {item};")
    };
    let mut cluster = Cluster::new(1, &(TABLES.to_owned() + &(1..=3).map(view).collect::<String>()));
    assert_eq!(cluster.count(is_join), 1);
    cluster.write("sales", Insert, "1,1,5,1; 2,9,70,2; 1,2,9000000,3; 2147483647,3,1,4");
    let overflow = "numeric_value_out_of_range";
    assert_eq!(["v1", "v2", "v3"].map(|view| cluster.read(view)), ["1", overflow, overflow]);
}

#[test]
fn a_product_of_short_numbers_is_known_not_to_fail() {
    let view = |n| {
        let totals = format!("SELECT shop, sum(qty * price) s FROM lines WHERE item = {n} GROUP BY 1");
        format!("CREATE MATERIALIZED VIEW v{n} AS SELECT city, s FROM ({totals}) t JOIN shops USING (shop);")
    };
    for (price, joins) in [("NUMERIC(10, 2)", 1), ("NUMERIC(30, 2)", 6)] {
        let lines = format!("CREATE TABLE lines (shop INT, item INT, qty INT, price {price});");
        let cluster = Cluster::new(1, &format!("{TABLES} {lines} {}", (0..6).map(view).collect::<String>()));
        assert_eq!(cluster.count(is_join), joins);
    }
}

#[test]
fn rankings_of_many_narrow_parts_stay_apart() {
    for (filter, aggregates) in [("price > $n", 1), ("price IN ($n, 99)", 20), ("price BETWEEN $n AND $n + 1", 20)] {
        let view = |n: i32| {
            let query = format!("SELECT item, count(*) FROM sales WHERE {filter} GROUP BY 1 ORDER BY 2 DESC LIMIT 3");
            format!("CREATE MATERIALIZED VIEW v{n} AS {};", query.replace("$n", &n.to_string()))
        };
        let cluster = Cluster::new(1, &(TABLES.to_owned() + &(0..20).map(view).collect::<String>()));
        assert_eq!(cluster.count(|task| matches!(task, Task::Totals(_))), aggregates, "{filter}");
    }
}

#[test]
fn rankings_of_the_same_groups_are_one_aggregate() {
    let ranking = |name, score, filter| {
        format!(
            "CREATE MATERIALIZED VIEW {name} AS SELECT item, {score} FROM sales {filter} GROUP BY 1 ORDER BY 2 LIMIT 1;"
        )
    };
    let mut cluster = Cluster::new(1, &(TABLES.to_owned() + &ranking("rare", "count(*)", "")));
    cluster.write("sales", Insert, "1,7,5,1; 1,8,20,2; 1,8,30,3; 2,9,90,4; 2,9,1,5");
    cluster.define(&ranking("cheap", "sum(price)", "WHERE price > 10"));
    assert_eq!([cluster.read("rare"), cluster.read("cheap")], ["7,1", "8,50"]);
    assert_eq!(cluster.count(|task| matches!(task, Task::Totals(_))), 1);
}

#[test]
fn a_pruned_ranking_ignores_the_groups_that_its_having_drops() {
    let query = "SELECT item, 60 / (count(*) - 1) FROM sales GROUP BY 1 HAVING count(*) > 1 ORDER BY 1 LIMIT 1";
    let mut cluster = Cluster::new(1, &format!("{TABLES} CREATE MATERIALIZED VIEW v AS {query}"));
    assert_eq!(cluster.count(|task| task.kind() == "Ranking"), 1);
    let sales =
        |ids: std::ops::Range<i32>| ids.map(|id| format!("1,{},5,{id}", id % 100)).collect::<Vec<_>>().join("; ");
    cluster.write("sales", Insert, &sales(0..100));
    cluster.write("sales", Insert, &sales(150..200));
    assert_eq!(cluster.read("v"), "50,60");
    cluster.write("sales", Insert, &sales(120..121));
    assert_eq!(cluster.read("v"), "20,60");
}

#[test]
fn an_error_in_a_shared_ranking_fails_only_its_own_ranking() {
    let ranking = |name, sum| {
        format!("CREATE MATERIALIZED VIEW {name} AS SELECT g, {sum} FROM t GROUP BY 1 ORDER BY count(*) LIMIT 1;")
    };
    let views = ranking("large", "sum(x)") + &ranking("small", "sum(g)");
    let mut cluster = Cluster::new(1, &format!("CREATE TABLE t (g INT, x FLOAT8); {views}"));
    assert_eq!(cluster.count(|task| matches!(task, Task::Totals(_))), 1);
    cluster.write("t", Insert, "1,1e308; 1,1e308; 2,0");
    assert_eq!([cluster.read("large"), cluster.read("small")], ["numeric_value_out_of_range", "2,2"]);
}

#[test]
fn a_narrower_join_is_a_replan_and_begins_only_while_no_pool_builds_a_view() {
    let change = |old: &Catalog, sql: &str, building: &str| {
        let mut new = Catalog { version: old.version.next(), ..old.clone() };
        freshet_sql::define(&mut new, &freshet_sql::parse(sql).unwrap()).unwrap();
        let (changes, _) = update_teams(old, &mut new, |team| team.pool() == building, |_| Vec::new(), &[]).unwrap();
        let starting = Vec::from_iter(changes.starting().map(|pool| pool.to_string()));
        (starting.join(","), new.is_replan(new.version), new)
    };
    let query = "SELECT city FROM sales JOIN shops USING (shop)";
    let view = |n| format!("CREATE MATERIALIZED VIEW v{n} WITH (pool = 'east') AS {query} WHERE item = {n};");
    let (.., old) = change(&Catalog::default(), &(TABLES.to_owned() + &(0..6).map(view).collect::<String>()), "");
    let (drop, create) =
        ("DROP MATERIALIZED VIEW v1, v2, v3, v4, v5;", "CREATE MATERIALIZED VIEW w AS SELECT max(size) FROM shops");
    for (sql, building, expected) in [
        (drop, "", ("east", true)),
        (drop, "default", ("", false)),
        (&(drop.to_owned() + create), "", ("default", false)),
    ] {
        let (starting, is_replan, _) = change(&old, sql, building);
        assert_eq!((&*starting, is_replan), expected, "{sql}");
    }
}

#[test]
fn top_ns_keep_their_shortlists_until_they_outnumber_the_threads() {
    let view =
        |name, filter| format!("CREATE MATERIALIZED VIEW {name} AS SELECT id FROM t {filter} ORDER BY x LIMIT 3;");
    let panels: String = (0..40).map(|zone| view(format!("panel_{zone}"), format!("WHERE zone = {zone}"))).collect();
    let sql =
        format!("CREATE TABLE t (id INT PRIMARY KEY, zone INT, x INT); {panels} {}", view("v".into(), String::new()));
    let shortlists = |pool_threads| {
        let mut cluster = Cluster::new(1, "CREATE TABLE other (id INT)");
        let defined = cluster.0.alter(|catalog| {
            catalog.pools.teams.pool_workers.insert(freshet_protocol::DEFAULT_POOL.into(), pool_threads);
            freshet_sql::define(catalog, &freshet_sql::parse(&sql)?)
        });
        defined.unwrap();
        cluster.write("t", Insert, "1,7,30; 2,7,20; 3,8,10; 4,9,40");
        assert_eq!([cluster.read("v"), cluster.read("panel_7")], ["1; 2; 3", "1; 2"]);
        cluster.count(|task| matches!(task, Task::Shortlist(_)))
    };
    assert_eq!([shortlists(8), shortlists(300)], [0, 41]);
}
