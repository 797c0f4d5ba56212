//! SQL. A view that is accepted is also built and run, since a plan that no one meant must not crash a worker either.

use freshet_dataflow::local::Local;
use freshet_plan::{Catalog, Value};
use freshet_protocol::work::Operation;
use rand::prelude::*;

use super::damage::damaged;
use crate::{expressions, queries};

const MEMORY_BYTES: u64 = 8 << 20;

/// What the other fuzzers never write.
const STATEMENTS: &[&str] = &[
    "INSERT INTO t0 (c0, c1) VALUES (1, '2'), (3, NULL) ON CONFLICT (c0) DO NOTHING",
    "UPDATE t0 SET c1 = c1 WHERE c0 IN (SELECT c0 FROM t0)",
    "DELETE FROM t0 WHERE c0 > $1",
    "DROP TABLE IF EXISTS t0 CASCADE",
    "EXPLAIN SELECT t0.*, unnest(ARRAY[1, 2]) FROM t0 NATURAL JOIN t0 \"T\" WINDOW w AS (ORDER BY c0 GROUPS 1 PRECEDING)",
    "CREATE TABLE u (a INT NOT NULL DEFAULT 1, b VARCHAR(3), c TIMESTAMP(3), d DECIMAL(38, 38)) WITH (retention = '1 day')",
    "CREATE MATERIALIZED VIEW w (a) AS SELECT * FROM generate_series(1, 1000, 7) GROUP BY CUBE (1) FETCH FIRST 1 ROW WITH TIES",
    "CREATE SINK IF NOT EXISTS s FROM v0, public.v1 WITH (postgres_url = 'postgresql://u@h:1/d', snapshot = false)",
    "CREATE SINK s FROM v0 WITH (parquet_path = 's3://b/p', max_backlog = INTERVAL '1 day', commit_interval = '1.5 s')",
    "ALTER SINK IF EXISTS s SET (webhook_url = 'http://h/'); ALTER SINK s PAUSE; ALTER SINK s RESUME FROM NOW; DROP SINK s",
    "CREATE SCHEMA a; CREATE SCHEMA b; ALTER TABLE t0 SET SCHEMA a; ALTER SCHEMA a SWAP WITH b; DROP SCHEMA a CASCADE",
    "COMMENT ON COLUMN public.t0.c0 IS 'c'; GRANT SELECT ON ALL TABLES IN SCHEMA public TO r; REVOKE ALL ON t0 FROM r",
    "CREATE TABLE u (a INT DEFAULT 1 + 1 CHECK (a > 0), b INT GENERATED ALWAYS AS (a * 2) STORED, UNIQUE (a) NOT ENFORCED)",
    "CREATE TABLE m (k INT PRIMARY KEY, u TEXT); CREATE POLICY p ON t0 USING (1 IN (SELECT k FROM m WHERE u = user))",
    "CREATE SOURCE s WITH (postgres_url = 'postgresql://u@h/d'); CREATE TABLE u (a INT PRIMARY KEY) FROM s TABLE 'a.b'",
    "CREATE SOURCE s WITH (kafka_brokers = 'h'); CREATE TABLE u (a INT) FROM s TOPIC 't' INCLUDE KEY AS k, OFFSET AS o \
     WITH (kafka_start = '2030-01-01'); ALTER SOURCE s SET (kafka_brokers = 'i', schema_registry = NULL); DROP SOURCE s CASCADE",
    "IMPORT FOREIGN SCHEMA a LIMIT TO (b) FROM SERVER s INTO public; CREATE TABLE u (*, a INT) FROM s TABLE 'b'",
    "CREATE TABLE u (a INT PRIMARY KEY, e ENUM ('x', 'y')[]) WITH (postgres_url = 'postgresql://u@h/d', postgres_table = 'u'); \
     CREATE VIEW w AS SELECT max(e) FROM u; ALTER TABLE u ALTER e TYPE ENUM ('y', 'z', 'x')[]",
    "ALTER TABLE t0 ADD CONSTRAINT k CHECK (c0 IS NULL) NOT VALID, ALTER c1 SET DEFAULT NULL, DROP CONSTRAINT k",
    "SHOW CREATE TABLE public.t0",
    "SET search_path = public; BEGIN; SHOW timezone",
];

pub(super) fn statement(rng: &mut SmallRng) -> bool {
    let (tables, mut statements) = queries::statements(rng.random());
    statements.extend(STATEMENTS.iter().map(|sql| (*sql).to_owned()).chain([tables.clone()]));
    statements.extend((0..8).map(|_| expressions::query(rng)));
    let [sql, donor] = [(); 2].map(|()| statements.choose(rng).unwrap());
    let sql = if rng.random_bool(0.2) {
        String::from_utf8_lossy(&damaged(&**sql, rng)).into()
    } else {
        grafted(sql, donor, rng)
    };

    let mut local = Local::with_budget(1, 0, MEMORY_BYTES);
    local.alter(|catalog| define(catalog, &tables)).expect("the tables are valid");
    let Ok(statements) = freshet_sql::parse(&sql) else { return false };
    if !statements.iter().all(freshet_sql::Statement::is_ddl) {
        return statements.iter().all(|statement| freshet_sql::bind(local.catalog(), statement, &[]).is_ok());
    }
    for (id, table) in local.catalog().tables.clone() {
        let texts = ["1", "2027-01-01"];
        let value = |ty| texts.iter().find_map(|text| freshet_scalar::parse(text, ty).ok()).unwrap_or(Value::Null);
        local.write(id, Operation::Insert, &[table.columns.iter().map(|column| value(column.ty)).collect()]);
    }
    local.seal();
    let is_accepted = local.alter(|catalog| freshet_sql::define(catalog, &statements)).is_ok();
    local.settle();
    local.checkpoint();
    is_accepted
}

pub(super) fn define(catalog: &mut Catalog, sql: &str) -> freshet_sql::Result<bool> {
    freshet_sql::define(catalog, &freshet_sql::parse(sql)?)
}

/// Replaces a few of its words by some of the donor's, which keeps more of it valid than edits of bytes do.
fn grafted(sql: &str, donor: &str, rng: &mut SmallRng) -> String {
    let [mut words, donor] = [sql, donor].map(|sql| sql.split_inclusive([' ', '(', ')', ',']).collect::<Vec<_>>());
    let [to, from] = [&words, &donor].map(|words| {
        let start = rng.random_range(0..words.len());
        start..words.len().min(start + *[0, 1, 1, 1, 2, 3, 9].choose(rng).unwrap())
    });
    let times = if rng.random_bool(0.02) { rng.random_range(1..5000) } else { 1 };
    words.splice(to, donor[from].repeat(times));
    words.concat()
}
