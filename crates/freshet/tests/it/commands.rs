//! The commands that people type.

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::Path,
    process::Command,
};

use freshet_launch::{Signal, free_address};

use crate::support::{cluster, eventually, fails, freshet, spawn, start, status_once_available, succeeds, up};

/// How many running processes have this directory in their arguments.
fn nodes_in(directory: &Path) -> usize {
    let arguments =
        fs::read_dir("/proc").unwrap().filter_map(|entry| fs::read(entry.ok()?.path().join("cmdline")).ok());
    let store = format!("--store\0{}/", directory.display());
    arguments.filter(|arguments| String::from_utf8_lossy(arguments).contains(&store)).count()
}

/// A command that runs in this directory, against this gateway.
fn client_in(directory: &Path, gateway: SocketAddr, arguments: &str) -> std::process::Command {
    let mut command = freshet(arguments);
    command.current_dir(directory).env("FRESHET_GATEWAY", gateway.to_string());
    command
}

#[test]
fn an_insert_warns_of_its_late_rows() {
    let directory = tempfile::tempdir().unwrap();
    let (_up, address) = up(directory.path());
    let warnings = |statement: &str| {
        let output = client_in(directory.path(), address, "sql").arg(statement).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    assert_eq!(warnings("CREATE TABLE t (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 hour')"), "");
    assert_eq!(warnings("INSERT INTO t VALUES ('2025-01-03')"), "");
    assert!(warnings("INSERT INTO t VALUES ('2025-01-01'), ('2025-01-02')").starts_with("warning: 2 of the written"));
}

#[test]
fn a_load_tells_of_its_late_rows() {
    let directory = tempfile::tempdir().unwrap();
    let (_up, address) = up(directory.path());
    let here = |arguments: &str| client_in(directory.path(), address, arguments);
    succeeds(here("sql").arg("CREATE TABLE t (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 hour')"));
    fs::write(directory.path().join("new.csv"), "at\n2025-01-03\n").unwrap();
    assert!(succeeds(&mut here("ingest t new.csv")).starts_with("1 row, in every result"));
    fs::write(directory.path().join("old.csv"), "at\n2025-01-01\n2025-01-02\n2025-01-04\n").unwrap();
    let told = succeeds(&mut here("ingest t old.csv"));
    assert!(told.starts_with("3 rows are stored") && told.contains("2 of them were behind the watermark"), "{told}");
    assert!(told.contains("t_late"), "{told}");
}

#[test]
fn a_first_session() {
    let directory = tempfile::tempdir().unwrap();
    let (_up, address) = up(directory.path());
    let here = |arguments: &str| client_in(directory.path(), address, arguments);
    succeeds(here("sql").arg(
        "CREATE TABLE sales (shop TEXT, amount INT);
         CREATE MATERIALIZED VIEW takings AS SELECT shop, sum(amount) AS total FROM sales GROUP BY shop",
    ));
    let mut watch = start(directory.path(), &format!("watch takings -g {address}"), "snapshot");
    fs::write(directory.path().join("sales.csv"), "shop,amount\n\"two\nlines\",1\nquay,40\nquay,2\n").unwrap();
    assert!(succeeds(&mut here("ingest sales sales.csv --producer load")).starts_with("3 rows"));
    succeeds(&mut here("ingest sales sales.csv --producer load"));
    fs::write(directory.path().join("bad.ndjson"), "{\"shop\":\"quay\",\"amount\":1}\n{\"amount\":\"many\"}\n")
        .unwrap();
    assert!(fails(&mut here("ingest sales bad.ndjson")).contains("amount"));

    let watched = || fs::read_to_string(directory.path().join("watch")).unwrap();
    eventually("the delta is shown", || watched().contains(r#"["quay",42]"#).then_some(()));
    assert!(succeeds(&mut here("drain w1")).contains("no vnodes"));
    assert!(status_once_available(&mut here("status")).contains("4096"));
    assert!(succeeds(here("sql --json").arg("SELECT sum(total)::int FROM takings")).contains("[[43]]"));
    assert!(fails(&mut here("drain nobody")).contains("nobody"));
    succeeds(here("sql").arg("DROP MATERIALIZED VIEW takings"));
    assert_eq!(eventually("the watch ends", || watch.exit_status()).code(), Some(1));
}

#[test]
#[cfg(target_os = "linux")]
fn up_leaves_no_process_behind_however_it_ends() {
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let directory = tempfile::tempdir().unwrap();
        let (mut up, _) = up(directory.path());
        assert_eq!(nodes_in(directory.path()), 4);
        up.signal(signal);
        assert_eq!(eventually("it exits", || up.exit_status()).success(), signal != Signal::KILL);
        eventually("its nodes are gone", || (nodes_in(directory.path()) == 0).then_some(()));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn the_demo_shows_results_and_cleans_up() {
    let directory = tempfile::tempdir().unwrap();
    let address = free_address().unwrap();
    let mut demo = start(directory.path(), &format!("demo --listen {address}"), "in_transit");
    let status = status_once_available(&mut client_in(directory.path(), address, "status --json"));
    let gateway = serde_json::from_str::<freshet_client::Status>(&status).unwrap().gateway_process_id;
    succeeds(Command::new("sh").args(["-c", &format!("kill -STOP {gateway}")]));
    let board = || fs::read_to_string(directory.path().join("demo")).unwrap();
    eventually("the board is marked", || board().contains("the rows are old").then_some(()));
    succeeds(Command::new("sh").args(["-c", &format!("kill -CONT {gateway}")]));
    demo.signal(Signal::INT);
    assert!(eventually("it exits", || demo.exit_status()).success());
    assert_eq!(nodes_in(directory.path()), 0);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1, "only its output is left");
}

#[test]
fn there_are_completions() {
    assert!(succeeds(&mut freshet("completions bash")).contains("--subscribers"));
}

/// Also the case `ingest_confirms_unsent_table`.
#[test]
fn ingest_resumes_other_files() {
    let directory = tempfile::tempdir().unwrap();
    let (_up, address) = up(directory.path());
    let here = |arguments: &str| client_in(directory.path(), address, arguments);
    let write = |name: &str, port: &str| fs::write(directory.path().join(name), format!("port\n{port}\n")).unwrap();
    let is_refused = |arguments| fails(&mut here(arguments)).contains("another table or other files");
    succeeds(here("sql").arg("CREATE TABLE t (port TEXT); CREATE TABLE u (port TEXT)"));
    fs::create_dir(directory.path().join("files")).unwrap();
    write("files/oslo.csv", "oslo");
    assert!(succeeds(&mut here("ingest t files --producer load")).starts_with("1 row, "));
    assert!(succeeds(&mut here("ingest t ./files/oslo.csv --producer load")).starts_with("1 row (1 stored by an"));

    assert!(is_refused("ingest u files --producer load"));
    write("files/oslo.csv", "lima");
    assert!(is_refused("ingest t files --producer load"));
    write("files/oslo.csv", "oslo");
    write("files/lima.csv", "lima");
    assert!(is_refused("ingest t files --producer load"));
    assert!(is_refused("ingest t files --producer load"), "a refused run takes no name");
    succeeds(here("sql").arg("DROP TABLE t; CREATE TABLE t (port TEXT)"));
    assert!(is_refused("ingest t files/oslo.csv --producer load"));
}

#[test]
fn a_named_load_goes_on_once_its_bad_rows_are_corrected() {
    let directory = tempfile::tempdir().unwrap();
    let (_up, address) = up(directory.path());
    let here = |arguments: &str| client_in(directory.path(), address, arguments);
    let load = |values: [&str; 3]| {
        for (name, value) in ["a.csv", "b.csv", "c.csv"].into_iter().zip(values) {
            fs::write(directory.path().join(name), format!("n\n{value}\n")).unwrap();
        }
        here("ingest t a.csv b.csv c.csv --producer load")
    };
    let is_refused = |values| fails(&mut load(values)).contains("another table or other files");
    succeeds(here("sql").arg("CREATE TABLE t (n INT)"));
    assert!(fails(&mut load(["x", "x", "x"])).contains("a.csv"));
    assert!(fails(&mut load(["1", "x", "x"])).contains("b.csv"));
    assert!(is_refused(["2", "20", "300"]), "a row that is stored can't be corrected");
    assert!(fails(&mut load(["1", "y", "x"])).contains("b.csv"));
    assert!(fails(&mut load(["1", "20", "x"])).contains("c.csv"));
    assert!(is_refused(["1", "30", "300"]));
    succeeds(&mut load(["1", "20", "300"]));
    succeeds(&mut load(["1", "20", "300"]));
    assert!(is_refused(["1", "20", "400"]));
    eventually("each row counts once", || {
        succeeds(here("sql --json").arg("SELECT sum(n)::int FROM t")).contains("[[321]]").then_some(())
    });
}

#[test]
fn jwt_keys_need_an_audience() {
    let directory = tempfile::tempdir().unwrap();
    for command in ["up", "gateway --store store", "gateway --store store --jwt-audience="] {
        let output = freshet(command).current_dir(&directory).env("FRESHET_JWT_KEYS", "keys.json").output().unwrap();
        let complaint = String::from_utf8_lossy(&output.stderr).to_lowercase();
        assert!(!output.status.success() && complaint.contains("audience"), "{command}: {complaint}");
    }
}

/// It also covers `demo_fills_other_cluster`.
#[test]
fn up_takes_other_cluster_for_own() {
    let (first, second) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (_up, address) = up(first.path());
    for command in ["up", "demo"] {
        let mut command = freshet(&format!("{command} --workers 2 --listen {address}"));
        command.current_dir(&second).env("TMPDIR", second.path());
        let mut process = spawn(command);
        assert_eq!(eventually("it gives up", || process.exit_status()).code(), Some(1));
    }
    let views = succeeds(freshet(&format!("sql --json -g {address}")).arg("SELECT count(*) FROM pg_matviews"));
    assert!(views.contains("[[0]]"), "{views}");
}

/// It also covers `drain_of_last_worker_hangs`.
#[tokio::test]
async fn drain_of_last_worker_never_ends() {
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    let gateway = cluster.client().gateways()[0].to_string();
    let mut drain = spawn(freshet(&format!("drain w1 -g {gateway}")));
    assert!(eventually("the command ends", || drain.exit_status()).success());
    assert!(cluster.exited("w1").await.unwrap().success());
    assert!(fails(&mut freshet(&format!("status -g {gateway}"))).contains("unavailable"));
}

#[test]
#[cfg(target_os = "linux")]
fn full_log_disk_kills_nodes() {
    let (directory, address) = (tempfile::tempdir().unwrap(), free_address().unwrap());
    let [coordinator, worker] = [(); 2].map(|()| free_address().unwrap());
    let mut nodes = [("coordinator", coordinator), ("worker", worker), ("gateway", address)].map(|(role, address)| {
        let mut command = freshet(&format!("{role} --store store --cache cache --name {role} --listen {address}"));
        command.current_dir(&directory).stderr(fs::File::options().write(true).open("/dev/full").unwrap());
        spawn(command)
    });
    eventually("the cluster is healthy", || {
        assert!(nodes.iter_mut().all(|node| node.exit_status().is_none()));
        freshet(&format!("status -g {address}")).output().unwrap().stdout.starts_with(b"healthy").then_some(())
    });
}

#[test]
fn file_size_limit_kills_nodes() {
    let (directory, address) = (tempfile::tempdir().unwrap(), free_address().unwrap());
    let mut command = freshet(&format!("coordinator --store store --cache cache --name c --listen {address}"));
    command.current_dir(&directory);
    let mut node = spawn(command);
    eventually("it leads", || directory.path().join("store/log").exists().then_some(()));
    node.signal(Signal::XFSZ);
    node.signal(Signal::TERM);
    assert!(eventually("it exits", || node.exit_status()).success());
}

#[test]
fn waiting_node_ignores_sigterm() {
    for role in ["coordinator", "worker"] {
        let store = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut command = freshet(&format!("{role} --store s3://bucket/store --name n --listen 127.0.0.1:0"));
        command.env("AWS_ENDPOINT", format!("http://{}", store.local_addr().unwrap()));
        command.envs(["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"].map(|name| (name, "none")));
        let mut node = spawn(command);
        store.set_nonblocking(true).unwrap();
        let _unanswered = eventually("it calls the store", || store.accept().ok());
        node.signal(Signal::TERM);
        assert!(eventually("it exits", || node.exit_status()).success());
    }
}

#[test]
fn hung_disk_holds_up_stop_of_worker() {
    // A worker opens what other clusters have left in the cache, and opening a named pipe never ends.
    let directory = tempfile::tempdir().unwrap();
    let log = directory.path().join("log");
    succeeds(Command::new("mkfifo").arg(directory.path().join("cluster-0000000000000001")));
    let mut command = freshet("worker --store store --cache . --name w --listen 127.0.0.1:0");
    command.current_dir(&directory).stderr(fs::File::create(&log).unwrap());
    let mut node = spawn(command);
    eventually("it names the disk", || fs::read_to_string(&log).unwrap().contains("--cache").then_some(()));
    node.signal(Signal::TERM);
    assert!(eventually("it exits", || node.exit_status()).success());
}

#[tokio::test(flavor = "multi_thread")]
async fn named_load_does_not_resume_after_upgrade() {
    use freshet_client::{Batch, Client, Format, Producer};
    let directory = tempfile::tempdir().unwrap();
    let (_up, address) = up(directory.path());
    let here = |arguments: &str| client_in(directory.path(), address, arguments);
    let client = Client::new(&[address.to_string()], None).unwrap();
    client.sql("CREATE SCHEMA prod; CREATE TABLE prod.t (n INT)").await.unwrap();
    for (name, rows) in [("a.csv", "n\n1\n"), ("b.csv", "n\n20\n")] {
        fs::write(directory.path().join(name), rows).unwrap();
    }
    // Format 3 gives this load these producers. They stand where they do once the first file is stored.
    for (name, position) in [("load-61c8fc3262c657c4bd8590251ca242f5", 1), ("load-8e01d40541a7696cf59777de2afa58a6", 2)]
    {
        let mut producer = Producer::of_load(client.clone(), name.to_owned());
        for body in &["", "n\n1\n"][..position] {
            let format = if body.is_empty() { Format::Ndjson } else { Format::Csv };
            producer.send(&Batch::new("prod.t", format, *body)).await.unwrap();
        }
    }
    let load = "ingest prod.t a.csv b.csv --producer monday";
    assert!(fails(&mut here(load)).contains("add --same-table"));
    assert!(fails(&mut here("ingest prod.t b.csv --producer monday --same-table")).contains("other files"));
    assert!(succeeds(here(load).arg("--same-table")).starts_with("2 rows (1 stored by an"));
    let epoch = client.sql("INSERT INTO prod.t VALUES (300)").await.unwrap().epoch;
    assert_eq!(client.select("SELECT sum(n)::text FROM prod.t", epoch).await.unwrap().rows, [["321"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn secret_with_newline_locks_administrator_out() {
    let directory = tempfile::tempdir().unwrap();
    let with_token = |arguments: &str, token: &str| {
        let mut command = freshet(arguments);
        command.current_dir(&directory).env("FRESHET_TOKEN", token);
        command
    };
    let refusal = fails(&mut with_token("gateway --store store --name g --listen 127.0.0.1:0", "open\nsesame"));
    assert!(refusal.contains("line break") && !refusal.contains("sesame"), "{refusal}");
    assert!(fails(&mut with_token("gateway --store store --name g --listen 127.0.0.1:0", "\n")).contains("empty"));

    let (_logs, cluster) = crate::support::cluster(|layout| freshet_launch::Layout { workers: 1, ..layout }).await;
    let address = freshet_launch::free_address().unwrap();
    let gateway = format!("gateway --store {} --name g9 --listen {address}", cluster.layout().store);
    let _gateway = crate::support::spawn(with_token(&gateway, "\u{feff}sesame\r\n"));
    let status = format!("status --gateway {address}");
    for token in ["sesame", "sesame\n"] {
        eventually("the token is taken", || {
            with_token(&status, token).output().unwrap().status.success().then_some(())
        });
    }
    fails(&mut with_token(&status, "other"));
}
