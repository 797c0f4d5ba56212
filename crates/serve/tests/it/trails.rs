//! A query of an append-only table reads only some of its slices and columns, or an index, and has the same answer.

use crate::sessions::Scene;

const COLUMNS: &str =
    "id BIGINT, at TIMESTAMPTZ, truck INT, kind TEXT, note TEXT, kg NUMERIC(9, 2), wide NUMERIC(38), any_size NUMERIC,
    speed FLOAT8, is_full BOOL, uuid UUID, gap INTERVAL, tags INT[]";

#[tokio::test(flavor = "multi_thread")]
async fn ranges_and_indexes_of_events_change_no_answer() {
    let ddl = format!(
        "CREATE TABLE plain ({COLUMNS}) WITH (retention = '1 day'); CREATE TABLE indexed ({COLUMNS});
        CREATE INDEX ON indexed (truck, at); CREATE TABLE keyed ({COLUMNS}, PRIMARY KEY (id));
        CREATE TABLE trucks (id INT PRIMARY KEY, depot INT); INSERT INTO trucks SELECT n, n % 3 FROM generate_series(0, 9) n"
    );
    let scene = Scene::start(&ddl).await;
    let link = scene.administrator().await;
    let add = |part: usize| {
        let rows = format!(
            "SELECT n, CASE WHEN n <> 450 THEN timestamptz '2027-01-01Z' + n / 10 * INTERVAL '1 minute' END, n % 10, 'k' || n / 200,
                'a long and common beginning ' || n, n / 4.0, n * 1e30, n / 8.0, n - 300, n % 2 = 0, md5(n::text)::uuid,
                n * INTERVAL '1 day', ARRAY[n] FROM generate_series({part} * 200, {part} * 200 + 199) n"
        );
        ["plain", "indexed", "keyed"].map(|table| format!("INSERT INTO {table} {rows}")).join(";")
    };
    let queries = [
        "SELECT speed FROM # WHERE truck = 3 AND at >= '2027-01-01 00:19Z' AND at <= '2027-01-01 00:40Z' ORDER BY at",
        "SELECT count(*), sum(kg), max(tags) FROM # WHERE truck IN (1, 2) AND at > '2027-01-01 00:59Z'",
        "SELECT max(at), min(truck) FROM #",
        "SELECT id FROM # ORDER BY at DESC, id LIMIT 15",
        "SELECT id FROM # ORDER BY at NULLS FIRST, id LIMIT 3 OFFSET 199",
        "SELECT id FROM # WHERE truck = 3 ORDER BY at DESC NULLS LAST LIMIT 25",
        "SELECT id FROM # WHERE id % 150 = 0 ORDER BY speed DESC LIMIT 3",
        "SELECT id FROM # WHERE truck < 2 AND is_full ORDER BY note DESC LIMIT 3 OFFSET 70",
        "SELECT truck, id FROM # ORDER BY truck DESC, id LIMIT 2",
        "SELECT e.id FROM unnest(ARRAY[1, 2], ARRAY[7, 8]) v (a, b) JOIN # e ON e.truck = v.a AND e.id < 3 * v.b",
        "SELECT id FROM # ORDER BY truck, at DESC LIMIT 3",
        "SELECT id, gap FROM # WHERE at IS NULL OR id = 7",
        "SELECT id, uuid FROM # WHERE at IS NULL",
        "SELECT count(is_full) FROM # WHERE kind IN ('k0', 'k2', 'k9') AND speed <= 100",
        "SELECT wide FROM # WHERE note = 'a long and common beginning 399' AND any_size > 49.75",
        "SELECT count(*) FROM # WHERE note LIKE 'a long and common beginning 6%' AND kg < 150.25",
        "SELECT depot, sum(speed) FROM trucks t JOIN # e ON e.truck = t.id WHERE t.id = 4 AND e.id >= 200 GROUP BY 1",
        "SELECT count(*) FROM trucks t LEFT JOIN # e ON e.truck = t.id AND e.id < 3",
        "SELECT v.n, e.id FROM (VALUES (1), (NULL), (1), (77)) v (n) LEFT JOIN # e ON e.truck = v.n AND e.id < 30",
        "SELECT e.id, v.n FROM # e LEFT JOIN unnest(ARRAY[2, 3]) v (n) ON e.truck = v.n WHERE e.id < 5",
        "SELECT count(*) FROM # a JOIN # b ON b.id = a.id + 400 WHERE a.id < 10 AND a.truck = 1",
    ];
    let compare = async || {
        for query in queries {
            let wanted = link.ask(&query.replace('#', "keyed")).await;
            for table in ["plain", "plain", "indexed"] {
                link.gets(&query.replace('#', table), &wanted).await;
            }
        }
    };
    for part in [0, 1, 2, 4, 9, 5, 6, 7, 8] {
        link.run(&add(part)).await;
        if [0, 4, 8].contains(&part) {
            compare().await;
        }
    }
    link.run(&format!("BEGIN; {}", add(3))).await;
    compare().await;
    link.run("COMMIT; ALTER TABLE indexed ADD more INT").await;
    compare().await;
    link.run("CREATE TABLE timed (at TIMESTAMP, n INT, WATERMARK FOR at AS at - INTERVAL '1 hour')").await;
    for (hour, n) in [(5, 1), (9, 2), (1, 8), (1, 9), (2, 7), (2, 7), (2, 7), (2, 7)] {
        link.run(&format!("INSERT INTO timed SELECT '2020-01-01 {hour}:00', {n} FROM generate_series(1, 99)")).await;
        link.gets("SELECT n FROM timed ORDER BY n DESC LIMIT 1", &n.min(2).to_string()).await;
    }
    link.run("INSERT INTO indexed (truck) VALUES (11), (11)").await;
    link.gets("SELECT truck FROM indexed WHERE truck = 11", "11 11").await;
    link.gets("TRUNCATE indexed; SELECT count(*) FROM indexed WHERE truck = 11", "0").await;
    link.run("INSERT INTO indexed (truck) VALUES (11); ALTER TABLE indexed SET (retention = '1 day')").await;
    link.gets("SELECT truck FROM indexed WHERE truck = 11", "11").await;
}
