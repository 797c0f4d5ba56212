//! An ORM's statements give PostgreSQL's answers, and no generated id is given twice.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_client::{Replica, Subscription};
use freshet_launch::Layout;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::loaded::{soon, until};
use crate::support::{BINARY, cluster, freshet, succeeds};

const TABLES: &str = "CREATE TABLE t (id SERIAL PRIMARY KEY, a INT DEFAULT 3, b VARCHAR(9)); CREATE INDEX ON t (a);
    CREATE TABLE u (a INT PRIMARY KEY, n SMALLINT NOT NULL)";
const VIEW: &str = "SELECT t.a, count(*), count(b) AS named, sum(n) FROM t LEFT JOIN u ON u.a = t.a WHERE t.a IS NOT NULL GROUP BY t.a";

/// `#` stands for a small number, and `@` for the present name of the column `a` of `t`. A write that draws ids does not
/// fail, since PostgreSQL would have drawn another number of them by then.
const STATEMENTS: [&str; 24] = [
    "INSERT INTO t (@, b) VALUES (#, 'x'), (#, 'y'), (DEFAULT, 'z') RETURNING *",
    "INSERT INTO t (id, @, b) VALUES (DEFAULT, #, ''), (DEFAULT, (SELECT count(*) FROM u), '') RETURNING id, @ + 1",
    "INSERT INTO t AS x (@, b) SELECT n, 'u' FROM unnest(ARRAY[#, #, #]) n RETURNING x.id, x.@",
    "INSERT INTO t (@, b) SELECT n, 's' FROM generate_series(1, #) n ORDER BY n DESC ON CONFLICT DO NOTHING RETURNING id, @",
    "INSERT INTO u VALUES (#, #), (10 + #, #) RETURNING *",
    "INSERT INTO u VALUES (10 + #, 1), (#, 1) ON CONFLICT (a) DO UPDATE SET n = u.n + 1 WHERE u.n < 5 RETURNING a, n",
    "INSERT INTO u VALUES (#, 2), (#, 3) ON CONFLICT DO NOTHING RETURNING n * 2, a",
    "UPDATE t SET @ = @ % 7 + # WHERE id % 9 = # RETURNING id, @",
    "UPDATE t SET b = NULL WHERE id % 30 = # RETURNING *",
    "UPDATE t SET b = 'again' WHERE b IS NULL RETURNING id",
    "UPDATE u SET n = n FROM t WHERE t.@ = u.a AND t.id > # RETURNING u.*",
    "UPDATE u SET n = 1 WHERE a < # RETURNING 6 / (a - 4)",
    "DELETE FROM t WHERE @ = # RETURNING id, b",
    "DELETE FROM u x WHERE a > 6 + # RETURNING x.n",
    "SELECT id, b FROM t WHERE @ > # ORDER BY id DESC LIMIT 3 FOR UPDATE",
    "SELECT u.n, t.id FROM t JOIN u ON u.a = t.@ WHERE t.id % 5 = 1 ORDER BY t.id FOR UPDATE OF t",
    "ALTER TABLE t ADD COLUMN c# INT NOT NULL DEFAULT #",
    "ALTER TABLE t ADD COLUMN c# TEXT DEFAULT 'c', ADD COLUMN IF NOT EXISTS d BIGINT NOT NULL DEFAULT 1",
    "ALTER TABLE t DROP COLUMN c#",
    "ALTER TABLE t ALTER @ TYPE BIGINT, ALTER id TYPE BIGINT",
    "ALTER TABLE t ALTER @ TYPE INT USING @ % 8, ALTER b TYPE VARCHAR(1#)",
    "ALTER TABLE t ALTER b SET NOT NULL",
    "ALTER TABLE t ALTER b DROP NOT NULL",
    "ALTER TABLE t RENAME COLUMN @ TO a#",
];

pub fn texts<'a>(rows: impl IntoIterator<Item = &'a Vec<Value>>) -> Vec<Vec<Option<String>>> {
    let text = |value: &Value| (!value.is_null()).then(|| value.as_str().map_or_else(|| value.to_string(), Into::into));
    rows.into_iter().map(|row| row.iter().map(text).collect()).collect()
}

/// PostgreSQL's client has a runtime of its own, which can't be used within another's `block_on`.
pub fn beside_postgres(test: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    futures::executor::block_on(test);
}

#[test]
fn random_writes_and_migrations_give_postgresqls_answers_under_an_open_screen() {
    beside_postgres(compare_random_statements());
}

async fn compare_random_statements() {
    let (_directory, cluster) = cluster(|layout| Layout { workers: 2, gateways: 1, ..layout }).await;
    let (client, server) = (cluster.client(), freshet_fuzz::postgres::Server::start().unwrap());
    let mut postgres = server.connect().unwrap();
    postgres.query(TABLES).unwrap();
    client.sql(&format!("{TABLES}; CREATE MATERIALIZED VIEW v AS {VIEW}")).await.unwrap();
    let (mut subscription, mut replica) = (Subscription::new(client.clone(), &["v"]), Replica::default());
    let seed = std::env::var("ORM_SEED").map_or(1, |seed| seed.parse().unwrap());
    let (mut random, mut name) = (SmallRng::seed_from_u64(seed), "a".to_owned());
    for round in 1..=400 {
        let pattern = STATEMENTS.choose(&mut random).unwrap().replace('@', &name);
        let sql: String =
            pattern.chars().map(|it| if it == '#' { random.random_range('0'..='9') } else { it }).collect();
        let is_in_transaction = random.random_bool(0.3) && !sql.starts_with("ALTER");
        let request = if is_in_transaction { format!("UPDATE u SET n = n WHERE a = 1; {sql}") } else { sql.clone() };
        let found = client.sql(&request).await.map(|answer| texts(&answer.rows)).map_err(|error| error.to_string());
        let (mut found, mut wanted) = (found, postgres.query(&sql).map_err(|refusal| refusal.sqlstate));
        if sql.starts_with("UPDATE") || sql.starts_with("DELETE") {
            [found.as_mut().ok(), wanted.as_mut().ok()].into_iter().flatten().for_each(|rows| rows.sort());
        }
        assert_eq!(found.as_ref().ok(), wanted.as_ref().ok(), "{request}: {found:?}, and not {wanted:?}");
        if let Some((_, new)) = sql.split_once(" TO ").filter(|_| found.is_ok()) {
            name = new.into();
        }
        if round % 25 == 0 {
            let epoch = client.sql("UPDATE u SET n = n").await.unwrap().epoch;
            while replica.epoch() < Some(epoch) {
                replica.apply(&soon("the screen", subscription.next()).await.unwrap()).unwrap();
            }
            let (mut shown, mut wanted) = (
                texts(replica.views()["v"].rows()),
                postgres.query(&VIEW.replace("t.a", &format!("t.{name}"))).unwrap(),
            );
            shown.sort();
            wanted.sort();
            assert_eq!(shown, wanted);
            let all = "SELECT * FROM t ORDER BY id";
            assert_eq!(texts(&client.select(all, epoch).await.unwrap().rows), postgres.query(all).unwrap());
        }
    }
}

/// The table is append-only, so no key stands in the way of a repeated id.
#[tokio::test(flavor = "multi_thread")]
async fn no_id_is_given_twice_while_gateways_and_leaders_die() {
    let (_directory, mut cluster) =
        cluster(|layout| Layout { coordinators: 2, workers: 1, gateways: 2, ..layout }).await;
    let client = cluster.client_of("g2");
    client.sql("CREATE TABLE t (id BIGSERIAL, n INT)").await.unwrap();
    let (given, is_over, http) = (Mutex::new(Vec::new()), AtomicBool::new(false), reqwest::Client::new());
    let insert = async |url: reqwest::Url| {
        for round in (0..).take_while(|_| !is_over.load(Relaxed)) {
            let sql = format!("INSERT INTO t (n) SELECT generate_series(0, {}) RETURNING id", round % 7 * 100);
            let reply = async { http.post(url.clone()).body(sql).send().await?.error_for_status()?.bytes().await };
            let Ok(reply) = reply.await else {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
                continue;
            };
            let reply: Value = serde_json::from_slice(&reply).unwrap();
            given
                .lock()
                .unwrap()
                .push(Vec::from_iter(reply["rows"].as_array().unwrap().iter().map(|row| row[0].to_string())));
        }
    };
    let urls =
        ["g1", "g1", "g2", "g2"].map(|gateway| cluster.client_of(gateway).gateways()[0].join("/v1/sql").unwrap());
    let disturb = async {
        let go_on = async || {
            let before = given.lock().unwrap().len();
            until("more inserts", async || given.lock().unwrap().len() >= before + 30).await;
        };
        for victims in [&["g1"][..], &["c1"], &["c2"], &["g1", "g2", "c1", "c2", "w1"]] {
            go_on().await;
            victims.iter().for_each(|victim| cluster.kill(victim).unwrap());
            victims.iter().for_each(|victim| cluster.restart(victim).unwrap());
        }
        go_on().await;
        is_over.store(true, Relaxed);
    };
    tokio::join!(futures::future::join_all(urls.map(insert)), disturb);
    let given = given.into_inner().unwrap().concat();
    assert_eq!(BTreeSet::from_iter(&given).len(), given.len());
    let epoch = client.sql("INSERT INTO t DEFAULT VALUES").await.unwrap().epoch;
    let counts = client.select("SELECT count(*), count(DISTINCT id) FROM t", epoch).await.unwrap().rows.remove(0);
    assert!(counts[0] == counts[1] && counts[0].as_u64() > Some(given.len() as u64), "{counts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_gives_no_id_that_was_given_before_or_after_its_backup() {
    let (directory, cluster) = cluster(|layout| Layout { workers: 1, gateways: 1, ..layout }).await;
    let tables = "CREATE TABLE t (a SERIAL PRIMARY KEY, b SMALLSERIAL, c BIGSERIAL, n INT);
        CREATE TABLE unused (a INT GENERATED ALWAYS AS IDENTITY (START WITH 9 INCREMENT BY 7), n INT)";
    let ids = async |client: freshet_client::Client, table: &str| {
        let insert = format!("INSERT INTO {table} (n) SELECT generate_series(1, 3000) RETURNING *");
        let rows = client.sql(&insert).await.unwrap().rows;
        let numbers = |row: &Vec<Value>| Vec::from_iter(row[..row.len() - 1].iter().map(|it| it.as_i64().unwrap()));
        (numbers(&rows[0]), numbers(&rows[2999]))
    };
    cluster.client().sql(tables).await.unwrap();
    ids(cluster.client(), "t").await;
    let [backup, store] = ["backup", "restored"].map(|name| directory.path().join(name).display().to_string());
    succeeds(&mut freshet(&format!("backup --store {} --to {backup}", cluster.layout().store)));
    let given = [ids(cluster.client(), "t").await.1, ids(cluster.client(), "unused").await.1].concat();
    succeeds(&mut freshet(&format!("restore --from {backup} --store {store}")));
    let layout = Layout { store, workers: 1, ..Layout::new(BINARY, &directory.path().join("second")) };
    let restored = freshet_launch::Cluster::start(layout).await.unwrap();
    let next = [ids(restored.client(), "t").await.0, ids(restored.client(), "unused").await.0].concat();
    assert!(next.iter().zip(&given).all(|(next, given)| next > given), "{next:?} after {given:?}");
    restored.client().sql("CREATE TABLE later (a SERIAL, n INT)").await.unwrap();
    assert_eq!(ids(restored.client(), "later").await.0, [1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn on_conflict_does_not_go_by_a_number_that_is_yet_to_be_given() {
    let (_directory, cluster) = cluster(|layout| Layout { workers: 1, gateways: 1, ..layout }).await;
    let client = cluster.client();
    let rows = async |sql: &str| client.sql(sql).await.map(|it| json!(it.rows)).map_err(|error| error.to_string());
    let columns = ["c INT NOT NULL GENERATED ALWAYS AS (v * 2) STORED", "c INT CHECK (coalesce(v, 0) > 0)"];
    for (table, column) in ["t", "u"].into_iter().zip(columns) {
        rows(&format!("CREATE TABLE {table} (k INT PRIMARY KEY, v SERIAL, n INT, m INT, {column})")).await.unwrap();
        let upsert =
            |action: &str| format!("INSERT INTO {table} AS x (k, n) VALUES (1, 5) ON CONFLICT (k) DO {action}");
        assert_eq!(rows(&upsert("NOTHING RETURNING v, n")).await, Ok(json!([[1, 5]])));
        assert_eq!(rows(&upsert("NOTHING RETURNING v, n")).await, Ok(json!([])));
        let adds = upsert("UPDATE SET n = x.n + excluded.n, m = excluded.m + 1 RETURNING v, n");
        assert_eq!(rows(&adds).await, Ok(json!([[1, 10]])));
        assert_eq!(rows(&upsert("UPDATE SET v = excluded.v RETURNING v > 1, n")).await, Ok(json!([[true, 10]])));
        for reads in ["n = excluded.v", "n = (SELECT excluded.v)", "n = 0 WHERE excluded.v > x.v"] {
            let refusal = rows(&upsert(&format!("UPDATE SET {reads}"))).await.unwrap_err();
            assert!(refusal.contains("a generated id through excluded"), "{refusal}");
        }
    }
    rows("INSERT INTO t (k) VALUES (1) ON CONFLICT (k) DO UPDATE SET n = excluded.c").await.unwrap_err();
}
