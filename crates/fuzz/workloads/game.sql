-- A game: leaderboards, sessions, funnels and the advertisements that bring its players.

CREATE TABLE players (id INT PRIMARY KEY, name TEXT, region TEXT, guild_id INT, rating INT);
CREATE TABLE friends (a INT, b INT, PRIMARY KEY (a, b));
CREATE TABLE scores (id BIGINT, player_id INT, level INT, score INT, won BOOLEAN, at TIMESTAMP);
CREATE TABLE actions (id BIGINT, player_id INT, kind TEXT, url TEXT, props TEXT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1' MINUTE);
CREATE TABLE impressions (id BIGINT, campaign_id INT, player_id INT, cost DOUBLE PRECISION, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1' MINUTE);
CREATE TABLE clicks (impression_id BIGINT, campaign_id INT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1' MINUTE);

INSERT INTO players SELECT i, 'player ' || i, 'R' || skewed(6), nullif(uniform(500), 0), 800 + uniform(800) + uniform(800) FROM events(0.1);
INSERT INTO players SELECT 1 + uniform(i), 'again ' || i, 'R' || skewed(6), nullif(uniform(500), 0), 800 + uniform(800) + uniform(800) FROM events(0.05);
INSERT INTO friends SELECT 1 + uniform(2 * i), 1 + uniform(2 * i) FROM events(0.05);
INSERT INTO scores SELECT i, 1 + uniform(i / 3 + 1), 1 + skewed(50), uniform(100000), uniform(2) = 0, recently() FROM events(0.25);
INSERT INTO actions SELECT i, 1 + uniform(i / 3 + 1), (ARRAY['open', 'view', 'cart', 'buy'])[1 + skewed(4)], 'https://g' || uniform(3) || '.example/p/' || skewed(300) || '?utm=' || uniform(9),
  '{"os": "os' || uniform(3) || '", "build": ' || uniform(20) || ', "tags": ["a", "t' || uniform(4) || '"]}', recently() FROM events(0.3);
INSERT INTO impressions SELECT i, 1 + skewed(300), 1 + uniform(i / 2 + 1), uniform(1000) / 1e5, recently() FROM events(0.2);
INSERT INTO clicks SELECT i * 4 - uniform(4), 1 + skewed(300), recently() FROM events(0.05);

leaders: SELECT rank() OVER (ORDER BY sum(score) DESC) AS place, player_id, sum(score) AS points FROM scores GROUP BY player_id ORDER BY points DESC, player_id LIMIT 100;
leaders_by_place: SELECT row_number() OVER (ORDER BY rating DESC, id) AS place, name FROM players ORDER BY place LIMIT 100;
leaders_named: SELECT r.place, p.name FROM (SELECT player_id, rank() OVER (ORDER BY max(score) DESC) AS place FROM scores GROUP BY 1) r JOIN players p ON p.id = r.player_id WHERE r.place <= 10;
leaders_with_gap: SELECT * FROM (SELECT id, rating, row_number() OVER w AS place, lag(rating) OVER w - rating AS gap FROM players WINDOW w AS (ORDER BY rating DESC, id)) p WHERE place <= 10;
two_ranks: SELECT * FROM (SELECT id, rank() OVER (ORDER BY rating DESC) AS world, rank() OVER (PARTITION BY region ORDER BY rating DESC) AS home FROM players) p WHERE world <= 20;
second_page: SELECT * FROM (SELECT id, row_number() OVER (ORDER BY rating DESC, id) AS place FROM players) p WHERE place BETWEEN 11 AND 20;
podium: SELECT * FROM (SELECT level, player_id, row_number() OVER (PARTITION BY level ORDER BY score DESC, id) AS place FROM scores) s WHERE place IN (1, 2, 3);
podium_with_count: SELECT * FROM (SELECT level, player_id, row_number() OVER (PARTITION BY level ORDER BY score DESC, id) AS place, count(*) OVER (PARTITION BY level) AS tries FROM scores) s WHERE place <= 3;
podium_counted: SELECT level, score FROM scores s WHERE (SELECT count(*) FROM scores t WHERE t.level = s.level AND t.score > s.score) < 3;
records: SELECT level, player_id FROM (SELECT *, max(score) OVER (PARTITION BY level) AS best FROM scores) s WHERE score = best;
records_left: SELECT s.level, s.player_id FROM scores s LEFT JOIN scores t ON t.level = s.level AND t.score > s.score WHERE t.id IS NULL;
records_in: SELECT level, player_id FROM scores WHERE (level, score) IN (SELECT level, max(score) FROM scores GROUP BY 1);
records_all: SELECT id FROM players WHERE rating >= ALL (SELECT rating FROM players);
my_rank: SELECT place FROM (SELECT id, rank() OVER (ORDER BY rating DESC) AS place FROM players) p WHERE id = 7;
my_rank_counted: SELECT 1 + count(*) AS place FROM players WHERE rating > (SELECT rating FROM players WHERE id = 7);
first_scores: SELECT DISTINCT level, first_value(player_id) OVER (PARTITION BY level ORDER BY score DESC, id) AS holder FROM scores;
distinct_counts: SELECT DISTINCT level, count(*) OVER (PARTITION BY level) AS tries FROM scores;
last_levels: SELECT level, count(*) FROM (SELECT DISTINCT player_id, last_value(level) OVER (PARTITION BY player_id ORDER BY at, id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS level FROM scores) s GROUP BY 1;
guilds: SELECT guild_id, count(DISTINCT p.id) AS members, sum(score) AS points FROM players p JOIN scores s ON s.player_id = p.id GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10;
streaks: SELECT player_id, count(*) AS streak FROM (SELECT player_id, won, row_number() OVER (PARTITION BY player_id ORDER BY at, id) - row_number() OVER (PARTITION BY player_id, won ORDER BY at, id) AS run FROM scores) s
  WHERE won GROUP BY player_id, run ORDER BY 2 DESC, 1 LIMIT 10;
mutual: SELECT count(*) FROM friends f WHERE (b, a) IN (SELECT a, b FROM friends);
rivals: SELECT f.a, count(*) FROM friends f JOIN players me ON me.id = f.a JOIN players you ON you.id = f.b WHERE you.rating > me.rating GROUP BY 1;
online: SELECT count(DISTINCT player_id) FROM actions WHERE at >= now() - INTERVAL '5 minutes';
active: SELECT at::date AS day, count(DISTINCT player_id) AS players, count(DISTINCT CASE WHEN kind = 'buy' THEN player_id END) AS buyers FROM actions GROUP BY 1;
rolling_active: SELECT d.hour, count(DISTINCT a.player_id) FROM (SELECT DISTINCT date_trunc('hour', at) AS hour FROM actions) d JOIN actions a ON a.at >= d.hour - INTERVAL '6 hours' AND a.at < d.hour + INTERVAL '1 hour' GROUP BY 1;
sessions: WITH gaps AS (SELECT player_id, id, at, CASE WHEN at - lag(at) OVER (PARTITION BY player_id ORDER BY at, id) <= INTERVAL '5 minutes' THEN 0 ELSE 1 END AS starts FROM actions),
  numbered AS (SELECT *, sum(starts) OVER (PARTITION BY player_id ORDER BY at, id) AS session FROM gaps)
  SELECT count(*), avg(steps) AS steps, max(length) FROM (SELECT count(*) AS steps, max(at) - min(at) AS length FROM numbered GROUP BY player_id, session) s;
funnel: SELECT count(DISTINCT v.player_id) AS viewed, count(DISTINCT c.player_id) AS carted, count(DISTINCT b.player_id) AS bought FROM actions v
  LEFT JOIN actions c ON c.player_id = v.player_id AND c.kind = 'cart' AND c.at > v.at LEFT JOIN actions b ON b.player_id = c.player_id AND b.kind = 'buy' AND b.at > c.at WHERE v.kind = 'view';
abandoned: SELECT count(*) FROM actions c WHERE kind = 'cart' AND at < now() - INTERVAL '5 minutes'
  AND NOT EXISTS (SELECT 1 FROM actions b WHERE b.kind = 'buy' AND b.player_id = c.player_id AND b.at BETWEEN c.at AND c.at + INTERVAL '5 minutes');
paths: SELECT path, count(*) FROM (SELECT string_agg(kind, '>' ORDER BY at, id) AS path FROM actions GROUP BY player_id) p GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
hosts: SELECT substring(url FROM '://([^/]+)') AS host, (regexp_match(url, 'utm=(\d+)'))[1] AS source, count(*) FROM actions GROUP BY 1, 2;
parts: SELECT (string_to_array(url, '/'))[3] AS host, count(*) FROM actions GROUP BY 1;
words: SELECT word, count(*) FROM players, unnest(string_to_array(name, ' ')) AS word GROUP BY 1 HAVING count(*) > 2;
systems: SELECT props::jsonb ->> 'os' AS os, max((props::json ->> 'build')::int) AS build, count(*) FROM actions GROUP BY 1;
click_rate: SELECT i.campaign_id, count(c.impression_id)::numeric / count(*) AS rate, sum(cost) AS spend FROM impressions i
  LEFT JOIN clicks c ON c.impression_id = i.id AND c.at BETWEEN i.at - INTERVAL '1 minute' AND i.at + INTERVAL '10 minutes' GROUP BY 1;
by_campaign: SELECT campaign_id, shown, clicked FROM (SELECT campaign_id, count(*) AS shown FROM impressions GROUP BY 1) i FULL JOIN (SELECT campaign_id, count(*) AS clicked FROM clicks GROUP BY 1) c USING (campaign_id);
last_touch: SELECT i.campaign_id, count(*) FROM actions b LEFT JOIN LATERAL (SELECT campaign_id FROM impressions i WHERE i.player_id = b.player_id AND i.at < b.at AND i.at > b.at - INTERVAL '1 day' ORDER BY i.at DESC, id LIMIT 1) i ON true
  WHERE b.kind = 'buy' GROUP BY 1;
lapsed: SELECT count(*) FROM (SELECT player_id FROM scores EXCEPT SELECT player_id FROM actions WHERE at > now() - INTERVAL '10 minutes') p;

level_{n}: SELECT player_id, max(score) AS best FROM scores WHERE level = {n} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
guild_{n}: SELECT p.name, sum(score), rank() OVER (ORDER BY sum(score) DESC) FROM scores s JOIN players p ON p.id = s.player_id WHERE guild_id = {n} GROUP BY p.id;
rank_of_{n}: SELECT place FROM (SELECT id, rank() OVER (ORDER BY rating DESC) AS place FROM players) p WHERE id = {n};
circle_{n}: SELECT player_id, sum(score) FROM scores WHERE player_id = {n} OR player_id IN (SELECT b FROM friends WHERE a = {n}) GROUP BY 1;
campaign_{n}: SELECT date_trunc('minute', i.at) AS minute, count(*) AS shown, count(c.at) AS clicked FROM impressions i LEFT JOIN clicks c ON c.impression_id = i.id AND c.campaign_id = {n} WHERE i.campaign_id = {n} GROUP BY 1;
