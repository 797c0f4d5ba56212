-- A service with the same dashboard for each of its tenants: every query is a family.

CREATE TABLE users (id INT PRIMARY KEY, tenant INT, name TEXT, plan TEXT);
CREATE TABLE tickets (id INT PRIMARY KEY, tenant INT, user_id INT, state TEXT, opened_at TIMESTAMP);
CREATE TABLE requests (id BIGINT, tenant INT, user_id INT, path TEXT, status INT, millis INT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1' MINUTE);
CREATE TABLE errors (request_id BIGINT, tenant INT, code INT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1' MINUTE);

INSERT INTO users SELECT i, 1 + i % 250, 'user ' || i, 'P' || skewed(4) FROM once(20000);
INSERT INTO users SELECT 1 + uniform(20000), 1 + uniform(250), 'again ' || i, 'P' || skewed(4) FROM events(0.005);
INSERT INTO tickets SELECT 1 + uniform(i), 1 + skewed(250), 1 + uniform(20000), (ARRAY['open', 'waiting', 'closed'])[1 + uniform(3)], recently() FROM events(0.045);
INSERT INTO requests SELECT i, 1 + skewed(250), 1 + skewed(20000), '/p/' || skewed(100), 200 + 100 * skewed(4), skewed(3000), recently() FROM events(0.9);
INSERT INTO errors SELECT i * 18 - uniform(18), 1 + skewed(250), uniform(200), recently() FROM events(0.05);

traffic_{n}: SELECT date_trunc('minute', at) AS minute, count(*), count(*) FILTER (WHERE status >= 500) AS failed, avg(millis) FROM requests WHERE tenant = {n} GROUP BY 1;
latency_{n}: SELECT path, percentile_cont(0.95) WITHIN GROUP (ORDER BY millis) FROM requests WHERE tenant = {n} GROUP BY 1;
visitors_{n}: SELECT count(DISTINCT user_id) FROM requests WHERE tenant IN ({n}, {n} + 1);
plans_{n}: SELECT u.plan, count(*) FROM requests r JOIN users u ON u.id = r.user_id WHERE r.tenant = {n} GROUP BY 1;
heaviest_{n}: SELECT u.name, t.calls FROM (SELECT user_id, count(*) AS calls FROM requests WHERE tenant = {n} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10) t JOIN users u ON u.id = t.user_id;
usage_{n}: WITH totals AS (SELECT user_id, sum(millis) AS busy FROM requests WHERE tenant = {n} GROUP BY 1) SELECT u.plan, max(busy) FROM totals t LEFT JOIN users u ON u.id = t.user_id GROUP BY 1;
last_seen_{n}: SELECT u.name, r.path FROM (SELECT DISTINCT ON (user_id) * FROM requests WHERE tenant = {n} ORDER BY user_id, at DESC, id) r JOIN users u ON u.id = r.user_id;
members_{n}: SELECT u.id, count(r.id) FROM users u LEFT JOIN requests r ON r.user_id = u.id WHERE u.tenant = {n} GROUP BY 1;
members_filtered_{n}: SELECT u.id, count(r.id) FROM users u LEFT JOIN requests r ON r.user_id = u.id AND r.tenant = u.tenant AND r.status >= 400 WHERE u.tenant = {n} GROUP BY 1;
member_totals_{n}: SELECT u.id, (SELECT count(*) FROM requests r WHERE r.user_id = u.id) FROM users u WHERE tenant = {n};
idle_{n}: SELECT id FROM users u WHERE tenant = {n} AND NOT EXISTS (SELECT 1 FROM requests r WHERE r.user_id = u.id AND r.tenant = {n});
callers_{n}: SELECT plan, count(*) FROM users WHERE id IN (SELECT user_id FROM requests WHERE tenant = {n}) GROUP BY 1;
of_members_{n}: SELECT status, count(*) FROM requests WHERE user_id IN (SELECT id FROM users WHERE tenant = {n}) GROUP BY 1;
of_complainers_{n}: SELECT status, count(*) FROM requests WHERE user_id IN (SELECT user_id FROM tickets WHERE tenant = {n} AND state = 'open') GROUP BY 1;
of_heaviest_{n}: SELECT r.path, count(*) FROM requests r JOIN (SELECT user_id FROM tickets WHERE tenant = {n} GROUP BY 1 HAVING count(*) > 1) t USING (user_id) GROUP BY 1;
by_code_{n}: SELECT r.path, count(*) FROM requests r JOIN errors e ON e.request_id = r.id AND e.at BETWEEN r.at - INTERVAL '1 minute' AND r.at + INTERVAL '1 minute' WHERE e.code = {n} GROUP BY 1;
error_rate_{n}: SELECT r.tenant, r.calls, e.errors FROM (SELECT tenant, count(*) AS calls FROM requests GROUP BY 1) r JOIN (SELECT tenant, count(*) AS errors FROM errors GROUP BY 1) e USING (tenant) WHERE r.tenant = {n};
slower_{n}: SELECT r.id FROM requests r JOIN (SELECT tenant, path, avg(millis) AS mean FROM requests GROUP BY 1, 2) m USING (tenant, path) WHERE r.tenant = {n} AND r.millis > 4 * m.mean;
against_all_{n}: SELECT path, avg(millis) / (SELECT avg(millis) FROM requests) FROM requests WHERE tenant = {n} GROUP BY 1;
above_{n}: SELECT user_id, count(*) FROM requests GROUP BY 1 HAVING count(*) > 50 + {n};
outliers_{n}: SELECT count(*) FROM requests WHERE millis > (SELECT avg(millis) FROM requests) * 2.8 + {n};
top_{n}: SELECT user_id, sum(millis) FROM requests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {n};
places_{n}: SELECT * FROM (SELECT tenant, path, rank() OVER (PARTITION BY tenant ORDER BY count(*) DESC) AS place FROM requests GROUP BY 1, 2) p WHERE tenant = {n} AND place <= 5;
slowest_{n}: SELECT id, millis FROM requests WHERE millis < 3000 - {n} ORDER BY millis DESC, id LIMIT 10;
gaps_{n}: SELECT count(*) FROM (SELECT at - lag(at) OVER (PARTITION BY user_id ORDER BY at) AS gap FROM requests) g WHERE gap > INTERVAL '1 second' * {n};
gaps_of_{n}: SELECT count(*) FROM (SELECT tenant, at - lag(at) OVER (PARTITION BY user_id ORDER BY at, id) AS gap FROM requests) g WHERE tenant = {n} AND gap > INTERVAL '1 minute';
queue_{n}: SELECT t.id, u.name FROM tickets t LEFT JOIN users u ON u.id = t.user_id WHERE t.tenant = {n} AND state <> 'closed' ORDER BY opened_at, t.id LIMIT 20;
activity_{n}: SELECT kind, count(*) FROM (SELECT 'request' AS kind, tenant FROM requests UNION ALL SELECT 'error', tenant FROM errors) a WHERE tenant = {n} GROUP BY 1;
latest_minutes_{n}: SELECT path, count(*) FROM requests WHERE tenant = {n} AND at > (SELECT max(at) FROM requests) - INTERVAL '5 minutes' GROUP BY 1;
rolled_{n}: SELECT path, status, count(*) FROM requests WHERE tenant = {n} GROUP BY ROLLUP (path, status);
paths_{n}: SELECT count(*) FROM requests WHERE path LIKE '/p/{n}%' OR path ~ '^/q/{n}$';
prices_{n}: SELECT tenant, sum(millis * {n}) FROM requests GROUP BY 1;
complained_{n}: SELECT r.path, count(*) FROM requests r JOIN tickets t ON t.user_id = r.user_id WHERE r.tenant = {n} AND t.tenant = {n} GROUP BY 1;
