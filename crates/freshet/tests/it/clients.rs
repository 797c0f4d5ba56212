//! The Python and TypeScript clients.

use std::{path::Path, process::Command, time::Duration};

use freshet_launch::{Cluster, Layout};

use crate::support::{BINARY, cluster, eventually, freshet, in_repository, spawn, start, succeeds};

/// A row that is replaced, rows with a key too long for a float that come and go, and a bag.
const VIEWS: &str = "CREATE TABLE events (id BIGINT, odd INT);
    CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM events;
    CREATE MATERIALIZED VIEW newest AS SELECT id, max(odd) AS odd FROM events GROUP BY id ORDER BY id DESC LIMIT 3;
    CREATE MATERIALIZED VIEW parities AS SELECT odd FROM newest";

#[tokio::test]
async fn python_outlasts_its_gateways() {
    let python = |script| {
        let mut python = Command::new("python3");
        python.arg(in_repository(script)).env("PYTHONPATH", in_repository("clients/python"));
        python
    };
    exercise(python("clients/python/example.py"), python("crates/freshet/tests/it/scripts/outlast.py")).await;
}

#[tokio::test]
async fn typescript_outlasts_its_gateways() {
    let built = tempfile::tempdir().unwrap();
    compile(built.path());
    let (mut example, mut script) = (Command::new("node"), Command::new("node"));
    example.arg(built.path().join("example.js"));
    script.arg(in_repository("crates/freshet/tests/it/scripts/outlast.mjs")).arg(built.path().join("freshet.js"));
    exercise(example, script).await;
}

#[tokio::test]
async fn a_react_component_follows_its_queries() {
    let (built, (_directory, cluster)) = (tempfile::tempdir().unwrap(), cluster(|layout| layout).await);
    compile(built.path());
    // It is copied so that it finds React where the hooks do.
    let script = built.path().join("hooks.mjs");
    std::fs::copy(in_repository("crates/freshet/tests/it/scripts/hooks.mjs"), &script).unwrap();
    succeeds(Command::new("node").arg(script).arg(cluster.client().gateways()[0].as_str()));
}

async fn guarded_cluster() -> (tempfile::TempDir, Cluster) {
    cluster(|layout| Layout { token: Some("sesame".into()), ..layout }).await
}

#[tokio::test]
async fn old_rows_do_not_pass_for_live_in_hooks() {
    let (built, (_directory, cluster)) = (tempfile::tempdir().unwrap(), guarded_cluster().await);
    compile(built.path());
    for script in ["stale.mjs", "proxy.cjs"] {
        std::fs::copy(in_repository("crates/freshet/tests/it/scripts").join(script), built.path().join(script))
            .unwrap();
    }
    succeeds(Command::new("node").arg(built.path().join("stale.mjs")).arg(cluster.client().gateways()[0].as_str()));
}

#[tokio::test]
async fn old_rows_do_not_pass_for_live_in_python_or_in_watch() {
    let (_directory, mut cluster) = guarded_cluster().await;
    let mut python = Command::new("python3");
    python.arg(in_repository("crates/freshet/tests/it/scripts/stale.py"));
    python.env("PYTHONPATH", in_repository("clients/python")).arg(cluster.client().gateways()[0].as_str());
    succeeds(python.arg(cluster.process_id("g1").unwrap().to_string()).arg(BINARY));
}

#[tokio::test]
async fn typescript_stays_live_in_ten_tabs() {
    let (built, (_directory, cluster)) = (tempfile::tempdir().unwrap(), guarded_cluster().await);
    compile(built.path());
    let mut node = Command::new("node");
    node.arg(in_repository("crates/freshet/tests/it/scripts/client_tabs.cjs"));
    succeeds(node.arg(cluster.client().gateways()[0].authority()).arg(built.path().join("freshet.js")));
}

#[tokio::test]
async fn python_keeps_the_digits_of_json_numbers() {
    let (_directory, cluster) = cluster(|layout| layout).await;
    let script = r#"
import sys, freshet
from decimal import Decimal
client = freshet.Client(sys.argv[1:])
client.sql("CREATE TABLE t (doc JSONB, n NUMERIC, i INT, s TEXT); CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
doc = {"id": 2**53 + 1, "long": Decimal("0.12345678901234567891"), "tiny": Decimal("1e-400"), "usual": 0.1}
row = {"doc": doc, "n": Decimal("1.23456789012345678901"), "i": Decimal(7), "s": Decimal("1.50")}
epoch = client.producer().send("t", [row])["epoch"]
expected = [{"doc": doc, "n": "1.23456789012345678901", "i": 7, "s": "1.50"}]
assert client.sql(freshet.Query("SELECT * FROM t WHERE doc = $1", doc), epoch) == expected
assert next(live for live in client.live(["v"]) if live.epoch >= epoch).rows("v") == expected"#;
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", in_repository("clients/python")).args(["-c", script]);
    succeeds(python.arg(cluster.client().gateways()[0].as_str()));
}

#[tokio::test]
async fn python_stores_repr_of_bytes() {
    let (_directory, cluster) = cluster(|layout| layout).await;
    let script = r#"
import sys, decimal, freshet
client = freshet.Client(sys.argv[1:])
client.sql("CREATE TABLE t (body BYTEA, parts BYTEA[])")
epoch = client.producer().send("t", [{"body": b"ab", "parts": [bytearray(b"c")]}])["epoch"]
query = "SELECT body = $1 AND parts[1] = 'c' AND greatest($2, $3) = 10 AND $4::float8 = 'NaN' AS ok FROM t"
rows = client.sql(freshet.Query(query, b"ab", 10, decimal.Decimal("9.5"), float("nan")), epoch)
assert rows == [{"ok": True}], rows"#;
    let mut python = Command::new("python3");
    python.env("PYTHONPATH", in_repository("clients/python")).args(["-c", script]);
    succeeds(python.arg(cluster.client().gateways()[0].as_str()));
}

#[test]
fn python_redirects_its_token() {
    let script = r#"
import http.server, threading, freshet
seen = []
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        seen.append(self.headers["Authorization"])
        self.send_response(302 if len(seen) == 1 else 400)
        self.send_header("Location", f"http://127.0.0.1:{other.server_port}/")
        self.end_headers()
    do_POST = do_GET
gateway, other = (http.server.HTTPServer(("127.0.0.1", 0), Handler) for _ in range(2))
for server in gateway, other:
    threading.Thread(target=server.serve_forever, daemon=True).start()
try:
    freshet.Client([f"127.0.0.1:{gateway.server_port}"], "secret").sql("SELECT 1")
except freshet.Error:
    pass
assert seen == ["Bearer secret", None], seen"#;
    succeeds(Command::new("python3").env("PYTHONPATH", in_repository("clients/python")).args(["-c", script]));
}

/// Also `typescript_empty_list_hides_rows`, `typescript_stores_json_of_bytes`, `typescript_misses_foreign_bytes`,
/// `typescript_stores_blob_as_braces`, `typescript_send_throws`, `typescript_refuses_ignored_field` and
#[tokio::test]
async fn python_sends_the_values_of_data_frames_and_lists_as_arrays() {
    let (_directory, cluster) = cluster(|layout| layout).await;
    let mut python = Command::new("python3");
    python.arg(in_repository("crates/freshet/tests/it/scripts/frames.py"));
    succeeds(python.env("PYTHONPATH", in_repository("clients/python")).arg(cluster.client().gateways()[0].as_str()));
}

#[tokio::test]
async fn every_client_tells_of_late_rows_and_of_warnings() {
    let (built, (_directory, cluster)) = (tempfile::tempdir().unwrap(), cluster(|layout| layout).await);
    compile(built.path());
    let (client, late) = (cluster.client(), "INSERT INTO t VALUES ('2020-01-01')");
    let gateway = client.gateways()[0].to_string();
    client.sql("CREATE TABLE t (at TIMESTAMP, v INT, WATERMARK FOR at AS at - INTERVAL '1 s')").await.unwrap();
    client.sql("INSERT INTO t VALUES ('2021-01-01')").await.unwrap();
    let said = |command: &mut Command| String::from_utf8(command.output().unwrap().stderr).unwrap();
    let of_statement = "1 of the rows were behind the watermark";
    assert!(said(freshet(&format!("sql -g {gateway}")).arg(late)).contains("1 of the written rows"));

    let (mut python, mut node, rows) =
        (Command::new("python3"), Command::new("node"), r#"[{"at": "2020-01-01", "w": 1}]"#);
    python.env("PYTHONPATH", in_repository("clients/python")).arg("-c").arg(format!(
        r#"import freshet; c = freshet.Client(["{gateway}"]); p = c.producer()
p.send("t", {rows}); p.send("t", {rows}); c.sql("{late}")"#
    ));
    node.current_dir(built.path()).args(["--input-type=module", "-e"]).arg(format!(
        r#"import {{ Client }} from "./freshet.js"; const c = new Client(["{gateway}"]), p = c.producer();
await p.send("t", {rows}); await p.send("t", {rows}); await c.sql("{late}");"#
    ));
    for said in [said(&mut python), said(&mut node)] {
        for warning in [of_statement, "t: some rows were behind", r#"t: no field was found for "v""#] {
            assert_eq!(said.matches(warning).count(), 1, "{said}");
        }
    }
}

/// `typescript_drops_sign_of_zero`.
#[tokio::test]
async fn typescript_rounds_json_integers() {
    let (built, (_directory, cluster)) = (tempfile::tempdir().unwrap(), cluster(|layout| layout).await);
    compile(built.path());
    let mut node = Command::new("node");
    node.arg(in_repository("crates/freshet/tests/it/scripts/values.mjs")).arg(built.path().join("freshet.js"));
    succeeds(node.arg(cluster.client().gateways()[0].as_str()));
}

/// `freshet sql` must not round either.
#[tokio::test]
async fn watch_mangles_json() {
    let (directory, cluster) = cluster(|layout| layout).await;
    let (gateway, long) = (cluster.client().gateways()[0].to_string(), format!("1{}1", "0".repeat(400)));
    let view = format!("CREATE MATERIALIZED VIEW v AS SELECT '[{long}]'::jsonb AS doc");
    cluster.client().sql(&view).await.unwrap();
    let _watch = start(directory.path(), &format!("watch v -g {gateway}"), &long);
    for flags in ["", "--json"] {
        assert!(succeeds(freshet(&format!("sql -g {gateway} {flags}")).arg("TABLE v")).contains(&long));
    }
}

pub fn compile(into: &Path) {
    let modules = std::env::var("NODE_PATH").expect("scripts/test installs TypeScript, and sets NODE_PATH");
    let mut tsc = Command::new("tsc");
    tsc.current_dir(in_repository("clients/typescript")).args(["--typeRoots", &format!("{modules}/@types")]);
    succeeds(tsc.arg("--outDir").arg(into));
    std::os::unix::fs::symlink(modules, into.join("node_modules")).unwrap();
    std::fs::write(into.join("package.json"), r#"{"type": "module"}"#).unwrap();
}

/// Kills each gateway twice under `script`, which nearly always has a batch in flight, and which judges what it gets.
async fn exercise(mut example: Command, mut script: Command) {
    let (_directory, mut cluster) = cluster(|layout| Layout { gateways: 2, ..layout }).await;
    let gateways: Vec<_> = cluster.client().gateways().iter().map(ToString::to_string).collect();
    assert!(succeeds(example.env("FRESHET_GATEWAY", gateways.join(","))).contains("plum"));

    cluster.client().sql(VIEWS).await.unwrap();
    let (input, go_on) = std::io::pipe().unwrap();
    script.env("FRESHET_GATEWAY", gateways.join(",")).stdin(input);
    let mut script = spawn(script);
    for gateway in ["g1", "g2", "g1", "g2"] {
        more_rows_arrive(&mut cluster).await;
        cluster.kill(gateway).unwrap();
        more_rows_arrive(&mut cluster).await;
        cluster.restart(gateway).unwrap();
    }
    drop(go_on);
    assert!(eventually("the script ends", || script.exit_status()).success());
}

async fn more_rows_arrive(cluster: &mut Cluster) {
    let wanted = cluster.settle().await.unwrap().ingested_rows + 10;
    let wait = async {
        while cluster.settle().await.unwrap().ingested_rows < wanted {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(90), wait).await.expect("the client keeps sending");
}
