//! A request's writes to single rows are applied together, and leave what PostgreSQL leaves after running them one by one.

use freshet_launch::Layout;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::orms::{beside_postgres, texts};
use crate::support::cluster;

const TABLES: &str = "CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n <> 77), s VARCHAR(12) DEFAULT 'd', c CHAR(3),
        twice BIGINT GENERATED ALWAYS AS (n * 2) STORED, at TIMESTAMPTZ);
    CREATE TABLE u (a SMALLINT, b TEXT, n INT NOT NULL, PRIMARY KEY (a, b)); CREATE TABLE e (n INT CHECK (n <> 777), s TEXT DEFAULT 'd')";

/// `#` stands for a digit. The statements of one list can make up a run.
const STATEMENTS: [&[&str]; 7] = [
    &[
        "INSERT INTO t (id, n, c) VALUES (1#, #, 'a ') ON CONFLICT (id) DO UPDATE SET n = (t.twice + excluded.twice) % 50",
        "INSERT INTO t AS x (id, n, s) VALUES (#, #, 'x#') ON CONFLICT (id) DO UPDATE SET n = excluded.n, s = excluded.s WHERE x.n < #",
        "INSERT INTO t (id, at) VALUES (##, now()) ON CONFLICT DO NOTHING",
        "UPDATE t SET n = n % 40 + #, s = left(s, 5) || '#' WHERE id = #",
        "UPDATE t SET n = NULL, s = DEFAULT, at = now() WHERE 1# = id AND n > #",
        "UPDATE t SET c = s::char(2), at = NULL WHERE id = #::bigint AND c IS DISTINCT FROM 'x#'",
    ],
    &["DELETE FROM t WHERE id = ##", "DELETE FROM t WHERE id = # AND n < #", "DELETE FROM t WHERE id = 1# AND id = 1#"],
    &[
        "INSERT INTO u VALUES (##, 'k##', #) ON CONFLICT (a, b) DO UPDATE SET n = u.n + excluded.n",
        "INSERT INTO u SELECT #, 'k#', # WHERE # > 3 ON CONFLICT (a, b) DO UPDATE SET n = u.n * 3 % 100",
        "UPDATE u SET n = n + 1 WHERE b = 'k#' AND a = #",
    ],
    &["DELETE FROM u WHERE a = # AND b = 'k#'", "DELETE FROM u WHERE (a, b) = (##, 'k##')"],
    &["INSERT INTO t (id, n, c) VALUES (#####, #, 'b')", "INSERT INTO t (id, at) SELECT #####, now() WHERE # > 2"],
    &["INSERT INTO e VALUES (###)", "INSERT INTO e VALUES (#, 's#')", "INSERT INTO e DEFAULT VALUES"],
    // These end a run, or fail now and then.
    &[
        "UPDATE t SET n = 7# WHERE id = #",
        "UPDATE t SET n = 60 / (n - #) WHERE id = #",
        "UPDATE t SET s = s || '1234567' WHERE id = 1#",
        "UPDATE u SET n = nullif(n, #) WHERE a = # AND b = 'k#'",
        "UPDATE t SET n = (SELECT count(*) % 50 FROM u) WHERE id = #",
        "UPDATE t SET n = # WHERE id = #.5 OR id = 1#",
        "UPDATE t SET n = 1 WHERE id = 5000000000",
        "UPDATE u SET n = # WHERE a = #",
        "INSERT INTO t (id) VALUES (###)",
        "INSERT INTO u SELECT #, 'k#', 1 LIMIT 0 ON CONFLICT DO NOTHING",
    ],
];

#[test]
fn random_runs_of_writes_leave_postgresqls_rows() {
    beside_postgres(async {
        let (_directory, cluster) = cluster(|layout| Layout { workers: 2, gateways: 1, ..layout }).await;
        let (client, server) = (cluster.client(), freshet_fuzz::postgres::Server::start().unwrap());
        let mut postgres = server.connect().unwrap();
        postgres.query(TABLES).unwrap();
        client.sql(TABLES).await.unwrap();
        let mut random = SmallRng::seed_from_u64(std::env::var("ORM_SEED").map_or(1, |seed| seed.parse().unwrap()));
        for _ in 0..80 {
            let mut patterns = Vec::new();
            for _ in 0..random.random_range(1..4) {
                let list = STATEMENTS[..6].choose(&mut random).unwrap();
                for _ in 0..*[1, 3, 20, 150].choose(&mut random).unwrap() {
                    let list = if random.random_bool(0.02) { STATEMENTS[6] } else { list };
                    patterns.push(*list.choose(&mut random).unwrap());
                }
            }
            let digit = |it| if it == '#' { random.random_range('0'..='9') } else { it };
            let request: String = patterns.join(";\n").chars().map(digit).collect();
            let (found, wanted) = (client.sql(&request).await, postgres.query(&request));
            assert_eq!(found.is_ok(), wanted.is_ok(), "{request}: {:?}", found.err());
            let Ok(answer) = found else { continue };
            for all in ["SELECT id, n, s, c::text, twice, (at IS NULL)::int FROM t", "TABLE u", "TABLE e"] {
                let all = format!("{all} ORDER BY 1, 2");
                let rows = client.select(&all, answer.epoch).await.unwrap().rows;
                assert_eq!(texts(&rows), postgres.query(&all).unwrap(), "{request}");
            }
        }
    });
}
