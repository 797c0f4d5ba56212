//! What an ORM needs beyond plain writes, where it meets other sessions and policies. `crates/freshet/tests/it/orms.rs`
//! compares random statements with PostgreSQL.

use crate::cluster::Cluster;
use crate::postgres::{conninfo, listen, python, spawn, succeeds};
use crate::sessions::{Link, Scene};

async fn two_sessions(ddl: &str) -> (Scene, Link, Link) {
    let scene = Scene::start(ddl).await;
    let (one, other) = (scene.administrator().await, scene.administrator().await);
    (scene, one, other)
}

#[tokio::test(flavor = "multi_thread")]
async fn django_sqlalchemy_drizzle_and_prisma_migrate_and_write() {
    let run = async |check| {
        let mut cluster = Cluster::start("SELECT 1").await;
        let address = listen(&mut cluster, |_| {}).await;
        if !["drizzle", "prisma"].contains(&check) {
            return succeeds(python("orms_client.py", check, &conninfo(address, ""))).await;
        }
        let mut node = tokio::process::Command::new("node");
        node.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/it/orms_client.cjs"));
        node.args([check, &format!("postgresql://freshet@{address}/freshet")]);
        succeeds(spawn(&mut node)).await;
    };
    futures::future::join_all(["django", "sqlalchemy", "describing", "drizzle", "prisma"].map(run)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_transactions_that_lock_one_row_only_the_first_commits() {
    let ddl = "CREATE TABLE docks (id INT PRIMARY KEY, n INT) WITH (history = '1 hour'); INSERT INTO docks VALUES (1, 0), (2, 0);
        CREATE TABLE bookings (id SERIAL PRIMARY KEY, dock INT)";
    let (_scene, one, other) = two_sessions(ddl).await;
    let book = |dock| {
        format!("BEGIN; SELECT n FROM docks WHERE id = {dock} FOR UPDATE; INSERT INTO bookings (dock) VALUES ({dock})")
    };
    for (dock, commit) in [(1, "40001"), (2, "")] {
        one.gets(&book(1), "0").await;
        other.gets(&format!("{}; COMMIT", book(dock)), "0").await;
        one.gets("COMMIT", commit).await;
    }
    one.gets("SELECT dock FROM bookings", "1 1 2").await;
    one.gets(&book(1), "0").await;
    other.run("DELETE FROM docks WHERE id = 1").await;
    one.gets("COMMIT", "40001").await;
    one.gets(
        "BEGIN; SAVEPOINT s; SELECT n FROM docks FOR NO KEY UPDATE; ROLLBACK TO s; INSERT INTO docks VALUES (3, 3)",
        "0",
    )
    .await;
    other.run("UPDATE docks SET n = 5").await;
    one.gets("COMMIT; TABLE docks", "2,5 3,3").await;
    for refused in ["docks FOR UPDATE SKIP LOCKED", "docks, bookings FOR UPDATE", "(TABLE docks FOR UPDATE) d"] {
        one.gets(&format!("SELECT * FROM {refused}"), "0A000").await;
    }
    one.gets("SELECT b.dock FROM docks d JOIN bookings b ON b.dock = d.id FOR UPDATE OF d", "2").await;

    // Only what others do to a row after it was locked is a conflict.
    for (touched_later, commit) in [(0, ""), (2, "40001"), (3, "40001")] {
        one.gets("BEGIN; SELECT n FROM docks WHERE id = 2 FOR UPDATE", "5").await;
        other.gets("SELECT n FROM docks WHERE id = 3 FOR UPDATE; UPDATE docks SET n = 3 WHERE id = 3", "3").await;
        one.gets("SELECT n FROM docks WHERE id = 3 FOR UPDATE", "3").await;
        other.run(&format!("UPDATE docks SET n = n WHERE id = {touched_later}")).await;
        one.gets("COMMIT", commit).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_misses_no_row_that_others_write_meanwhile() {
    let (scene, one, other) =
        two_sessions("CREATE TABLE t (id SERIAL PRIMARY KEY, n INT); CREATE INDEX ON t (n)").await;
    for change in ["ADD a INT DEFAULT 7", "ALTER n TYPE BIGINT", "ALTER n SET NOT NULL"] {
        one.run(&format!("BEGIN; ALTER TABLE t {change}")).await;
        other.run("INSERT INTO t (n) VALUES (1)").await;
        one.gets("COMMIT", "40001").await;
    }
    let is_over = std::cell::Cell::new(false);
    let produce = async {
        let mut sent = 3;
        while !is_over.get() {
            let row = format!("id,n\n-{sent},1\n");
            sent += usize::from(scene.cluster.post(0, "/v1/tables/t/rows", "text/csv", row).await.0 == 200);
        }
        sent
    };
    let migrate = async {
        one.run("ALTER TABLE t ADD a INT NOT NULL DEFAULT 7").await;
        one.run("ALTER TABLE t ALTER n TYPE BIGINT USING n * 1").await;
        is_over.set(true);
    };
    let (sent, ()) = tokio::join!(produce, migrate);
    one.gets("UPDATE t SET n = 0 WHERE false; SELECT count(*), count(a) FROM t WHERE n = 1", &format!("{sent},{sent}"))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn returned_rows_obey_rights_and_policies_through_a_rename() {
    let ddl = "CREATE TABLE notes (id SERIAL PRIMARY KEY, owner TEXT, body TEXT CHECK (body <> owner));
        CREATE POLICY own ON notes USING (owner = current_user); INSERT INTO notes (owner, body) VALUES ('bob', 'secret');
        CREATE TABLE inbox (id SERIAL PRIMARY KEY, body TEXT) WITH (on_conflict = 'replace')";
    let (scene, root, _) = two_sessions(ddl).await;
    let ann = scene.connect(&scene.token("ann", &["notes"], &["notes", "inbox"]).await).await;
    ann.gets("INSERT INTO inbox (body) VALUES ('hi') RETURNING id", "42501").await;
    ann.run("INSERT INTO inbox VALUES (1, 'given'), (2, 'given')").await;
    ann.gets("INSERT INTO inbox (body) VALUES ('generated')", "23505").await;
    assert_eq!(ann.copy("inbox (body)", "a\nb\n").await, "");
    root.gets("TABLE inbox", "1,given 2,given 3,a 4,b").await;
    ann.gets("INSERT INTO notes (owner, body) VALUES ('ann', 'mine') RETURNING id", "2").await;
    root.run("ALTER TABLE notes RENAME owner TO author; ALTER TABLE notes RENAME body TO owner").await;
    root.run("ALTER TABLE notes ALTER id TYPE BIGINT").await;
    ann.gets("SELECT owner FROM notes FOR UPDATE", "mine").await;
    ann.gets("UPDATE notes SET owner = 'ann' RETURNING id", "23514").await;
    ann.gets("UPDATE notes SET author = 'bob' RETURNING id", "42501").await;
    ann.gets("DELETE FROM notes RETURNING 1 / (id - 2)", "22012").await;
    ann.gets("DELETE FROM notes RETURNING *", "2,ann,mine").await;
    root.run("CREATE POLICY listed ON inbox USING (id IN (SELECT id FROM notes WHERE author = current_user))").await;
    root.gets("ALTER TABLE notes RENAME author TO writer", "0A000").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_identity_ends_restarts_and_outlasts_its_tables_changes() {
    let (_scene, one, _) = two_sessions("SELECT 1").await;
    let add = "INSERT INTO t DEFAULT VALUES RETURNING id";
    one.gets(
        &format!(
            "BEGIN; CREATE TABLE t (id SMALLINT GENERATED ALWAYS AS IDENTITY (START 32765) PRIMARY KEY); {add}; COMMIT"
        ),
        "32765",
    )
    .await;
    one.gets(&format!("TRUNCATE t; {add}; {add}"), "32766 32767").await;
    one.gets(add, "2200H").await;
    one.gets("INSERT INTO t VALUES (1)", "428C9").await;
    one.gets(
        &format!("ALTER TABLE t ALTER id TYPE INT; ALTER TABLE t RENAME TO u; {}", add.replace(" t ", " u ")),
        "32769",
    )
    .await;
    one.gets(&format!("ALTER TABLE u RENAME TO t; ALTER TABLE t ALTER id RESTART WITH 5; {add}"), "5").await;
    one.gets(&format!("TRUNCATE t RESTART IDENTITY; {add}"), "32765").await;
    one.gets("ALTER TABLE t ADD n BIGSERIAL; TABLE t", "32765,1").await;
}
