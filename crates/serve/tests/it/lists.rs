//! Live queries that join a list, such as their reader's watch list.

use freshet_client::{Client, Epoch, Replica, Subscription};
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::subscribe::{follow, news};

const SCHEMA: &str = "CREATE TABLE trucks (id INT PRIMARY KEY, speed INT, depot INT) WITH (on_conflict = 'replace');
    CREATE TABLE watched (who TEXT, truck BIGINT, note TEXT, PRIMARY KEY (who, truck)) WITH (on_conflict = 'replace');
    CREATE TABLE depots (id INT PRIMARY KEY, name TEXT);
    CREATE TABLE deputies (name TEXT, boss TEXT, PRIMARY KEY (name, boss));
    CREATE POLICY own ON watched USING (who = current_user OR who IN (SELECT boss FROM deputies WHERE name = current_user));
    CREATE POLICY sane ON trucks USING (speed < 200);
    INSERT INTO trucks SELECT n, n % 90, n % 3 FROM generate_series(1, 20000) n;
    INSERT INTO depots VALUES (0, 'north'), (1, 'south');
    INSERT INTO watched VALUES ('ann', 5, 'hot'), ('ann', 100, 'cold'), ('bob', 6, 'hot'), ('bob', 5, NULL)";

fn screen(client: &Client, query: &str) -> Subscription {
    Subscription::new(client.clone(), &[""; 0]).query("q", query)
}

fn sorted<'a>(rows: impl Iterator<Item = &'a Vec<Value>>) -> Vec<String> {
    let mut rows = Vec::from_iter(rows.map(|row| json!(row).to_string()));
    rows.sort();
    rows
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_is_followed_under_its_own_policies() {
    let cluster = Cluster::start(SCHEMA).await;
    let ann = cluster.reader("ann", &["trucks", "watched", "depots"]).await;
    let queries = [
        "SELECT id, speed FROM trucks WHERE id IN (SELECT truck FROM watched)",
        "SELECT id FROM trucks t WHERE EXISTS (SELECT FROM watched WHERE truck = t.id AND note = 'hot') ORDER BY speed, id LIMIT 2",
        "SELECT id, speed, note FROM watched w JOIN trucks t ON t.id = w.truck",
        "SELECT truck, speed FROM watched w LEFT JOIN trucks t ON t.id = w.truck WHERE who = 'ann'",
        "SELECT id, note FROM trucks t LEFT JOIN watched w ON t.id = w.truck WHERE id < 8",
        "SELECT id FROM trucks t WHERE id < 8 AND NOT EXISTS (SELECT FROM watched WHERE truck = t.id)",
        "SELECT id FROM trucks WHERE id < 8 AND id NOT IN (SELECT truck FROM watched)",
        "SELECT d.name, sum(speed) FROM watched w JOIN trucks t ON t.id = w.truck JOIN depots d ON d.id = t.depot GROUP BY 1",
        "SELECT id FROM trucks WHERE id < 200 AND speed = (SELECT max(truck) FROM watched WHERE note = 'hot')",
    ];
    let mut screens = queries.map(|query| (screen(&ann, query), Replica::default()));
    let (mut snapshots, mut held): (usize, Option<Epoch>) = (0, None);
    for change in [
        "INSERT INTO depots VALUES (2, 'east')",
        "UPDATE trucks SET speed = 77 WHERE id IN (5, 6)",
        "INSERT INTO watched VALUES ('ann', 7, 'hot'); UPDATE trucks SET speed = 1 WHERE id = 7",
        "INSERT INTO watched VALUES ('ann', 30000, 'ordered'), ('bob', 8, 'hot')",
        "UPDATE trucks SET speed = 300 WHERE id = 100",
        "INSERT INTO deputies VALUES ('ann', 'bob')",
        "DELETE FROM watched WHERE who = 'ann'",
        "DELETE FROM deputies",
        "INSERT INTO watched VALUES ('ann', 3, 'hot'); ALTER TABLE watched ADD since DATE",
        "TRUNCATE watched",
    ] {
        let epoch = cluster.sql(change).await;
        for (query, (screen, replica)) in queries.iter().zip(&mut screens) {
            let wanted = sorted(ann.select(query, epoch).await.unwrap().rows.iter());
            let (mut resumed, mut its_rows) = (self::screen(&ann, query).after(replica.epoch()), replica.clone());
            snapshots += follow(screen, replica, epoch).await;
            follow(&mut resumed, &mut its_rows, epoch).await;
            for replica in [&*replica, &its_rows] {
                assert_eq!(sorted(replica.views()["q"].rows()), wanted, "{query} after {change}");
            }
        }
        if change.contains("speed = 300") {
            assert_eq!(snapshots, queries.len(), "a change of the list gives a delta");
            held = screens[0].1.epoch();
        }
    }
    assert_eq!(news(&mut screen(&ann, queries[0]).after(held)).await["type"], "snapshot");
    let bob = cluster.reader("bob", &["trucks"]).await;
    assert!(screen(&bob, queries[0]).next().await.unwrap_err().to_string().contains("may not"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_that_fails_or_is_too_long_puts_its_query_in_error_for_that_time() {
    let cluster = Cluster::start(SCHEMA).await;
    let ann = cluster.reader("ann", &["trucks", "watched"]).await;
    let mut screen =
        screen(&ann, "SELECT id FROM trucks WHERE id IN (SELECT truck FROM watched WHERE 1000 / truck >= 0)");
    let mut replica = Replica::default();
    for (change, code, rows) in [
        ("INSERT INTO watched VALUES ('bob', 0)", None, 2),
        ("INSERT INTO watched VALUES ('ann', 0)", Some("division_by_zero"), 0),
        ("DELETE FROM watched WHERE truck = 0", None, 2),
        ("INSERT INTO watched SELECT 'ann', n, '' FROM generate_series(1, 10001) n", Some("program_limit_exceeded"), 0),
        ("DELETE FROM watched WHERE truck = 1", None, 10_000),
    ] {
        follow(&mut screen, &mut replica, cluster.sql(change).await).await;
        let view = &replica.views()["q"];
        assert_eq!(view.error.as_ref().map(|error| &error.code[..]), code, "{change}");
        assert!(code.is_some() || view.rows().count() == rows, "{change}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_name_in_a_query_is_followed_to_what_has_it() {
    let views = "CREATE TABLE numbers (n INT PRIMARY KEY); INSERT INTO numbers VALUES (1), (2), (3);
        CREATE MATERIALIZED VIEW shown AS TABLE numbers; CREATE MATERIALIZED VIEW listed AS SELECT n FROM numbers WHERE n = 1;
        CREATE MATERIALIZED VIEW second AS SELECT n FROM numbers WHERE n = 2; CREATE TABLE spare (n INT PRIMARY KEY)";
    let cluster = Cluster::start(views).await;
    let (client, query) = (cluster.client(0), "SELECT n FROM shown WHERE n IN (SELECT l.n FROM listed l)");
    let mut open = screen(&client, query);
    let mut held = Replica::default();
    follow(&mut open, &mut held, cluster.sql("INSERT INTO spare VALUES (3)").await).await;
    for (change, rows) in [
        (
            "ALTER MATERIALIZED VIEW listed RENAME TO first; ALTER MATERIALIZED VIEW second RENAME TO listed",
            Some("[2]"),
        ),
        ("ALTER MATERIALIZED VIEW listed RENAME TO second; ALTER TABLE spare RENAME TO listed", Some("[3]")),
        ("ALTER TABLE listed RENAME n TO m", None),
        ("ALTER TABLE listed RENAME m TO n", Some("[3]")),
    ] {
        let (mut resumed, mut its_rows) = (screen(&client, query).after(held.epoch()), held.clone());
        let epoch = cluster.sql(change).await;
        follow(&mut open, &mut held, epoch).await;
        follow(&mut resumed, &mut its_rows, epoch).await;
        for view in [&held.views()["q"], &its_rows.views()["q"]] {
            assert_eq!(view.error.is_none().then(|| sorted(view.rows()).concat()).as_deref(), rows, "{change}");
        }
    }
    cluster.sql("DROP TABLE listed").await;
    assert_eq!(news(&mut open).await["reason"], "view_dropped");
}

/// Each transaction makes another truck the fast one, and has Ann watch only that.
#[tokio::test(flavor = "multi_thread")]
async fn a_list_and_the_rows_are_of_one_epoch() {
    let cluster = Cluster::start(&format!("{SCHEMA}; TRUNCATE watched")).await;
    let turn = |id| {
        let before = format!(
            "DELETE FROM watched WHERE who = 'ann' AND truck = {id} - 1; INSERT INTO trucks VALUES ({id} - 1, 0, 0)"
        );
        format!("{before}; INSERT INTO watched VALUES ('ann', {id}, ''); INSERT INTO trucks VALUES ({id}, 150, 0)")
    };
    let (first, ann) = (cluster.sql(&turn(1)).await, cluster.reader("ann", &["trucks", "watched"]).await);
    let (mut screen, mut held) =
        (screen(&ann, "SELECT id, speed FROM watched JOIN trucks ON id = truck"), Replica::default());
    follow(&mut screen, &mut held, first).await;
    let write = async {
        for id in 2..=40 {
            cluster.sql(&turn(id)).await;
        }
    };
    let watch = async {
        loop {
            held.apply(&screen.next().await.unwrap()).unwrap();
            let rows = Vec::from_iter(held.views()["q"].rows());
            assert!(rows.len() == 1 && rows[0][1] == 150, "{rows:?}");
            if rows[0][0] == 40 {
                break;
            }
        }
    };
    tokio::join!(write, watch);
}
