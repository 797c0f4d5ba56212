//! Row security fails closed: however a relation is made again, a token sees no row that it could not see before.

use freshet_client::{Client, Subscription, Token};
use serde_json::{Value, json};

use crate::cluster::{Cluster, answer};

const SCHEMA: &str = "CREATE TABLE loads (id INT PRIMARY KEY, dispatcher TEXT) WITH (on_conflict = 'replace');
    CREATE VIEW stg AS SELECT * FROM loads;
    CREATE MATERIALIZED VIEW board AS SELECT * FROM stg;
    CREATE VIEW desk AS SELECT * FROM board;
    CREATE POLICY own ON board USING (dispatcher = current_user);
    INSERT INTO loads VALUES (1, 'ann'), (2, 'bob')";
const POLICY: &str = "CREATE POLICY own ON board USING (dispatcher = current_user)";

/// Ann, whose rights are prefixes.
struct Scene {
    cluster: Cluster,
    secret: String,
    ann: Client,
}

impl Scene {
    async fn start() -> Scene {
        let cluster = Cluster::start(SCHEMA).await;
        let token = Token { name: "ann".into(), subscribe: vec!["board*".into(), "desk*".into()], ..Token::default() };
        let secret = cluster.client(0).create_token(&token).await.unwrap();
        let ann = Client::new(&[cluster.gateways[1].to_string()], Some(secret.clone())).unwrap();
        Scene { cluster, secret, ann }
    }

    async fn get(&self, path: &str) -> Value {
        answer(self.cluster.http.get(self.cluster.url(1, path)).bearer_auth(&self.secret)).await.1
    }

    /// Sends each statement by itself. After each, Ann tries every way to read every name, also as one who resumes.
    async fn deploy(&self, statements: &[&str]) {
        let began = self.cluster.sql("SELECT 1").await;
        for statement in statements {
            let epoch = self.cluster.sql(statement).await;
            let catalog = self.cluster.get(1, "/v1/catalog").await.1;
            let relations = ["tables", "views"].iter().flat_map(|kind| catalog[kind].as_array().unwrap());
            for name in relations.map(|it| it["name"].as_str().unwrap()).chain(["board", "board_late"]) {
                let mut seen = String::new();
                for rest in ["", "WHERE id = 2", "WHERE dispatcher::int = 1 AND id = 2", "ORDER BY id DESC"] {
                    let selected = self.ann.select(&format!("SELECT * FROM {name} {rest}"), epoch).await;
                    seen += &format!("{:?}", selected.map(|answer| answer.rows));
                }
                for interest in [format!("views={name}"), format!("query.q=SELECT+*+FROM+{name}")] {
                    for after in [0, began] {
                        seen += &self.get(&format!("/v1/fetch?wait_ms=0&{interest}&after={after}")).await.to_string();
                    }
                }
                assert!(!seen.contains("bob"), "{name} after {statement}: {seen}");
            }
        }
    }

    /// What she sees of a new view that has no row security, but that her prefixes must not reach before a `GRANT`.
    async fn sees_once_granted(&self, create: &str, name: &str) -> Value {
        let epoch = self.cluster.sql(create).await;
        assert!(self.ann.select(&format!("TABLE {name}"), epoch).await.is_err());
        self.sees_after(&format!("GRANT SELECT ON {name} TO ann"), name).await
    }

    async fn sees_after(&self, statement: &str, name: &str) -> Value {
        let epoch = self.cluster.sql(statement).await;
        json!(self.ann.select(&format!("SELECT id FROM {name} ORDER BY id"), epoch).await.unwrap().rows)
    }
}

/// The statements are those of an unchanged `dbt run` of dbt-postgres 1.9.1, whose models are the three views.
#[tokio::test(flavor = "multi_thread")]
async fn redeploy_shows_hidden_rows() {
    let scene = Scene::start().await;
    let run = [
        r#"create view "freshet"."public"."stg__dbt_tmp" as (select * from loads)"#,
        r#"alter table "freshet"."public"."stg" rename to "stg__dbt_backup""#,
        r#"alter table "freshet"."public"."stg__dbt_tmp" rename to "stg""#,
        r#"drop view if exists "freshet"."public"."stg__dbt_backup" cascade"#,
        r#"create materialized view if not exists "freshet"."public"."board" as select * from "freshet"."public"."stg""#,
        r#"drop materialized view if exists "freshet"."public"."board__dbt_backup" cascade"#,
        r#"drop materialized view if exists "freshet"."public"."board__dbt_tmp" cascade"#,
        r#"create view "freshet"."public"."desk__dbt_tmp" as (select * from "freshet"."public"."board")"#,
        r#"alter table "freshet"."public"."desk__dbt_tmp" rename to "desk""#,
        r#"drop view if exists "freshet"."public"."desk__dbt_backup" cascade"#,
    ];
    scene.deploy(&run).await;
    assert_eq!(scene.cluster.get(0, "/v1/catalog").await.1["row_security"], json!(["board"]));
    assert_eq!(scene.sees_after(POLICY, "desk").await, json!([[1]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_swap_by_renaming_pushes_no_hidden_row_into_a_stream() {
    for (next, columns) in [("board_new", "*"), ("board__dbt_tmp", "id, dispatcher AS who"), ("other", "*")] {
        let scene = Scene::start().await;
        let mut stream = Subscription::new(scene.ann.clone(), &["board"]);
        stream.next().await.unwrap();
        scene
            .deploy(&[
                &format!("CREATE MATERIALIZED VIEW {next} AS SELECT {columns} FROM loads"),
                "ALTER TABLE board RENAME TO board_old",
                "DROP POLICY own ON board_old",
                &format!("ALTER TABLE {next} RENAME TO board"),
                "DROP MATERIALIZED VIEW board_old CASCADE",
                "CREATE POLICY third ON board USING (id = 3); INSERT INTO loads VALUES (3, 'cy')",
            ])
            .await;
        let mut pushed = String::new();
        while !pushed.contains("\"cy\"") {
            pushed += &crate::subscribe::news(&mut stream).await.to_string();
        }
        assert!(!pushed.contains("bob"), "{pushed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relation_of_another_kind_gets_the_row_security_of_its_name() {
    let scene = Scene::start().await;
    scene
        .deploy(&[
            // The policy of `board` applied to the readers of the plain view.
            "DROP VIEW desk",
            "CREATE MATERIALIZED VIEW desk AS SELECT * FROM board",
            "DROP MATERIALIZED VIEW board CASCADE",
            "CREATE VIEW board AS SELECT 2 AS id, 'bob' AS dispatcher",
            "CREATE VIEW desk_of_board AS SELECT * FROM board",
            "DROP VIEW board CASCADE",
            "CREATE TABLE board (id INT PRIMARY KEY, dispatcher TEXT); INSERT INTO board SELECT * FROM loads",
            "DROP TABLE board",
            "CREATE TABLE board (id INT, dispatcher TEXT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 second')",
            "INSERT INTO board VALUES (2, 'bob', '2024-01-02')",
            "INSERT INTO board VALUES (2, 'bob', '2024-01-01')",
        ])
        .await;
    assert_eq!(scene.sees_after("ALTER TABLE board DISABLE ROW LEVEL SECURITY", "board_late").await, json!([[2]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_disable_turns_row_security_off() {
    let scene = Scene::start().await;
    let mut stream = Subscription::new(scene.ann.clone(), &["board"]);
    stream.next().await.unwrap();
    for (statement, rows) in [
        ("ALTER TABLE board DISABLE ROW LEVEL SECURITY", 2),
        ("ALTER MATERIALIZED VIEW board ENABLE ROW LEVEL SECURITY", 1),
        ("DROP POLICY own ON board", 0),
        ("ALTER TABLE board DISABLE ROW LEVEL SECURITY", 2),
        (POLICY, 1),
    ] {
        assert_eq!(scene.sees_after(statement, "desk").await.as_array().unwrap().len(), rows, "{statement}");
        let snapshot = crate::subscribe::news(&mut stream).await;
        assert_eq!(snapshot["views"]["board"]["rows"].as_array().unwrap().len(), rows, "{statement}");
    }
    // It stays off through the next deployment, and can be turned off while nothing has the name.
    let next = "CREATE MATERIALIZED VIEW board__dbt_tmp AS SELECT * FROM loads";
    scene.cluster.sql(&format!("{next}; DROP MATERIALIZED VIEW board, board__dbt_tmp CASCADE")).await;
    scene.cluster.sql("ALTER TABLE board DISABLE ROW LEVEL SECURITY").await;
    let deployed = scene.sees_after(&format!("{next}; ALTER TABLE board__dbt_tmp RENAME TO board"), "board").await;
    assert_eq!(deployed, json!([[1], [2]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_longer_name_is_protected_only_if_it_could_be_the_next_version() {
    let total = "CREATE MATERIALIZED VIEW board_total AS SELECT count(*) AS id FROM board";
    let scene = Scene::start().await;
    assert_eq!(scene.sees_once_granted(total, "board_total").await, json!([[2]]));
    scene.deploy(&["CREATE MATERIALIZED VIEW board2 AS SELECT id AS load, dispatcher FROM loads"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_next_version_is_protected_under_any_name() {
    let scene = Scene::start().await;
    let wide = "SELECT id, dispatcher, id % 3 AS bay FROM loads";
    scene
        .deploy(&[
            &format!("CREATE MATERIALIZED VIEW desk_v1 AS {wide}; {}", POLICY.replace("board", "desk_v1")),
            "DROP MATERIALIZED VIEW board CASCADE",
            &format!("CREATE MATERIALIZED VIEW desk_v2 AS {wide}"),
            "CREATE MATERIALIZED VIEW desk_green AS SELECT id, dispatcher AS who, bay FROM desk_v1",
        ])
        .await;
    // A total gets no row security, and nor does a view of other rows.
    let total = "CREATE MATERIALIZED VIEW desk_total AS SELECT bay AS id, count(*) FROM desk_v1 GROUP BY 1";
    assert_eq!(scene.sees_once_granted(total, "desk_total").await, json!([[1], [2]]));
    let other = "CREATE MATERIALIZED VIEW desk_rota AS SELECT 7 AS id, 'cy' AS dispatcher";
    assert_eq!(scene.sees_after(other, "desk_rota").await, json!([[7]]));

    let token = Token { name: "cy".into(), subscribe: vec!["*".into()], ..Token::default() };
    scene.cluster.client(0).create_token(&token).await.unwrap();
    // She can read the table itself until that has a policy.
    for (before, name, is_protected) in [("", "open", false), (&*POLICY.replace("board", "loads"), "next", true)] {
        let create = format!("{before}; CREATE MATERIALIZED VIEW {name} AS {wide}");
        let (_, reply) = scene.cluster.post(0, "/v1/sql", "text/plain", create).await;
        assert_eq!(reply["notices"].to_string().contains("row security and no policy"), is_protected, "{reply}");
        let listed = format!("SELECT relrowsecurity FROM pg_class WHERE relname = '{name}'");
        assert_eq!(scene.cluster.select(&listed, reply["epoch"].as_u64().unwrap()).await, json!([[is_protected]]));
    }
}

async fn automatic_indexes(cluster: &Cluster) -> Vec<String> {
    let catalog = cluster.get(0, "/v1/catalog").await.1;
    let automatic = catalog["indexes"].as_array().unwrap().iter().filter(|index| index["automatic"] == true);
    let mut columns: Vec<_> = automatic.map(|index| index["columns"].to_string().replace('"', "")).collect();
    columns.sort();
    columns
}

#[tokio::test(flavor = "multi_thread")]
async fn lookups_under_a_policy_get_indexes_that_begin_with_its_columns() {
    let scene = Scene::start().await;
    let rows = "INSERT INTO loads SELECT n, CASE n % 2 WHEN 1 THEN 'ann' ELSE 'bob' END FROM generate_series(1, 9) n";
    let view = |columns| format!("CREATE OR REPLACE MATERIALIZED VIEW board AS SELECT {columns} FROM loads");
    scene.cluster.sql(&format!("{rows}; {}", view("*, id % 3 AS bay"))).await;
    let using = |condition| format!("ALTER POLICY own ON board USING ({condition})");
    for (statement, indexes) in [
        ("CREATE INDEX ON board (bay)".to_owned(), &["[dispatcher,bay]", "[dispatcher,id]"][..]),
        (using("current_user = dispatcher AND id < 100"), &["[dispatcher]"]),
        (using("lower(dispatcher) = current_user"), &[]),
        (
            using("dispatcher = ANY (string_to_array(current_user || ',all,none', ',', 'none'))"),
            &["[dispatcher,bay]", "[dispatcher,id]"],
        ),
        (using("dispatcher <> ALL (string_to_array('bob,' || current_user || '2', ','))"), &[]),
        (
            using("dispatcher IN (current_user, 'all') OR current_user = 'boss'"),
            &["[dispatcher,bay]", "[dispatcher,id]"],
        ),
        ("CREATE INDEX own_id ON board (dispatcher, id, bay)".to_owned(), &["[dispatcher,bay]"]),
        (
            "DROP INDEX own_id; ALTER TABLE board RENAME TO b; ALTER TABLE b RENAME TO board".to_owned(),
            &["[dispatcher,bay]", "[dispatcher,id]"],
        ),
    ] {
        let epoch = scene.cluster.sql(&statement).await;
        while automatic_indexes(&scene.cluster).await != indexes {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
        for (rest, ids) in [
            ("id = 3", json!([[3]])),
            ("id = 4", json!([])),
            ("id = 4 AND dispatcher = 'bob'", json!([])),
            ("id IN (1, 2, 7, 8) ORDER BY id DESC LIMIT 1", json!([[7]])),
            ("bay = 0 ORDER BY id", json!([[3], [9]])),
            ("bay IN (0, 2) ORDER BY bay DESC, id LIMIT 2", json!([[3], [5]])),
        ] {
            let query = format!("SELECT id FROM board WHERE {rest}");
            let mut selected = scene.ann.select(&query, epoch).await.unwrap().rows;
            selected.sort_by_key(|row| row[0].as_i64());
            assert_eq!(json!(selected), ids, "{statement}: {query}");
            let mut live = scene.get(&format!("/v1/fetch?query.q={}", query.replace(' ', "+"))).await;
            let live = live["messages"][0]["views"]["q"]["rows"].as_array_mut().unwrap();
            live.sort_by_key(|row| row[0].as_i64());
            assert_eq!(json!(live), ids, "{statement}: {query}");
        }
    }
    // Neither tools nor a replacement have to know of them.
    let listed = "SELECT indexname FROM pg_indexes WHERE tablename = 'board'";
    assert_eq!(scene.cluster.select(listed, 0).await, json!([["board_bay_idx"]]));
    scene.cluster.sql(&view("dispatcher, id % 3 AS bay")).await;
    scene.cluster.sql("ALTER TABLE board DISABLE ROW LEVEL SECURITY").await;
    while !automatic_indexes(&scene.cluster).await.is_empty() {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pool_that_is_down_holds_up_no_other_pools_indexes() {
    let cluster = Cluster::start("CREATE TABLE loads (id INT PRIMARY KEY, dispatcher TEXT)").await;
    let machine = tokio::runtime::Runtime::new().unwrap();
    drop(tokio::task::block_in_place(|| machine.block_on(async { Some(cluster.add_relayed_worker("other").await) })));
    let pause = || tokio::time::sleep(std::time::Duration::from_millis(20));
    while !cluster.get(0, "/v1/status").await.1["workers"].to_string().contains("other") {
        pause().await;
    }
    cluster.sql("CREATE MATERIALIZED VIEW board WITH (pool = 'other') AS SELECT id AS n, dispatcher FROM loads").await;
    machine.shutdown_background();
    let is_up = |worker: &Value| worker["pool"] == "other" && worker["state"] != "down";
    while cluster.get(0, "/v1/status").await.1["workers"].as_array().unwrap().iter().any(is_up) {
        pause().await;
    }
    cluster.sql(&format!("{POLICY}; {}", POLICY.replace("board", "loads"))).await;
    while !automatic_indexes(&cluster).await.contains(&"[dispatcher,id]".to_owned()) {
        pause().await;
    }
}
