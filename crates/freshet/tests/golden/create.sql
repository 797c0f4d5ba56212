-- The tables and views of a new golden store. Between them they use every operator that keeps state.
-- Statements are sent one paragraph at a time.

CREATE TABLE regions (id INT PRIMARY KEY, name TEXT) WITH (on_conflict = 'replace');
CREATE TABLE ports (id INT PRIMARY KEY, region INT, name TEXT, depth NUMERIC(6, 2), tags TEXT[], details JSONB) WITH (on_conflict = 'replace');
CREATE TABLE ships (id BIGINT PRIMARY KEY, flag TEXT, length DOUBLE PRECISION, built DATE, idle BOOLEAN) WITH (on_conflict = 'replace');
CREATE TABLE calls (id BIGINT PRIMARY KEY, ship BIGINT, port INT, fee NUMERIC(10, 2), stay INTERVAL) WITH (on_conflict = 'replace');
CREATE TABLE moves (ship BIGINT, port INT, tons INT, cargo TEXT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '1 hour')
    WITH (retention = '300000 days');
CREATE TABLE scans (yard INT, container INT);
CREATE TABLE alerts (yard INT, remainder INT);

CREATE MATERIALIZED VIEW by_region AS
    SELECT r.name, count(*), sum(tons), avg(tons) FROM moves JOIN ports p ON p.id = port JOIN regions r ON r.id = region GROUP BY 1;
CREATE MATERIALIZED VIEW by_port AS
    SELECT p.name, min(tons), max(at), count(DISTINCT cargo) FROM moves JOIN ports p ON p.id = port GROUP BY 1;
CREATE MATERIALIZED VIEW by_flag AS
    SELECT flag, count(*) FILTER (WHERE NOT idle), max(tons) FROM moves LEFT JOIN ships s ON s.id = ship GROUP BY 1;
CREATE MATERIALIZED VIEW deep_cargo AS
    SELECT cargo, flag, sum(tons) FROM moves JOIN ports p ON p.id = port JOIN ships s ON s.id = ship WHERE depth > 12 GROUP BY 1, 2;
CREATE MATERIALIZED VIEW busiest AS
    SELECT p.name, sum(tons) FROM moves JOIN ports p ON p.id = port GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3;
CREATE MATERIALIZED VIEW last_hours AS
    SELECT cargo, count(*), max(tons) FROM moves WHERE at > (SELECT max(at) FROM moves) - INTERVAL '3 hours' GROUP BY 1;
CREATE MATERIALIZED VIEW this_millennium AS
    SELECT cargo, count(*) FROM moves WHERE at > now() - INTERVAL '365000 days' GROUP BY 1;
CREATE MATERIALIZED VIEW hourly AS SELECT date_trunc('hour', at) AS hour, count(*), count(DISTINCT ship) AS ships FROM moves GROUP BY 1;
CREATE MATERIALIZED VIEW latest AS SELECT DISTINCT ON (ship) ship, port, at FROM moves ORDER BY ship, at DESC, port;
CREATE MATERIALIZED VIEW heaviest AS SELECT ship, tons, at FROM moves ORDER BY tons DESC, at, ship LIMIT 5;
CREATE MATERIALIZED VIEW fees AS
    SELECT port, sum(fee), avg(fee), min(fee), max(stay), round(var_samp(fee), 4) AS spread, bool_or(fee > 80),
        percentile_disc(0.5) WITHIN GROUP (ORDER BY fee) AS median, mode() WITHIN GROUP (ORDER BY ship) AS regular,
        string_agg(id::text, ',' ORDER BY id), array_agg(ship ORDER BY id)
    FROM calls GROUP BY 1;
CREATE MATERIALIZED VIEW lengths AS SELECT flag, sum(length), min(built), count(DISTINCT idle) FROM ships GROUP BY ROLLUP (flag);
CREATE MATERIALIZED VIEW dearest AS
    SELECT * FROM (SELECT port, id, row_number() OVER (PARTITION BY port ORDER BY fee DESC, id) AS place FROM calls) c WHERE place <= 2;
CREATE MATERIALIZED VIEW running AS
    SELECT id, rank() OVER (ORDER BY fee), lag(fee) OVER voyage, sum(fee) OVER voyage FROM calls
    WINDOW voyage AS (PARTITION BY ship ORDER BY id);
CREATE MATERIALIZED VIEW met AS SELECT a.id, b.id AS other FROM calls a JOIN calls b ON a.port = b.port AND a.fee + 60 < b.fee;
CREATE MATERIALIZED VIEW either AS SELECT c.id, s.flag FROM calls c FULL JOIN ships s ON s.id = c.ship;
CREATE MATERIALIZED VIEW unvisited AS SELECT name FROM ports p WHERE NOT EXISTS (SELECT 1 FROM calls WHERE port = p.id AND fee > 70);
CREATE MATERIALIZED VIEW above_average AS SELECT id FROM calls WHERE fee > (SELECT avg(fee) FROM calls);
CREATE MATERIALIZED VIEW tagged AS SELECT tag, details ->> 'cranes' AS cranes FROM ports, unnest(tags) tag;
CREATE MATERIALIZED VIEW names AS SELECT name FROM ports UNION SELECT name FROM regions EXCEPT SELECT name FROM busiest;
CREATE MATERIALIZED VIEW quartiles AS SELECT id, ntile(4) OVER (ORDER BY fee, id) FROM calls;
CREATE MATERIALIZED VIEW belated AS SELECT cargo, count(*) FROM moves_late GROUP BY 1;
-- Rankings of many groups are pruned, and these two share their groups.
CREATE MATERIALIZED VIEW most_scanned AS SELECT container, count(*) FROM scans GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2;
CREATE MATERIALIZED VIEW least_scanned AS SELECT container, count(*) FROM scans WHERE yard > 0 GROUP BY 1 ORDER BY 2, 1 LIMIT 2;
-- All scans are of one yard, so that key becomes hot.
CREATE MATERIALIZED VIEW flagged AS SELECT container, remainder FROM scans JOIN alerts USING (yard) WHERE container % 211 = remainder;
CREATE INDEX ON calls (port);

INSERT INTO regions SELECT n, 'region ' || n FROM generate_series(0, 2) n;
INSERT INTO ports SELECT n, n % 3, 'port ' || n, 9.5 + n, ARRAY['tag ' || n % 2, 'all'], ('{"cranes": ' || n || '}')::jsonb
    FROM generate_series(0, 7) n;
INSERT INTO ships SELECT n, nullif('flag ' || n % 4, 'flag 3'), 100.25 + n, DATE '2001-02-03' + n * 100, n % 5 = 0 FROM generate_series(0, 11) n;
INSERT INTO calls SELECT n, n * 7 % 14, n % 9, n * 3719 % 10000 / 100.0, n * INTERVAL '50 minutes' FROM generate_series(1, 30) n;
INSERT INTO moves SELECT n * 5 % 14, n % 9, n * 37 % 101, 'cargo ' || n % 3, TIMESTAMPTZ '2026-01-01Z' + n * INTERVAL '7 minutes'
    FROM generate_series(1, 60) n;
-- Many facts of one key in one batch.
INSERT INTO moves SELECT 4, 3, n % 50, 'cargo 1', TIMESTAMPTZ '2026-01-01 07:00Z' FROM generate_series(1, 300) n;
