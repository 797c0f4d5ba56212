//! PostgreSQL's protocol, with the real `psql`, `pg_dump` and Python's drivers. `scripts/test` installs them.

use std::net::SocketAddr;
use std::process::Stdio;

use freshet_client::Token;
use freshet_gateway::{Options, StartError};
use freshet_net::Network;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use crate::cluster::{Cluster, options};

const ROOT: &str = "the root token";

/// Adds a gateway, and gives its address for PostgreSQL clients.
pub async fn listen(cluster: &mut Cluster, adjust: impl FnOnce(&mut Options)) -> SocketAddr {
    let address = freshet_launch::free_address().unwrap();
    let adjust = |options: &mut Options| {
        options.pg_listen = Some(address);
        adjust(options);
    };
    cluster.add_gateway(adjust).await;
    address
}

pub fn conninfo(address: SocketAddr, more: &str) -> String {
    format!("host={} port={} user=anybody {more}", address.ip(), address.port())
}

pub fn spawn(command: &mut Command) -> Child {
    let command = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    command.spawn().unwrap_or_else(|error| panic!("can't run {command:?}: {error}. scripts/test installs it."))
}

/// What it prints, and then its complaints.
pub async fn psql(conninfo: &str, script: &str) -> String {
    let mut psql = spawn(Command::new("psql").args(["--no-psqlrc", "--no-password", conninfo]));
    psql.stdin.take().unwrap().write_all(script.as_bytes()).await.ok();
    let output = psql.wait_with_output().await.unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

pub fn python(script: &str, check: &str, conninfo: &str) -> Child {
    spawn(Command::new("python3").args([&format!("{}/tests/it/{script}", env!("CARGO_MANIFEST_DIR")), check, conninfo]))
}

fn psycopg(check: &str, conninfo: &str) -> Child {
    python("psycopg_client.py", check, conninfo)
}

pub async fn succeeds(child: Child) {
    let output = child.wait_with_output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

async fn psql_prints(script: &str, expected: &str) {
    let mut cluster = Cluster::start("SELECT 1").await;
    let printed = psql(&conninfo(listen(&mut cluster, |_| {}).await, ""), script).await;
    let lines = |text: &'_ str| text.lines().map(|line| line.trim_end().to_owned()).collect::<Vec<_>>();
    assert!(lines(&printed) == lines(expected), "psql printed:\n{printed}");
}

#[tokio::test(flavor = "multi_thread")]
async fn psql_defines_copies_queries_and_describes() {
    psql_prints(include_str!("psql.sql"), include_str!("psql.txt")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_system_catalog_and_the_settings_answer_as_in_postgresql() {
    psql_prints(include_str!("catalog.sql"), include_str!("catalog.txt")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn drivers_pools_and_pg_dump_find_what_they_ask_for() {
    let run = async |check| {
        let mut cluster = Cluster::start("SELECT 1").await;
        succeeds(python("tools_client.py", check, &conninfo(listen(&mut cluster, |_| {}).await, ""))).await;
    };
    futures::future::join_all(["binary", "settings", "asyncpg", "sqlalchemy", "pg_dump"].map(run)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn psycopg_passes_values_errors_cursors_and_subscriptions() {
    let run = async |check| {
        let mut cluster = Cluster::start("SELECT 1").await;
        succeeds(psycopg(check, &conninfo(listen(&mut cluster, |_| {}).await, ""))).await;
    };
    futures::future::join_all(["values", "mistakes", "cursors", "subscriptions"].map(run)).await;
}

pub async fn psycopg_passes(check: &str) {
    let mut cluster = Cluster::start("SELECT 1").await;
    succeeds(psycopg(check, &conninfo(listen(&mut cluster, |_| {}).await, ""))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn transactions_apply_whole_or_not_at_all() {
    let run = async |check| {
        let mut cluster = Cluster::start("SELECT 1").await;
        let address = listen(&mut cluster, |options| options.memory_bytes = 256 << 20).await;
        succeeds(python("transactions_client.py", check, &conninfo(address, ""))).await;
    };
    let checks = [
        "failed_transaction_commits_half",
        "requests_are_transactions",
        "lost_connection",
        "ddl",
        "conflicts",
        "copy_and_discard",
        "ddl_keeps_to_what_it_saw",
        "cursors_and_late_rows",
        "bounded",
        "against_a_model",
    ];
    futures::future::join_all(checks.map(run)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repeatable_read_is_not() {
    psycopg_passes("repeatable_read_is_not").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_loses_expired_rows() {
    psycopg_passes("snapshot_loses_expired_rows").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_moves_with_own_write() {
    psycopg_passes("snapshot_moves_with_own_write").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_misses_hidden_truncate() {
    psycopg_passes("snapshot_misses_hidden_truncate").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_keeps_its_time() {
    psycopg_passes("snapshot_keeps_its_time").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_begins_with_a_write() {
    psycopg_passes("snapshot_begins_with_a_write").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_goes_by_key() {
    psycopg_passes("snapshot_goes_by_key").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_misses_truncate() {
    psycopg_passes("snapshot_misses_truncate").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn parameter_takes_wrong_type() {
    psycopg_passes("parameter_takes_wrong_type").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_cut_name_means_another_table() {
    psycopg_passes("resumed_cut_name_means_another_table").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn char_parameter_is_text() {
    psycopg_passes("char_parameter_is_text").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cursors_take_all_turns() {
    psycopg_passes("cursors_take_all_turns").await;
}

/// Also `transaction_tells_hidden_value_by_time`.
#[tokio::test(flavor = "multi_thread")]
async fn conflict_tells_hidden_key() {
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, owner TEXT) WITH (on_conflict = 'replace'); CREATE POLICY own ON t USING (owner = current_user)";
    let mut cluster = Cluster::start(schema).await;
    let address = listen(&mut cluster, |options| options.token = Some(ROOT.into())).await;
    let token = Token { name: "eve".into(), subscribe: vec!["t".into()], ingest: vec!["t".into()], ..Token::default() };
    let secret = cluster.client(0).create_token(&token).await.unwrap();
    for case in ["conflict_tells_hidden_key", "transaction_tells_hidden_value_by_time"] {
        succeeds(psycopg(case, &conninfo(address, &format!("password='{secret}'")))).await;
    }
}

/// Also `parameters_stall_gateway` and `one_token_takes_all_seats`.
#[tokio::test(flavor = "multi_thread")]
async fn revoked_token_keeps_seats() {
    let mut cluster = Cluster::start("CREATE TABLE t (n INT)").await;
    let epoch = cluster.sql("INSERT INTO t SELECT generate_series(1, 50000)").await;
    let address = listen(&mut cluster, |options| options.token = Some(ROOT.into())).await;
    let root = freshet_client::Client::new(&[cluster.gateways[2].to_string()], Some(ROOT.into())).unwrap();
    root.select("SELECT 1", epoch).await.unwrap();
    let token = Token { name: "weak".into(), subscribe: vec!["t".into()], max_queries: Some(1), ..Token::default() };
    let secret = root.create_token(&token).await.unwrap();
    let with = |password: &str| conninfo(address, &format!("password='{password}'"));

    let mut client = psycopg("revoked_token_keeps_seats", &with(&secret));
    BufReader::new(client.stdout.as_mut().unwrap()).read_line(&mut String::new()).await.unwrap();
    assert!(psql(&with(ROOT), "SELECT 6 * 7").await.contains("42"));
    let other = root.create_token(&Token { name: "other".into(), ..token }).await.unwrap();
    assert!(psql(&with(&other), "SELECT 6 * 7").await.contains("42"));
    root.revoke_token("weak").await.unwrap();
    succeeds(client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_password_is_a_token_with_its_rights_until_it_is_revoked() {
    let schema = "CREATE TABLE t (n INT); CREATE TABLE u (n INT);
                  CREATE MATERIALIZED VIEW mine AS TABLE t; CREATE MATERIALIZED VIEW theirs AS TABLE u";
    let mut cluster = Cluster::start(schema).await;
    let address = listen(&mut cluster, |options| options.token = Some(ROOT.into())).await;
    let token = Token {
        name: "narrow".into(),
        admin: false,
        ingest: vec!["t".into()],
        subscribe: vec!["mine".into()],
        ..Token::default()
    };
    let secret = cluster.client(0).create_token(&token).await.unwrap();
    let with = |password: &str| conninfo(address, &format!("password='{password}'"));

    assert!(psql(&with(""), "SELECT 1").await.contains("no password supplied"));
    assert!(psql(&with("a guess"), "SELECT 1").await.contains("the token is wrong"));
    assert!(psql(&with(ROOT), "\\d").await.contains("(4 rows)"));
    assert!(psql(&with(&secret), "\\d").await.contains("(2 rows)"));

    let rights = "SELECT relname, has_table_privilege(oid, 'select'), has_table_privilege(oid, 'insert'),
                      pg_get_viewdef('theirs'), (SELECT count(*) FROM pg_attribute) FROM pg_class ORDER BY 1";
    let printed = psql(&with(&secret), &format!("\\pset format unaligned\n{rights}")).await;
    assert!(printed.contains("mine|t|f||2\nt|f|t||2\n"), "{printed}");

    let mut client = psycopg("rights", &with(&secret));
    BufReader::new(client.stdout.as_mut().unwrap()).read_line(&mut String::new()).await.unwrap();
    cluster.client(0).revoke_token("narrow").await.unwrap();
    succeeds(client).await;
    assert!(psql(&with(&secret), "SELECT 1").await.contains("revoked"));
}

#[tokio::test(flavor = "multi_thread")]
async fn with_a_certificate_it_speaks_tls_and_nothing_else() {
    let (mut cluster, folder) = (Cluster::start("SELECT 1").await, tempfile::tempdir().unwrap());
    let issued = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (chain, key) = (folder.path().join("chain.pem"), folder.path().join("key.pem"));
    std::fs::write(&chain, issued.cert.pem()).unwrap();
    std::fs::write(&key, issued.signing_key.serialize_pem()).unwrap();
    let address =
        listen(&mut cluster, |options| options.tls = Some(freshet_gateway::load_tls(&chain, &key).unwrap())).await;

    let verified = conninfo(address, &format!("sslmode=verify-full sslrootcert={}", chain.display()));
    assert!(psql(&verified, "SELECT 6 * 7").await.contains("42"));
    assert!(psql(&conninfo(address, "sslmode=disable"), "SELECT 1").await.contains("this gateway needs TLS"));
}

#[tokio::test]
async fn it_does_not_start_open_to_other_machines() {
    let store = freshet_store::Store::over(std::sync::Arc::new(object_store::memory::InMemory::new()), 0);
    let open = Options { pg_listen: Some("0.0.0.0:0".parse().unwrap()), ..options("127.0.0.1:0".parse().unwrap()) };
    let refused = freshet_serve::serve(open, store, Network::tcp(None, [0; 32]), std::future::pending::<()>()).await;
    assert!(matches!(refused, Err(StartError::OpenDoor(_))));
}

fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn subscribers_who_do_not_read_can_not_each_hold_a_wide_row() {
    let schema = "CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT string_agg(repeat('x', n), '') FROM t";
    let mut cluster = Cluster::start(schema).await;
    let epoch = cluster.sql("INSERT INTO t SELECT 1000000 FROM generate_series(1, 20)").await;
    cluster.select("SELECT 1", epoch).await;
    let address = listen(&mut cluster, |options| options.memory_bytes = 256 << 20).await;
    let mut sockets = Vec::new();
    for _ in 0..12 {
        let socket = sockets.push_mut(TcpStream::connect(address).await.unwrap());
        socket.write_all(b"\0\0\0\x10\0\x03\0\0user\0u\0\0Q\0\0\0\x10SUBSCRIBE v\0").await.unwrap();
    }
    let mut refusals = 0;
    for socket in &mut sockets {
        // It reads up to an error, or to the beginning of the wide row.
        loop {
            let (kind, len) = (socket.read_u8().await.unwrap(), socket.read_u32().await.unwrap() as usize);
            if kind == b'E' || len > 1 << 20 {
                refusals += usize::from(kind == b'E');
                break;
            }
            socket.read_exact(&mut vec![0; len - 4]).await.unwrap();
        }
    }
    assert!((1..12).contains(&refusals), "{refusals}");
}

/// Sends bytes, and gives the kinds of the messages that follow the greeting until the gateway hangs up.
async fn exchange(address: SocketAddr, bytes: &[u8]) -> String {
    let (mut socket, mut reply) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    socket.write_all(bytes).await.ok();
    socket.shutdown().await.ok();
    socket.read_to_end(&mut reply).await.ok();
    let (mut kinds, mut rest) = (String::new(), &reply[..]);
    while let [kind, a, b, c, d, ..] = *rest {
        kinds.push(kind.into());
        rest = &rest[1 + u32::from_be_bytes([a, b, c, d]) as usize..];
    }
    kinds.split_once("KZ").map_or(kinds.clone(), |(_, after)| after.to_owned())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_portal_is_suspended_and_damaged_messages_cost_only_their_connection() {
    let mut cluster = Cluster::start("SELECT 1").await;
    let address = listen(&mut cluster, |_| {}).await;
    let sound = [
        b"\0\0\0\x10\0\x03\0\0user\0u\0\0".to_vec(),
        message(b'P', b"\0SELECT n FROM generate_series(1, $1::int) n\0\0\0"),
        message(b'D', b"S\0"),
        message(b'B', b"\0\0\0\x01\0\x01\0\x01\0\0\0\x04\0\0\0\x03\0\0"),
        message(b'E', b"\0\0\0\0\x02"),
        message(b'E', b"\0\0\0\0\x02"),
        message(b'E', b"missing\0\0\0\0\0"),
        message(b'E', b"\0\0\0\0\0"),
        message(b'S', b""),
    ]
    .concat();
    assert_eq!(exchange(address, &sound).await, "1tT2DDsDCEZ");

    assert_eq!(exchange(address, b"GET / HTTP/1.1\r\n\r\n").await, "E");
    for (at, damage) in (0..sound.len()).flat_map(|at| [(at, 0), (at, 0xff)]) {
        let mut damaged = sound.clone();
        damaged[at] = damage;
        exchange(address, &damaged).await;
    }
    assert_eq!(exchange(address, &sound).await, "1tT2DDsDCEZ");
}
