-- One query on each line, with choices as `event_time.rs` describes them, and with the marks of `marks.rs`.
-- As-of joins. Ties break on the right row's columns.
SELECT a.c0, a.c2, b.c0 AS k, {b.c1|coalesce(b.c1, -1)} AS x, b.c2 AS t FROM t{0|1|2} a ⟨ASOF {j:|LEFT} JOIN t{r:0|1|2} b ON¦{j:|LEFT} JOIN LATERAL (SELECT * FROM t{r:0|1|2} b WHERE⟩ {a.c0 = b.c0 AND|a.c0 % 2 = b.c0 % 2 AND|a.c1 IS NOT DISTINCT FROM b.c1 AND|} a.c2 {|- interval '2 minutes'} {c:>=|>|<=|<} b.c2 {||AND b.c1 > 0|AND a.c1 < 2}⟨¦ ORDER BY b.c2 {c:DESC|DESC||}, b.c0, b.c1 LIMIT 1) b ON true⟩ {||WHERE a.c0 = 1|WHERE b.c1 IS DISTINCT FROM a.c1|WHERE b.c2 > a.c2 - interval '4 minutes'|WHERE b.c2 IS NULL}
SELECT a.c0, b.c1 AS x FROM t{0|2} a ⟨ASOF {j:|LEFT} JOIN t{r:1|2} b ON¦{j:|LEFT} JOIN LATERAL (SELECT * FROM t{r:1|2} b WHERE⟩ a.c0{t:|::text|::float8} {c:>=|>|<=|<} b.c1{t:|::text|::float8}⟨¦ ORDER BY b.c1{t:|::text|::float8} {c:DESC|DESC||} LIMIT 1) b ON true⟩
SELECT date_bin('4 minutes', a.c2, '2027-01-01') AS w, count(DISTINCT b.c2), max(a.c1) FROM t0 a ⟨ASOF LEFT JOIN t1 b ON¦LEFT JOIN LATERAL (SELECT * FROM t1 b WHERE⟩ a.c0 % 2 = b.c0 % 2 AND a.c2 {>=|>} b.c2⟨¦ ORDER BY b.c2 DESC LIMIT 1) b ON true⟩ GROUP BY 1
SELECT * FROM t{0|2} a WHERE {|NOT} EXISTS (SELECT FROM (SELECT c1 FROM t{1|2} b WHERE b.c1 % 2 = a.c1 % 2 AND b.c2 {c:<=|>} a.c2 ORDER BY b.c2 {c:DESC|}, c1 {|DESC} LIMIT 1) found WHERE c1 {>|<>} {0|a.c0})
-- Histories.
SELECT a.c0, a.c2, b.c1 AS x, b.c2 AS t FROM t{0|0|2} a {|LEFT} JOIN ⟨t2 FOR SYSTEM_TIME AS OF a.c2¦LATERAL (SELECT * FROM t2_history WHERE valid @> a.c2::timestamptz)⟩ b ON {b.c0 = a.c0|b.c0 = a.c1 AND b.c1 > 0|b.c1 = a.c1}
SELECT date_bin('3 minutes', a.c2, '2027-01-01') AS w, count(DISTINCT b.c1), min(b.c2), sum(a.c1) FROM t0 a {|LEFT} JOIN ⟨t2 FOR SYSTEM_TIME AS OF a.c2¦LATERAL (SELECT * FROM t2_history WHERE valid @> a.c2::timestamptz)⟩ b USING (c0) GROUP BY 1
SELECT c0, c1 FROM ⟨t2 FOR SYSTEM_TIME AS OF¦t2_history WHERE valid @>⟩ timestamptz '2027-01-01 00:{02|09|20}'
-- Closed windows, and what is forgotten of them.
SELECT date_bin('{m:2|5} minutes', c2, '2027-01-01') AS w, {count(*)|count(DISTINCT c1)|percentile_disc(0.5) WITHIN GROUP (ORDER BY c1)} FROM t0 GROUP BY {1|1, c0|c2::date, 1} HAVING count(*) > {0|1} ⟨EMIT ON WINDOW CLOSE¦AND date_bin('{m:2|5} minutes', c2, '2027-01-01') + '{m:2|5} minutes' <= (SELECT at FROM t0_watermark)⟩
SELECT * FROM (SELECT ⟨c0, window_start, window_end, count(*) FROM SESSION(t0, c2, interval '{g:2|6} minutes', c0) GROUP BY 1, 2, 3) s EMIT ON WINDOW CLOSE¦c0, min(c2), max(c2) + '{g:2|6} minutes' AS e, count(*) FROM (SELECT *, sum(opens::int) OVER (PARTITION BY c0 ORDER BY c2) FROM (SELECT *, count(*) OVER (PARTITION BY c0 ORDER BY c2 RANGE '{g:2|6} minutes' PRECEDING EXCLUDE GROUP) = 0 AS opens FROM t0 WHERE c2 IS NOT NULL) f) n GROUP BY c0, sum) s WHERE e < (SELECT at FROM t0_watermark)⟩
SELECT * FROM (SELECT c0, w, rank() OVER (PARTITION BY w ORDER BY count(*) DESC) FROM (SELECT c0, date_bin('4 minutes', c2, '2027-01-01') AS w FROM (SELECT * FROM t0 UNION ALL SELECT * FROM t1) u) b GROUP BY 1, 2) r WHERE rank <= {1|2} ⟨EMIT ON WINDOW CLOSE¦AND w + '4 minutes' <= ALL (SELECT at FROM t0_watermark UNION ALL SELECT at FROM t1_watermark)⟩
SELECT c0, count(*) FROM (SELECT {DISTINCT|DISTINCT ON (c2, c0)} {c0, c2|c2, c0} FROM t{0|1}) once GROUP BY 1
SELECT a.c0, count(*) FROM t0 a {|LEFT|FULL} JOIN t1 b ON date_bin('3 minutes', a.c2::timestamp, '2027-01-01') = date_bin('3 minutes', b.c2::timestamp, '2027-01-01') {|AND a.c1 < b.c1} GROUP BY 1
-- Sliding windows, and expiry.
SELECT a.c0, count(*) FROM t0 a {|JOIN t2 b ON b.c0 = a.c1} WHERE a.c2 {>|>|<} {(SELECT max(c2) FROM t0) - interval '6 minutes'|(SELECT max(c2) - interval '3 minutes' FROM t1)} GROUP BY 1
SELECT * FROM (SELECT date_bin('2 minutes', c2, '2027-01-01') AS w, c0, count(*) FROM t0 GROUP BY 1, 2) g WHERE w {>|<} now() - interval '7 minutes'
SELECT {*|count(*), min(c2)} FROM t2
