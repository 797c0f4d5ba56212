-- q0: every bid
SELECT auction, bidder, price, date_time, extra FROM bid;

-- q1: prices in euros
SELECT auction, bidder, 0.908 * price AS price, date_time, extra FROM bid;

-- q2: the bids of a few auctions
SELECT auction, price FROM bid WHERE auction % 123 = 0;

-- q3: who sells in three states
SELECT p.name, p.city, p.state, a.id
FROM auction a JOIN person p ON a.seller = p.id
WHERE a.category = 10 AND p.state IN ('or', 'id', 'ca');

-- q4: the mean closing price of each category
SELECT category, avg(closing) AS price
FROM (SELECT a.category, max(b.price) AS closing
      FROM auction a, bid b
      WHERE a.id = b.auction AND b.date_time BETWEEN a.date_time AND a.expires
      GROUP BY a.id, a.category) closed
GROUP BY category;

-- q5: the auctions with the most bids in each hopping window
WITH counts AS (SELECT auction, window_start, count(*) AS bids FROM bid_hops GROUP BY auction, window_start)
SELECT c.auction, c.window_start, c.bids
FROM counts c JOIN (SELECT window_start, max(bids) AS most FROM counts GROUP BY window_start) m
  ON c.window_start = m.window_start AND c.bids >= m.most;

-- q6: each seller's mean price over ten auctions
SELECT seller, id, avg(closing) OVER (PARTITION BY seller ORDER BY expires, id ROWS 9 PRECEDING) AS price
FROM (SELECT a.id, a.seller, a.expires, max(b.price) AS closing
      FROM auction a, bid b
      WHERE a.id = b.auction AND b.date_time BETWEEN a.date_time AND a.expires
      GROUP BY a.id, a.seller, a.expires) closed;

-- q7: the highest bids of each tumbling window
SELECT b.auction, b.price, b.bidder, b.date_time
FROM bid_tumbles b JOIN (SELECT window_start, max(price) AS highest FROM bid_tumbles GROUP BY window_start) m
  ON b.window_start = m.window_start AND b.price = m.highest;

-- q8: people who opened an auction in the window in which they joined
SELECT p.id, p.name, p.window_start
FROM (SELECT DISTINCT id, name, window_start FROM person_tumbles) p
JOIN (SELECT DISTINCT seller, window_start FROM auction_tumbles) a
  ON p.id = a.seller AND p.window_start = a.window_start;

-- q9: each auction's winning bid
SELECT id, item_name, description, initial_bid, reserve, date_time, expires, seller, category, extra,
       bidder, price, bid_time, bid_extra
FROM (SELECT a.*, b.bidder, b.price, b.date_time AS bid_time, b.extra AS bid_extra,
             row_number() OVER (PARTITION BY a.id ORDER BY b.price DESC, b.date_time, b.extra) AS place
      FROM auction a, bid b
      WHERE a.id = b.auction AND b.date_time BETWEEN a.date_time AND a.expires) ranked
WHERE place = 1;

-- q11: the bids in each of a bidder's sessions
SELECT bidder, bids, window_start, window_end FROM bid_sessions;

-- q15: each day's bidding
SELECT CAST(date_time AS DATE) AS bid_day,
       count(*) AS total_bids,
       count(*) FILTER (WHERE price < 10000) AS rank1_bids,
       count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS rank2_bids,
       count(*) FILTER (WHERE price >= 1000000) AS rank3_bids,
       count(DISTINCT bidder) AS total_bidders,
       count(DISTINCT bidder) FILTER (WHERE price < 10000) AS rank1_bidders,
       count(DISTINCT bidder) FILTER (WHERE price >= 10000 AND price < 1000000) AS rank2_bidders,
       count(DISTINCT bidder) FILTER (WHERE price >= 1000000) AS rank3_bidders,
       count(DISTINCT auction) AS total_auctions,
       count(DISTINCT auction) FILTER (WHERE price < 10000) AS rank1_auctions,
       count(DISTINCT auction) FILTER (WHERE price >= 10000 AND price < 1000000) AS rank2_auctions,
       count(DISTINCT auction) FILTER (WHERE price >= 1000000) AS rank3_auctions
FROM bid GROUP BY 1;

-- q16: each day's bidding in each channel
SELECT channel, CAST(date_time AS DATE) AS bid_day, max(date_trunc('minute', date_time)) AS last_minute,
       count(*) AS total_bids,
       count(*) FILTER (WHERE price < 10000) AS rank1_bids,
       count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS rank2_bids,
       count(*) FILTER (WHERE price >= 1000000) AS rank3_bids,
       count(DISTINCT bidder) AS total_bidders,
       count(DISTINCT bidder) FILTER (WHERE price < 10000) AS rank1_bidders,
       count(DISTINCT bidder) FILTER (WHERE price >= 10000 AND price < 1000000) AS rank2_bidders,
       count(DISTINCT bidder) FILTER (WHERE price >= 1000000) AS rank3_bidders,
       count(DISTINCT auction) AS total_auctions,
       count(DISTINCT auction) FILTER (WHERE price < 10000) AS rank1_auctions,
       count(DISTINCT auction) FILTER (WHERE price >= 10000 AND price < 1000000) AS rank2_auctions,
       count(DISTINCT auction) FILTER (WHERE price >= 1000000) AS rank3_auctions
FROM bid GROUP BY 1, 2;

-- q17: each day's bidding in each auction
SELECT auction, CAST(date_time AS DATE) AS bid_day,
       count(*) AS total_bids,
       count(*) FILTER (WHERE price < 10000) AS rank1_bids,
       count(*) FILTER (WHERE price >= 10000 AND price < 1000000) AS rank2_bids,
       count(*) FILTER (WHERE price >= 1000000) AS rank3_bids,
       min(price) AS min_price, max(price) AS max_price, avg(price) AS avg_price, sum(price) AS sum_price
FROM bid GROUP BY 1, 2;

-- q18: each bidder's last bid in each auction
SELECT auction, bidder, price, channel, url, date_time, extra
FROM (SELECT *, row_number() OVER (PARTITION BY bidder, auction ORDER BY date_time DESC, extra) AS place FROM bid) ranked
WHERE place = 1;

-- q19: each auction's ten highest bids
SELECT *
FROM (SELECT *, row_number() OVER (PARTITION BY auction ORDER BY price DESC, extra) AS place FROM bid) ranked
WHERE place <= 10;

-- q20: the bids of one category, with their auctions
SELECT b.auction, b.bidder, b.price, b.channel, b.url, b.date_time, b.extra, a.item_name, a.description, a.initial_bid,
       a.reserve, a.date_time AS opened, a.expires, a.seller, a.category, a.extra AS auction_extra
FROM bid b JOIN auction a ON b.auction = a.id
WHERE a.category = 10;
