-- Sensors on machines: their newest values, rates, gaps and alarms.

CREATE TABLE sites (id INT PRIMARY KEY, name TEXT, zone TEXT, lat DOUBLE PRECISION, lon DOUBLE PRECISION);
CREATE TABLE devices (id INT PRIMARY KEY, site_id INT, model TEXT, active BOOLEAN);
CREATE TABLE limits (model TEXT, metric TEXT, low DOUBLE PRECISION, high DOUBLE PRECISION, PRIMARY KEY (model, metric));
CREATE TABLE repairs (id INT PRIMARY KEY, device_id INT, starts TIMESTAMPTZ, ends TIMESTAMPTZ);
CREATE TABLE readings (id BIGINT, device_id INT, metric TEXT, value DOUBLE PRECISION, status SMALLINT, at TIMESTAMPTZ);

INSERT INTO sites SELECT i, 'site ' || i, (ARRAY['Europe/Berlin', 'Asia/Tokyo', 'UTC'])[1 + uniform(3)], uniform(9000) / 100.0, uniform(18000) / 100.0 FROM once(200);
INSERT INTO devices SELECT i, 1 + skewed(200), 'M' || skewed(8), uniform(10) > 0 FROM once(2000);
INSERT INTO limits SELECT 'M' || i % 8, (ARRAY['temp', 'load', 'volts'])[1 + i % 3], uniform(3), 97 + uniform(3) FROM once(24);
INSERT INTO devices SELECT 1 + uniform(2000), 1 + skewed(200), 'M' || skewed(8), uniform(10) > 0 FROM events(0.0005);
INSERT INTO repairs SELECT i, 1 + uniform(2000), recently() - INTERVAL '1 minute', recently() + INTERVAL '5 minutes' FROM events(0.003);
INSERT INTO readings SELECT i, 1 + uniform(2000), (ARRAY['temp', 'load', 'volts'])[1 + skewed(3)], uniform(1000000) / 1e4, skewed(4), recently() FROM events(1);

newest: SELECT DISTINCT ON (device_id, metric) device_id, metric, value FROM readings ORDER BY device_id, metric, at DESC, id;
newest_joined: SELECT r.device_id, r.value FROM readings r JOIN (SELECT device_id, max(at) AS at FROM readings GROUP BY 1) m USING (device_id, at);
newest_with_count: SELECT r.device_id, r.value, m.seen FROM readings r JOIN (SELECT device_id, max(at) AS at, count(*) AS seen FROM readings GROUP BY 1) m USING (device_id, at);
newest_lateral: SELECT d.id, r.value FROM devices d LEFT JOIN LATERAL (SELECT value FROM readings WHERE device_id = d.id AND metric = 'temp' ORDER BY at DESC, id LIMIT 1) r ON true;
newest_not_exists: SELECT device_id, value FROM readings r WHERE NOT EXISTS (SELECT 1 FROM readings s WHERE s.device_id = r.device_id AND s.at > r.at);
newest_named: SELECT DISTINCT ON (d.id) d.id, s.name, r.value FROM readings r JOIN devices d ON d.id = r.device_id JOIN sites s ON s.id = d.site_id ORDER BY d.id, r.at DESC, r.id;
candles: SELECT metric, date_bin('5 minutes', at, TIMESTAMPTZ '2000-01-01') AS bucket, (array_agg(value ORDER BY at, id))[1] AS open, max(value), min(value), (array_agg(value ORDER BY at DESC, id))[1] AS close FROM readings GROUP BY 1, 2;
buckets: SELECT to_timestamp(floor(extract(epoch FROM at) / 300) * 300) AS time, metric, avg(value), stddev(value) FROM readings WHERE at BETWEEN now() - INTERVAL '6 hours' AND now() GROUP BY 1, 2;
tails: SELECT metric, percentile_cont(0.5) WITHIN GROUP (ORDER BY value) AS p50, percentile_cont(0.95) WITHIN GROUP (ORDER BY value) AS p95, percentile_cont(0.99) WITHIN GROUP (ORDER BY value) AS p99 FROM readings GROUP BY 1;
recent_tails: SELECT device_id, percentile_disc(0.9) WITHIN GROUP (ORDER BY value) FROM readings WHERE at > now() - INTERVAL '15 minutes' GROUP BY 1;
usual_status: SELECT metric, mode() WITHIN GROUP (ORDER BY status), bit_or(status), bool_and(value < 99.9) FROM readings GROUP BY 1;
usual_value: SELECT mode() WITHIN GROUP (ORDER BY value) FROM readings;
silent: SELECT d.id FROM devices d LEFT JOIN readings r ON r.device_id = d.id AND r.at > now() - INTERVAL '1 minute' WHERE d.active AND r.id IS NULL;
recent_counts: SELECT d.id, count(r.id), avg(r.value) FROM devices d LEFT JOIN readings r ON r.device_id = d.id AND r.at > now() - INTERVAL '20 minutes' GROUP BY 1;
recent_subquery: SELECT d.id, (SELECT max(value) FROM readings r WHERE r.device_id = d.id AND r.at > now() - INTERVAL '20 minutes') FROM devices d;
recent_seconds: SELECT metric, count(*) FROM readings WHERE extract(epoch FROM now() - at) < 1200 GROUP BY 1;
recent_age: SELECT metric, count(*) FROM readings WHERE age(now(), at) < INTERVAL '20 minutes' GROUP BY 1;
recent_cte: WITH bounds AS (SELECT now() - INTERVAL '20 minutes' AS since, now() AS until) SELECT metric, count(*) FROM readings, bounds WHERE at >= since AND at < until GROUP BY 1;
periods: SELECT p.name, count(*) FROM readings r JOIN (VALUES ('short', INTERVAL '5 minutes'), ('long', INTERVAL '1 day')) p (name, span) ON r.at > now() - p.span GROUP BY 1;
health: SELECT d.id, CASE WHEN max(r.at) > now() - INTERVAL '2 minutes' THEN 'up' ELSE 'down' END FROM devices d LEFT JOIN readings r ON r.device_id = d.id GROUP BY 1;
alarms: SELECT s.name, r.metric, count(*) FROM readings r JOIN devices d ON d.id = r.device_id JOIN sites s ON s.id = d.site_id JOIN limits l ON (l.model, l.metric) = (d.model, r.metric)
  WHERE r.value NOT BETWEEN l.low AND l.high AND NOT EXISTS (SELECT 1 FROM repairs x WHERE x.device_id = d.id AND r.at BETWEEN x.starts AND x.ends) GROUP BY 1, 2;
in_repair: SELECT count(*) FROM repairs WHERE now() BETWEEN starts AND ends;
jumps: SELECT id FROM (SELECT id, value - lag(value) OVER (PARTITION BY device_id, metric ORDER BY at, id) AS jump FROM readings) r WHERE abs(jump) > 95;
smooth: SELECT id, mean FROM (SELECT id, avg(value) OVER (PARTITION BY device_id ORDER BY at, id ROWS 99 PRECEDING) AS mean FROM readings) r WHERE mean > 90;
smooth_all: SELECT count(*) FROM (SELECT avg(value) OVER (PARTITION BY metric ORDER BY at RANGE INTERVAL '10 minutes' PRECEDING) AS mean FROM readings) r WHERE mean > 55;
last_points: SELECT id, avg(value) OVER (ORDER BY at, id ROWS 9 PRECEDING) FROM readings ORDER BY at DESC, id DESC LIMIT 100;
mean_of_last: SELECT device_id, avg(value) FROM (SELECT *, row_number() OVER (PARTITION BY device_id ORDER BY at DESC, id) AS back FROM readings) r WHERE back <= 10 GROUP BY 1;
last_two: SELECT device_id, max(value) FILTER (WHERE back = 1) - max(value) FILTER (WHERE back = 2) AS change FROM (SELECT *, row_number() OVER (PARTITION BY device_id ORDER BY at DESC, id) AS back FROM readings) r GROUP BY 1;
last_with_before: SELECT device_id, value, before FROM (SELECT *, row_number() OVER (PARTITION BY device_id ORDER BY at DESC, id DESC) AS back, lag(value) OVER (PARTITION BY device_id ORDER BY at, id) AS before FROM readings) r WHERE back = 1;
uptime: SELECT device_id, sum(extract(epoch FROM next - at)) FILTER (WHERE status = 0) FROM (SELECT *, lead(at) OVER (PARTITION BY device_id ORDER BY at, id) AS next FROM readings) r GROUP BY 1;
open_ended: SELECT status, date_trunc('day', justify_hours(sum(coalesce(next, now()) - at))) FROM (SELECT *, lead(at) OVER (PARTITION BY device_id ORDER BY at, id) AS next FROM readings) r GROUP BY 1;
previous_max: SELECT count(*) FROM readings r WHERE r.at - (SELECT max(at) FROM readings p WHERE p.device_id = r.device_id AND p.at < r.at) > INTERVAL '1 minute';
trend: SELECT device_id, regr_slope(value, id), corr(value, id) FROM readings GROUP BY 1 HAVING count(*) > 2;
pivot: SELECT device_id, max(CASE metric WHEN 'temp' THEN value END) AS temp, avg(CASE metric WHEN 'load' THEN value END) AS load FROM readings GROUP BY 1;
local_days: SELECT s.id, (r.at AT TIME ZONE s.zone)::date AS day, count(*) FROM readings r JOIN devices d ON d.id = r.device_id JOIN sites s ON s.id = d.site_id GROUP BY 1, 2;
normalized: SELECT width_bucket(value / (SELECT max(value) FROM readings), 0, 1, 10) AS tenth, count(*) FROM readings GROUP BY 1;
unpivoted: SELECT field, max(x) FROM readings, LATERAL (VALUES ('value', value), ('status', status)) v (field, x) GROUP BY 1;
neighbours: SELECT a.id, count(*) FROM sites a JOIN sites b ON a.id <> b.id AND sqrt(power(a.lat - b.lat, 2) + power(a.lon - b.lon, 2)) < 10 GROUP BY 1;

device_{n}: SELECT at, value, value - lag(value) OVER (ORDER BY at, id) AS change FROM readings WHERE device_id = {n} AND metric = 'temp' AND at > now() - INTERVAL '1 day';
site_{n}: SELECT DISTINCT ON (r.device_id) r.device_id, r.value FROM readings r JOIN devices d ON d.id = r.device_id WHERE d.site_id = {n} ORDER BY r.device_id, r.at DESC, r.id;
hot_{n}: SELECT device_id, value FROM (SELECT DISTINCT ON (device_id) device_id, value FROM readings ORDER BY device_id, at DESC, id) r WHERE value > 90 + {n} / 20.0;
over_{n}: SELECT device_id, count(*) FROM readings WHERE value > 50 + {n} / 4.0 AND at > now() - INTERVAL '10 minutes' GROUP BY 1 HAVING count(*) > 5;
share_{n}: SELECT avg(CASE WHEN value > {n} / 2.0 THEN 1 ELSE 0 END) FROM readings;
