//! Nothing reads a table or a column before it has been copied. Freshet has no `NaN`, so one holds a copy up.

use super::stalls::lose_slot;
use super::*;

const ID_AND_PRICE: &str = "id INT PRIMARY KEY, price NUMERIC";

fn sink(postgres: &Postgres, view: &str, options: &str) -> String {
    let url = format!("postgresql://postgres@127.0.0.1:{}/postgres", postgres.port);
    format!("CREATE SINK to_{view} FROM {view} WITH (postgres_url = '{url}', emit = 'inserts'{options});")
}

/// Waits until a sink has sent this id, and returns all that it has sent.
fn sent_up_to(postgres: &Postgres, view: &str, id: i32) -> String {
    eventually("the sink has its table", || {
        (postgres.sql(&format!("SELECT to_regclass('{view}')")) == view).then_some(())
    });
    let ids = format!("SELECT array_agg(id ORDER BY id) FROM {view} HAVING bool_or(id = {id})");
    eventually("the sink sends the row", || Some(postgres.sql(&ids)).filter(|ids| !ids.is_empty()))
}

async fn start_ticks(postgres: &Postgres, cluster: &Cluster) {
    let ddl = "CREATE TABLE ticks (id INT); CREATE MATERIALIZED VIEW tick AS SELECT id FROM ticks;";
    cluster.client().sql(&(ddl.to_owned() + &sink(postgres, "tick", ""))).await.unwrap();
    cluster.client().sql("INSERT INTO ticks VALUES (0)").await.unwrap();
    sent_up_to(postgres, "tick", 0);
}

/// By the time that one sink has sent two checkpoints, the others could have sent all earlier epochs.
async fn let_sinks_send(postgres: &Postgres, cluster: &Cluster) {
    for id in 1..=2 {
        cluster.client().sql(&format!("INSERT INTO ticks VALUES ({id})")).await.unwrap();
        sent_up_to(postgres, "tick", id);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sink_sends_rows_of_incomplete_copy() {
    let tables = format!(
        "CREATE TABLE t ({ID_AND_PRICE}); INSERT INTO t VALUES (1, 5), (2, NULL);
         CREATE TABLE paid ({ID_AND_PRICE}); INSERT INTO paid VALUES (1, 'NaN')"
    );
    let (postgres, _directory, cluster) = following(&tables, ID_AND_PRICE).await;
    let client = cluster.client();
    start_ticks(&postgres, &cluster).await;
    let first = "CREATE MATERIALIZED VIEW replaced AS SELECT id FROM t WHERE id < 0;".to_owned();
    client.sql(&(first + &sink(&postgres, "replaced", ""))).await.unwrap();
    let unpaid = |view: &str| {
        format!(
            "CREATE OR REPLACE MATERIALIZED VIEW {view} AS SELECT id FROM t WHERE NOT EXISTS (SELECT FROM paid WHERE id = t.id);"
        )
    };
    client.sql(&(postgres.follow("paid", ID_AND_PRICE) + &unpaid("replaced"))).await.unwrap();
    client.sql(&(unpaid("fresh") + &sink(&postgres, "fresh", ""))).await.unwrap();
    let_sinks_send(&postgres, &cluster).await;

    postgres.sql("UPDATE paid SET price = 5");
    until_rows(&cluster, "TABLE fresh", json!([[2]])).await;
    postgres.sql("INSERT INTO t VALUES (3); INSERT INTO paid VALUES (4)");
    assert_eq!(["replaced", "fresh"].map(|view| sent_up_to(&postgres, view, 3)), ["{2,3}"; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn sink_skips_writes_during_copy() {
    let postgres = Postgres::start();
    postgres.sql(&format!("CREATE TABLE t ({ID_AND_PRICE}); INSERT INTO t VALUES (1, 'NaN')"));
    let (_directory, cluster) = cluster(|layout| layout).await;
    let client = cluster.client();
    let view = postgres.follow("t", ID_AND_PRICE) + "CREATE MATERIALIZED VIEW later AS SELECT id FROM t;";
    let create = sink(&postgres, "later", ", snapshot = false");
    let together = client.sql(&format!("{view}{create}")).await.unwrap_err();
    client.sql(&view).await.unwrap();
    for refusal in [together, client.sql(&create).await.unwrap_err()] {
        assert!(refusal.to_string().contains("is not complete"), "{refusal}");
    }

    postgres.sql("UPDATE t SET price = 5");
    until_rows(&cluster, "TABLE later", json!([[1]])).await;
    client.sql(&create).await.unwrap();
    postgres.sql("INSERT INTO t VALUES (4)");
    assert_eq!(sent_up_to(&postgres, "later", 4), "{4}");
}

#[tokio::test(flavor = "multi_thread")]
async fn sink_and_snapshot_read_uncopied_column_as_null() {
    let postgres = Postgres::start();
    postgres.sql(&format!("CREATE TABLE t ({ID_AND_PRICE}); INSERT INTO t VALUES (1, 'NaN'), (2, NULL)"));
    let address = free_address().unwrap();
    let gateway_flags = vec![format!("--pg-listen={address}")];
    let (_directory, cluster) = cluster(|layout| Layout { gateway_flags, ..layout }).await;
    cluster.client().sql(&postgres.follow("t", "id INT PRIMARY KEY")).await.unwrap();
    start_ticks(&postgres, &cluster).await;
    let ddl = "ALTER TABLE t ADD price NUMERIC; CREATE MATERIALIZED VIEW free AS SELECT id FROM t WHERE price IS NULL;";
    cluster.client().sql(&(ddl.to_owned() + &sink(&postgres, "free", ""))).await.unwrap();
    let mut psql = tokio::process::Command::new("psql");
    psql.args([&format!("postgresql://any@{address}/any"), "-qAtX", "-v", "VERBOSITY=sqlstate"]).kill_on_drop(true);
    let mut psql = psql.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let begin = b"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t;\n";
    psql.stdin.as_mut().unwrap().write_all(begin).await.unwrap();
    assert_eq!(psql.stdout.as_mut().unwrap().read_u8().await.unwrap(), b'2');
    let_sinks_send(&postgres, &cluster).await;

    postgres.sql("UPDATE t SET price = 5 WHERE id = 1");
    until_rows(&cluster, "TABLE free", json!([[2]])).await;
    psql.stdin.take().unwrap().write_all(b"SELECT price FROM t;\n").await.unwrap();
    let complaint = String::from_utf8(psql.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(complaint.contains("40001"), "{complaint}");
    assert_eq!(sent_up_to(&postgres, "free", 2), "{2}");
}

#[tokio::test(flavor = "multi_thread")]
async fn policy_reads_uncopied_column() {
    let create = format!("CREATE TABLE t ({ID_AND_PRICE}); INSERT INTO t VALUES (1, 'NaN'), (2, NULL)");
    let (postgres, _directory, cluster) = following(&create, "id INT PRIMARY KEY").await;
    let client = cluster.client();
    client.sql("ALTER TABLE t ENABLE ROW LEVEL SECURITY").await.unwrap();
    let token = Token { name: "reader".into(), subscribe: vec!["t".into()], ..Token::default() };
    let token = client.create_token(&token).await.unwrap();
    let reader = Client::new(client.gateways(), Some(token.clone())).unwrap();
    client.sql("ALTER TABLE t ADD price NUMERIC; CREATE POLICY free ON t USING (price IS NULL)").await.unwrap();
    for query in ["SELECT id FROM t", "SELECT count(*) FROM t", "SELECT id FROM t WHERE id = 1"] {
        let refusal = reader.sql(query).await.unwrap_err();
        assert!(refusal.to_string().contains("is not complete"), "{refusal}");
    }
    let url = client.gateways()[0].join("v1/fetch?query.q=SELECT+id+FROM+t").unwrap();
    let live = reqwest::Client::new().get(url).bearer_auth(token).send().await.unwrap().text().await.unwrap();
    assert!(live.contains("copy_incomplete"), "{live}");

    postgres.sql("UPDATE t SET price = 5 WHERE id = 1");
    until_rows(&cluster, "SELECT id FROM t WHERE price = 5", json!([[1]])).await;
    assert_eq!(json!(reader.sql("SELECT id FROM t").await.unwrap().rows), json!([[2]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_does_not_take_its_new_table_for_empty() {
    let postgres = Postgres::start();
    postgres.sql(&format!("CREATE TABLE t ({ID_AND_PRICE}); INSERT INTO t VALUES (1, 5)"));
    let (_directory, cluster) = cluster(|layout| layout).await;
    for rest in [
        "SELECT count(*) FROM t",
        "CREATE MATERIALIZED VIEW n AS SELECT count(*) FROM t; TABLE n",
        "CREATE TABLE own (id INT); INSERT INTO own SELECT id FROM t",
    ] {
        let script = format!("BEGIN; {} {rest}; COMMIT", postgres.follow("t", ID_AND_PRICE));
        let refusal = cluster.client().sql(&script).await.unwrap_err();
        assert!(refusal.to_string().contains("is not complete"), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn added_column_is_null_after_lost_slot() {
    let create = format!("CREATE TABLE t ({ID_AND_PRICE}); INSERT INTO t VALUES (1, 5)");
    let (postgres, _directory, mut cluster) = following(&create, "id INT PRIMARY KEY").await;
    lose_slot(&postgres, &mut cluster).await;
    cluster.client().sql("ALTER TABLE t ADD price NUMERIC").await.unwrap();
    let refusal = cluster.client().sql("SELECT price FROM t").await.unwrap_err();
    assert!(refusal.to_string().contains("is not complete"), "{refusal}");
    until_rows(&cluster, "SELECT id FROM t", json!([[1]])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reordered_enum_sends_false_alert() {
    let create = format!(
        "CREATE TYPE level AS ENUM ('a', 'b', 'c'); CREATE TABLE t ({ID_AND_PRICE}, l level);
         INSERT INTO t VALUES (1, 0, 'a'), (2, 0, 'c')"
    );
    let (postgres, _directory, cluster) = following(&create, &format!("{ID_AND_PRICE}, l ENUM ('a', 'b', 'c')")).await;
    start_ticks(&postgres, &cluster).await;
    let view = "CREATE MATERIALIZED VIEW high AS SELECT id FROM t WHERE l > 'b';".to_owned();
    cluster.client().sql(&(view + &sink(&postgres, "high", ""))).await.unwrap();
    let (mut subscription, mut replica) = (Subscription::new(cluster.client(), &["high"]), Replica::default());
    replica.apply(&subscription.next().await.unwrap()).unwrap();
    let screen = tokio::spawn(async move {
        while replica.views()["high"].rows().all(|row| row[0] != 3) {
            replica.apply(&subscription.next().await.unwrap()).unwrap();
            assert!(replica.views()["high"].rows().all(|row| row[0] != 1), "the screen shows a false row");
        }
    });
    postgres.sql(
        "ALTER TYPE level RENAME VALUE 'a' TO 'x'; ALTER TYPE level RENAME VALUE 'c' TO 'a';
         ALTER TYPE level RENAME VALUE 'x' TO 'c'; UPDATE t SET price = 'NaN'",
    );
    until_problem(&cluster, &["ALTER COLUMN"]).await;
    cluster.client().sql("ALTER TABLE t ALTER l TYPE ENUM ('c', 'b', 'a')").await.unwrap();
    let_sinks_send(&postgres, &cluster).await;
    postgres.sql("UPDATE t SET price = 0; INSERT INTO t VALUES (3, 0, 'a')");
    assert_eq!(sent_up_to(&postgres, "high", 3), "{2,3}");
    tokio::time::timeout(Duration::from_secs(90), screen).await.expect("the screen goes on").unwrap();
}
