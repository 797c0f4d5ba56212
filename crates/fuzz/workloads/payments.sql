-- Card payments, and the rules that look for fraud in them.

CREATE TABLE accounts (id BIGINT PRIMARY KEY, country TEXT, risk REAL, credit_limit NUMERIC(12,2));
CREATE TABLE merchants (id INT PRIMARY KEY, name TEXT, mcc INT, country TEXT);
CREATE TABLE rates (currency TEXT, valid_from TIMESTAMP, rate NUMERIC(12,6));
CREATE TABLE blocked (low BIGINT PRIMARY KEY, high BIGINT, reason TEXT);
CREATE TABLE payments (id BIGINT, account_id BIGINT, merchant_id INT, amount NUMERIC(12,2), currency TEXT, approved BOOLEAN, ip BIGINT, country TEXT, at TIMESTAMP,
  WATERMARK FOR at AS at - INTERVAL '1' MINUTE);
CREATE TABLE transfers (id BIGINT, source BIGINT, target BIGINT, amount NUMERIC(12,2), at TIMESTAMP);
CREATE TABLE disputes (payment_id BIGINT PRIMARY KEY, state TEXT, opened_at TIMESTAMP);

INSERT INTO accounts SELECT i, 'C' || skewed(25), uniform(1000) / 1000.0, 1000 * (1 + uniform(20)) FROM once(50000);
INSERT INTO merchants SELECT i, 'merchant ' || i, 5000 + skewed(40), 'C' || skewed(25) FROM once(1000);
INSERT INTO blocked SELECT i * 1000, i * 1000 + uniform(30), 'list ' || uniform(4) FROM once(2000);
INSERT INTO accounts SELECT 1 + uniform(50000), 'C' || skewed(25), uniform(1000) / 1000.0, 1000 * (1 + uniform(20)) FROM events(0.005);
INSERT INTO rates SELECT 'X' || i % 5, recently(), 0.5 + uniform(1000) / 1000.0 FROM events(0.005);
INSERT INTO payments SELECT i, 1 + skewed(50000), 1 + skewed(1000), (1 + skewed(100000)) / 100.0, 'X' || skewed(5), uniform(12) > 0, uniform(2000000), 'C' || skewed(25), recently() FROM events(0.8);
INSERT INTO transfers SELECT i, 1 + uniform(50000), 1 + uniform(50000), (1 + skewed(1000000)) / 100.0, recently() FROM events(0.18);
INSERT INTO disputes SELECT 1 + uniform(i * 80), (ARRAY['open', 'won', 'lost'])[1 + skewed(3)], recently() FROM events(0.01);

volume: SELECT date_trunc('minute', at) AS minute, currency, count(*), sum(amount), avg(approved::int) AS approval FROM payments GROUP BY 1, 2;
declines: SELECT m.name, count(*) FILTER (WHERE NOT approved)::float / count(*) AS rate FROM payments p JOIN merchants m ON m.id = p.merchant_id
  WHERE at > now() - INTERVAL '15 minutes' GROUP BY 1 HAVING count(*) >= 3;
velocity: SELECT account_id, count(*), sum(amount) FROM payments WHERE at > now() - INTERVAL '10 minutes' GROUP BY 1 HAVING count(*) > 3;
spans: SELECT merchant_id, count(*) FILTER (WHERE at > now() - INTERVAL '5 minutes') AS minutes, count(*) FILTER (WHERE at > now() - INTERVAL '1 hour') AS hour,
  sum(CASE WHEN at > now() - INTERVAL '1 day' THEN amount END) AS day FROM payments GROUP BY 1;
velocity_window: SELECT id, recent FROM (SELECT id, count(*) OVER (PARTITION BY account_id ORDER BY at RANGE INTERVAL '10 minutes' PRECEDING) AS recent FROM payments) p WHERE recent > 3;
velocity_subquery: SELECT id FROM payments p WHERE (SELECT count(*) FROM payments q WHERE q.account_id = p.account_id AND q.at BETWEEN p.at - INTERVAL '10 minutes' AND p.at) > 3;
balance_subquery: SELECT count(*) FROM payments p WHERE (SELECT sum(amount) FROM payments q WHERE q.account_id = p.account_id AND q.at <= p.at) > 5000;
travel: SELECT a.id AS first, b.id AS second FROM payments a JOIN payments b ON a.account_id = b.account_id AND b.at > a.at AND b.at < a.at + INTERVAL '10 seconds' WHERE a.country <> b.country;
travel_epoch: SELECT count(*) FROM payments a JOIN payments b ON a.account_id = b.account_id AND a.id < b.id WHERE abs(extract(epoch FROM b.at - a.at)) < 10 AND a.country <> b.country;
travel_lag: SELECT id FROM (SELECT id, country, at, lag(country) OVER w AS before, lag(at) OVER w AS then_at FROM payments WINDOW w AS (PARTITION BY account_id ORDER BY at, id)) p
  WHERE country <> before AND at - then_at < INTERVAL '1 minute';
duplicates: SELECT account_id, merchant_id, amount, count(*) FROM payments GROUP BY 1, 2, 3, date_trunc('minute', at) HAVING count(*) > 1;
first_at_merchant: SELECT count(*) FROM payments p WHERE amount > 500 AND NOT EXISTS (SELECT 1 FROM payments q WHERE q.account_id = p.account_id AND q.merchant_id = p.merchant_id AND q.at < p.at);
other_country: SELECT count(*) FROM payments p WHERE EXISTS (SELECT 1 FROM payments q WHERE q.merchant_id = p.merchant_id AND q.country <> p.country);
outliers: WITH stats AS (SELECT merchant_id, avg(amount) AS mean, stddev(amount) AS spread FROM payments GROUP BY 1)
  SELECT p.id, p.amount FROM payments p JOIN stats s USING (merchant_id) WHERE p.amount > s.mean + 2.2 * s.spread;
z_scores: SELECT id FROM (SELECT id, (amount - avg(amount) OVER w) / nullif(stddev(amount) OVER w, 0) AS z FROM payments WINDOW w AS (PARTITION BY merchant_id)) p WHERE z > 2.2;
against_habit: SELECT id FROM (SELECT id, amount, avg(amount) OVER (PARTITION BY account_id ORDER BY at, id ROWS BETWEEN 10 PRECEDING AND 1 PRECEDING) AS habit FROM payments) p WHERE amount > 10 * habit;
in_dollars: SELECT currency, sum(amount * (SELECT rate FROM rates r WHERE r.currency = p.currency AND r.valid_from <= p.at ORDER BY valid_from DESC, rate LIMIT 1)) FROM payments p GROUP BY 1;
in_dollars_max: SELECT p.currency, sum(p.amount * r.rate) FROM payments p JOIN rates r ON r.currency = p.currency
  AND r.valid_from = (SELECT max(valid_from) FROM rates s WHERE s.currency = p.currency AND s.valid_from <= p.at) GROUP BY 1;
at_latest_rate: SELECT p.merchant_id, sum(p.amount * r.rate) FROM payments p JOIN (SELECT DISTINCT ON (currency) * FROM rates ORDER BY currency, valid_from DESC, rate) r USING (currency) GROUP BY 1;
blocked_ips: SELECT reason, count(*) FROM payments p JOIN blocked b ON p.ip BETWEEN b.low AND b.high GROUP BY 1;
not_blocked: SELECT count(*) FROM payments p WHERE NOT EXISTS (SELECT 1 FROM blocked b WHERE p.ip >= b.low AND p.ip <= b.high);
over_limit: SELECT a.id, sum(p.amount) - a.credit_limit AS excess FROM accounts a JOIN payments p ON p.account_id = a.id AND p.approved GROUP BY a.id HAVING sum(p.amount) > a.credit_limit;
abroad: SELECT a.country, m.mcc, count(*) FROM payments p JOIN accounts a ON a.id = p.account_id JOIN merchants m ON m.id = p.merchant_id WHERE a.country <> m.country AND (a.risk > 0.9 OR p.amount > 900) GROUP BY 1, 2;
chargebacks: SELECT merchant_id, count(d.payment_id) * 100.0 / count(*) AS percent FROM payments p LEFT JOIN disputes d ON d.payment_id = p.id AND d.state <> 'won' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;
dispute_ages: SELECT state, round(avg(extract(epoch FROM now() - opened_at)) / 86400) AS days FROM disputes GROUP BY 1;
balances: SELECT account, sum(delta) FROM (SELECT source AS account, -amount AS delta FROM transfers UNION ALL SELECT target, amount FROM transfers) t GROUP BY 1 HAVING sum(delta) < -9000;
balances_or: SELECT a.id, sum(CASE WHEN t.target = a.id THEN amount ELSE -amount END) FROM accounts a JOIN transfers t ON a.id IN (t.source, t.target) GROUP BY 1;
balances_left: SELECT a.country, count(t.id) FROM accounts a LEFT JOIN transfers t ON a.id = t.source OR a.id = t.target GROUP BY 1;
involved: SELECT count(*) FROM accounts a WHERE EXISTS (SELECT 1 FROM transfers t WHERE t.source = a.id OR t.target = a.id);
either_risky: SELECT count(*) FROM transfers WHERE source IN (SELECT id FROM accounts WHERE risk > 0.95) OR target IN (SELECT id FROM accounts WHERE risk > 0.95);
rings: SELECT a.source, b.source AS second, c.source AS third FROM transfers a JOIN transfers b ON b.source = a.target JOIN transfers c ON c.source = b.target AND c.target = a.source WHERE a.amount > 100;
shared_ips: SELECT ip, count(DISTINCT account_id) FROM payments GROUP BY 1 HAVING count(DISTINCT account_id) > 2;
ledger: SELECT id, sum(amount) OVER (PARTITION BY merchant_id ORDER BY at, id) AS balance FROM payments WHERE approved;
top_percent: SELECT count(*), min(amount) FROM payments WHERE amount >= (SELECT percentile_cont(0.99) WITHIN GROUP (ORDER BY amount) FROM payments);
top_percent_rank: SELECT count(*) FROM (SELECT percent_rank() OVER (ORDER BY amount) AS place FROM payments) p WHERE place > 0.99;
last_hour_of_data: SELECT currency, count(*) FROM payments WHERE at > (SELECT max(at) FROM payments) - INTERVAL '10 minutes' GROUP BY 1;
histogram: SELECT width_bucket(amount, 0, 1000, 20) AS bucket, count(*), repeat('*', (count(*) * 50 / sum(count(*)) OVER ())::int) AS bar FROM payments GROUP BY 1;
quantiles: SELECT currency, percentile_cont(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY amount) FROM payments GROUP BY 1;
local_hours: SELECT extract(hour FROM at AT TIME ZONE 'UTC' AT TIME ZONE 'America/New_York') AS hour, to_char(at, 'Dy') AS day, count(*) FROM payments GROUP BY 1, 2;

merchant_{n}: SELECT count(*), sum(amount), max(amount) FROM payments WHERE merchant_id = {n} AND at > now() - INTERVAL '15 minutes';
rule_{n}: SELECT account_id, sum(amount) FROM payments WHERE at > now() - INTERVAL '10 minutes' GROUP BY 1 HAVING sum(amount) > 2000 + 10 * {n};
feed_{n}: SELECT p.id, p.amount, a.country FROM payments p JOIN accounts a ON a.id = p.account_id WHERE merchant_id = {n} ORDER BY at DESC, p.id LIMIT 20;
unusual_{n}: SELECT id FROM payments WHERE merchant_id = {n} AND amount > (SELECT 2.8 * avg(amount) FROM payments WHERE merchant_id = {n});
repeat_{n}: SELECT count(*) FROM payments a JOIN payments b ON a.account_id = b.account_id AND b.at > a.at AND b.at <= a.at + INTERVAL '10 seconds' WHERE a.merchant_id = {n};
