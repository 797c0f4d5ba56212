//! Tables that follow a real PostgreSQL by logical replication.

mod copies;
pub mod lag;
mod mirror;
mod publication;
mod stalls;

use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use freshet_client::{Client, Replica, Subscription, Token};
use freshet_launch::{Cluster, Layout, Process, Signal, free_address};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::support::{cluster, eventually, freshet, spawn, succeeds, until_problem, until_rows};

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;

/// A server on which the users `postgres` and `odd` need no password. The user `reader` needs one, and TLS.
struct Postgres {
    server: Option<Process>,
    directory: TempDir,
    port: String,
    /// The folder of the server's programs. If it is empty, they are on the `PATH`.
    programs: PathBuf,
}

impl Postgres {
    fn start() -> Postgres {
        Postgres::start_from(PathBuf::new())
    }

    fn start_18() -> Postgres {
        Postgres::start_from(std::env::var_os("POSTGRES_18_BIN").expect("scripts/test sets POSTGRES_18_BIN").into())
    }

    fn start_from(programs: PathBuf) -> Postgres {
        let (directory, port) = (tempfile::tempdir().unwrap(), free_address().unwrap().port().to_string());
        let mut postgres = Postgres { server: None, directory, port, programs };
        let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let rules =
            "host all postgres,odd 127.0.0.1/32 trust\nhostssl all reader 127.0.0.1/32 scram-sha-256\n".to_owned();
        for (name, text) in
            [("crt", certified.cert.pem()), ("key", certified.signing_key.serialize_pem()), ("hba", rules)]
        {
            let path = postgres.directory.path().join(name);
            std::fs::write(&path, text).unwrap();
            std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
        }
        if postgres.directory.path().metadata().unwrap().uid() == 0 {
            for name in ["crt", "key", "hba", ""] {
                chown(postgres.directory.path().join(name), Some(NOBODY), Some(NOBODY)).unwrap();
            }
        }
        succeeds(postgres.server_program("initdb").args([
            "--username=postgres",
            "--no-sync",
            "--encoding=UTF8",
            "--locale=C",
        ]));
        postgres.run();
        postgres
    }

    fn server_program(&self, program: &str) -> Command {
        let (mut command, owner) =
            (Command::new(self.programs.join(program)), self.directory.path().metadata().unwrap());
        command.current_dir(&self.directory).args(["-D", "data"]).uid(owner.uid()).gid(owner.gid());
        command
    }

    fn client_program(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command
            .args(["-h", "127.0.0.1", "-p", &self.port, "-U", "postgres"])
            .envs([("PGSSLMODE", "disable"), ("PGDATABASE", "postgres")]);
        command
    }

    fn run(&mut self) {
        let settings = "wal_level=logical fsync=off unix_socket_directories= hba_file=hba DateStyle=German \
                        ssl=on ssl_cert_file=../crt ssl_key_file=../key";
        eventually("PostgreSQL is ready", || {
            // After a kill it refuses to start until the last of the old processes has ended.
            if self.server.as_mut().is_none_or(|server| server.exit_status().is_some()) {
                let mut command = self.server_program("postgres");
                command.args(["-p", &self.port]).stderr(Stdio::null());
                command.args(settings.split_whitespace().flat_map(|setting| ["-c", setting]));
                self.server = Some(spawn(command));
            }
            self.client_program("pg_isready").output().unwrap().status.success().then_some(())
        });
    }

    async fn kill_and_restart(&mut self) {
        let mut server = self.server.take().unwrap();
        server.signal(Signal::KILL);
        server.exited().await;
        self.run();
    }

    /// Unlike a kill, this has it end its other processes and free its shared memory.
    fn stop(&mut self) {
        if let Some(mut server) = self.server.take() {
            server.signal(Signal::QUIT);
            eventually("PostgreSQL has ended", || server.exit_status());
        }
    }

    /// Stops the server, runs a shell script in the folder that has its `data`, and starts it again.
    fn while_stopped(&mut self, script: &str) {
        self.stop();
        let (mut shell, owner) = (Command::new("sh"), self.directory.path().metadata().unwrap());
        succeeds(shell.current_dir(&self.directory).args(["-ec", script]).uid(owner.uid()).gid(owner.gid()));
        self.run();
    }

    /// Runs the statements in one transaction, and returns what they print.
    #[track_caller]
    fn sql(&self, sql: &str) -> String {
        succeeds(self.client_program("psql").args(["-qAtX", "-v", "ON_ERROR_STOP=1", "-c", sql])).trim().to_owned()
    }

    /// The DDL of a table here that follows the one of the same name there.
    fn follow(&self, table: &str, columns: &str) -> String {
        let url = format!("postgresql://postgres@127.0.0.1:{}/postgres", self.port);
        format!("CREATE TABLE {table} ({columns}) WITH (postgres_url = '{url}', postgres_table = 'public.{table}');")
    }

    /// Waits until both sides give the same rows for these expressions. The first orders them.
    async fn until_equal(&self, cluster: &Cluster, table: &str, columns: &str) {
        let rows = format!("SELECT json_build_array({columns}) AS row FROM {table} ORDER BY ROW({columns})");
        let expected = self.sql(&format!("SELECT coalesce(json_agg(row), '[]') FROM ({rows}) AS rows"));
        until_rows(cluster, &format!("SELECT {columns} FROM {table} ORDER BY 1"), expected.parse().unwrap()).await;
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.stop();
    }
}

async fn until_no_problem(cluster: &Cluster) {
    let client = cluster.client();
    let is_clear = async || client.status().await.is_ok_and(|status| status.problems.is_empty());
    let wait = async {
        while !is_clear().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(90), wait).await.expect("the problems end");
}

/// Checks every message of the view `balances` until told to stop. Returns how many showed a transaction.
async fn audit_balances(mut subscription: Subscription, mut stop: watch::Receiver<bool>) -> usize {
    let (mut replica, mut checked, mut newest) = (Replica::default(), 0, 0);
    loop {
        let message = tokio::select! {
            message = subscription.next() => message.unwrap(),
            _ = stop.changed() => return checked,
        };
        replica.apply(&message).unwrap();
        let row = replica.views()["balances"].rows().next().unwrap();
        let [accounts, of_accounts, of_tellers, of_branches, transactions, of_history] =
            std::array::from_fn(|column| row[column].as_i64().unwrap_or_default());
        assert!(accounts == 0 || accounts == 100_000, "a part of the first copy shows: {row:?}");
        assert!([of_tellers, of_branches, of_history] == [of_accounts; 3], "a part of a transaction shows: {row:?}");
        assert!(transactions >= newest, "the tables went back in time: {row:?}");
        checked += usize::from(transactions > newest);
        newest = transactions;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn balances_add_up_at_every_epoch_while_nodes_and_the_database_are_killed() {
    let mut postgres = Postgres::start();
    succeeds(postgres.client_program("pgbench").arg("--initialize"));
    postgres.sql("ALTER TABLE pgbench_history ADD id BIGSERIAL PRIMARY KEY");
    let pgbench = |postgres: &Postgres| {
        let mut command = postgres.client_program("pgbench");
        command
            .args(["--no-vacuum", "--client=4", "--rate=2000", "--time=600"])
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        spawn(command)
    };
    let mut load = pgbench(&postgres);
    let (_directory, mut cluster) =
        cluster(|layout| Layout { coordinators: 2, workers: 3, gateways: 2, ..layout }).await;
    let ddl = [
        postgres.follow("pgbench_accounts", "aid INT PRIMARY KEY, abalance INT"),
        postgres.follow("pgbench_tellers", "tid INT PRIMARY KEY, tbalance INT"),
        postgres.follow("pgbench_branches", "bid INT PRIMARY KEY, bbalance INT"),
        postgres.follow("pgbench_history", "id BIGINT PRIMARY KEY, delta INT"),
        "CREATE MATERIALIZED VIEW balances AS SELECT * FROM
            (SELECT count(*) AS accounts, sum(abalance) AS of_accounts FROM pgbench_accounts) a,
            (SELECT sum(tbalance) AS of_tellers FROM pgbench_tellers) t,
            (SELECT sum(bbalance) AS of_branches FROM pgbench_branches) b,
            (SELECT count(*) AS transactions, sum(delta) AS of_history FROM pgbench_history) h"
            .to_owned(),
    ];
    cluster.client().sql(&ddl.concat()).await.unwrap();
    let (stop, stopped) = watch::channel(false);
    let audit = tokio::spawn(audit_balances(Subscription::new(cluster.client(), &["balances"]), stopped));

    for fault in ["none", "g1", "g2", "w1", "leader", "postgres", "frozen", "new table", "new type", "all"] {
        match fault {
            "none" => {}
            "postgres" => {
                postgres.kill_and_restart().await;
                load = pgbench(&postgres);
            }
            // The gateway that has the slot says nothing, and comes back after another has taken over.
            "frozen" => {
                for gateway in ["g1", "g2"] {
                    cluster.pause(gateway).unwrap();
                    sleep(Duration::from_secs(7)).await;
                    cluster.resume(gateway).unwrap();
                }
            }
            "new table" => {
                let again = postgres.follow("pgbench_accounts", "aid INT PRIMARY KEY, abalance INT");
                cluster.settle().await.unwrap();
                cluster.client().sql(&again.replacen("pgbench_accounts", "again", 1)).await.unwrap();
            }
            "new type" => _ = postgres.sql("ALTER TABLE pgbench_tellers ALTER tbalance TYPE BIGINT"),
            _ => {
                let names = match fault {
                    "all" => cluster.kill_all(),
                    "leader" => vec![cluster.settle().await.unwrap().coordinator.unwrap()],
                    name => vec![name.to_owned()],
                };
                if fault != "all" {
                    cluster.kill(&names[0]).unwrap();
                }
                sleep(Duration::from_secs(1)).await;
                for name in names {
                    cluster.restart(&name).unwrap();
                }
            }
        }
        let written = postgres.sql("SELECT count(*) + 100 FROM pgbench_history");
        until_rows(&cluster, &format!("SELECT transactions >= {written} FROM balances"), json!([[true]])).await;
    }
    drop(load);
    eventually("pgbench has gone", || {
        (postgres.sql("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgbench'") == "0").then_some(())
    });
    postgres.until_equal(&cluster, "pgbench_history", "id, delta").await;
    postgres.until_equal(&cluster, "pgbench_accounts", "aid, abalance").await;
    postgres.until_equal(&cluster, "pgbench_tellers", "tid, tbalance").await;
    postgres.until_equal(&cluster, "pgbench_branches", "bid, bbalance").await;
    until_rows(&cluster, "SELECT count(*) FROM again JOIN pgbench_accounts USING (aid, abalance)", json!([[100_000]]))
        .await;
    stop.send_replace(true);
    assert!(audit.await.unwrap() >= 10, "the subscriber saw the transactions");
}

#[tokio::test(flavor = "multi_thread")]
async fn large_values_truncation_and_changes_of_the_definition_are_followed() {
    const COLUMNS: &str = "id, n, md5(body), md5(notes)";
    let large = |seed: u32| format!("(SELECT string_agg(md5((n + {seed})::text), '') FROM generate_series(1, 400) n)");
    let postgres = Postgres::start();
    postgres.sql(&format!(
        "CREATE TABLE docs (id INT PRIMARY KEY, ignored INT, n NUMERIC, body TEXT NOT NULL, notes TEXT);
         INSERT INTO docs SELECT id, 0, 0, {}, {} FROM generate_series(1, 5) id",
        large(1),
        large(2)
    ));
    let (_directory, cluster) = cluster(|layout| layout).await;
    let client = cluster.client();
    client.sql(&postgres.follow("docs", "id INT PRIMARY KEY, body TEXT NOT NULL, notes TEXT, n INT")).await.unwrap();
    postgres.until_equal(&cluster, "docs", COLUMNS).await;
    for write in ["INSERT INTO docs (id, body) VALUES (9, '')", "DELETE FROM docs"] {
        assert!(client.sql(write).await.unwrap_err().to_string().contains("follows a table of PostgreSQL"));
    }
    for transaction in [
        "UPDATE docs SET n = 1".to_owned(),
        format!("UPDATE docs SET notes = NULL WHERE id = 1; UPDATE docs SET body = {} WHERE id < 3", large(3)),
        format!("INSERT INTO docs VALUES (6, 0, 0, {}, 'short'); UPDATE docs SET n = 2", large(4)),
        "UPDATE docs SET id = 7 WHERE id = 2; DELETE FROM docs WHERE id = 3".to_owned(),
        "ALTER TABLE docs ADD added INT DEFAULT 5, DROP ignored; UPDATE docs SET n = 3".to_owned(),
        "ALTER TABLE docs ALTER n TYPE NUMERIC(10) USING n + id".to_owned(),
        "ALTER TABLE docs REPLICA IDENTITY FULL; UPDATE docs SET id = id + 10".to_owned(),
        "INSERT INTO docs VALUES (1, 1, 'gone'); TRUNCATE docs; INSERT INTO docs VALUES (2, 2, 'stays')".to_owned(),
        // More than any batch that a client may send.
        "INSERT INTO docs SELECT n, n, repeat('x', 100000) FROM generate_series(10, 800) n; DELETE FROM docs WHERE id = 10"
            .to_owned(),
        "TRUNCATE docs".to_owned(),
    ] {
        postgres.sql(&transaction);
        postgres.until_equal(&cluster, "docs", COLUMNS).await;
    }
    // No change in the stream gives the earlier rows this column's value.
    postgres.sql("INSERT INTO docs VALUES (1, 1, ''); ALTER TABLE docs ADD later INT DEFAULT 7");
    postgres.until_equal(&cluster, "docs", COLUMNS).await;
    let epoch = client.sql("ALTER TABLE docs ADD COLUMN later INT").await.unwrap().epoch;
    assert_eq!(json!(client.select("SELECT id, later FROM docs", epoch).await.unwrap().rows), json!([[1, 7]]));

    postgres.sql(
        "CREATE TABLE parts (id INT PRIMARY KEY, day DATE, at TIMESTAMPTZ, span INTERVAL, bytes BYTEA, doc JSONB, tags TEXT[])
         PARTITION BY HASH (id);
         CREATE TABLE one PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 0);
         CREATE TABLE two PARTITION OF parts FOR VALUES WITH (MODULUS 2, REMAINDER 1);
         INSERT INTO parts SELECT generate_series(2, 20)",
    );
    let columns = "id INT PRIMARY KEY, day DATE, at TIMESTAMPTZ, span INTERVAL, bytes BYTEA, doc JSONB, tags TEXT[]";
    client.sql(&postgres.follow("parts", columns)).await.unwrap();
    postgres.until_equal(&cluster, "parts", "id").await;
    postgres.sql("INSERT INTO parts VALUES (1, '2024-02-03', '2024-02-03 04:05:06.7+02', '1 day 2 hours', '\\x00ff', '[7]', '{a b,NULL}')");
    let same = "day = '2024-02-03' AND at = '2024-02-03 02:05:06.7Z' AND span = '26 hours' AND bytes = '\\x00ff'
        AND doc ->> 0 = '7' AND tags[1] = 'a b' AND tags[2] IS NULL";
    until_rows(&cluster, &format!("SELECT id FROM parts WHERE {same}"), json!([[1]])).await;
    postgres.sql("TRUNCATE one");
    postgres.until_equal(&cluster, "parts", "id").await;

    let own = "SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_publication)";
    client.sql("DROP TABLE docs").await.unwrap();
    eventually("only one table is published", || {
        (postgres.sql("SELECT count(*) FROM pg_publication_rel") == "1").then_some(())
    });
    assert_eq!(postgres.sql(own), "2");
    client.sql("DROP TABLE parts").await.unwrap();
    eventually("the slot and the publication are dropped", || (postgres.sql(own) == "0").then_some(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn values_that_change_without_a_message_in_the_stream_are_copied_again() {
    let postgres = Postgres::start();
    postgres.sql(
        "CREATE TYPE mood AS ENUM ('calm', 'rough');
         CREATE TABLE t (id INT PRIMARY KEY, n INT, sea mood); INSERT INTO t VALUES (1, 1, 'calm'), (2, 2, 'rough');
         CREATE TABLE u (id INT PRIMARY KEY, seas mood[]); INSERT INTO u VALUES (1, '{rough}')",
    );
    let (_directory, cluster) = cluster(|layout| layout).await;
    let ddl = postgres.follow("t", "id INT PRIMARY KEY, n INT, sea TEXT")
        + &postgres.follow("u", "id INT PRIMARY KEY, seas TEXT[]");
    cluster.client().sql(&ddl).await.unwrap();
    for statement in ["ALTER TABLE t ALTER n TYPE INT USING n * 100", "ALTER TYPE mood RENAME VALUE 'rough' TO 'wild'"]
    {
        postgres.sql(statement);
        postgres.until_equal(&cluster, "t", "id, n, sea").await;
        postgres.until_equal(&cluster, "u", "id, seas[1]").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_enum_whose_labels_change_places_waits_until_it_has_their_order() {
    let postgres = Postgres::start();
    postgres.sql(
        "CREATE TYPE mood AS ENUM ('calm', 'rough'); CREATE TABLE t (id INT PRIMARY KEY, sea mood, past mood[]);
         INSERT INTO t VALUES (1, 'calm'), (2, 'rough')",
    );
    let (_directory, cluster) = cluster(|layout| layout).await;
    let client = cluster.client();
    let follow = |ty: &str| postgres.follow("t", &format!("id INT PRIMARY KEY, sea {ty}, past {ty}[]"));
    let is_refused = async |sql: &str| client.sql(sql).await.unwrap_err().to_string().contains("another order");
    assert!(is_refused(&follow("ENUM ('rough', 'calm')")).await);
    client.sql(&follow("ENUM ('calm', 'rough')")).await.unwrap();
    client.sql("CREATE MATERIALIZED VIEW lowest AS SELECT id, sea FROM t ORDER BY sea LIMIT 1").await.unwrap();
    let reorder = "ALTER TABLE t ALTER sea TYPE ENUM ('rough', 'calm')";
    assert!(is_refused(reorder).await);

    postgres.sql(
        "BEGIN; ALTER TYPE mood RENAME VALUE 'calm' TO 'x'; ALTER TYPE mood RENAME VALUE 'rough' TO 'calm';
         ALTER TYPE mood RENAME VALUE 'x' TO 'rough'; COMMIT",
    );
    until_problem(&cluster, &["\"sea\" TYPE enum('rough', 'calm')"]).await;
    until_rows(&cluster, "TABLE lowest", json!([[1, "calm"]])).await;
    client.sql(reorder).await.unwrap();
    until_problem(&cluster, &["\"past\" TYPE enum('rough', 'calm')[]"]).await;
    client.sql("ALTER TABLE t ALTER past TYPE ENUM ('rough', 'calm')[]").await.unwrap();
    until_rows(&cluster, "TABLE lowest", json!([[1, "rough"]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_to_a_type_within_a_columns_type_is_copied_again() {
    let postgres = Postgres::start();
    postgres.sql(
        "CREATE TYPE mood AS ENUM ('calm'); CREATE DOMAIN sea AS mood; CREATE TYPE report AS (n INT, sea sea);
         CREATE TABLE t (id INT PRIMARY KEY, reports report[]); INSERT INTO t VALUES (1, ARRAY[(1, 'calm')::report])",
    );
    let (_directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&postgres.follow("t", "id INT PRIMARY KEY, reports TEXT")).await.unwrap();
    for change in ["report ADD ATTRIBUTE note TEXT", "mood RENAME VALUE 'calm' TO 'flat'", "report DROP ATTRIBUTE n"] {
        postgres.sql(&format!("ALTER TYPE {change}"));
        postgres.until_equal(&cluster, "t", "id, reports::text").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_makes_a_slot_of_its_own_and_copies_again() {
    let postgres = Postgres::start();
    postgres.sql("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
    let (directory, original) = cluster(|layout| layout).await;
    original.client().sql(&postgres.follow("t", "id INT PRIMARY KEY")).await.unwrap();
    let [backup, store] = ["backup", "restored"].map(|name| directory.path().join(name).display().to_string());
    succeeds(&mut freshet(&format!("backup --store {} --to {backup}", original.layout().store)));
    postgres.sql("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (3)");
    succeeds(&mut freshet(&format!("restore --from {backup} --store {store}")));
    let (_directory, restored) = cluster(|layout| Layout { store, ..layout }).await;
    postgres.until_equal(&restored, "t", "id").await;

    let slots = |count: &str| (postgres.sql("SELECT count(*) FROM pg_replication_slots") == count).then_some(());
    eventually("each has a slot", || slots("2"));
    restored.client().sql("DROP TABLE t").await.unwrap();
    eventually("the original's slot is left", || slots("1"));
    postgres.sql("INSERT INTO t VALUES (4)");
    postgres.until_equal(&original, "t", "id").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_can_not_be_followed_is_a_named_problem_and_never_a_gap() {
    let postgres = Postgres::start();
    postgres.sql(
        "CREATE ROLE reader LOGIN REPLICATION PASSWORD 'it''s secret'; GRANT CREATE ON DATABASE postgres TO reader;
         CREATE TABLE t (id INT PRIMARY KEY, v TEXT); CREATE TABLE keyless (id INT); INSERT INTO t VALUES (1, '1');
         ALTER TABLE t OWNER TO reader; ALTER TABLE keyless OWNER TO reader",
    );
    let secrets = tempfile::tempdir().unwrap();
    std::fs::write(secrets.path().join("pg"), "wrong").unwrap();
    let gateway_flags = vec![format!("--secrets={}", secrets.path().display())];
    let (_directory, mut cluster) = cluster(|layout| Layout { gateways: 1, gateway_flags, ..layout }).await;
    let (client, root) = (cluster.client(), postgres.directory.path().join("crt"));
    let create = |table: &str, columns: &str| {
        let url = format!("postgresql://reader@localhost:{}/postgres?sslmode=verify-full", postgres.port);
        let options = format!("postgres_url = '{url}&sslrootcert={}', postgres_password_secret = 'pg'", root.display());
        format!("CREATE TABLE {table} ({columns}) WITH ({options}, postgres_table = '{table}')")
    };
    let until_t = async |cluster: &Cluster, rows: Value| until_rows(cluster, "SELECT * FROM t ORDER BY id", rows).await;
    let refusal =
        client.sql(&create("t", "id INT PRIMARY KEY").replace("reader@", "reader:hunter2@")).await.unwrap_err();
    assert!(refusal.to_string().contains("password") && !refusal.to_string().contains("hunter2"), "{refusal}");

    let refusal = mirror::refusal(&cluster, &create("t", "id INT PRIMARY KEY, v INT")).await;
    assert!(refusal.contains("password authentication failed"), "{refusal}");
    // A server that can't be asked does not fail the statement, and a changed secret is read again.
    std::fs::remove_file(secrets.path().join("pg")).unwrap();
    client.sql(&create("t", "id INT PRIMARY KEY, v INT")).await.unwrap();
    std::fs::write(secrets.path().join("pg"), "wrong").unwrap();
    until_problem(&cluster, &["\"t\"", "password authentication failed"]).await;
    std::fs::write(secrets.path().join("pg"), "it's secret\n").unwrap();
    until_t(&cluster, json!([[1, 1]])).await;

    // Publishing this table would make it refuse updates.
    assert!(mirror::refusal(&cluster, &create("keyless", "id INT PRIMARY KEY")).await.contains("replica identity"));
    postgres.sql("UPDATE keyless SET id = 1; UPDATE t SET v = '2'");
    until_t(&cluster, json!([[1, 2]])).await;

    postgres.sql("INSERT INTO t VALUES (2, '2'), (3, 'three')");
    until_problem(&cluster, &["\"t\"", "column \"v\"", "three"]).await;
    until_t(&cluster, json!([[1, 2]])).await;
    let token =
        client.create_token(&Token { name: "any".into(), ingest: vec!["other".into()], ..Token::default() }).await;
    let problems = Client::new(client.gateways(), token.ok()).unwrap().status().await.unwrap().problems;
    assert!(
        !problems.is_empty() && !problems.concat().contains("three"),
        "only administrators see values: {problems:?}"
    );
    postgres.sql("UPDATE t SET v = '3' WHERE id = 3");
    until_t(&cluster, json!([[1, 2], [2, 2], [3, 3]])).await;
    until_no_problem(&cluster).await;

    let slot = postgres.sql("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary");
    cluster.kill("g1").unwrap();
    eventually("the slot is free", || (postgres.sql("SELECT active FROM pg_replication_slots") == "f").then_some(()));
    postgres.sql(&format!("SELECT pg_drop_replication_slot('{slot}'); DELETE FROM t WHERE id = 2"));
    cluster.restart("g1").unwrap();
    let problem = until_problem(&cluster, &["\"t\"", &slot, "is lost"]).await;
    until_t(&cluster, json!([[1, 2], [2, 2], [3, 3]])).await;
    postgres.sql(&problem[problem.rfind("SELECT").unwrap()..problem.rfind(" there").unwrap()]);
    until_t(&cluster, json!([[1, 2], [3, 3]])).await;
    until_no_problem(&cluster).await;
}

const ID_AND_V: &str = "id INT PRIMARY KEY, v TEXT";
const PARTITIONED: &str = "CREATE TABLE t (id INT PRIMARY KEY, v TEXT) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100);
    CREATE TABLE high PARTITION OF t FOR VALUES FROM (100) TO (200);
    INSERT INTO t VALUES (1, 'old'), (2, 'old'), (101, 'old');";

/// A server that has run these statements, and a cluster that follows its table `t` and has its rows.
async fn following(statements: &str, columns: &str) -> (Postgres, TempDir, Cluster) {
    let postgres = Postgres::start();
    postgres.sql(statements);
    let (directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&postgres.follow("t", columns)).await.unwrap();
    // The statement returns before the copy if that meets a passing problem, such as a long wait.
    let count = "SELECT count(*) FROM t";
    until_rows(&cluster, count, json!([[postgres.sql(count).parse::<u64>().unwrap()]])).await;
    (postgres, directory, cluster)
}

/// The server has the folder `earlier`, from before a row that the cluster has read.
async fn ahead_of_a_snapshot() -> (Postgres, TempDir, Cluster) {
    let tables = format!("CREATE TABLE t ({ID_AND_V}); INSERT INTO t VALUES (1, 'both'); CREATE TABLE other (n INT)");
    let (mut postgres, directory, cluster) = following(&tables, ID_AND_V).await;
    postgres.until_equal(&cluster, "t", "id, v").await;
    postgres.while_stopped("cp -a data earlier");
    postgres.sql("INSERT INTO other SELECT generate_series(1, 10000); INSERT INTO t VALUES (2, 'undone')");
    postgres.until_equal(&cluster, "t", "id, v").await;
    (postgres, directory, cluster)
}

/// Writes a row at a position that was read before, and then makes the log longer than it was.
fn write_another_history(postgres: &Postgres) {
    postgres.sql("INSERT INTO t VALUES (3, 'new')");
    postgres.sql("INSERT INTO other SELECT generate_series(1, 50000)");
    postgres.sql("INSERT INTO t VALUES (4, 'later')");
}

/// Runs the statements that a problem gives.
fn remedy(postgres: &Postgres, problem: &str) {
    postgres.sql(&problem[problem.rfind("SELECT").unwrap()..problem.rfind(" there").unwrap()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_failover_to_an_earlier_point() {
    let (mut postgres, _directory, cluster) = ahead_of_a_snapshot().await;
    postgres.while_stopped("mv data old; mv earlier data; rm -r data/pg_replslot/*; touch data/standby.signal");
    postgres.sql("SELECT pg_promote()");
    remedy(&postgres, &until_problem(&cluster, &["is lost"]).await);
    write_another_history(&postgres);
    postgres.until_equal(&cluster, "t", "id, v").await;
    until_no_problem(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_restored_from_a_snapshot() {
    let (mut postgres, _directory, cluster) = ahead_of_a_snapshot().await;
    postgres.while_stopped("mv data old; mv earlier data");
    postgres.until_equal(&cluster, "t", "id, v").await;
    write_another_history(&postgres);
    postgres.until_equal(&cluster, "t", "id, v").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_restored_from_a_snapshot_while_no_gateway_ran() {
    let (mut postgres, _directory, mut cluster) = ahead_of_a_snapshot().await;
    cluster.kill("g1").unwrap();
    postgres.while_stopped("mv data old; mv earlier data");
    write_another_history(&postgres);
    cluster.restart("g1").unwrap();
    postgres.until_equal(&cluster, "t", "id, v").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crash_of_postgres_causes_no_copy() {
    let (mut postgres, _directory, cluster) = ahead_of_a_snapshot().await;
    postgres.kill_and_restart().await;
    write_another_history(&postgres);
    postgres.until_equal(&cluster, "t", "id, v").await;
    let log = std::fs::read_to_string(cluster.layout().logs.join("g1.log")).unwrap();
    assert!(!log.contains("copied again"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_partition_beside_its_parent() {
    let (postgres, _directory, cluster) = following(PARTITIONED, ID_AND_V).await;
    cluster.client().sql(&postgres.follow("low", ID_AND_V)).await.unwrap();
    for change in ["INSERT INTO t VALUES (3, 'new'); UPDATE t SET id = 102 WHERE id = 2", "TRUNCATE low"] {
        postgres.sql(change);
        postgres.until_equal(&cluster, "low", "id, v").await;
        postgres.until_equal(&cluster, "t", "id, v").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_unlogged_partition() {
    let (postgres, _directory, cluster) = following(PARTITIONED, ID_AND_V).await;
    postgres.sql("ALTER TABLE low SET UNLOGGED; INSERT INTO t VALUES (3, 'new'), (102, 'new')");
    until_problem(&cluster, &["\"low\"", "not logged"]).await;
    until_rows(&cluster, "SELECT id FROM t ORDER BY 1", json!([[1], [2], [101]])).await;
    postgres.sql("ALTER TABLE low SET LOGGED");
    postgres.until_equal(&cluster, "t", "id, v").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_inherited_rows_are_skipped() {
    let source = "CREATE TABLE t (id INT PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'old')";
    let (postgres, _directory, cluster) = following(source, ID_AND_V).await;
    postgres.sql("CREATE TABLE child () INHERITS (t); INSERT INTO child VALUES (2, 'new'); UPDATE t SET v = 'both'");
    until_problem(&cluster, &["\"child\" inherits"]).await;
    until_rows(&cluster, "SELECT id, v FROM t", json!([[1, "old"]])).await;
    postgres.sql("ALTER TABLE child NO INHERIT t");
    postgres.until_equal(&cluster, "t", "id, v").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_bit_domain_key_is_refused() {
    let source = "CREATE DOMAIN flag AS bit(1); CREATE TABLE t (id flag PRIMARY KEY); INSERT INTO t VALUES ('0')";
    let (_postgres, _directory, cluster) = following(source, "id BOOLEAN PRIMARY KEY").await;
    until_rows(&cluster, "SELECT id FROM t", json!([[false]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_keys_merge_under_nested_domains() {
    let source = "CREATE DOMAIN words AS text[]; CREATE DOMAIN phrase AS words; CREATE TABLE t (id phrase PRIMARY KEY)";
    let (postgres, _directory, cluster) = following(source, "id NUMERIC(9, 2)[] PRIMARY KEY").await;
    postgres.sql("INSERT INTO t VALUES ('{1.0}'), ('{1.00}')");
    until_problem(&cluster, &["another row may have"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_partition_with_own_identity() {
    let (postgres, _directory, cluster) = following(PARTITIONED, ID_AND_V).await;
    postgres.sql(
        "UPDATE low SET v = id; ALTER TABLE low ALTER v SET NOT NULL; CREATE UNIQUE INDEX by_v ON low (v);
         ALTER TABLE low REPLICA IDENTITY USING INDEX by_v; UPDATE t SET id = 5 WHERE id = 1",
    );
    until_problem(&cluster, &["\"low\"", "replica identity"]).await;
    postgres.sql("ALTER TABLE low REPLICA IDENTITY FULL");
    postgres.until_equal(&cluster, "t", "id, v").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_partition_reload_shows_half() {
    let (postgres, _directory, cluster) = following(PARTITIONED, ID_AND_V).await;
    let view = "CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n, max(v) AS version FROM t";
    cluster.client().sql(view).await.unwrap();
    let (mut subscription, mut replica) = (Subscription::new(cluster.client(), &["total"]), Replica::default());
    for (version, reload) in [
        ("old", "SELECT"),
        ("v1", "TRUNCATE low; INSERT INTO t VALUES (10, 'v1'), (11, 'v1')"),
        ("v2", "ALTER TABLE t DETACH PARTITION high; INSERT INTO t VALUES (12, 'v2')"),
        ("v3", "CREATE TABLE rest PARTITION OF t DEFAULT; UPDATE t SET id = 500, v = 'v3' WHERE id = 10"),
    ] {
        postgres.sql(reload);
        loop {
            replica.apply(&subscription.next().await.unwrap()).unwrap();
            let row = replica.views()["total"].rows().next().unwrap();
            assert_eq!(row[0], 3, "a part of the transaction of {version} shows");
            if row[1] == version {
                break;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_char_keeps_padding() {
    let table =
        "CREATE DOMAIN code AS CHAR(6); CREATE TABLE t (id CHAR(4) PRIMARY KEY, v code, list CHAR(3)[], other TEXT);
        INSERT INTO t VALUES ('a', ' x', '{y,NULL}', 'z ')";
    let (postgres, _directory, cluster) =
        following(table, "id CHAR(4) PRIMARY KEY, v TEXT, list TEXT[], other TEXT").await;
    postgres.sql(
        "INSERT INTO t SELECT id, v, list, other FROM (SELECT v, list, other FROM t) t, unnest('{b,c}'::text[]) id",
    );
    postgres.sql("DELETE FROM t WHERE id = 'c'");
    let rows = json!([["a", " x", "{y,NULL}", "z "], ["b", " x", "{y,NULL}", "z "]]);
    until_rows(&cluster, "SELECT id, v, list::text, other FROM t ORDER BY 1", rows).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_char_keeps_padding_under_nested_domains() {
    let table = "CREATE DOMAIN codes AS CHAR(3)[]; CREATE DOMAIN route AS codes;
        CREATE TABLE t (id INT PRIMARY KEY, v route); INSERT INTO t VALUES (1, '{a}')";
    let (postgres, _directory, cluster) = following(table, "id INT PRIMARY KEY, v TEXT[]").await;
    postgres.sql("INSERT INTO t VALUES (2, '{b}')");
    until_rows(&cluster, "SELECT v::text FROM t ORDER BY id", json!([["{a}"], ["{b}"]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_round_to_one_value_are_a_problem() {
    let table = "CREATE TABLE t (id NUMERIC PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1.5, 'exact')";
    let (postgres, _directory, cluster) = following(table, "id NUMERIC(9, 2) PRIMARY KEY, v TEXT").await;
    postgres.sql("INSERT INTO t VALUES (1.501, 'rounded')");
    until_problem(&cluster, &["\"t\"", "1.501", "1.50"]).await;
    until_rows(&cluster, "SELECT v FROM t", json!([["exact"]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn text_keys_that_differ_only_in_form_are_a_problem() {
    let table = "CREATE DOMAIN code AS VARCHAR(9); CREATE TABLE t (id code PRIMARY KEY, v TEXT);
        INSERT INTO t VALUES ('1.00', 'first')";
    let (postgres, _directory, cluster) = following(table, "id NUMERIC(9, 2) PRIMARY KEY, v TEXT").await;
    postgres.sql("INSERT INTO t VALUES ('1.0', 'second')");
    until_problem(&cluster, &["\"t\"", "\"1.0\" would become 1.00"]).await;
    until_rows(&cluster, "SELECT v FROM t", json!([["first"]])).await;
    postgres.sql("UPDATE t SET id = '2.00' WHERE id = '1.0'");
    until_rows(&cluster, "SELECT v FROM t ORDER BY id", json!([["first"], ["second"]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_publication_that_was_altered_or_dropped_loses_no_change() {
    let (postgres, _directory, mut cluster) = following(PARTITIONED, ID_AND_V).await;
    let name = postgres.sql("SELECT pubname FROM pg_publication");
    for (id, change) in [(1, "SET (publish = 'insert')"), (2, "SET TABLE t WHERE (id > 100)")] {
        // PostgreSQL allows a row filter on a partitioned table only with this option.
        let root = format!("ALTER PUBLICATION {name} SET (publish_via_partition_root = {})", id == 2);
        postgres.sql(&format!("{root}; ALTER PUBLICATION {name} {change}; UPDATE t SET v = 'new' WHERE id = {id}"));
        postgres.until_equal(&cluster, "t", "id, v").await;
        postgres.sql(&format!("DELETE FROM t WHERE id = {id}"));
        postgres.until_equal(&cluster, "t", "id, v").await;
    }

    postgres.sql(&format!("DROP PUBLICATION {name}; INSERT INTO t VALUES (3, 'unpublished')"));
    let problem = until_problem(&cluster, &["publication was dropped", "pg_drop_replication_slot"]).await;
    cluster.kill("g1").unwrap();
    eventually("the slot is free", || {
        (postgres.sql("SELECT bool_or(active) FROM pg_replication_slots") == "f").then_some(())
    });
    postgres.sql(&format!("SELECT pg_drop_replication_slot('{name}')"));
    remedy(&postgres, &problem);
    cluster.restart("g1").unwrap();
    postgres.until_equal(&cluster, "t", "id, v").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_restored_tables_disagree() {
    const COLUMNS: &str = "id INT PRIMARY KEY, v NUMERIC";
    let tables = format!(
        "CREATE TABLE t ({COLUMNS}); CREATE TABLE u ({COLUMNS}); INSERT INTO t VALUES (1); INSERT INTO u VALUES (1)"
    );
    let (postgres, directory, mut original) = following(&tables, COLUMNS).await;
    original.client().sql(&postgres.follow("u", COLUMNS)).await.unwrap();
    postgres.until_equal(&original, "u", "id").await;
    let [backup, store] = ["backup", "restored"].map(|name| directory.path().join(name).display().to_string());
    succeeds(&mut freshet(&format!("backup --store {} --to {backup}", original.layout().store)));
    succeeds(&mut freshet(&format!("restore --from {backup} --store {store}")));
    original.kill_all();
    postgres.sql("INSERT INTO t VALUES (2, 5); INSERT INTO u VALUES (2, 'NaN')");

    let (_directory, restored) = cluster(|layout| Layout { store, ..layout }).await;
    until_problem(&restored, &["they wait for \"u\""]).await;
    let counts = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM u)";
    until_rows(&restored, counts, json!([[1, 1]])).await;
    postgres.sql("UPDATE u SET v = 5");
    until_rows(&restored, counts, json!([[2, 2]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_copy_never_lands() {
    let tables = format!(
        "CREATE TABLE t ({ID_AND_V}); ALTER TABLE t ALTER v SET STORAGE EXTERNAL; CREATE TABLE other ({ID_AND_V});
         INSERT INTO t VALUES (0, repeat('x', 5000)); INSERT INTO t SELECT -n FROM generate_series(1, 100000) n"
    );
    let (postgres, _directory, cluster) = following(&tables, ID_AND_V).await;
    cluster.client().sql(&postgres.follow("other", ID_AND_V)).await.unwrap();
    // Each of these updates needs a copy.
    let updates = "DO $$ BEGIN FOR n IN 1..100000 LOOP
        UPDATE t SET id = n WHERE id = n - 1; INSERT INTO other VALUES (n); COMMIT; PERFORM pg_sleep(0.01); END LOOP; END $$";
    let mut writer = postgres.client_program("psql");
    writer.args(["-c", updates]).stderr(Stdio::null());
    let _writer = spawn(writer);
    for _ in 0..2 {
        let written = postgres.sql("SELECT count(*) + 1 FROM other");
        let query = format!("SELECT count(*) >= {written} AND count(*) = (SELECT max(id) FROM t) FROM other");
        until_rows(&cluster, &query, json!([[true]])).await;
    }
}

fn bytes_under(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_failing_copy_fills_the_store() {
    const COLUMNS: &str = "id INT PRIMARY KEY, v TEXT, amount NUMERIC";
    let table = format!(
        "CREATE TABLE t ({COLUMNS}); INSERT INTO t SELECT n, md5(n::text) || md5((-n)::text) FROM generate_series(1, 200000) n;
         INSERT INTO t VALUES (0, '', 'NaN')"
    );
    let postgres = Postgres::start();
    postgres.sql(&table);
    let (_directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&postgres.follow("t", COLUMNS)).await.unwrap();
    until_problem(&cluster, &["\"t\"", "NaN"]).await;
    let store = Path::new(&cluster.layout().store);
    eventually("what the copy had read is deleted", || (1..4 << 20).contains(&bytes_under(store)).then_some(()));
}

/// Relays connections to a port, and passes on at most 1 MB a second of the answers. Returns its own port.
async fn slow_link(port: &str) -> u16 {
    let (listener, server) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), format!("127.0.0.1:{port}"));
    let own = listener.local_addr().unwrap().port();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut from_client, mut to_client) = client.into_split();
            let (mut from_server, mut to_server) = TcpStream::connect(&server).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
            tokio::spawn(async move {
                let mut buffer = vec![0; 65_536];
                while let Ok(bytes @ 1..) = from_server.read(&mut buffer).await
                    && to_client.write_all(&buffer[..bytes]).await.is_ok()
                {
                    sleep(Duration::from_micros(bytes as u64)).await;
                }
            });
        }
    });
    own
}

/// The last bytes of a message, and what replaces them.
type Damage = (&'static [u8], &'static [u8]);

/// Relays connections to a port, and does each damage once, to the first message of a replication stream that it fits.
/// Returns its own port.
async fn damaging_link(port: &str, damages: &[Damage]) -> u16 {
    let (listener, server) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), format!("127.0.0.1:{port}"));
    let (own, damages) = (listener.local_addr().unwrap().port(), Arc::new(Mutex::new(damages.to_vec())));
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let ((mut from_client, mut to_client), damages) = (client.into_split(), damages.clone());
            let (mut from_server, mut to_server) = TcpStream::connect(&server).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
            tokio::spawn(async move {
                while let Ok(tag) = from_server.read_u8().await {
                    let mut body = vec![0; from_server.read_u32().await? as usize - 4];
                    from_server.read_exact(&mut body).await?;
                    let fits = |(end, _): &mut Damage| tag == b'd' && body.ends_with(end);
                    let damage = damages.lock().unwrap().extract_if(.., fits).next();
                    if let Some((end, other)) = damage {
                        body.splice(body.len() - end.len().., other.iter().copied());
                    }
                    to_client.write_all(&[&[tag], &(body.len() as u32 + 4).to_be_bytes()[..], &body].concat()).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    own
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_change_alters_no_row() {
    // These are one column too many, a binary value, a length that is too small, and a value that is left out.
    const DAMAGES: [Damage; 4] = [
        (b"\x02t\0\0\0\x011t\0\0\0\x02v1", b"\x03t\0\0\0\x019t\0\0\0\x011t\0\0\0\x02v1"),
        (b"t\0\0\0\x02v2", b"b\0\0\0\x02xx"),
        (b"\x02v3", b"\x01v3"),
        (b"t\0\0\0\x02v4", b"u"),
    ];
    let postgres = Postgres::start();
    postgres.sql(&format!("CREATE TABLE t ({ID_AND_V}); INSERT INTO t VALUES (0, 'v0')"));
    let (_directory, cluster) = cluster(|layout| layout).await;
    let link = format!(":{}/postgres?sslmode=disable", damaging_link(&postgres.port, &DAMAGES).await);
    let ddl = postgres.follow("t", ID_AND_V).replace(&format!(":{}/postgres", postgres.port), &link);
    cluster.client().sql(&ddl).await.unwrap();
    postgres.until_equal(&cluster, "t", "id, v").await;
    for id in 1..=DAMAGES.len() {
        postgres.sql(&format!("INSERT INTO t VALUES ({id}, 'v{id}')"));
        postgres.until_equal(&cluster, "t", "id, v").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_bad_table_starves_a_copy() {
    let postgres = Postgres::start();
    postgres.sql(&format!(
        "CREATE TABLE bad (id INT PRIMARY KEY, v NUMERIC); INSERT INTO bad VALUES (1, 'NaN');
         CREATE TABLE good ({ID_AND_V}); INSERT INTO good SELECT n, repeat('x', 1000) FROM generate_series(1, 7000) n"
    ));
    let (_directory, cluster) = cluster(|layout| layout).await;
    let ddl = postgres.follow("bad", "id INT PRIMARY KEY, v NUMERIC") + &postgres.follow("good", ID_AND_V);
    let port = slow_link(&postgres.port).await;
    cluster.client().sql(&ddl.replace(&format!(":{}/", postgres.port), &format!(":{port}/"))).await.unwrap();
    until_rows(&cluster, "SELECT count(*) FROM good", json!([[7000]])).await;
    postgres.sql("UPDATE bad SET v = 1");
    until_rows(&cluster, "SELECT id FROM bad", json!([[1]])).await;
    until_no_problem(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_problem_on_one_gateway() {
    let postgres = Postgres::start();
    postgres.sql(&format!("CREATE TABLE t ({ID_AND_V})"));
    let (_directory, cluster) = cluster(|layout| Layout { gateways: 2, ..layout }).await;
    cluster.client().sql(&postgres.follow("t", ID_AND_V)).await.unwrap();
    let mut transaction = postgres.client_program("psql");
    transaction.args(["-c", "SELECT txid_current(); SELECT pg_sleep(600)"]).stdout(Stdio::null()).stderr(Stdio::null());
    let _transaction = spawn(transaction);
    let sleepers = "FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    eventually("the transaction is open", || {
        (postgres.sql(&format!("SELECT count(*) {sleepers}")) == "1").then_some(())
    });
    postgres.sql("ALTER TABLE t ALTER v TYPE VARCHAR; INSERT INTO t VALUES (1, '')");

    for gateway in ["g1", "g2"] {
        let client = cluster.client_of(gateway);
        let wait = async {
            while !client.status().await.is_ok_and(|status| status.problems.concat().contains("a copy waits")) {
                sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(90), wait).await.expect("each gateway has the problem");
    }
    postgres.sql(&format!("SELECT pg_terminate_backend(pid) {sleepers}"));
    postgres.until_equal(&cluster, "t", "id, v").await;
    until_no_problem(&cluster).await;
}

/// Until the commit ends, the stream has the transaction, but an inspection would not find its partition.
#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_is_not_sealed_before_its_definitions_can_be_seen() {
    let (mut postgres, _directory, cluster) = following(PARTITIONED, ID_AND_V).await;
    postgres.sql("ALTER SYSTEM SET synchronous_standby_names = 'absent'");
    postgres.kill_and_restart().await;
    let mut writer = postgres.client_program("psql");
    writer.args(["-c", "CREATE TABLE rest PARTITION OF t DEFAULT; UPDATE t SET id = 500 WHERE id = 1"]);
    writer.stdout(Stdio::null()).stderr(Stdio::null());
    let _writer = spawn(writer);
    until_problem(&cluster, &["synchronous standby"]).await;
    until_rows(&cluster, "SELECT id FROM t ORDER BY 1", json!([[1], [2], [101]])).await;
    postgres.sql("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
    until_rows(&cluster, "SELECT id FROM t ORDER BY 1", json!([[2], [101], [500]])).await;
}

#[tokio::test]
async fn large_transaction_stops_table_never_although_it_does_not_fit_in_the_worker() {
    let postgres = Postgres::start();
    postgres.sql("CREATE TABLE t (id INT PRIMARY KEY, body TEXT); INSERT INTO t VALUES (0, '')");
    let (_directory, cluster) =
        cluster(|layout| Layout { workers: 1, worker_flags: vec!["--memory=32MiB".into()], ..layout }).await;
    let view = "CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(length(body)) FROM t";
    cluster.client().select(&(postgres.follow("t", "id INT PRIMARY KEY, body TEXT") + view), 0).await.unwrap();
    until_rows(&cluster, "SELECT * FROM v", json!([[1, 0]])).await;
    postgres.sql("INSERT INTO t SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 120000) n");
    until_rows(&cluster, "SELECT * FROM v", json!([[120_001, 960 * 120_000]])).await;
}
