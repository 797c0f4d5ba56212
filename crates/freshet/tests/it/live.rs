//! Random live queries and lookups give PostgreSQL's answers at every epoch, while nodes fail and readers come and go.
//!
//! PostgreSQL is given each row's history afterwards, by the epochs that acknowledged its writes. So it can answer for
//! any epoch at which a reader held anything. In a second run each reader has a JWT, and both sides have the same policies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_client::{Batch, Client, Epoch, Format, Message, Producer, Replica, Subscription, Token};
use freshet_launch::{Layout, Role};
use futures::future::join_all;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header, encode};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::support::cluster;

const RUN: Duration = Duration::from_secs(20);
const READERS: u64 = 40;
const IDS: i64 = 900;
const COLUMNS: &str = "id BIGINT, desk INT, late INT, score DOUBLE PRECISION, name TEXT, flag BOOLEAN";
/// With a key, without one and with copies of rows, and one that is in error now and then.
const VIEWS: [(&str, &str); 3] = [
    ("keyed", "SELECT * FROM t WHERE id % 7 <> 0"),
    (
        "bag",
        "SELECT id / 4 AS id, desk, late, score, name, flag FROM t, (VALUES (1), (2)) AS twice(n) WHERE n = 1 OR flag",
    ),
    ("failing", "SELECT id, desk, late + 0 * (1 / (late - 777)) AS late, score, name, flag FROM t"),
];
const INDEXES: &str =
    "CREATE INDEX ON keyed (desk, late DESC); CREATE INDEX ON bag (desk); CREATE INDEX ON t (name, desk, score);
    CREATE INDEX ON failing (desk, score); CREATE INDEX ON t (late, id); CREATE INDEX ON keyed (late, id);
    CREATE INDEX ON bag (late); CREATE INDEX ON keyed (name); CREATE INDEX ON bag (score, late)";

/// For the run with policies. `failing` has none, and reads all rows of `t` on both sides.
const POLICIES: &str = "
    CREATE POLICY own ON t USING (desk = (current_setting('request.jwt.claims', true)::json ->> 'desk')::int);
    CREATE POLICY own ON keyed USING (desk = (current_setting('request.jwt.claims', true)::json ->> 'desk')::int);
    CREATE POLICY urgent ON keyed USING (late > (current_setting('request.jwt.claims', true)::json ->> 'above')::int AND flag);
    CREATE POLICY others ON bag TO reader USING (name <> current_setting('request.jwt.claims', true)::json ->> 'name');
    CREATE POLICY unused ON bag TO postgres USING (true)";

/// Sorted, or `None` for an error.
type Answer = Option<Vec<Vec<Option<String>>>>;
/// A relation, a query of it, an epoch, and what a reader held.
type Observation = (&'static str, String, Epoch, Answer);
/// A reader's claims as JSON, unless she is an administrator.
type Claims = Option<String>;
/// From an epoch on, a key has this row or none.
type Write = (Epoch, i64, Option<Value>);

fn pick<'a>(random: &mut SmallRng, choices: &[&'a str]) -> &'a str {
    choices.choose(random).unwrap()
}

fn condition(random: &mut SmallRng) -> String {
    let (desk, late, id) = (random.random_range(0..4), random.random_range(-20..300), random.random_range(0..IDS));
    let (compared, score) = (pick(random, &["<", "<=", ">", ">=", "<>"]), pick(random, &["0", "-1.5", "2"]));
    match random.random_range(0..22) {
        0..=3 => format!("desk = {desk}"),
        4..=6 => format!("late {compared} {late}"),
        7 => format!("desk IN ({desk}, 3, NULL)"),
        8 => format!("score {compared} {score}"),
        9 => format!("name = 'a long common prefix {desk}'"),
        10 => format!("id IN ({id}, {}, {desk})", id / 4),
        11 => format!("{late} {compared} late::bigint AND score = {score}"),
        12 => format!("(desk = {desk} OR {})", pick(random, &["desk = 0", "flag", "desk IS NULL"])),
        13 => format!("late % 9 = {desk}"),
        14 => format!("name {compared} 'a long common prefix 2'"),
        15 | 16 => format!("(late, id) {compared} ({late}, {id})"),
        17 => format!("(desk, late, id) {compared} ({desk}, {late}, {id})"),
        18 => {
            format!("name LIKE 'a long {}'", pick(random, &["%", "common prefix 2%", "%3", "common prefix _", "\\%%"]))
        }
        19 => format!("(late < {late} AND flag OR starts_with(name, 'a long common prefix {desk}'))"),
        _ => pick(random, &["flag", "NOT flag", "late IS NULL", "late IS NOT NULL", "name LIKE '%1'", "1 = 0"]).into(),
    }
}

fn query(random: &mut SmallRng) -> (&'static str, String) {
    let from = pick(random, &["t", "keyed", "keyed", "bag", "failing"]);
    let conditions: Vec<String> = (0..random.random_range(0..4)).map(|_| condition(random)).collect();
    let filter = if conditions.is_empty() { String::new() } else { format!("WHERE {}", conditions.join(" AND ")) };
    let limit = format!("LIMIT {} OFFSET {}", pick(random, &["0", "1", "5", "20"]), pick(random, &["0", "0", "7"]));
    let sql = match random.random_range(0..12) {
        0 => format!("SELECT {} FROM {from} {filter}", pick(random, &["*", "desk, flag", "id, 9 / (late - 777) AS x"])),
        1 => format!("SELECT count(*) AS n, sum(late) AS total, max(name) AS last FROM {from} {filter}"),
        2 => format!("SELECT desk, count(DISTINCT late) AS n FROM {from} {filter} GROUP BY desk ORDER BY 2, 1 LIMIT 3"),
        3 => format!("SELECT flag, min(late) AS least FROM {from} {filter} GROUP BY flag HAVING count(*) > 2"),
        4 | 5 => {
            let calls = ["max(late)", "min(late) + 1", "max(name)", "min(score)", "min(late), max(late) AS last"];
            format!("SELECT {} FROM {from} {filter}", pick(random, &calls))
        }
        _ => {
            let first = pick(random, &["late", "late", "late", "score", "name", "flag", "desk, late", "late % 10"]);
            let direction = pick(random, &["", "DESC", "DESC NULLS LAST", "NULLS FIRST"]);
            let columns = pick(random, &["id, late", "*", "name, late * 2 AS twice"]);
            let ties = "id, desk, late, score, name, flag";
            let second = pick(random, &["", "id DESC,"]);
            format!("SELECT {columns} FROM {from} {filter} ORDER BY {first} {direction}, {second} {ties} {limit}")
        }
    };
    (from, sql)
}

/// Of a few shapes, so that most share a plan with an earlier one.
fn point_query(random: &mut SmallRng) -> (&'static str, String) {
    let (from, id, desk) =
        (pick(random, &["t", "keyed", "bag"]), random.random_range(0..IDS), random.random_range(0..5));
    let page = "ORDER BY late DESC, id LIMIT 3 OFFSET 1";
    let sql = match random.random_range(0..3) {
        0 => format!("SELECT * FROM {from} WHERE id = {id}"),
        1 => format!("SELECT late, id FROM {from} WHERE desk = '{desk}' {page}"),
        _ => format!("SELECT id FROM {from} WHERE name = 'a long common prefix {}' AND desk = {desk} {page}", id % 4),
    };
    (from, sql)
}

/// From a few rows to those that a key or an index finds for them.
fn join_query(random: &mut SmallRng) -> (&'static str, String) {
    let (near, far) = *[("t", "keyed"), ("keyed", "t"), ("bag", "t"), ("t", "bag")].choose(random).unwrap();
    let (few, other) = (condition(random), condition(random));
    let (near, far) =
        (format!("(SELECT * FROM {near} WHERE id < 40 AND {few}) a"), format!("(SELECT * FROM {far} WHERE {other}) b"));
    let on = pick(random, &["b.id = a.late", "b.late = a.id", "b.late = a.desk", "b.late IS NOT DISTINCT FROM a.late"]);
    let sql = match pick(random, &["JOIN", "LEFT JOIN", "RIGHT JOIN", "EXISTS", "NOT EXISTS"]) {
        test if test.ends_with("EXISTS") => {
            format!("SELECT a.id FROM {near} WHERE {test} (SELECT FROM {far} WHERE {on})")
        }
        join => format!("SELECT a.id, b.id AS other FROM {near} {join} {far} ON {on}"),
    };
    ("t", sql)
}

/// Numbers as floats, since `-0` ties with `0`.
fn normal(text: String) -> String {
    text.parse::<f64>().map_or(text, |number| (number + 0.0).to_string())
}

fn answer<'a>(rows: impl Iterator<Item = &'a Vec<Value>>) -> Answer {
    let cell = |value: &Value| match value {
        Value::Null => None,
        Value::Bool(flag) => Some(if *flag { "t" } else { "f" }.to_owned()),
        Value::String(text) => Some(normal(text.clone())),
        number => Some(normal(number.to_string())),
    };
    let mut rows: Vec<Vec<_>> = rows.map(|row| row.iter().map(cell).collect()).collect();
    rows.sort();
    Some(rows)
}

async fn write(client: Client, until: Instant, mut random: SmallRng) -> Vec<Write> {
    let (mut producer, mut writes) = (Producer::new(client, "writer"), Vec::new());
    for round in 0.. {
        if Instant::now() > until {
            break;
        }
        // Now and then most rows go at once, which empties the queries' windows.
        let (deletes, count) = match round % 40 {
            0 => (false, 1500),
            25 => (true, 1500),
            _ => (random.random_bool(0.2), random.random_range(1..120)),
        };
        let or_null = |value: Value, random: &mut SmallRng| if random.random_bool(0.08) { Value::Null } else { value };
        let mut rows: Vec<Value> = (0..count)
            .map(|_| {
                let row = [
                    ("desk", json!(random.random_range(0..4))),
                    ("late", json!(random.random_range(-20..300))),
                    ("score", json!([-1.5, -0.0, 0.0, 2.0, 7.25].choose(&mut random))),
                    ("name", json!(format!("a long common prefix {}", random.random_range(0..4)))),
                    ("flag", json!(random.random_bool(0.5))),
                ];
                let mut row: Value = row.into_iter().map(|(name, value)| (name, or_null(value, &mut random))).collect();
                row["id"] = json!(random.random_range(0..IDS));
                row
            })
            .collect();
        rows.push(json!({"id": 1, "desk": 1, "late": if round % 30 > 25 { 777 } else { 5 }}));
        let body = rows.iter().map(Value::to_string).collect::<Vec<_>>().join("\n");
        let epoch =
            producer.send(&Batch { delete: deletes, ..Batch::new("t", Format::Ndjson, body) }).await.unwrap().epoch;
        writes.extend(rows.into_iter().map(|row| (epoch, row["id"].as_i64().unwrap(), (!deletes).then_some(row))));
    }
    writes
}

/// Returns what she saw, and how often she resumed with a delta.
async fn read(client: Client, until: Instant, mut random: SmallRng) -> (Vec<Observation>, usize) {
    let (mut seen, mut resumed) = (Vec::new(), 0);
    while Instant::now() < until {
        // Some readers draw from a few queries only, so that they share them.
        let mut draw =
            if random.random_bool(0.4) { SmallRng::seed_from_u64(random.random_range(0..3)) } else { random.clone() };
        let one = |_| if draw.random_bool(0.15) { join_query(&mut draw) } else { query(&mut draw) };
        let queries: Vec<_> = (0..random.random_range(1..4)).map(one).collect();
        let every = random.random_bool(0.2).then_some(Duration::from_millis(700));
        let mut subscription = Subscription::new(client.clone(), &[""; 0]).every(every);
        for (number, (_, sql)) in queries.iter().enumerate() {
            subscription = subscription.query(&number.to_string(), sql);
        }
        let (mut replica, mut has_left) = (Replica::default(), false);
        for _ in 0..random.random_range(3..25) {
            let message = timeout(Duration::from_secs(60), subscription.next()).await.expect("a reader is stuck");
            let message = message.unwrap_or_else(|error| panic!("{queries:?}: {error}"));
            assert!(!matches!(message, Message::End { .. }), "{queries:?}: {message:?}");
            replica.apply(&message).unwrap_or_else(|breach| panic!("{queries:?}: {breach}"));
            resumed += usize::from(std::mem::take(&mut has_left) && matches!(message, Message::Delta { .. }));
            for (number, (from, sql)) in queries.iter().enumerate() {
                let view = &replica.views()[&number.to_string()];
                seen.push((*from, sql.clone(), message.epoch(), answer(view.rows()).filter(|_| view.error.is_none())));
            }
            if random.random_bool(0.15) {
                subscription.interrupt();
                sleep(Duration::from_millis(*[0, 200, 1500].choose(&mut random).unwrap())).await;
                has_left = true;
            }
        }
        for _ in 0..8 {
            let (from, sql) = [query, query, point_query, join_query].choose(&mut random).unwrap()(&mut random);
            if let Ok(Ok(result)) = timeout(Duration::from_secs(5), client.sql(&sql)).await {
                seen.push((from, sql, result.epoch, answer(result.rows.iter())));
            }
        }
    }
    (seen, resumed)
}

/// Returns how many distinct answers it compared.
fn judge(writes: &[Write], observations: BTreeSet<(Claims, Observation)>, has_policies: bool) -> usize {
    let server = freshet_fuzz::postgres::Server::start().unwrap();
    let mut postgres = server.connect().unwrap();
    postgres.query(&format!("CREATE TABLE t ({COLUMNS})")).unwrap();
    // Only tables can have policies there.
    let copied = if has_policies { &VIEWS[..2] } else { &[] };
    for view @ (name, sql) in &VIEWS {
        let kind = if copied.contains(view) { "TABLE" } else { "VIEW" };
        postgres.query(&format!("CREATE {kind} {name} AS {sql}")).unwrap();
    }
    if has_policies {
        let roles = "CREATE ROLE reader; CREATE ROLE postgres; GRANT SELECT ON t, keyed, bag, failing TO reader";
        let enable = ["t", "keyed", "bag"].map(|name| format!("ALTER TABLE {name} ENABLE ROW LEVEL SECURITY"));
        postgres.query(&format!("{roles}; {}; {POLICIES}", enable.join("; "))).unwrap();
    }
    let mut by_epoch = BTreeMap::<Epoch, BTreeSet<_>>::new();
    for (claims, (from, sql, epoch, held)) in observations {
        let written = writes.partition_point(|write| write.0 <= epoch);
        by_epoch.entry(written as Epoch).or_default().insert((claims, from, sql, held));
    }
    let mut compared = 0;
    for (written, observations) in by_epoch {
        let writes = &writes[..written as usize];
        let rows: BTreeMap<_, _> = writes.iter().map(|(_, id, row)| (id, row)).collect();
        let rows = json!(rows.into_values().flatten().collect::<Vec<_>>());
        postgres
            .query(&format!("TRUNCATE t; INSERT INTO t SELECT * FROM json_populate_recordset(NULL::t, '{rows}')"))
            .unwrap();
        for (name, sql) in copied {
            postgres.query(&format!("TRUNCATE {name}; INSERT INTO {name} {sql}")).unwrap();
        }
        let is_failing = postgres.query("SELECT sum(late) FROM failing").is_err();
        for (claims, from, sql, held) in observations {
            let login =
                claims.map(|claims| format!("SET LOCAL ROLE reader; SET LOCAL request.jwt.claims = '{claims}';"));
            let sql = login.unwrap_or_default() + &sql;
            let wanted = match postgres.query(&sql) {
                // One that can have no rows need not read the view, but a live query of it does.
                _ if from == "failing" && is_failing && held.is_none() => None,
                Ok(_) if from == "failing" && is_failing && !sql.contains("1 = 0") && !sql.contains("LIMIT 0") => None,
                Ok(rows) => {
                    let mut rows: Vec<Vec<_>> =
                        rows.into_iter().map(|row| row.into_iter().map(|cell| cell.map(normal)).collect()).collect();
                    rows.sort();
                    Some(rows)
                }
                Err(refusal) => {
                    assert_eq!(refusal.sqlstate, "22012", "{sql}: {refusal}");
                    None
                }
            };
            assert_eq!(held, wanted, "{sql}, after the writes of epoch {:?}", writes.last().map(|write| write.0));
            compared += 1;
        }
    }
    compared
}

#[tokio::test(flavor = "multi_thread")]
async fn live_queries_give_postgresqls_answers_through_faults_and_reconnections() {
    compare(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn policies_give_postgresqls_row_level_security_through_faults_and_reconnections() {
    compare(true).await;
}

/// Writes a JWKS, and returns the key that signs for it.
fn publish_key(file: &std::path::Path) -> EncodingKey {
    let key = EncodingKey::from_ec_der(
        &rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap().serialize_der(),
    );
    std::fs::write(file, json!({"keys": [Jwk::from_encoding_key(&key, Algorithm::ES256).unwrap()]}).to_string())
        .unwrap();
    key
}

async fn compare(has_policies: bool) {
    let keys = tempfile::NamedTempFile::new().unwrap();
    let key = publish_key(keys.path());
    let environment = vec![
        ("FRESHET_JWT_KEYS".to_owned(), keys.path().display().to_string()),
        ("FRESHET_JWT_AUDIENCE".to_owned(), "freshet".to_owned()),
    ];
    let seed: u64 = std::env::var("LIVE_SEED").map_or(1, |seed| seed.parse().unwrap());
    let (_directory, mut cluster) =
        cluster(|layout| Layout { workers: 3, threads: 2, gateways: 2, environment, ..layout }).await;
    let views: String = VIEWS.iter().map(|(name, sql)| format!("CREATE MATERIALIZED VIEW {name} AS {sql};")).collect();
    let client = cluster.client();
    client.sql(&format!("CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id)); {views}")).await.unwrap();

    if has_policies {
        client
            .create_token(&Token { name: "reader".into(), subscribe: vec!["*".into()], ..Token::default() })
            .await
            .unwrap();
        client.sql(POLICIES).await.unwrap();
    }
    // One in five has no desk.
    let claims = |number: u64| {
        let (desk, name) = (Some(number % 5).filter(|desk| *desk < 4), format!("a long common prefix {}", number % 3));
        let claims = json!({"aud": "freshet", "role": "reader", "sub": number.to_string(), "exp": u32::MAX, "desk": desk, "above": 100 + number % 2, "name": name});
        has_policies.then_some(claims)
    };
    let client_of = |number: u64| {
        let token = claims(number).map(|claims| encode(&Header::new(Algorithm::ES256), &claims, &key).unwrap());
        Client::new(client.gateways(), token).unwrap().preferring(number as usize % 2)
    };

    let (until, random) = (Instant::now() + RUN, |number| SmallRng::seed_from_u64(seed << 16 | number));
    let writer = tokio::spawn(write(client.clone(), until, random(0)));
    let readers = (1..=READERS).map(|number| tokio::spawn(read(client_of(number), until, random(number))));
    let readers: Vec<_> = readers.collect();
    let pause = || sleep(RUN / 8);
    pause().await;
    client.sql(INDEXES).await.unwrap();
    pause().await;
    cluster.kill("w1").unwrap();
    pause().await;
    cluster.kill("g1").unwrap();
    pause().await;
    cluster.restart("g1").and_then(|()| cluster.add(Role::Worker)).unwrap();
    pause().await;
    cluster.kill("g2").and_then(|()| cluster.restart("g2")).unwrap();
    pause().await;
    cluster.kill("c1").and_then(|()| cluster.restart("c1")).unwrap();

    let (observations, resumed): (Vec<_>, Vec<_>) = join_all(readers).await.into_iter().map(Result::unwrap).unzip();
    let (writes, resumed) = (writer.await.unwrap(), resumed.iter().sum::<usize>());
    let by_reader =
        observations.into_iter().zip(1..).map(|(seen, number)| (claims(number).map(|it| it.to_string()), seen));
    let observations = by_reader.flat_map(|(claims, seen)| std::iter::repeat(claims).zip(seen)).collect();
    let compared = tokio::task::spawn_blocking(move || judge(&writes, observations, has_policies));
    let compared = compared.await.unwrap();
    println!("{compared} answers were compared, and {resumed} readers resumed with a delta");
    assert!(compared > 0 && resumed > 0);
}
