//! Policies with `IN (SELECT ..)`.

use freshet_client::{Client, Message, Replica, Subscription, Token};
use serde_json::json;

use crate::cluster::Cluster;
use crate::subscribe::{follow, news};

const SCHEMA: &str = "CREATE TABLE loads (id INT PRIMARY KEY, desk INT) WITH (on_conflict = 'replace');
    CREATE TABLE staff (name TEXT, seat INT, desk BIGINT, PRIMARY KEY (name, seat)) WITH (on_conflict = 'replace');
    CREATE MATERIALIZED VIEW board AS SELECT * FROM loads;
    CREATE POLICY desks ON board USING (desk IN (SELECT desk FROM staff WHERE name = current_user));
    ALTER TABLE staff ENABLE ROW LEVEL SECURITY;
    INSERT INTO loads SELECT n, n FROM generate_series(1, 30) n;
    INSERT INTO staff VALUES ('ann', 1, 1), ('bob', 1, 2)";

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_the_members_moves_rows_on_an_open_screen() {
    let cluster = Cluster::start(SCHEMA).await;
    let ann = cluster.reader("ann", &["board"]).await;
    let mut screen = Subscription::new(ann.clone(), &["board"]).query("q", "SELECT count(*) FROM board");
    let first = news(&mut screen).await;
    assert_eq!((&first["views"]["board"]["rows"], first["views"].as_object().unwrap().len()), (&json!([[1, 1]]), 2));

    let moved = cluster.sql("INSERT INTO staff VALUES ('ann', 1, 3); INSERT INTO loads VALUES (31, 1)").await;
    let delta = news(&mut screen).await;
    assert_eq!(delta["views"], json!({"board": {"put": [[3, 3]], "delete": [[1]]}}), "{delta}");
    for (query, rows) in [("TABLE board", json!([[3, 3]])), ("SELECT id FROM board WHERE id = 3", json!([[3]]))] {
        assert_eq!(json!(ann.select(query, moved).await.unwrap().rows), rows);
    }

    cluster.sql("INSERT INTO loads VALUES (32, 3); DELETE FROM staff WHERE name = 'bob'").await;
    for (after, kind) in [(first["epoch"].as_u64(), "snapshot"), (Some(moved), "delta")] {
        assert_eq!(news(&mut Subscription::new(ann.clone(), &["board"]).after(after)).await["type"], kind);
    }
    let renamed = cluster.sql("CREATE SCHEMA hr; ALTER TABLE staff SET SCHEMA hr").await;
    assert_eq!(ann.select("TABLE board", renamed).await.unwrap().rows.len(), 2);
    assert_eq!(cluster.refusal("DROP TABLE hr.staff").await, "undefined_table");
    let (mut screen, mut held) = (Subscription::new(ann, &["board"]), Replica::default());
    follow(&mut screen, &mut held, renamed).await;
    follow(&mut screen, &mut held, cluster.sql("TRUNCATE hr.staff").await).await;
    assert_eq!(held.views()["board"].rows().count(), 0);
    for subquery in
        ["SELECT max(desk) FROM hr.staff", "SELECT desk FROM board", "SELECT seat FROM hr.staff WHERE seat = id"]
    {
        let policy = format!("CREATE POLICY other ON board USING (desk IN ({subquery}))");
        assert_eq!(cluster.refusal(&policy).await, "feature_not_supported", "{subquery}");
    }
}

/// Each transaction moves Ann and one load to the next desk, so at every epoch she sees exactly that load.
#[tokio::test(flavor = "multi_thread")]
async fn members_and_rows_are_of_one_epoch() {
    let cluster = Cluster::start(&format!("{SCHEMA}; DELETE FROM loads WHERE id > 1")).await;
    let ann = cluster.reader("ann", &["board"]).await;
    let write = async {
        for desk in 2..=40 {
            cluster
                .sql(&format!("INSERT INTO staff VALUES ('ann', 1, {desk}); INSERT INTO loads VALUES (1, {desk})"))
                .await;
        }
    };
    let watch = async {
        let (mut screen, mut held) = (Subscription::new(ann.clone(), &["board"]), Replica::default());
        loop {
            let message: Message = screen.next().await.unwrap();
            held.apply(&message).unwrap();
            let rows = Vec::from_iter(held.views()["board"].rows());
            assert_eq!(rows.len(), 1, "{message:?}");
            if rows[0][1] == 40 {
                break;
            }
        }
    };
    let ask = async { while ann.sql("TABLE board").await.unwrap().rows[0][1] != 40 {} };
    tokio::join!(write, watch, ask);
}

/// What she has missed is too much for one delta of the small gateway, which would end at an epoch when she was no member.
#[tokio::test(flavor = "multi_thread")]
async fn a_delta_that_is_cut_short_shows_nothing_of_a_time_without_membership() {
    let mut cluster = Cluster::start(&SCHEMA.replace("desk INT)", "desk INT, note TEXT)")).await;
    let small = cluster.add_gateway(|options| options.memory_bytes = freshet_gateway::MEMORY_BYTES_MIN).await;
    let token = Token { name: "ann".into(), subscribe: vec!["board".into()], ..Token::default() };
    let secret = cluster.client(0).create_token(&token).await.unwrap();
    let ann = Client::new(&[cluster.gateways[small].to_string()], Some(secret)).unwrap();
    let left = news(&mut Subscription::new(ann.clone(), &["board"])).await["epoch"].as_u64();

    cluster.sql("DELETE FROM staff WHERE name = 'ann'").await;
    for id in 100..116 {
        cluster.sql(&format!("INSERT INTO loads VALUES ({id}, 1, 'secret')")).await;
    }
    let back = cluster.sql("DELETE FROM loads WHERE id >= 100; INSERT INTO staff VALUES ('ann', 1, 1)").await;
    ann.select("TABLE board", back).await.unwrap();
    let wide = "SELECT id, repeat(note, 100000) FROM board";
    let mut screen = Subscription::new(ann, &[""; 0]).query("q", wide).after(left);
    loop {
        let message = json!(screen.next().await.unwrap());
        assert!(!message.to_string().contains("secret") && message["type"] != "end", "at {}", message["epoch"]);
        if message["epoch"].as_u64() >= Some(back) {
            break;
        }
    }
}
