-- Sliding windows.
window: SELECT k, sum(x), count(DISTINCT visit), percentile_disc(0.5) WITHIN GROUP (ORDER BY x) FROM e WHERE ts > now() - INTERVAL '5 seconds' GROUP BY k
window: SELECT a, count(*) FROM e JOIN d USING (k) WHERE ts > now() - INTERVAL '5 seconds' GROUP BY a
window: SELECT k, count(*) FROM e WHERE ts > (SELECT max(ts) FROM e) - INTERVAL '5 seconds' GROUP BY k
window: SELECT a, sum(x) FROM e JOIN d USING (k) WHERE ts > (SELECT max(ts) - INTERVAL '3 seconds' FROM f) GROUP BY a
-- These windows outlast the test, so they are flat only if they keep panes.
window: SELECT k, count(*), sum(x), avg(x::float8), max(x) FROM e WHERE ts >= date_trunc('minute', now()) - INTERVAL '1 day' GROUP BY k
window: SELECT count(*) FROM e WHERE x > 5 AND ts > date_bin('5 seconds', now(), '2000-01-01') - INTERVAL '1 hour' AND ts <= date_bin('5 seconds', now(), '2000-01-01')
-- Fixed windows.
result: SELECT window_start, k, count(*) FROM TUMBLE(e, ts, INTERVAL '5 seconds') GROUP BY 1, 2
result: SELECT window_end, percentile_cont(0.5) WITHIN GROUP (ORDER BY id), mode() WITHIN GROUP (ORDER BY x) FROM TUMBLE(e, ts, INTERVAL '5 seconds') GROUP BY 1
result: SELECT window_start, count(DISTINCT id::text), sum(DISTINCT x), count(*) n FROM TUMBLE(e, ts, INTERVAL '5 seconds') GROUP BY 1
result: SELECT window_start, count(DISTINCT id::text) FROM HOP(e, ts, INTERVAL '2 seconds', INTERVAL '5 seconds') GROUP BY 1
result: SELECT window_end, max(n) FROM (SELECT window_end, visit, count(*) n FROM HOP(e, ts, INTERVAL '2 seconds', INTERVAL '6 seconds') GROUP BY 1, 2) w GROUP BY 1
result: SELECT window_start, id FROM (SELECT *, row_number() OVER (PARTITION BY window_start ORDER BY x DESC, id) r FROM TUMBLE(e, ts, INTERVAL '5 seconds')) w WHERE r <= 3
result: SELECT * FROM (SELECT window_start, visit, row_number() OVER (PARTITION BY window_start ORDER BY sum(x) DESC, visit) r FROM TUMBLE(e, ts, INTERVAL '5 seconds') GROUP BY 1, 2) w WHERE r <= 3
keys: SELECT tile, sum(x) FROM (SELECT x, ntile(4) OVER (PARTITION BY date_trunc('second', ts) ORDER BY x) tile FROM e) w GROUP BY 1
window: SELECT max(n) FROM (SELECT window_start, visit, count(*) n FROM TUMBLE(e, ts, INTERVAL '2 seconds') GROUP BY 1, 2) w WHERE window_start > now() - INTERVAL '6 seconds'
keys: SELECT k, count(*) FROM (SELECT k, x, avg(x) OVER (PARTITION BY window_start) mean FROM TUMBLE(e, ts, INTERVAL '2 seconds')) w WHERE x > mean GROUP BY k
-- Duplicates.
keys: SELECT k, count(*) FROM (SELECT DISTINCT id, ts, k FROM e) once GROUP BY k
keys: SELECT k, sum(x) FROM (SELECT DISTINCT ON (id, ts) * FROM e ORDER BY id, ts, x) once GROUP BY k
keys: SELECT k, count(DISTINCT ts) FROM (SELECT * FROM e UNION ALL SELECT * FROM f) both_tables GROUP BY k
-- Sessions, and other window functions.
result: SELECT visit, window_start, window_end, count(*) FROM SESSION(e, ts, INTERVAL '1 second', visit) GROUP BY 1, 2, 3
keys: SELECT n, count(*) FROM (SELECT count(DISTINCT x) n FROM SESSION(e, ts, INTERVAL '2 seconds', visit) GROUP BY visit, window_end) s GROUP BY n
result: SELECT k, window_start, count(*) FROM SESSION(e, ts, INTERVAL '0.5 seconds', k) GROUP BY 1, 2
keys: SELECT k, sum(step) FROM (SELECT k, abs(x - lag(x) OVER (PARTITION BY k ORDER BY ts, id)) step FROM e) w GROUP BY k
keys: SELECT DISTINCT ON (k) k, ts, x FROM e ORDER BY k, ts DESC, x
-- Joins.
keys: SELECT e.k, count(*) FROM e JOIN f ON e.visit = f.visit AND f.ts BETWEEN e.ts AND e.ts + INTERVAL '2 seconds' GROUP BY 1
keys: SELECT k, count(*) FROM e WHERE NOT EXISTS (SELECT FROM f WHERE e.visit = f.visit AND f.ts BETWEEN e.ts AND e.ts + INTERVAL '1 second') GROUP BY 1
result: SELECT date_trunc('second', f.ts), count(DISTINCT e.id::text) FROM e JOIN f ON e.id = f.id AND f.ts > e.ts - INTERVAL '1 second' AND f.ts < e.ts + INTERVAL '1 second' GROUP BY 1
watermark: SELECT count(*) FROM TUMBLE(e, ts, INTERVAL '2 seconds') a JOIN TUMBLE(f, ts, INTERVAL '2 seconds') b USING (window_start, visit)
-- As-of joins, and what else the clauses for event time make flat.
keys: SELECT e.k, sum(e.x * f.x) FROM e ASOF JOIN f ON e.k = f.k AND e.ts >= f.ts GROUP BY 1
keys: SELECT e.k, sum(f.x) FROM e ASOF LEFT JOIN f ON e.k = f.k AND e.ts < f.ts GROUP BY 1
keys: SELECT k, sum((SELECT x FROM f WHERE f.k = e.k AND f.ts < e.ts ORDER BY ts DESC, id LIMIT 1)) FROM e GROUP BY 1
keys: SELECT a, sum(x) FROM e JOIN versioned FOR SYSTEM_TIME AS OF e.ts USING (k) GROUP BY a
keys: SELECT a, sum(x) FROM e JOIN versioned FOR SYSTEM_TIME AS OF e.ts AS v ON ST_DWithin(ST_Point(v.k, a), ST_Point(e.k, x / 400.0), 1) GROUP BY a
keys: SELECT a, count(*) FROM e LEFT JOIN versioned FOR SYSTEM_TIME AS OF e.ts AS v ON ST_Covers(ST_MakeEnvelope(v.k, 0, v.k + a, 500), ST_Point(e.k, x)) GROUP BY a
result: SELECT date_trunc('second', ts), a, count(DISTINCT id::text) FROM e JOIN versioned FOR SYSTEM_TIME AS OF e.ts USING (k) GROUP BY 1, 2
keys: SELECT k, count(*) FROM expiring WHERE ts > now() - INTERVAL '3 seconds' GROUP BY k
-- These do grow, and must be said to.
nothing: SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY id) FROM e
nothing: SELECT count(*) FROM e JOIN f USING (id)
nothing: SELECT count(*) FROM f WHERE ts > (SELECT max(ts) FROM e WHERE x < 30) - INTERVAL '1 second'
