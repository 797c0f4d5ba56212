CREATE VIEW person_tumbles AS SELECT id, name, time_bucket(INTERVAL '10' SECOND, date_time) AS window_start FROM person;
CREATE VIEW auction_tumbles AS SELECT seller, time_bucket(INTERVAL '10' SECOND, date_time) AS window_start FROM auction;
CREATE VIEW bid_tumbles AS SELECT auction, price, bidder, date_time, time_bucket(INTERVAL '10' SECOND, date_time) AS window_start FROM bid;
CREATE VIEW hops AS SELECT * FROM (VALUES (INTERVAL '0' SECOND), (INTERVAL '2' SECOND), (INTERVAL '4' SECOND), (INTERVAL '6' SECOND), (INTERVAL '8' SECOND)) AS hops (back);
CREATE VIEW bid_hops AS SELECT auction, time_bucket(INTERVAL '2' SECOND, date_time) - back AS window_start FROM bid, hops;
CREATE VIEW bid_gaps AS SELECT bidder, date_time, CASE WHEN date_time > lag(date_time) OVER (PARTITION BY bidder ORDER BY date_time) + INTERVAL '10' SECOND THEN 1 ELSE 0 END AS gap FROM bid;
CREATE VIEW bid_runs AS SELECT bidder, date_time, sum(gap) OVER (PARTITION BY bidder ORDER BY date_time) AS run FROM bid_gaps;
CREATE VIEW bid_sessions AS SELECT bidder, count(*) AS bids, min(date_time) AS window_start, max(date_time) + INTERVAL '10' SECOND AS window_end FROM bid_runs GROUP BY bidder, run;
