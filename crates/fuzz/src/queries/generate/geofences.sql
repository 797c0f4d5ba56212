-- One query on each line, with choices as `event_time.rs` describes them. `$r` is a distance, and c3 is a shape.
-- The shapes of t0 and t1 are points. t0 has a watermark, t2 has areas with a history, and t3 has shapes of every kind.
SELECT a.c0, b.c0 AS fence FROM t{0|1} a {||LEFT} JOIN t2 b ON {ST_Covers(b.c3, a.c3)|ST_CoveredBy(a.c3, b.c3)|ST_Intersects(a.c3, b.c3)|ST_DWithin(a.c3, b.c3, $r)} {||AND a.c1 = b.c1|AND a.c1 < b.c1|AND b.c1 > 0|AND a.c2 >= b.c2}
SELECT b.c0, count(a.c0) FROM t2 b {|LEFT} JOIN t{0|1} a ON ST_{Covers|Intersects}(b.c3, a.c3) GROUP BY 1
SELECT a.c0, b.c3 FROM t1 a, t{2|3} b WHERE ST_DWithin(a.c3, b.c3, $r {|* a.c1|* b.c1|* (a.c1 + b.c1)})
SELECT a.c0, b.c0 AS other FROM t{1|2|3} a {|LEFT} JOIN t{1|3} b ON {ST_Intersects(a.c3, b.c3)|ST_DWithin(b.c3, a.c3, $r)} {||AND a.c0 < b.c0}
SELECT a.c0, b.c0 AS other FROM t1 a FULL JOIN t2 b ON a.c1 = b.c1 AND ST_Intersects(a.c3, b.c3)
SELECT c0 FROM t{0|1} a WHERE {|NOT} EXISTS (SELECT FROM t2 b WHERE {ST_Covers(b.c3, a.c3)|ST_DWithin(a.c3, b.c3, $r * b.c1)} {|AND a.c1 = b.c1})
SELECT c0, (SELECT count(*) FROM t1 a WHERE ST_Covers(b.c3, a.c3)) FROM t2 b
SELECT a.c0, b.c0 AS other FROM t0 a JOIN t0 b ON ST_DWithin(a.c3, b.c3, $r) AND a.c2 BETWEEN b.c2 - interval '2 minutes' AND b.c2
SELECT a.c0, a.c2, b.c0 AS fence FROM t0 a {|LEFT} JOIN ⟨t2 FOR SYSTEM_TIME AS OF a.c2¦LATERAL (SELECT * FROM t2_history WHERE valid @> a.c2::timestamptz)⟩ b ON {ST_Covers(b.c3, a.c3)|ST_DWithin(a.c3, b.c3, $r)}
SELECT a.c0, b.c0 AS fence FROM t1 a JOIN t2 b ON {ST_Contains(b.c3::geometry, a.c3::geometry)|ST_Within(a.c3::geometry, b.c3::geometry)|a.c3::geometry && b.c3::geometry|ST_Covers(b.c3::geometry, ST_Point(ST_X(a.c3::geometry), ST_Y(a.c3::geometry), 4326))}
SELECT c3, count(*) FROM (SELECT c3 FROM t1 UNION ALL SELECT c3 FROM t3 UNION ALL SELECT c3 FROM t0) u GROUP BY 1
SELECT a.c0, b.c0 AS fence FROM t0 a JOIN ⟨t2 FOR SYSTEM_TIME AS OF a.c2¦LATERAL (SELECT * FROM t2_history WHERE valid @> a.c2::timestamptz)⟩ b ON ST_Covers(b.c3, a.c3) {|AND a.c1 = b.c1|WHERE a.c1 = 1|WHERE a.c0 > 3 AND b.c1 < 2}
SELECT date_trunc('minute', a.c2), count(b.c0) FROM t0 a {|LEFT} JOIN ⟨t2 FOR SYSTEM_TIME AS OF a.c2¦LATERAL (SELECT * FROM t2_history WHERE valid @> a.c2::timestamptz)⟩ b ON ST_Covers(b.c3, a.c3) {|AND a.c1 = b.c1} GROUP BY 1
SELECT a.c0, b.c0 AS fence, c.c1 FROM t1 a JOIN t2 b ON ST_{Covers|Intersects}(b.c3, a.c3) JOIN t3 c ON c.c0 = a.c0 {|WHERE a.c1 = 1|WHERE a.c1 = 2|WHERE b.c1 > 0}
-- Shapes may be equally far but for rounding, so these show how far the nearest are, and not which they are.
SELECT a.c0, round(n.d::numeric, 2) FROM t{0|1|3} a {CROSS|CROSS} JOIN LATERAL (SELECT {b.c3 <-> a.c3|ST_Distance(a.c3, b.c3)} AS d FROM t{1|1|2|3} b WHERE NOT ST_IsEmpty(b.c3::geometry) IS TRUE {||AND b.c1 = a.c1|AND b.c0 <> a.c0|AND b.c1 > a.c1} ORDER BY 1 LIMIT {1|3|3 OFFSET 2}) n WHERE NOT ST_IsEmpty(a.c3::geometry) IS TRUE
SELECT a.c0, round((SELECT ST_Distance(a.c3, b.c3) FROM t1 b {|WHERE b.c1 = a.c1} ORDER BY ST_Distance(a.c3, b.c3) LIMIT 1)::numeric, 2) FROM t{0|1|2} a
SELECT c0, round(d::numeric, 2) FROM (SELECT a.c0, ST_Distance(a.c3, b.c3) d, row_number() OVER (PARTITION BY a.c0 ORDER BY ST_Distance(a.c3, b.c3)) r FROM {t1 a, t2 b|t0 b, t1 a}) x WHERE r <= 2
