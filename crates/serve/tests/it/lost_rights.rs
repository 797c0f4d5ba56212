//! Rights and policies go by the relation as it is now, on every way of reading, resuming and writing.

use freshet_client::{Client, Subscription, Token};
use futures::future::join_all;

use crate::cluster::answer;
use crate::sessions::Scene;
use crate::subscribe::news;

const NOTES: &str =
    "CREATE TABLE notes (id INT PRIMARY KEY, owner TEXT) WITH (on_conflict = 'replace'); INSERT INTO notes VALUES (1, 'ann'), (2, 'bob');
    CREATE POLICY own ON notes USING (owner = current_user)";

async fn send(scene: &Scene, secret: &str, path: &str, row: &'static str) -> u16 {
    let request = scene.cluster.http.post(scene.cluster.url(1, &format!("/v1/tables/{path}"))).bearer_auth(secret);
    answer(request.header("content-type", "application/x-ndjson").body(row)).await.0
}

#[derive(Clone, Copy, Debug)]
enum Loss {
    Ddl(&'static str),
    Revocation,
    Expiry,
}

/// Ann loses her right to the row 1 of `open.t` and `open.v`. Afterwards she neither sees it change, nor changes it.
async fn try_every_way_after(loss: Loss) {
    let ddl = "CREATE SCHEMA open; CREATE SCHEMA hr; CREATE TABLE open.t (id INT PRIMARY KEY, note TEXT) WITH (on_conflict = 'replace');
        CREATE MATERIALIZED VIEW open.v AS TABLE open.t; CREATE VIEW of_view AS TABLE open.v; CREATE VIEW of_table AS TABLE open.t;
        INSERT INTO open.t VALUES (1, 'old')";
    let scene = Scene::start(ddl).await;
    let (cluster, administrator) = (&scene.cluster, scene.administrator().await);
    let expires_in = matches!(loss, Loss::Expiry).then_some(20.0);
    let (subscribe, ingest) = (vec!["open.t".into(), "open.v*".into()], vec!["open.t".into()]);
    let token = Token { name: "ann".into(), subscribe, ingest, expires_in, ..Token::default() };
    let secret = cluster.client(0).create_token(&token).await.unwrap();
    let (link, open) = (scene.connect(&secret).await, scene.connect(&secret).await);
    let prepared = link.0.prepare("SELECT note FROM open.t WHERE id = 1").await.unwrap();
    open.run("BEGIN; INSERT INTO open.t VALUES (1, 'hers')").await;

    let client = Client::new(&[cluster.gateways[1].to_string()], Some(secret.clone())).unwrap();
    let names = ["open.v", "open.t", "of_view", "of_table"];
    let live = names.map(|name| Subscription::new(client.clone(), &[""; 0]).query("q", &format!("TABLE {name}")));
    let (mut streams, mut after) =
        (Vec::from_iter(live.into_iter().chain([Subscription::new(client.clone(), &["open.v"])])), 0);
    for stream in &mut streams {
        after = news(stream).await["epoch"].as_u64().unwrap();
    }

    match loss {
        Loss::Ddl(ddl) => administrator.run(ddl).await,
        Loss::Revocation => cluster.client(0).revoke_token("ann").await.unwrap(),
        Loss::Expiry => {
            while link.ask("SELECT 1").await == "1" {
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        }
    }
    let table = administrator
        .ask("SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname IN ('open', 'hr', 'closed')")
        .await;
    administrator.run(&format!("INSERT INTO {table} VALUES (1, 'secret'), (2, 'last')")).await;

    let mut seen = format!("{:?}", link.0.query(&prepared, &[]).await.map(|rows| assert!(rows.is_empty())));
    for stream in &mut streams {
        while let Ok(message) = stream.next_json().await {
            seen += message.get();
            if ["\"last\"", "\"end\""].iter().any(|word| message.get().contains(word)) {
                break;
            }
        }
    }
    for name in names {
        for query in [format!("TABLE {name}"), format!("SELECT note FROM {name} WHERE id = 1")] {
            seen += &format!("{} {:?}", link.ask(&query).await, client.sql(&query).await.map(|answer| answer.rows));
        }
        seen += &link.ask(&format!("DECLARE c CURSOR FOR TABLE {name}; FETCH ALL FROM c; CLOSE c")).await;
        for interest in [format!("views={name}"), format!("query.q=TABLE+{name}")] {
            for resume in [String::new(), format!("&after={after}")] {
                let url = cluster.url(1, &format!("/v1/fetch?{interest}{resume}"));
                seen += &answer(cluster.http.get(url).bearer_auth(&secret)).await.1.to_string();
            }
        }
    }
    assert!(!seen.contains("secret"), "{loss:?}: {seen}");

    assert_ne!(open.ask("COMMIT").await, "", "{loss:?}");
    let insert = "INSERT INTO open.t VALUES (1, 'hers')";
    for write in [
        insert,
        &format!("{insert}; {insert}"),
        &format!("{insert} ON CONFLICT (id) DO UPDATE SET note = ''"),
        "UPDATE open.t SET note = ''",
        "DELETE FROM open.t",
    ] {
        link.ask(write).await;
    }
    link.copy("open.t", "1\thers\n").await;
    for path in ["open.t/rows", "open.t/rows?op=delete"] {
        assert_eq!(send(&scene, &secret, path, r#"{"id":1}"#).await / 100, 4, "{loss:?}");
    }
    assert_eq!(administrator.ask("SELECT note FROM of_table WHERE id = 1").await, "secret", "{loss:?}");
}

/// Also `old_name_reads_moved_view`.
#[tokio::test(flavor = "multi_thread")]
async fn no_way_in_outlasts_its_right() {
    let ddl = [
        "REVOKE ALL ON ALL TABLES IN SCHEMA open FROM ann",
        "ALTER TABLE open.t RENAME TO u; ALTER TABLE open.v RENAME TO w",
        "ALTER TABLE open.t SET SCHEMA hr; ALTER TABLE open.v SET SCHEMA hr",
        "ALTER SCHEMA open SWAP WITH hr",
        "ALTER SCHEMA open RENAME TO closed",
        "CREATE POLICY p ON open.t USING (id > 1); CREATE POLICY p ON open.v USING (id > 1)",
    ];
    let in_turn = async {
        for loss in ddl.map(Loss::Ddl).into_iter().chain([Loss::Revocation]) {
            try_every_way_after(loss).await;
        }
    };
    tokio::join!(in_turn, try_every_way_after(Loss::Expiry));
}

#[tokio::test(flavor = "multi_thread")]
async fn insert_overwrites_hidden_row() {
    let scene = Scene::start(NOTES).await;
    let secret = scene.token("ann", &["notes"], &["notes"]).await;
    let (ann, administrator) = (scene.connect(&secret).await, scene.administrator().await);
    for begin in ["", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"] {
        for (write, outcome) in [
            ("INSERT INTO notes VALUES (1, 'ann'), (3, 'ann')", ""),
            ("INSERT INTO notes SELECT generate_series(1, 500), 'ann'", "23505"),
            ("INSERT INTO notes VALUES (4, 'bob')", "42501"),
            ("UPDATE notes SET owner = 'bob'", "42501"),
        ] {
            ann.gets(&format!("{begin}; {write}"), outcome).await;
            ann.run("COMMIT").await;
        }
        ann.run(begin).await;
        assert_eq!([ann.copy("notes", "3\tann\n").await, ann.copy("notes", "2\tann\n").await], ["", "23505"]);
        ann.run("COMMIT").await;
    }
    ann.run("BEGIN; INSERT INTO notes VALUES (5, 'ann')").await;
    administrator.run("INSERT INTO notes VALUES (5, 'bob')").await;
    ann.gets("COMMIT", "40001").await;
    for path in ["notes/rows", "notes/rows?op=delete", "notes/rows?producer=p&seq=1"] {
        assert_eq!(send(&scene, &secret, path, r#"{"id":2}"#).await, 403);
    }
    administrator.gets("TABLE notes", "1,ann 2,bob 3,ann 5,bob").await;

    // Nothing is hidden from a producer, who reads nothing, or from a token whose policy passes all rows.
    administrator.run("CREATE POLICY everything ON notes TO server USING (true)").await;
    for secret in [scene.token("producer", &[], &["notes"]).await, scene.token("server", &["*"], &["*"]).await] {
        assert_eq!(send(&scene, &secret, "notes/rows", r#"{"id":2}"#).await, 200);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_users_who_race_for_a_key_only_one_gets_it() {
    let scene = &Scene::start(NOTES).await;
    let connect = async |name| scene.connect(&scene.token(name, &["notes"], &["notes"]).await).await;
    let users = join_all(["ann", "bob"].map(connect)).await;
    for id in 3..10 {
        let inserts = ["ann", "bob"].map(|name| format!("INSERT INTO notes VALUES ({id}, '{name}')"));
        assert_eq!(join_all(users.iter().zip(&inserts).map(|(user, sql)| user.ask(sql))).await.concat(), "23505");
    }
}

/// Also `policy_misses_own_membership`.
#[tokio::test(flavor = "multi_thread")]
async fn policy_keeps_deleted_membership() {
    let ddl = "CREATE TABLE loads (id INT PRIMARY KEY, desk INT) WITH (on_conflict = 'replace'); CREATE TABLE staff (desk INT PRIMARY KEY, name TEXT);
        CREATE POLICY own ON loads USING (desk IN (SELECT desk FROM staff WHERE name = current_user));
        INSERT INTO loads VALUES (1, 1), (2, 2); INSERT INTO staff VALUES (1, 'ann'), (9, 'bob')";
    let scene = Scene::start(ddl).await;
    let ann = scene.connect(&scene.token("ann", &["*"], &["*"]).await).await;
    ann.run("BEGIN; DELETE FROM staff WHERE desk = 1; INSERT INTO staff VALUES (2, 'ann'); SAVEPOINT s").await;
    ann.gets("SELECT id FROM loads, staff WHERE staff.desk = 9", "2").await;
    ann.gets("INSERT INTO loads VALUES (1, 2)", "23505").await;
    ann.run("ROLLBACK TO s; INSERT INTO loads VALUES (2, 2), (3, 2); DELETE FROM loads; COMMIT").await;
    scene.administrator().await.gets("TABLE loads", "1,1").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wildcard_does_not_reach_a_new_view_over_a_protected_relation() {
    let older = "CREATE MATERIALIZED VIEW older AS SELECT count(*) FROM notes; CREATE POLICY";
    let scene = Scene::start(&NOTES.replace("CREATE POLICY", older)).await;
    let administrator = scene.administrator().await;
    let names = "AS SELECT max(owner) AS name FROM notes";
    administrator
        .run(&format!("CREATE MATERIALIZED VIEW before_her {names}; CREATE VIEW plain AS SELECT 'x' AS name"))
        .await;
    administrator.run("CREATE MATERIALIZED VIEW reader AS TABLE plain").await;
    let secret = scene.token("ann", &["*.*"], &[]).await;
    let ann = scene.connect(&secret).await;
    for (ddl, view, seen) in [
        ("", "before_her", "42501"),
        ("ALTER TABLE before_her RENAME TO v", "v", "42501"),
        ("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT min(owner) AS name FROM notes", "v", "42501"),
        ("CREATE MATERIALIZED VIEW w AS TABLE v", "w", "42501"),
        ("GRANT SELECT ON w TO ann", "w", "ann"),
        ("CREATE POLICY p ON v USING (name = current_user)", "v", "ann"),
        ("", "reader", "x"),
        (&format!("CREATE OR REPLACE VIEW plain {names}"), "reader", "42501"),
        ("ALTER TABLE reader DISABLE ROW LEVEL SECURITY", "reader", "bob"),
        ("CREATE OR REPLACE MATERIALIZED VIEW older AS SELECT -count(*) FROM notes", "older", "-2"),
        ("TRUNCATE notes", "reader", "NULL"),
    ] {
        administrator.run(ddl).await;
        assert_eq!(ann.ask(&format!("TABLE {view}")).await, seen, "{ddl}");
        for interest in [format!("views={view}"), format!("query.q=TABLE+{view}")] {
            let request = scene.cluster.http.get(scene.cluster.url(2, &format!("/v1/fetch?{interest}")));
            assert_eq!(answer(request.bearer_auth(&secret)).await.0, if seen == "42501" { 403 } else { 200 }, "{ddl}");
        }
    }
    let schemas = "CREATE SCHEMA prod; CREATE SCHEMA green; CREATE MATERIALIZED VIEW prod.n AS SELECT 1";
    let green = format!("{schemas}; CREATE MATERIALIZED VIEW green.n AS SELECT count(*) FROM notes");
    assert!(
        scene.cluster.post(0, "/v1/sql", "text/plain", green).await.1["notices"]
            .to_string()
            .contains("no right with a *")
    );
    administrator.gets("ALTER SCHEMA green SWAP WITH prod", "55000").await;
}

/// Also `grant_of_withheld_view_cannot_be_revoked`.
#[tokio::test(flavor = "multi_thread")]
async fn stream_outlasts_grant_of_withheld_view() {
    for loss in ["ALTER TABLE report RENAME TO private", "REVOKE SELECT ON report FROM ann"] {
        let scene = Scene::start(NOTES).await;
        let (secret, administrator) = (scene.token("ann", &["*"], &[]).await, scene.administrator().await);
        administrator
            .run("CREATE MATERIALIZED VIEW report AS SELECT owner AS who FROM notes; GRANT SELECT ON report TO ann")
            .await;
        let client = Client::new(&[scene.cluster.gateways[0].to_string()], Some(secret)).unwrap();
        let live = Subscription::new(client.clone(), &[""; 0]).query("q", "TABLE report");
        let mut streams = [Subscription::new(client, &["report"]), live];
        for stream in &mut streams {
            news(stream).await;
        }
        administrator.run(loss).await;
        administrator.run("INSERT INTO notes VALUES (3, 'secret')").await;
        for stream in &mut streams {
            while let Ok(message) = stream.next_json().await {
                assert!(!message.get().contains("secret"), "{loss}");
                if message.get().contains("\"end\"") {
                    break;
                }
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reload_opens_withheld_view() {
    let scene = Scene::start(NOTES).await;
    let (secret, administrator) = (scene.token("ann", &["*"], &[]).await, scene.administrator().await);
    let view = "MATERIALIZED VIEW report AS SELECT owner AS who FROM notes";
    administrator.run(&format!("CREATE {view}")).await;
    let [off, on] = ["DISABLE", "ENABLE"].map(|verb| format!("ALTER TABLE notes {verb} ROW LEVEL SECURITY"));
    for change in ["TRUNCATE notes", &format!("CREATE OR REPLACE {view} WHERE id > 0")] {
        administrator.run(&format!("{off}; {change}; {on}")).await;
        scene.connect(&secret).await.gets("TABLE report", "42501").await;
    }
}
