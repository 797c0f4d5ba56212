//! Defaults, generated columns and checks, on each way into a table.

use serde_json::json;

use crate::cluster::Cluster;
use crate::postgres::{conninfo, listen, psql};

const TABLE: &str = "CREATE TABLE loads (
    id INT PRIMARY KEY,
    kg INT NOT NULL DEFAULT 1 + 1 CHECK (kg > 0),
    state VARCHAR(8) DEFAULT 'new',
    grams INT GENERATED ALWAYS AS (kg * 1000) STORED,
    seen TIMESTAMPTZ(3) DEFAULT now(),
    tag UUID DEFAULT gen_random_uuid() UNIQUE NOT ENFORCED,
    port INT REFERENCES ports (id) NOT ENFORCED,
    CONSTRAINT known CHECK (state IN ('new', 'done'))) WITH (on_conflict = 'replace')";

#[tokio::test(flavor = "multi_thread")]
async fn every_way_in_computes_defaults_and_tests_checks() {
    let mut cluster = Cluster::start(TABLE).await;
    let conninfo = conninfo(listen(&mut cluster, |_| {}).await, "");
    let send = async |format, body| cluster.post(0, "/v1/tables/loads/rows", format, body).await;
    assert_eq!(
        send("application/x-ndjson", "{\"id\":1}\n{\"id\":2,\"state\":null,\"kg\":3,\"grams\":3000}").await.0,
        200
    );
    assert_eq!(send("text/csv", "id,state\n3,\n").await.0, 200);
    assert_eq!(psql(&conninfo, "COPY loads (id) FROM STDIN;\n4\n\\.").await, "COPY 1\n");
    cluster
        .sql("INSERT INTO loads (id, kg) VALUES (5, 9), (5, DEFAULT), (6, 6); UPDATE loads SET kg = 7 WHERE id = 6")
        .await;
    cluster.sql("INSERT INTO loads SELECT generate_series(7, 8)").await;
    cluster.sql("INSERT INTO loads VALUES (8, 4) ON CONFLICT (id) DO UPDATE SET kg = excluded.grams").await;

    for (format, body, complaint) in [
        ("text/csv", "id,kg\n9,1\n10,0\n", "row 2: it violates the check constraint \"loads_kg_check\""),
        ("application/x-ndjson", r#"{"id":9,"grams":5}"#, "is generated"),
        ("application/x-ndjson", r#"{"id":9,"kg":null}"#, "required"),
    ] {
        let (_, answer) = send(format, body).await;
        assert!(answer["error"]["message"].as_str().is_some_and(|it| it.contains(complaint)), "{answer}");
    }
    assert!(
        psql(&conninfo, "\\set VERBOSITY verbose\nCOPY loads (id, kg) FROM STDIN;\n9\t0\n\\.").await.contains("23514")
    );
    for (statement, code) in [
        ("INSERT INTO loads VALUES (9, 0)", "check_violation"),
        ("UPDATE loads SET state = 'lost'", "check_violation"),
        ("UPDATE loads SET kg = 3000000", "numeric_value_out_of_range"),
        ("UPDATE loads SET grams = 1", "generated_always"),
        ("INSERT INTO loads (id) VALUES (6)", "unique_violation"),
        ("ALTER TABLE loads DROP kg", "dependent_objects_still_exist"),
        ("ALTER TABLE loads ADD CHECK (id > 0)", "feature_not_supported"),
        ("CREATE TABLE t (n INT UNIQUE)", "feature_not_supported"),
        ("CREATE TABLE t (at DATE CHECK (at < now()))", "feature_not_supported"),
    ] {
        assert_eq!(cluster.refusal(statement).await, code, "{statement}");
    }
    cluster.sql("ALTER TABLE loads ALTER kg SET DEFAULT -1, DROP CONSTRAINT loads_kg_check").await;
    let epoch = cluster.sql("INSERT INTO loads (id) VALUES (9)").await;
    let rows =
        cluster.select("SELECT string_agg(concat(grams / 1000, state), ' ' ORDER BY id) FROM loads", epoch).await;
    assert_eq!(rows, json!([["2new 3 2 2new 2new 7new 2new 4000new -1new"]]));
    let drawn = "SELECT count(DISTINCT tag) FROM loads WHERE seen > now() - INTERVAL '10 minutes'";
    assert_eq!(cluster.select(drawn, epoch).await, json!([[9]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn show_create_gives_a_statement_that_makes_the_same_table() {
    let events = r#"CREATE TABLE "Events" (at TIMESTAMP, "order" CHAR(3)[], n NUMERIC(9, 2), WATERMARK FOR at AS at - INTERVAL '90 s')
        WITH (retention = '2 days', timestamp_unit = 'seconds')"#;
    let cluster = Cluster::start(&format!("{TABLE}; {events}")).await;
    for (name, part) in [("loads", "CONSTRAINT loads_kg_check CHECK (kg > 0)"), ("\"Events\"", "retention = '2 days'")]
    {
        let show = format!("SHOW CREATE TABLE {name}");
        let shown = cluster.select(&show, 0).await;
        assert!(shown[0][1].as_str().unwrap().contains(part), "{shown}");
        let again = cluster.sql(&format!("DROP TABLE {name}; {}", shown[0][1].as_str().unwrap())).await;
        assert_eq!(cluster.select(&show, again).await, shown);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_primary_key_is_added_to_a_table_with_rows_and_views() {
    let cluster = Cluster::start(
        "CREATE TABLE t (id INT, n INT); CREATE TABLE twice (id INT); INSERT INTO twice VALUES (1), (1);
        INSERT INTO t VALUES (1, NULL), (2, 5); CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(n) FROM t",
    )
    .await;
    assert_eq!(cluster.refusal("ALTER TABLE t ADD PRIMARY KEY (n)").await, "not_null_violation");
    assert_eq!(cluster.refusal("ALTER TABLE twice ADD PRIMARY KEY (id)").await, "unique_violation");
    cluster.sql("INSERT INTO t VALUES (3, 1); ALTER TABLE ONLY public.t ADD CONSTRAINT t_pkey PRIMARY KEY (id)").await;
    assert_eq!(cluster.select("TABLE v", cluster.sql("UPDATE t SET n = 4 WHERE id = 1").await).await, json!([[3, 10]]));
}
