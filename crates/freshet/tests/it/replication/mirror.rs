//! A table has its source's values, or says why not.

use freshet_client::Error;

use super::lag::{get, source_lag, until_lag};
use super::*;

/// The code and the message of a statement that must be refused.
pub(super) async fn refusal(cluster: &Cluster, sql: &str) -> String {
    match cluster.client().sql(sql).await {
        Err(Error::Refused { refusal, .. }) => format!("{}: {}", refusal.code, refusal.message),
        other => panic!("{sql} gives {other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pg_widened_column_is_rounded() {
    const COLUMNS: &str = "id INT PRIMARY KEY, rate NUMERIC(10, 2)";
    let (postgres, _directory, cluster) = following(&format!("CREATE TABLE t ({COLUMNS})"), COLUMNS).await;
    postgres.sql("ALTER TABLE t ALTER rate TYPE NUMERIC(12, 4); INSERT INTO t VALUES (1, 0.0049)");
    until_problem(&cluster, &["\"rate\"", "0.0049"]).await;
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[0]])).await;
    postgres.sql("UPDATE t SET rate = 0.01");
    until_rows(&cluster, "SELECT rate::text FROM t", json!([["0.01"]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn values_arrive_unaltered_whatever_the_settings() {
    let columns = [
        ("FLOAT8", "0.1::float8 + 0.2"),
        ("REAL", "1.1754944e-38"),
        ("NUMERIC", "123456789012345678901234567890123456789012.50"),
        ("DATE", "'0099-02-03'"),
        ("TIME", "'24:00'"),
        ("TIMESTAMP", "'infinity'"),
        ("TIMESTAMPTZ", "'1890-02-03 04:05:06.000007 Europe/Amsterdam'"),
        ("INTERVAL", "'-1 year 2 days -03:00:00.000001'"),
        ("BYTEA", r"'\x005cff'"),
        ("JSON", r#"' {"b": 1.0,  "b": null}'"#),
        ("JSON", "'null'"),
        ("JSONB", r#"'["é", 1.50, 1e30]'"#),
        ("TEXT", "''"),
        ("TEXT[]", r#"'{"NULL",NULL,"","é,\""}'"#),
        ("JSONB[]", r#"'{"[1]","{}"}'"#),
    ];
    let each = |show: &dyn Fn(usize, &str, &str) -> String| {
        Vec::from_iter(columns.iter().enumerate().map(|(n, (ty, value))| show(n, ty, value))).join(", ")
    };
    let definition = format!("id INT PRIMARY KEY, {}", each(&|n, ty, _| format!("c{n} {ty}")));
    let insert = |id| format!("INSERT INTO t VALUES ({id}, {})", each(&|_, _, value| value.to_owned()));
    let settings = "extra_float_digits=-5 IntervalStyle=sql_standard TimeZone='Asia/Kolkata' bytea_output=escape \
        client_encoding=LATIN1 quote_all_identifiers=on";
    let settings: String = settings.split(' ').map(|it| format!("ALTER ROLE odd SET {it};")).collect();
    let postgres = Postgres::start();
    postgres.sql(&format!("CREATE ROLE odd SUPERUSER LOGIN; {settings} CREATE TABLE t ({definition}); {}", insert(1)));
    let (_directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&postgres.follow("t", &definition).replace("postgres@", "odd@")).await.unwrap();
    postgres.sql(&insert(2));
    let texts = each(&|n, _, _| format!("c{n}::text"));
    let row = postgres
        .sql(&format!("SET DateStyle = ISO; SET TimeZone = UTC; SELECT json_build_array({texts}) FROM t LIMIT 1"));
    let row: Value = row.parse().unwrap();
    until_rows(&cluster, &format!("SELECT {texts} FROM t"), json!([row, row])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_time_may_gain_or_lose_its_zone_and_is_then_in_utc() {
    let postgres = Postgres::start();
    let insert =
        |id| format!("INSERT INTO t VALUES ({id}, '2024-02-03 04:05:06.000007+02', '2024-02-03 04:05', '2024-02-03')");
    postgres.sql(&format!(
        "ALTER DATABASE postgres SET TimeZone = 'Asia/Kolkata';
         CREATE TABLE t (id INT PRIMARY KEY, a TIMESTAMPTZ, b TIMESTAMP, c DATE); {}",
        insert(1)
    ));
    let (_directory, cluster) = cluster(|layout| layout).await;
    let ddl = postgres.follow("t", "id INT PRIMARY KEY, a TIMESTAMP, b TIMESTAMPTZ, c TIMESTAMPTZ");
    let reply = cluster.client().sql_json(&ddl, None).await.unwrap();
    assert_eq!(reply.get().matches("in UTC").count(), 3, "{reply}");
    postgres.sql(&insert(2));
    let row = json!(["2024-02-03 02:05:06.000007", "2024-02-03 04:05:00+00", "2024-02-03 00:00:00+00"]);
    until_rows(&cluster, "SELECT a::text, b::text, c::text FROM t", json!([row, row])).await;
    until_no_problem(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bytes_that_are_no_utf8_stop_a_table_only_until_they_are_corrected() {
    let postgres = Postgres::start();
    postgres.sql("CREATE DATABASE raw ENCODING SQL_ASCII TEMPLATE template0");
    let there = |sql: &str| succeeds(postgres.client_program("psql").args(["-qX", "-d", "raw", "-c", sql]));
    there(&format!("CREATE TABLE t ({ID_AND_V}); INSERT INTO t VALUES (1, E'\\xc3\\xa9')"));
    let (_directory, cluster) = cluster(|layout| layout).await;
    cluster.client().sql(&postgres.follow("t", ID_AND_V).replace("/postgres'", "/raw'")).await.unwrap();
    there(r"INSERT INTO t VALUES (2, E'\xe9')");
    until_problem(&cluster, &["column \"v\"", "UTF-8"]).await;
    there("UPDATE t SET v = 'e' WHERE id = 2");
    until_rows(&cluster, "SELECT v FROM t ORDER BY id", json!([["é"], ["e"]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_value_stops_only_the_tables_that_share_a_transaction_with_its_own() {
    const COLUMNS: &str = "id INT PRIMARY KEY, v REAL";
    let postgres = Postgres::start();
    let (_directory, mut cluster) = cluster(|layout| layout).await;
    for table in ["bad", "tied", "free"] {
        postgres.sql(&format!("CREATE TABLE {table} (id INT PRIMARY KEY, v FLOAT8)"));
        let view = format!("CREATE MATERIALIZED VIEW of_{table} AS SELECT count(*) FROM {table}");
        cluster.client().sql(&(postgres.follow(table, COLUMNS) + &view)).await.unwrap();
    }
    let counts = "SELECT * FROM of_bad, of_tied, of_free";
    postgres.sql("INSERT INTO bad VALUES (1, 0.123456789)");
    postgres.sql("INSERT INTO tied VALUES (1)");
    until_problem(&cluster, &["\"bad\"", "0.123456789"]).await;
    until_rows(&cluster, counts, json!([[0, 1, 0]])).await;

    // The log knows which tables are held.
    cluster.kill("g1").unwrap();
    postgres.sql("INSERT INTO tied VALUES (2); INSERT INTO bad VALUES (2)");
    postgres.sql("INSERT INTO free VALUES (1)");
    cluster.restart("g1").unwrap();
    until_rows(&cluster, counts, json!([[0, 1, 1]])).await;
    until_problem(&cluster, &["\"tied\"", "waits"]).await;
    until_lag(&cluster.client(), "views=of_tied", |lag| lag > 0).await;
    until_lag(&cluster.client(), "views=of_free", |lag| lag == 0).await;
    assert!(source_lag(&cluster.client(), "views=of_bad").await > Some(0));

    postgres.sql("UPDATE bad SET v = 0.5");
    until_rows(&cluster, counts, json!([[2, 2, 1]])).await;
    until_lag(&cluster.client(), "views=of_bad,of_tied", |lag| lag == 0).await;
    until_no_problem(&cluster).await;
}

/// Each transaction moves an amount between two neighbouring tables of a pair, while bad values come and go.
#[tokio::test(flavor = "multi_thread")]
async fn no_transaction_shows_in_part_while_tables_are_held_and_released() {
    const COLUMNS: &str = "id INT PRIMARY KEY, n INT, v NUMERIC";
    let postgres = Postgres::start();
    let (_directory, cluster) = cluster(|layout| layout).await;
    let mut ddl = String::new();
    for table in ["a", "b", "c"] {
        postgres.sql(&format!("CREATE TABLE {table} ({COLUMNS}); INSERT INTO {table} VALUES (1, 0)"));
        ddl += &postgres.follow(table, COLUMNS);
    }
    ddl += "CREATE MATERIALIZED VIEW total AS SELECT a.n + b.n + c.n AS sum, a.v FROM a, b, c";
    cluster.client().sql(&ddl).await.unwrap();
    let transfers = "DO $$ BEGIN FOR i IN 1..100000 LOOP
        UPDATE b SET n = n + 1;
        IF i % 50 = 0 THEN UPDATE a SET n = n - 1; ELSE UPDATE c SET n = n - 1; END IF;
        COMMIT; PERFORM pg_sleep(0.02); END LOOP; END $$";
    let mut writer = postgres.client_program("psql");
    writer.args(["-c", transfers]).stderr(Stdio::null());
    let _writer = spawn(writer);
    let (mut subscription, mut replica) = (Subscription::new(cluster.client(), &["total"]), Replica::default());
    replica.apply(&subscription.next().await.unwrap()).unwrap();
    for round in ["1", "2"] {
        postgres.sql("UPDATE a SET v = 'NaN'");
        until_problem(&cluster, &["\"c\"", "waits"]).await;
        postgres.sql(&format!("UPDATE a SET v = {round}"));
        while replica.views()["total"].rows().next().unwrap()[1] != round {
            replica.apply(&subscription.next().await.unwrap()).unwrap();
            assert_eq!(replica.views()["total"].rows().next().unwrap()[0], 0);
        }
        until_no_problem(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_can_not_be_followed_is_not_created() {
    let postgres = Postgres::start();
    postgres.sql(&format!(
        "CREATE ROLE odd LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO odd; CREATE TYPE mood AS ENUM ('z', 'a');
         CREATE TABLE t ({ID_AND_V}, at TIMESTAMPTZ, day DATE, price MONEY, list INT[], sea mood)"
    ));
    let (_directory, cluster) = cluster(|layout| layout).await;
    let with = |column: &str| postgres.follow("t", &format!("id INT PRIMARY KEY, {column}"));
    for (ddl, why) in [
        (postgres.follow("missing", ID_AND_V), "no such table"),
        (with("vv TEXT"), "no column \"vv\""),
        (with("v TEXT").replace("postgres@", "odd@"), "owner"),
        (with("v TEXT").replace("/postgres'", "/missing'"), "does not exist"),
        (with("at TIME"), "TIMESTAMPTZ"),
        (with("price NUMERIC"), "money"),
        (with("list JSONB"), "array"),
    ] {
        let refusal = refusal(&cluster, &format!("CREATE TABLE beside (n INT); {ddl}")).await;
        assert!(refusal.contains(why), "{ddl}: {refusal}");
    }
    let reply =
        cluster.client().sql_json(&format!("CREATE TABLE beside (n INT); {}", with("sea TEXT")), None).await.unwrap();
    assert!(reply.get().contains("notices") && reply.get().contains("spelling"), "{reply}");
    assert!(refusal(&cluster, "ALTER TABLE t ADD COLUMN vv TEXT").await.contains("no column"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_can_not_be_read_before_its_first_copy_is_complete() {
    let postgres = Postgres::start();
    postgres.sql("CREATE TABLE t (id INT PRIMARY KEY, v INT[]); INSERT INTO t VALUES (1, '{1}'), (2, '[0:0]={1}')");
    let (_directory, cluster) = cluster(|layout| layout).await;
    let views = "CREATE VIEW plain AS SELECT id FROM t; CREATE MATERIALIZED VIEW n AS SELECT count(*) FROM plain;
        CREATE TABLE other (id INT)";
    cluster.client().sql(&(postgres.follow("t", "id INT PRIMARY KEY, v INT[]") + views)).await.unwrap();
    until_problem(&cluster, &["\"t\"", "does not begin at 1"]).await;
    for read in [
        "SELECT count(*) FROM t",
        "SELECT * FROM t WHERE id = 1",
        "SELECT * FROM n",
        "INSERT INTO other SELECT id FROM plain",
    ] {
        assert!(refusal(&cluster, read).await.starts_with("copy_incomplete"), "{read}");
    }
    assert!(get(&cluster.client(), "/v1/fetch?views=n").await.unwrap().contains("copy_incomplete"));
    postgres.sql("UPDATE t SET v = '{}'");
    until_rows(&cluster, "SELECT * FROM n", json!([[2]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_column_can_not_be_read_before_it_is_copied_and_the_others_can() {
    let postgres = Postgres::start();
    postgres.sql(&format!("CREATE TABLE t ({ID_AND_V}, price NUMERIC); INSERT INTO t VALUES (1, 'a', 'NaN')"));
    let (_directory, cluster) = cluster(|layout| layout).await;
    let client = cluster.client();
    client.sql(&(postgres.follow("t", ID_AND_V) + "CREATE MATERIALIZED VIEW old AS SELECT * FROM t")).await.unwrap();
    client.sql("CREATE INDEX ON t (v); ALTER TABLE t ADD price NUMERIC; CREATE TABLE other (n NUMERIC)").await.unwrap();
    client.sql("CREATE MATERIALIZED VIEW total AS SELECT sum(price) FROM t").await.unwrap();
    client.sql("CREATE MATERIALIZED VIEW above AS SELECT * FROM total").await.unwrap();
    for read in [
        "SELECT * FROM t WHERE id = 1",
        "SELECT price FROM t WHERE v = 'a'",
        "SELECT count(*) FROM t WHERE price IS NULL",
        "SELECT id FROM t ORDER BY price LIMIT 1",
        "SELECT string_agg(v, ',' ORDER BY price) FROM t",
        "SELECT a.id FROM t a JOIN t b ON a.id = b.price",
        "SELECT rank() OVER (ORDER BY price) FROM t",
        "SELECT * FROM above",
        "INSERT INTO other SELECT price FROM t",
    ] {
        assert!(refusal(&cluster, read).await.starts_with("copy_incomplete"), "{read}");
    }
    for read in [
        "SELECT id FROM t WHERE id = 1",
        "SELECT id FROM t WHERE v = 'a'",
        "SELECT count(*) FROM t",
        "SELECT id FROM t ORDER BY v LIMIT 1",
        "SELECT a.id FROM t a JOIN t b USING (v)",
        "SELECT id FROM t WHERE EXISTS (SELECT FROM t b WHERE b.v = t.v)",
        "SELECT row_number() OVER (ORDER BY v) FROM t",
        "SELECT id FROM old",
    ] {
        assert_eq!(json!(client.sql(read).await.expect(read).rows), json!([[1]]), "{read}");
    }
    let fetch = async |interest: &str| get(&client, &format!("/v1/fetch?{interest}")).await.unwrap();
    let of_price = ["views=above", "views=old,total", "query.q=SELECT price FROM t WHERE id = 1"];
    for interest in of_price {
        assert!(fetch(interest).await.contains("copy_incomplete"), "{interest}");
    }
    assert!(fetch("views=old&query.q=SELECT v FROM t WHERE id = 1").await.contains("snapshot"));
    postgres.sql("UPDATE t SET price = 7");
    until_rows(&cluster, "SELECT price::int, sum::int FROM t, above", json!([[7, 7]])).await;
    for interest in of_price {
        let reply = fetch(interest).await;
        assert!(reply.contains("snapshot") && !reply.contains("[null]"), "{reply}");
    }
}

/// A slot would end the copy once the log had grown by `max_slot_wal_keep_size`.
#[tokio::test(flavor = "multi_thread")]
async fn a_slow_copy_holds_no_slot_and_outlasts_the_servers_timeouts() {
    let postgres = Postgres::start_18();
    postgres.sql(&format!(
        "CREATE TABLE t ({ID_AND_V}); INSERT INTO t SELECT n, repeat('x', 30000) FROM generate_series(1, 400) n;
         CREATE ROLE odd SUPERUSER LOGIN; ALTER ROLE odd SET transaction_timeout = '1s'"
    ));
    let (_directory, cluster) = cluster(|layout| layout).await;
    let link = format!("odd@127.0.0.1:{}", slow_link(&postgres.port).await);
    let ddl = postgres.follow("t", ID_AND_V).replace(&format!("postgres@127.0.0.1:{}", postgres.port), &link);
    let client = cluster.client();
    let created = tokio::spawn(async move { client.sql(&ddl).await.map(drop) });
    let slots =
        "SELECT (SELECT count(*) FROM pg_replication_slots) FROM pg_stat_activity WHERE query LIKE 'SELECT \"id\"%'";
    assert_eq!(eventually("the copy runs", || Some(postgres.sql(slots)).filter(|slots| !slots.is_empty())), "1");
    assert!(refusal(&cluster, "SELECT count(*) FROM t").await.starts_with("copy_incomplete"));
    created.await.unwrap().unwrap();
    until_rows(&cluster, "SELECT count(*) FROM t", json!([[400]])).await;
}
