CREATE VIEW person_tumbles AS SELECT id, name, window_start FROM TUMBLE(person, date_time, INTERVAL '10' SECOND);
CREATE VIEW auction_tumbles AS SELECT seller, window_start FROM TUMBLE(auction, date_time, INTERVAL '10' SECOND);
CREATE VIEW bid_tumbles AS SELECT auction, price, bidder, date_time, window_start FROM TUMBLE(bid, date_time, INTERVAL '10' SECOND);
CREATE VIEW bid_hops AS SELECT auction, window_start FROM HOP(bid, date_time, INTERVAL '2' SECOND, INTERVAL '10' SECOND);
CREATE VIEW bid_sessions AS SELECT bidder, count(*) AS bids, window_start, window_end FROM SESSION(bid, date_time, INTERVAL '10' SECOND, bidder) GROUP BY bidder, window_start, window_end;
