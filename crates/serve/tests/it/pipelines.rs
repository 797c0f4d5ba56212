//! Writes to single rows that arrive together. `crates/freshet/tests/it/pipelines.rs` compares their rows with PostgreSQL's.

use crate::cluster::Cluster;
use crate::postgres::{conninfo, listen, python, succeeds};
use crate::sessions::Scene;

#[tokio::test(flavor = "multi_thread")]
async fn a_pipeline_gets_the_replies_of_single_statements_and_loses_no_update() {
    let mut cluster = Cluster::start("SELECT 1").await;
    let address = conninfo(listen(&mut cluster, |_| {}).await, "");
    let run = |check| succeeds(python("pipelines_client.py", check, &address));
    tokio::join!(run("replies"), run("failure"), run("conflicts"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_obeys_rights_policies_versions_and_snapshots() {
    let ddl = "CREATE TABLE notes (id INT PRIMARY KEY, owner TEXT, n INT); CREATE POLICY own ON notes USING (owner = current_user);
        INSERT INTO notes VALUES (1, 'ann', 0), (2, 'bob', 0); CREATE TABLE inbox (id INT PRIMARY KEY, n INT);
        CREATE TABLE latest (id INT PRIMARY KEY, at INT, n INT) WITH (version_column = 'at')";
    let scene = Scene::start(ddl).await;
    let (root, other) = (scene.administrator().await, scene.administrator().await);
    let ann = scene.connect(&scene.token("ann", &["notes"], &["notes", "inbox"]).await).await;
    let both = |sql: &str| [1, 2].map(|id| sql.replace('#', &id.to_string())).join(";");
    let count = both("UPDATE notes SET n = n + 1 WHERE id = #");
    ann.run(&count).await;
    ann.gets(&both("INSERT INTO inbox VALUES (#, 0) ON CONFLICT DO NOTHING"), "42501").await;
    root.gets(&format!("BEGIN READ ONLY; {count}"), "25006").await;
    root.run("ROLLBACK").await;
    root.gets(&format!("{count}; TABLE notes"), "1,ann,2 2,bob,1").await;

    root.gets("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(n) FROM notes", "3").await;
    other.run("UPDATE notes SET n = 9 WHERE id = 2").await;
    root.gets(&format!("{count}; SELECT sum(n) FROM notes"), "5").await;
    root.gets("COMMIT", "40001").await;

    let ping =
        both("INSERT INTO latest VALUES (1, 5 - #, #) ON CONFLICT (id) DO UPDATE SET at = excluded.at, n = excluded.n");
    root.gets(&format!("{ping}; TABLE latest"), "1,4,1").await;
    root.gets(&format!("{}; COMMIT; TABLE latest", both("INSERT INTO latest VALUES (1, 9 - #, #)")), "1,8,1").await;
    root.run("CREATE TABLE ids (id SERIAL PRIMARY KEY, n INT, twice INT GENERATED ALWAYS AS (2 * id) STORED) WITH (on_conflict = 'replace')").await;
    root.gets(&format!("{}; TABLE ids", both("INSERT INTO ids VALUES (DEFAULT, #)")), "1,1,2 2,2,4").await;
    root.gets(&both("INSERT INTO ids (id) VALUES (#)"), "23505").await;
    let add = both("INSERT INTO fresh VALUES (1, #) ON CONFLICT (id) DO UPDATE SET n = fresh.n + excluded.n");
    root.gets(&format!("CREATE TABLE fresh (id INT PRIMARY KEY, n INT); {add}; TABLE fresh"), "1,3").await;
    root.gets(&format!("ALTER TABLE fresh ADD more INT DEFAULT 7; {add}; TABLE fresh"), "1,6,7").await;
}
