//! Tables that follow a real PostgreSQL by logical replication.

use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use freshet_client::{Client, Replica, Subscription, Token};
use freshet_launch::{Cluster, Layout, Process, Signal, free_address};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::support::{cluster, eventually, freshet, spawn, succeeds, until_problem, until_rows};

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;

/// A server whose superuser, `postgres`, needs no password. The user `reader` needs one, and TLS.
struct Postgres {
    server: Option<Process>,
    directory: TempDir,
    port: String,
}

impl Postgres {
    fn start() -> Postgres {
        let (directory, port) = (tempfile::tempdir().unwrap(), free_address().unwrap().port().to_string());
        let mut postgres = Postgres { server: None, directory, port };
        let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let rules = "host all postgres 127.0.0.1/32 trust\nhostssl all reader 127.0.0.1/32 scram-sha-256\n".to_owned();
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
        let (mut command, owner) = (Command::new(program), self.directory.path().metadata().unwrap());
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
    /// Unlike a kill, this has it end its other processes and free its shared memory.
    fn drop(&mut self) {
        if let Some(server) = &mut self.server {
            server.signal(Signal::QUIT);
            eventually("PostgreSQL has ended", || server.exit_status());
        }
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

    client.sql(&create("t", "id INT PRIMARY KEY, v INT")).await.unwrap();
    until_problem(&cluster, &["\"t\"", "password authentication failed"]).await;
    std::fs::write(secrets.path().join("pg"), "it's secret\n").unwrap();
    until_t(&cluster, json!([[1, 1]])).await;

    // A table that was never copied holds up no other, and is not published, which would make it refuse updates.
    client.sql(&create("keyless", "id INT PRIMARY KEY")).await.unwrap();
    until_problem(&cluster, &["\"keyless\"", "replica identity"]).await;
    postgres.sql("UPDATE keyless SET id = 1; UPDATE t SET v = '2'");
    until_t(&cluster, json!([[1, 2]])).await;
    client.sql("DROP TABLE keyless").await.unwrap();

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
