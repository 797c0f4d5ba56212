//! Schemas, grants, and deploys under open subscriptions.

use freshet_client::{Replica, Subscription};
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::postgres::{conninfo, listen, psql};
use crate::subscribe::{follow, news};

const PROD: &str = "CREATE TABLE loads (id INT PRIMARY KEY, dispatcher TEXT, kg INT);
    INSERT INTO loads VALUES (1, 'ann', 10), (2, 'ann', 20), (3, 'bob', 30);
    CREATE SCHEMA prod;
    CREATE MATERIALIZED VIEW prod.board AS SELECT * FROM loads;
    CREATE POLICY own ON prod.board USING (board.dispatcher = current_user)";
const GREEN: &str = "CREATE SCHEMA green;
    CREATE MATERIALIZED VIEW green.board AS SELECT id, dispatcher, least(kg, 15) AS kg FROM loads";
const GREEN_POLICY: &str = "CREATE POLICY own ON green.board USING (dispatcher = current_user)";
const SWAP: &str = "ALTER SCHEMA green SWAP WITH prod";

#[tokio::test(flavor = "multi_thread")]
async fn names_resolve_through_the_search_path_and_views_keep_their_meaning() {
    let mut cluster = Cluster::start(PROD).await;
    let address = listen(&mut cluster, |_| {}).await;
    let script = r#"\set QUIET on \\ \a \t
        CREATE SCHEMA "Dev"; SET search_path = "Dev", public;
        CREATE VIEW board AS SELECT loads.id FROM loads;
        CREATE TABLE loads (id INT PRIMARY KEY); CREATE INDEX by_id ON loads (id);
        CREATE VIEW own AS SELECT loads.* FROM loads;
        COPY loads FROM STDIN;
7
\.
        SELECT count(*), current_schema FROM board; SELECT id FROM loads WHERE id = 7;
        COMMENT ON COLUMN loads.id IS 'it''s the key'; COMMENT ON VIEW own IS $$mine$$;
        SELECT 'public.loads'::regclass, 'loads'::regclass, col_description('loads'::regclass, 1);
        RESET search_path;
        SELECT id FROM loads WHERE id = 7; SELECT kg FROM prod.board WHERE id = 1;
        ALTER TABLE "Dev".loads SET SCHEMA prod; ALTER SCHEMA "Dev" RENAME TO dev;
        COPY dev.own TO STDOUT; SELECT obj_description('dev.own'::regclass, 'pg_class');
        SELECT schemaname FROM pg_indexes WHERE indexname = 'by_id'; SHOW TABLES; SHOW CREATE VIEW dev.own;
        \dv"#;
    let expected = "3|Dev\n7\npublic.loads|loads|it's the key\n10\n7\nmine\nprod\n\
        dev.board|view\ndev.own|view\nloads|table\nprod.board|materialized view\nprod.loads|table\n\
        dev.own|CREATE VIEW dev.own AS SELECT loads.* FROM prod.loads\n";
    assert_eq!(psql(&conninfo(address, ""), script).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_with_a_dot_and_a_right_with_a_star_stay_in_public() {
    let cluster = Cluster::start(&format!(r#"{PROD}; {GREEN}; CREATE MATERIALIZED VIEW "a.b" AS SELECT 1"#)).await;
    for (statement, code) in [
        ("CREATE SCHEMA a", "invalid_name"),
        ("TABLE a.b", "invalid_schema_name"),
        (r#"CREATE TABLE "prod.t" (n INT)"#, "invalid_name"),
        ("CREATE TABLE nowhere.t (n INT)", "invalid_schema_name"),
        ("CREATE SCHEMA prod", "duplicate_schema"),
        ("DROP SCHEMA prod", "dependent_objects_still_exist"),
        ("CREATE SEQUENCE s", "feature_not_supported"),
    ] {
        assert_eq!(cluster.refusal(statement).await, code, "{statement}");
    }
    for (number, (right, readable)) in
        [("*", [true, false]), ("g*", [false, false]), ("green.*", [false, true]), ("*.*", [true, true])]
            .into_iter()
            .enumerate()
    {
        let reader = cluster.reader(&format!("r{number}"), &[right]).await;
        for (name, is_readable) in [r#""a.b""#, "green.board"].into_iter().zip(readable) {
            assert_eq!(reader.sql(&format!("TABLE {name}")).await.is_ok(), is_readable, "{right}: {name}");
            let first = Subscription::new(reader.clone(), &[name.trim_matches('"')]).next().await;
            assert_eq!(first.is_ok(), is_readable, "{right}: {name}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grant_holds_at_once_and_a_revoke_ends_the_subscription() {
    let cluster = Cluster::start(PROD).await;
    let (ann, _) = (cluster.reader("ann", &[]).await, cluster.reader("bob", &["prod.*"]).await);
    assert!(ann.sql("TABLE prod.board").await.is_err());
    cluster.sql("GRANT SELECT ON ALL TABLES IN SCHEMA prod TO ann; GRANT INSERT, UPDATE, DELETE ON loads TO ann").await;
    let mut screens = [
        Subscription::new(ann.clone(), &["prod.board"]),
        Subscription::new(ann.clone(), &[""; 0]).query("q", "TABLE prod.board"),
    ];
    for screen in &mut screens {
        assert_eq!(news(screen).await["type"], "snapshot");
    }
    ann.sql("INSERT INTO loads VALUES (4, 'bob', 1)").await.unwrap();
    cluster.sql("REVOKE ALL ON prod.board, loads FROM ann; INSERT INTO loads VALUES (5, 'ann', 1)").await;
    for screen in &mut screens {
        assert_eq!(news(screen).await["type"], "end");
    }
    assert!(
        ann.sql("TABLE prod.board").await.is_err() && ann.sql("INSERT INTO loads VALUES (6, '', 1)").await.is_err()
    );
    for (statement, code) in [
        ("REVOKE SELECT ON prod.board FROM bob", "invalid_grant_operation"),
        ("GRANT SELECT ON loads TO nobody", "undefined_object"),
        ("GRANT INSERT ON loads TO ann", "feature_not_supported"),
        ("GRANT SELECT (id) ON loads TO ann", "feature_not_supported"),
    ] {
        assert_eq!(cluster.refusal(statement).await, code, "{statement}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoke_under_either_name_ends_the_subscription_to_a_renamed_view() {
    let cluster = Cluster::start(PROD).await;
    let mut screens = Vec::new();
    for reader in ["ann", "bob"] {
        let mut screen = Subscription::new(cluster.reader(reader, &["prod.board", "prod.wall"]).await, &["prod.board"]);
        assert_eq!(news(&mut screen).await["type"], "snapshot");
        screens.push(screen);
    }
    cluster.sql("ALTER MATERIALIZED VIEW prod.board RENAME TO wall").await;
    cluster.sql("REVOKE SELECT ON prod.wall FROM ann; REVOKE SELECT ON prod.board FROM bob").await;
    cluster.sql("INSERT INTO loads VALUES (8, 'ann', 1), (9, 'bob', 1)").await;
    for screen in &mut screens {
        let end = news(screen).await;
        assert_eq!([&end["type"], &end["reason"]], ["end", "unauthorized"]);
    }
    assert_eq!(cluster.refusal("REVOKE SELECT ON prod.board FROM bob").await, "undefined_table");
}

#[tokio::test(flavor = "multi_thread")]
async fn screens_follow_a_swap_with_one_delta() {
    for is_one_request in [false, true] {
        let cluster = Cluster::start(PROD).await;
        let (ann, admin) = (cluster.reader("ann", &["prod.*"]).await, cluster.client(1));
        let mut screens = [
            (Subscription::new(ann.clone(), &["prod.board"]), "prod.board", json!([[2, "ann", 15]])),
            (Subscription::new(ann, &[""; 0]).query("q", "SELECT sum(kg) FROM prod.board"), "q", json!([[25]])),
            (
                Subscription::new(admin, &["prod.board"]).filter("dispatcher", "bob"),
                "prod.board",
                json!([[3, "bob", 15]]),
            ),
        ];
        for (screen, ..) in &mut screens {
            assert_eq!(news(screen).await["type"], "snapshot");
        }
        assert_eq!(cluster.refusal(&format!("{GREEN}; {SWAP}")).await, "object_not_in_prerequisite_state");
        for request in [GREEN, GREEN_POLICY, SWAP].chunks(if is_one_request { 3 } else { 1 }) {
            cluster.sql(&request.join("; ")).await;
        }
        for (screen, name, put) in &mut screens {
            let delta = news(screen).await;
            assert_eq!((&delta["type"], &delta["views"][*name]), (&json!("delta"), &json!({"put": put, "delete": []})));
        }
        cluster.sql("DROP SCHEMA green CASCADE").await;
        cluster.sql("UPDATE loads SET kg = 1").await;
        for (screen, ..) in &mut screens {
            assert_eq!(news(screen).await["type"], "delta");
        }
    }
}

async fn listed(cluster: &Cluster, view: &str, field: &str) -> Value {
    let catalog = cluster.get(0, "/v1/catalog").await.1;
    catalog["views"].as_array().unwrap().iter().find(|it| it["name"] == view).unwrap()[field].clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_namesake_with_an_equal_plan_shares_the_history_and_outlives_its_original() {
    let models = |schema: &str| {
        format!(
            "CREATE SCHEMA IF NOT EXISTS {schema}; SET search_path = {schema}, public;
            CREATE OR REPLACE VIEW stg AS SELECT truck FROM pings;
            CREATE OR REPLACE MATERIALIZED VIEW trips AS SELECT truck, count(*) AS n FROM stg GROUP BY truck;
            CREATE OR REPLACE MATERIALIZED VIEW most AS SELECT max(n) FROM trips"
        )
    };
    let cluster = Cluster::start("CREATE TABLE pings (truck INT) WITH (retention = '1 second')").await;
    cluster.sql(&models("prod")).await;
    let written = cluster.sql("INSERT INTO pings VALUES (1), (1), (2)").await;
    while cluster.select("SELECT count(*) FROM pings", written).await != json!([[0]]) {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    let id = listed(&cluster, "prod.most", "id").await;
    cluster.sql(&models("prod")).await;
    assert_eq!(listed(&cluster, "prod.most", "id").await, id);

    let (mut screen, mut held) = (Subscription::new(cluster.client(1), &["prod.most"]), Replica::default());
    follow(&mut screen, &mut held, written).await;
    for expected in [3, 4] {
        cluster.sql(&models("green")).await;
        assert!(listed(&cluster, "green.most", "copy_of").await.is_string());
        assert_eq!(follow(&mut screen, &mut held, cluster.sql(SWAP).await).await, 0);
        let mut retired = Subscription::new(cluster.client(1), &["green.most"]);
        news(&mut retired).await;
        cluster.sql("DROP SCHEMA green CASCADE").await;
        assert_eq!(follow(&mut screen, &mut held, cluster.sql("INSERT INTO pings VALUES (1)").await).await, 0);
        assert_eq!(json!(Vec::from_iter(held.views()["prod.most"].rows())), json!([[expected]]));
        assert_eq!(news(&mut retired).await["reason"], "view_dropped");
    }
    let original = listed(&cluster, "prod.most", "copy_of").await;
    assert_eq!(cluster.refusal(&format!("TABLE {original}")).await, "undefined_table");
    assert_eq!(cluster.get(1, &format!("/v1/fetch?views={}", original.as_str().unwrap())).await.0, 404);
    let edited =
        "CREATE OR REPLACE MATERIALIZED VIEW prod.trips AS SELECT truck, 1::int8 AS n FROM pings GROUP BY truck";
    assert_eq!(cluster.refusal(edited).await, "object_not_in_prerequisite_state");
    assert_eq!(cluster.select("TABLE prod.most", cluster.sql("TRUNCATE pings").await).await, json!([[null]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_relation_whose_name_went_with_its_schema_is_not_called_dropped() {
    const RENAME: &str = "ALTER SCHEMA s RENAME TO z";
    const MOVE: &str =
        "CREATE SCHEMA z; ALTER TABLE s.t SET SCHEMA z; ALTER MATERIALIZED VIEW s.v SET SCHEMA z; DROP SCHEMA s";
    const REPLACE: &str = "CREATE OR REPLACE MATERIALIZED VIEW z.v AS SELECT k + 1 AS k FROM z.t";
    for (lapse, change, read, expected) in [
        (RENAME, REPLACE, None, "view_renamed"),
        (RENAME, REPLACE, Some("TABLE s.v"), "view_renamed"),
        (RENAME, "TRUNCATE z.t", None, "view_renamed"),
        (MOVE, REPLACE, None, "view_renamed"),
        (RENAME, "DROP MATERIALIZED VIEW z.v", None, "view_dropped"),
    ] {
        let cluster = Cluster::start(
            "CREATE SCHEMA s; CREATE TABLE s.t (k INT PRIMARY KEY); CREATE MATERIALIZED VIEW s.v AS SELECT k FROM s.t",
        )
        .await;
        let mut screen = match read {
            Some(query) => Subscription::new(cluster.client(1), &[""; 0]).query("q", query),
            None => Subscription::new(cluster.client(1), &["s.v"]),
        };
        assert_eq!(news(&mut screen).await["type"], "snapshot");
        cluster.sql(lapse).await;
        cluster.sql(change).await;
        let mut end = news(&mut screen).await;
        while end["type"] != "end" {
            end = news(&mut screen).await;
        }
        assert_eq!(*end["error"].get("code").unwrap_or(&end["reason"]), expected, "{lapse}; {change}: {end}");
    }
}
