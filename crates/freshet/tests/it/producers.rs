//! The producers of Rust, Python and TypeScript, and `freshet ingest`, behind a proxy that spoils their replies.

use std::collections::VecDeque;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};

use freshet_client::{Batch, Client, Error, Format, Producer};
use freshet_launch::Cluster;
use futures::future::join_all;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::clients::compile;
use crate::support::{cluster, fails, freshet, in_repository, succeeds, until_rows};

/// What the proxy does to one request.
#[derive(Clone, Copy, Debug)]
enum Fault {
    /// It passes the request on, and gives this status and body in place of the reply.
    Replaces(u16, &'static str),
    /// It gives this status, and drops the request.
    Refuses(u16),
    /// It gives this status, and passes the request on just before the next one that has rows.
    Delays(u16),
    /// It hangs up, and drops the request.
    HangsUp,
    /// It hangs up after so many bytes of the reply. A negative number counts from the end.
    Cuts(isize),
}

/// The table by which all clients are tested: the faults that one batch meets, what its `send` gives, and what that of
/// the next batch gives.
fn replies() -> Vec<(Vec<Fault>, [&'static str; 2])> {
    let (passing, lasting) =
        ([200, 204, 408, 429, 500, 501, 502, 503, 504, 520], [304, 400, 401, 403, 404, 409, 413, 415, 499]);
    let mut survived = vec![Fault::HangsUp];
    survived.extend([0, 5, "HTTP/1.1 200 OK\r\n".len() as isize, 40, -5].map(Fault::Cuts));
    survived.extend(passing.map(Fault::Refuses));
    survived.extend(passing.iter().chain(&lasting).map(|status| Fault::Replaces(*status, "")));
    for body in ["<html>", "{}", r#"{"error": "no"}"#, r#"{"error": {"code": "no", "message": "no"}}"#] {
        survived.extend([200, 400].map(|status| Fault::Replaces(status, body)));
    }
    let mut table = Vec::from_iter(survived.into_iter().map(|fault| (vec![fault], ["acknowledged"; 2])));
    table.extend(lasting.map(|status| (vec![Fault::Refuses(status)], ["refused", "acknowledged"])));
    table.push((vec![Fault::Cuts(0), Fault::Refuses(400)], ["acknowledged"; 2]));
    table.push((vec![Fault::Replaces(403, ""), Fault::Refuses(403)], ["refused", "in_doubt"]));
    table.push((vec![Fault::Refuses(400), Fault::Refuses(415)], ["refused", "in_doubt"]));
    table
}

#[derive(Default)]
struct Proxy {
    address: String,
    gateway: String,
    faults: Mutex<VecDeque<Fault>>,
    spoils_only_rows: bool,
    delayed: Mutex<Option<Vec<u8>>>,
}

impl Proxy {
    async fn start(cluster: &Cluster, spoils_only_rows: bool) -> Arc<Proxy> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, gateway) =
            (listener.local_addr().unwrap().to_string(), cluster.client().gateways()[0].authority().to_owned());
        let proxy = Arc::new(Proxy { address, gateway, spoils_only_rows, ..Proxy::default() });
        let serving = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(serving.clone().serve(client));
            }
        });
        proxy
    }

    async fn pass_on(&self, request: &[u8]) -> std::io::Result<Vec<u8>> {
        let (mut server, mut reply) = (TcpStream::connect(&self.gateway).await?, Vec::new());
        server.write_all(request).await?;
        server.read_to_end(&mut reply).await.map(|_| reply)
    }

    async fn serve(self: Arc<Self>, client: TcpStream) -> std::io::Result<()> {
        let (mut client, mut head) = (BufReader::new(client), String::new());
        while client.read_line(&mut head).await? > 2 {}
        if head.is_empty() {
            return Ok(());
        }
        let length = head.to_lowercase().lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut body = vec![0; length.unwrap_or(0)];
        client.read_exact(&mut body).await?;
        let head = head.replace("connection: keep-alive\r\n", "").replacen("\r\n", "\r\nconnection: close\r\n", 1);
        let request = [head.as_bytes(), &body].concat();
        let delayed = self.delayed.lock().unwrap().take_if(|_| !body.is_empty());
        if let Some(delayed) = delayed {
            self.until_answered(&delayed).await?;
        }
        let is_spared = self.spoils_only_rows && (body.is_empty() || !head.contains("/rows?"));
        let fault = if is_spared { None } else { self.faults.lock().unwrap().pop_front() };
        let own = |status, body: &str| {
            format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len())
                .into_bytes()
        };
        let reply = match fault {
            None => self.pass_on(&request).await?,
            Some(Fault::Replaces(status, body)) => self.until_answered(&request).await.map(|_| own(status, body))?,
            Some(Fault::Refuses(status)) => own(status, ""),
            Some(Fault::Delays(status)) => {
                *self.delayed.lock().unwrap() = Some(request);
                own(status, "")
            }
            Some(Fault::HangsUp) => Vec::new(),
            Some(Fault::Cuts(bytes)) => {
                let reply = self.until_answered(&request).await?;
                reply[..bytes.rem_euclid(reply.len() as isize) as usize].to_vec()
            }
        };
        client.write_all(&reply).await
    }

    /// A busy cluster must not change what a fault means.
    async fn until_answered(&self, request: &[u8]) -> std::io::Result<Vec<u8>> {
        loop {
            let reply = self.pass_on(request).await?;
            if !reply.starts_with(b"HTTP/1.1 429") && !reply.starts_with(b"HTTP/1.1 503") {
                return Ok(reply);
            }
        }
    }
}

enum Sender {
    Rust(Producer, String),
    Script(tokio::process::Child),
}

impl Sender {
    /// Sends a batch of one row.
    async fn send(&mut self, id: usize) -> String {
        match self {
            Sender::Rust(producer, table) => {
                match producer.send(&Batch::new(&*table, Format::Csv, format!("id\n{id}"))).await {
                    Ok(ack) if ack.rows == 1 => "acknowledged".to_owned(),
                    Err(Error::Refused { refusal, .. }) if refusal.code == "in_doubt" => refusal.code,
                    Err(Error::Refused { .. }) => "refused".to_owned(),
                    other => format!("{other:?}"),
                }
            }
            Sender::Script(child) => {
                let mut line = String::new();
                child.stdin.as_mut().unwrap().write_all(format!("{id}\n").as_bytes()).await.unwrap();
                BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut line).await.unwrap();
                line.trim().to_owned()
            }
        }
    }
}

/// Also `cut_reply_crashes_python_producer`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proxy_500_loses_next_batch() {
    let (built, (_directory, cluster)) = (tempfile::tempdir().unwrap(), cluster(|layout| layout).await);
    compile(built.path());
    let (client, scripts) = (cluster.client(), in_repository("crates/freshet/tests/it/scripts"));
    let exercise = async |table: &str| {
        client.sql(&format!("CREATE TABLE {table} (id INT)")).await.unwrap();
        let (proxy, is_named) = (Proxy::start(&cluster, false).await, table.ends_with("named"));
        let script = |program: &str, files: &[std::path::PathBuf]| {
            let mut command = tokio::process::Command::new(program);
            command.args(files).args([&proxy.address, table]).args(is_named.then_some(table));
            command.env("PYTHONPATH", in_repository("clients/python")).kill_on_drop(true);
            Sender::Script(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
        };
        let mut sender = match table.trim_end_matches("_named") {
            "python" => script("python3", &[scripts.join("produce.py")]),
            "typescript" => script("node", &[scripts.join("produce.mjs"), built.path().join("freshet.js")]),
            _ => Sender::Rust(Producer::new(Client::new(&[&proxy.address], None).unwrap(), table), table.to_owned()),
        };
        let mut stored = Vec::new();
        for ((faults, expected), id) in replies().into_iter().zip((0..).step_by(2)) {
            proxy.faults.lock().unwrap().extend(&faults);
            assert_eq!([sender.send(id).await, sender.send(id + 1).await], expected, "{table}: {faults:?}");
            if expected[1] == "in_doubt" {
                assert_eq!(
                    [sender.send(id).await, sender.send(id + 1).await],
                    ["acknowledged"; 2],
                    "{table}: {faults:?}"
                );
            }
            stored.extend((expected != ["refused", "acknowledged"]).then_some([id]).into_iter().chain([[id + 1]]));
        }
        // A batch that arrives after its refusal takes the number of the next, which only a new name can get around.
        proxy.faults.lock().unwrap().push_back(Fault::Delays(400));
        let expected = ["refused", if is_named { "refused" } else { "acknowledged" }];
        assert_eq!([sender.send(1000).await, sender.send(1001).await], expected, "{table}");
        stored.extend([[1000]].into_iter().chain((!is_named).then_some([1001])));
        until_rows(&cluster, &format!("SELECT id FROM {table} ORDER BY id"), json!(stored)).await;
    };
    join_all(["rust_named", "python", "python_named", "typescript", "typescript_named"].map(&exercise)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn proxy_500_doubles_named_load() {
    let (directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql("CREATE TABLE t (id INT)").await.unwrap();
    let (proxy, file) = (Proxy::start(&cluster, true).await, directory.path().join("t.csv"));
    for status in [400, 500, 524] {
        std::fs::write(&file, format!("id\n{status}\n")).unwrap();
        proxy.faults.lock().unwrap().extend([Fault::Replaces(status, ""); 2]);
        let mut load = freshet(&format!("ingest t {} --producer p{status} -g {}", file.display(), proxy.address));
        load.output().unwrap();
        assert!(succeeds(&mut load).starts_with("1 row (1 stored by an earlier run)"), "{status}");
    }
    until_rows(&cluster, "SELECT id FROM t ORDER BY id", json!([[400], [500], [524]])).await;
}

#[tokio::test]
async fn named_load_skips_new_table_in_schema() {
    let (directory, cluster) = cluster(|layout| layout).await;
    let (client, file) = (cluster.client(), directory.path().join("t.csv"));
    std::fs::write(&file, "id\n1\n").unwrap();
    let long_name = "x".repeat(70);
    let load = |table, name| {
        freshet(&format!("ingest {table} {} --producer {name} -g {}", file.display(), client.gateways()[0]))
    };
    client.sql("CREATE TABLE t (id INT)").await.unwrap();
    succeeds(&mut load("t", "first"));
    client.sql(&format!("CREATE TABLE {long_name} (id INT)")).await.unwrap();
    succeeds(&mut load(&long_name, "long"));
    client
        .sql("CREATE SCHEMA dev; CREATE SCHEMA prod; CREATE TABLE dev.t (id INT); CREATE TABLE prod.t (id INT)")
        .await
        .unwrap();
    assert!(succeeds(&mut load("t", "first")).contains("1 stored by an earlier run"));
    succeeds(&mut load("dev.t", "second"));
    client.sql("DROP TABLE dev.t").await.unwrap();
    assert!(fails(&mut load("dev.t", "second")).contains("there is no table"));
    client.sql("CREATE TABLE dev.t (id INT)").await.unwrap();
    for table in ["dev.t", "prod.t"] {
        assert!(fails(&mut load(table, "second")).contains("another table"));
    }
}

#[tokio::test]
async fn null_partition_gets_the_default() {
    let (directory, cluster) = cluster(|layout| layout).await;
    let (client, lake) = (cluster.client(), directory.path().join("lake"));
    let columns = "id INT, note TEXT, country TEXT DEFAULT 'US'";
    client.sql(&format!("CREATE TABLE t ({columns}); CREATE TABLE required ({columns} NOT NULL)")).await.unwrap();
    let folder = lake.join("country=__HIVE_DEFAULT_PARTITION__");
    std::fs::create_dir_all(&folder).unwrap();
    for (name, bytes) in [
        ("a.csv", b"id\n1".to_vec()),
        ("b.json", br#"{"id": 2}"#.to_vec()),
        ("c.parquet", crate::parquet::file(3..4, "")),
    ] {
        std::fs::write(folder.join(name), bytes).unwrap();
        let load = |table| freshet(&format!("ingest {table} {} -g {}", lake.display(), client.gateways()[0]));
        succeeds(&mut load("t"));
        assert!(fails(&mut load("required")).contains("column \"country\""));
        std::fs::remove_file(folder.join(name)).unwrap();
    }
    until_rows(&cluster, "SELECT id, country FROM t ORDER BY id", json!([[1, null], [2, null], [3, null]])).await;
}

/// Runs a program with each of the two clients, which it has as `freshet`. `gateway` is the cluster's address.
async fn run_in_both(python: &str, typescript: &str) {
    let (built, (_directory, cluster)) = (tempfile::tempdir().unwrap(), cluster(|layout| layout).await);
    compile(built.path());
    let gateway = cluster.client().gateways()[0].to_string();
    let python = format!("import freshet\ngateway = {gateway:?}\n{python}");
    succeeds(Command::new("python3").env("PYTHONPATH", in_repository("clients/python")).args(["-c", &python]));
    let typescript = format!(
        "import assert from 'node:assert/strict'; import * as freshet from './freshet.js'; const gateway = {gateway:?}; {typescript}"
    );
    succeeds(Command::new("node").current_dir(built.path()).args(["--input-type=module", "-e", &typescript]));
}

/// Setting `seq` back stands for a process that is restored twice from one snapshot.
#[tokio::test]
async fn forked_producer_loses_batches() {
    let python = r#"
import multiprocessing
client = freshet.Client([gateway])
client.sql("CREATE TABLE py (id INT); CREATE TABLE named (id INT)")
producer, named = client.producer(), client.producer("named")
def store(id):
    producer.send("py", [{"id": id}])
    try:
        return named.send("named", [{"id": id}]) and id
    except freshet.Error as error:
        assert error.code == "seq_taken", error
with multiprocessing.get_context("fork").Pool(3, maxtasksperchild=2) as pool:
    acknowledged = [id for id in pool.map(store, range(1, 10), 1) if id]
for id, producer.seq in (10, 1), (11, 2), (12, 1), (13, 1):
    epoch = producer.send("py", [{"id": id}])["epoch"]
for table, ids in ("py", range(1, 14)), ("named", acknowledged):
    assert client.sql(f"TABLE {table} ORDER BY id", epoch) == [{"id": id} for id in ids], table"#;
    let typescript = r#"
const client = new freshet.Client([gateway]), producer = client.producer();
await client.sql("CREATE TABLE ts (id INT)");
for (const [id, seq] of [1, 2, 1, 1].entries()) {
  producer.seq = seq;
  const { epoch } = await producer.send("ts", [{ id }]);
  assert.equal((await client.sql("TABLE ts", epoch)).length, id + 1);
}"#;
    run_in_both(python, typescript).await;
}

/// The second program replays the first one's batch, and then takes the number that the first would use next.
#[tokio::test]
async fn a_named_producer_notices_that_another_has_overtaken_it() {
    let python = r#"
client = freshet.Client([gateway])
client.sql("CREATE TABLE t (id INT)")
first, second = client.producer("py"), client.producer("py")
acks = [producer.send("t", [{"id": id}]) for producer, id in [(first, 1), (second, 1), (second, 2)]]
assert [ack["duplicate"] for ack in acks] == [False, True, False]
try:
    raise AssertionError(first.send("t", [{"id": 3}]))
except freshet.Error as error:
    assert error.code == "seq_taken", error
second.seq = 1
assert [second.send("t", [{"id": id}])["duplicate"] for id in (1, 2, 4)] == [True, True, False]"#;
    let typescript = r#"
const client = new freshet.Client([gateway]), first = client.producer("ts"), second = client.producer("ts");
const sends = async (producer, id, duplicate) => assert.equal((await producer.send("t", [{ id }])).duplicate, duplicate);
for (const step of [[first, 1, false], [second, 1, true], [second, 2, false]]) await sends(...step);
await assert.rejects(first.send("t", [{ id: 3 }]), { code: "seq_taken" });
second.seq = 1;
for (const id of [1, 2, 4]) await sends(second, id, id < 4);"#;
    run_in_both(python, typescript).await;
}

/// The batches are alike, so that only the running hash can show that a replay has one more of them than the first run.
#[tokio::test]
async fn a_long_replay_proves_itself_or_stores_nothing() {
    let python = r#"
client = freshet.Client([gateway])
client.sql("CREATE TABLE py (id INT)")
def run(producer, ids):
    codes = set()
    for id in ids:
        try:
            producer.send("py", [{"id": id}])
        except freshet.Error as error:
            codes.add(error.status if id == "bad" else error.code)
    return codes
def count():
    return len(client.sql("TABLE py", client.producer().send("py", [])["epoch"]))
first, start, rest = client.producer("py"), [*[1] * 66, "bad", 1], [1] * 70
assert run(first, start) == {400}
saved = first.seq, first.hash
assert not run(first, rest)
assert run(client.producer("py"), [*start[:66], 2, 1, *rest, 3]) == {"seq_taken"} and count() == 137
assert run(client.producer("py", saved[0]), [*rest[:2], 3]) == {"replay_unproven"} and count() == 137
assert run(client.producer("py"), [*start, *rest, 3]) == {400} and count() == 138
assert not run(client.producer("py", *saved), [*rest, 3, 4]) and count() == 139
assert [client.producer("py2").send("py", [{"id": id}], digest="a")["duplicate"] for id in (5, 6)] == [False, True]"#;
    let typescript = r#"
const client = new freshet.Client([gateway]);
await client.sql("CREATE TABLE ts (id INT)");
const run = async (producer, ids, expected, rows) => {
  const codes = new Set();
  for (const id of ids) await producer.send("ts", [{ id }]).catch((error) => codes.add(id === "bad" ? error.status : error.code));
  const { epoch } = await client.producer().send("ts", []);
  assert.deepEqual([[...codes], (await client.sql("TABLE ts", epoch)).length], [expected, rows]);
};
const [first, start, rest] = [client.producer("ts"), [...Array(66).fill(1), "bad", 1], Array(70).fill(1)];
await run(first, start, [400], 67);
const saved = [first.seq, first.hash];
await run(first, rest, [], 137);
await run(client.producer("ts"), [...start.slice(0, 66), 2, 1, ...rest, 3], ["seq_taken"], 137);
await run(client.producer("ts", saved[0]), [1, 1, 3], ["replay_unproven"], 137);
await run(client.producer("ts"), [...start, ...rest, 3], [400], 138);
await run(client.producer("ts", ...saved), [...rest, 3, 4], [], 139);
for (const id of [5, 6]) assert.equal((await client.producer("ts2").send("ts", [{ id }], { digest: "a" })).duplicate, id === 6);"#;
    run_in_both(python, typescript).await;
}

#[tokio::test]
async fn the_rust_producer_proves_its_replay() {
    let (_directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql("CREATE TABLE t (id INT)").await.unwrap();
    let run = async |old: usize, batches: usize| {
        let mut producer = Producer::new(cluster.client(), "p");
        for at in 0..batches {
            producer.send(&Batch::new("t", Format::Csv, format!("id\n{}", if at == 64 { old } else { 1 }))).await?;
        }
        producer.finish()
    };
    run(1, 130).await.unwrap();
    for (batches, code) in [(65, "replay_unproven"), (132, "seq_taken")] {
        assert!(matches!(run(2, batches).await, Err(Error::Refused { refusal, .. }) if refusal.code == code));
    }
    run(1, 131).await.unwrap();
    until_rows(&cluster, "SELECT count(*), max(id) FROM t", json!([[131, 1]])).await;
}

#[tokio::test]
async fn python_client_cannot_send_nan() {
    let python = r#"
client, note = freshet.Client([gateway]), 'NaN "Infinity\\" -Infinity'
client.sql("CREATE TABLE t (f FLOAT8, fs FLOAT8[], note TEXT)")
epoch = client.producer().send("t", [{"note": note, "f": float("nan"), "fs": [float("inf"), float("-inf")]}])["epoch"]
assert client.sql("SELECT f::text, fs::text, note FROM t", epoch) == [{"f": "NaN", "fs": "{Infinity,-Infinity}", "note": note}]"#;
    let typescript = r#"
const client = new freshet.Client([gateway]);
const { epoch } = await client.producer().send("t", [{ f: NaN, fs: [Infinity, -Infinity] }]);
assert.equal((await client.sql("SELECT DISTINCT f, fs FROM t", epoch)).length, 1);"#;
    run_in_both(python, typescript).await;
}

#[tokio::test]
async fn one_json_value_ends_python_subscribers() {
    let python = r#"
client = freshet.Client([gateway])
client.sql("CREATE TABLE t (id INT PRIMARY KEY, doc JSON); CREATE MATERIALIZED VIEW bag AS SELECT doc FROM t")
states = client.live(["bag"])
def arrives(text):
    client.sql(freshet.Query("INSERT INTO t VALUES (1, $1)", text))
    [row] = next(live for live in states if live.rows("bag")).rows("bag")
    client.sql("DELETE FROM t")
    next(live for live in states if not live.rows("bag"))
    return row["doc"]
for text in "7" * 5000, "1e99999999999999999999":
    assert str(arrives(text)) == text
text = '{"a]": [1.5, ' * 1000 + '{}' + ']}' * 1000
assert freshet._identity(arrives(text)) == text.replace('"', "'")"#;
    let typescript = r#"
const client = new freshet.Client([gateway]);
const texts = ["7".repeat(5000), "1e99999999999999999999", "[".repeat(9000) + "]".repeat(9000)];
for (const [id, text] of texts.entries()) await client.sql(freshet.sql`INSERT INTO t VALUES (${id}, ${text})`);
for await (const live of client.live(["bag"])) if (live.rows("bag").length === 3) break;"#;
    run_in_both(python, typescript).await;
}

/// Twenty messages arrive during one turn of the loop, as a second subscription shows. They must not take twenty turns.
#[tokio::test]
async fn slow_loop_shows_old_rows_as_fresh() {
    let python = r#"
import time
client = freshet.Client([gateway])
client.sql("CREATE TABLE t (id INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t")
slow, prompt = client.live(["v"]), client.live(["v"])
next(slow)
for n in range(1, 21):
    client.sql("INSERT INTO t VALUES (1)")
    next(live for live in prompt if live.rows("v") == [{"n": n}])
seen = set()
while 20 not in seen:
    time.sleep(0.2)
    seen.add(next(slow).rows("v")[0]["n"])
assert len(seen) < 10, seen"#;
    let typescript = r#"
const client = new freshet.Client([gateway]);
const [slow, prompt, seen] = [client.live(["v"]), client.live(["v"]), new Set()];
const count = async (states) => (await states.next()).value.rows("v")[0].n;
await count(slow);
for (let n = 21; n <= 40; n++) {
  await client.sql("INSERT INTO t VALUES (1)");
  while ((await count(prompt)) !== n);
}
while (!seen.has(40)) {
  await new Promise((resolve) => setTimeout(resolve, 200));
  seen.add(await count(slow));
}
assert.ok(seen.size < 10, [...seen].join());
await Promise.all([slow.return(), prompt.return()]);"#;
    run_in_both(python, typescript).await;
}

/// An upload needs 100 s here, on clocks that the programs set themselves.
#[tokio::test]
async fn clients_never_finish_on_slow_link() {
    let python = r#"
now, urlopen = 0, freshet.urlopen
freshet.time.monotonic = lambda: now
def over_slow_link(request, timeout):
    global now
    now += min(timeout, 100)
    assert now < 1000, "it never ends"
    if timeout < 100:
        raise TimeoutError()
    return urlopen(request)
client = freshet.Client([gateway])
client.sql("CREATE TABLE t (note TEXT)")
freshet.urlopen = over_slow_link
assert client.producer().send("t", [{"note": "x" * 10000}] * 700)["rows"] == 700"#;
    let typescript = r#"
let [now, limit, { setTimeout }] = [0, 0, globalThis];
Date.now = () => now;
globalThis.setTimeout = (task, ms) => setTimeout(task, (limit = ms));
globalThis.fetch = async () => {
  await null; // The client sets its timer next.
  now += Math.min(limit, 100_000);
  if (now > 1_000_000) process.exit(1);
  if (limit < 100_000) throw new Error("aborted");
  return Response.json({ epoch: 1, rows: 700, duplicate: false });
};
const ack = await new freshet.Client([gateway]).producer().send("t", Array(700).fill({ note: "x".repeat(10000) }));
assert.equal(ack.rows, 700);"#;
    run_in_both(python, typescript).await;
}
