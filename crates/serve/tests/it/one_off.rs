//! A one-off query has the rows of the same query as a view, whatever the workers leave out and the joins do not store.

use serde_json::Value;

use crate::cluster::Cluster;

const TABLES: &str = "
    CREATE TABLE big (id BIGINT PRIMARY KEY, k INT, note TEXT, x FLOAT8) WITH (on_conflict = 'replace');
    CREATE TABLE pairs (a TEXT, b INT, k INT, PRIMARY KEY (a, b));
    CREATE TABLE log (k INT, n INT);
    INSERT INTO big SELECT i * 7919 % 60013 - 30000, nullif(i % 23, 0), repeat('n', i % 90) || i % 7, -(i % 3)::float8
        FROM generate_series(1, 60000) s(i);
    INSERT INTO pairs SELECT 'a' || i % 6, i, nullif(i % 9, 4) FROM generate_series(1, 30) s(i);
    INSERT INTO log SELECT nullif(i % 31, 3), i % 2 FROM generate_series(1, 500) s(i)";

const QUERIES: &str = "
    SELECT * FROM big WHERE id BETWEEN -50 AND 49
    SELECT note FROM big WHERE id > 29000 AND x = 0
    SELECT id, added FROM big WHERE id < -29000 AND id % 5 = 0
    SELECT b FROM pairs WHERE a = 'a1'
    SELECT * FROM pairs WHERE a > 'a1' AND a <= 'a3' AND b < 20
    SELECT * FROM pairs ORDER BY a DESC LIMIT 7
    SELECT * FROM big LIMIT 10
    SELECT note, k FROM big LIMIT 10 OFFSET 3
    SELECT * FROM big WHERE id >= 100 AND k = 5 ORDER BY id LIMIT 20
    SELECT id FROM big WHERE id < 100 ORDER BY id DESC LIMIT 20 OFFSET 200
    SELECT note FROM big ORDER BY k DESC, x LIMIT 25
    SELECT id FROM big WHERE note LIKE '%nnn3' ORDER BY id LIMIT 30
    SELECT note, id FROM big ORDER BY x LIMIT 5
    SELECT count(*) FROM big
    SELECT count(*), count(added), min(note) FROM big WHERE k IN (1, 2)
    SELECT count(*) FROM big WHERE added IS NULL
    SELECT sum(k) FROM (SELECT * FROM big ORDER BY x LIMIT 100) first
    SELECT count(*), max(b.note) FROM big a JOIN big b ON a.id = b.k WHERE a.x = 0
    SELECT a, count(*), sum(x) FROM big JOIN pairs USING (k) GROUP BY a
    SELECT a, count(*) FROM pairs JOIN big ON big.k = pairs.k AND big.id > pairs.b GROUP BY a
    SELECT a, count(*) FROM big LEFT JOIN pairs USING (k) GROUP BY a
    SELECT a, count(*) FROM big LEFT JOIN (SELECT * FROM pairs WHERE b < 0) none USING (k) GROUP BY a
    SELECT a, count(id) FROM pairs LEFT JOIN big USING (k) GROUP BY a
    SELECT a, count(*) FROM big JOIN pairs ON big.k IS NOT DISTINCT FROM pairs.k GROUP BY a
    SELECT k, count(*) FROM big WHERE k IN (SELECT k FROM pairs) GROUP BY k
    SELECT k, count(*) FROM big WHERE NOT EXISTS (SELECT FROM pairs WHERE pairs.k = big.k) GROUP BY k
    SELECT a, n, count(*), max(note) FROM log JOIN pairs USING (k) LEFT JOIN big ON big.id = pairs.b GROUP BY a, n";

fn sorted(rows: Value) -> Vec<String> {
    let mut rows = Vec::from_iter(rows.as_array().unwrap().iter().map(Value::to_string));
    rows.sort();
    rows
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_has_the_rows_of_its_view() {
    let cluster = Cluster::start(TABLES).await;
    cluster.sql("ALTER TABLE big ADD COLUMN added INT").await;
    let queries = || QUERIES.trim().lines().enumerate();
    let view = |(n, query): (usize, &str)| {
        format!("CREATE MATERIALIZED VIEW v{n} AS {};", query.replace("count(added)", "count(added) AS added"))
    };
    cluster.sql(&queries().map(view).collect::<String>()).await;
    for change in [
        "UPDATE big SET added = k, note = note || 'longer' WHERE id % 3 = 0",
        "DELETE FROM big WHERE id % 4 = 0; INSERT INTO big VALUES (0, 5, 'back', 0, 1), (40000, 1, 'new', 0, 1)",
        "DELETE FROM big WHERE id % 11 <> 0",
    ] {
        let epoch = cluster.sql(change).await;
        for (n, query) in queries() {
            let expected = sorted(cluster.select(&format!("SELECT * FROM v{n}"), epoch).await);
            assert!(!expected.is_empty(), "{query}");
            assert_eq!(sorted(cluster.select(query, epoch).await), expected, "{query}");
        }
    }
}
