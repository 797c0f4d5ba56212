-- As `event_time.sql`. The views are made in a zone whose clocks change, which `$zone` names.
-- Windows and series over joins.
SELECT window_start, {count(DISTINCT c0)|count(*)|min(c1)} FROM ⟨HOP(¦⟩(SELECT a.* FROM t0 a {|LEFT} JOIN (SELECT c2, c0 FROM t1) b ON b.c0 % 2 = a.c0 % 2 AND b.c2 {>|>=|<|<=|<>|=} a.c2 {|AND b.c2 < a.c2 + interval '5 minutes'})⟨, c2, interval '3 minutes', interval '9 minutes')¦ j, generate_series(date_bin('3 minutes', c2, '1970-01-01Z') - interval '6 minutes', c2, '3 minutes') window_start⟩ GROUP BY 1
SELECT t, count(*), min(c1) FROM (SELECT a.* FROM t0 a JOIN t1 b ON b.c2 {>|>=|<|<=|<>} a.c2 AND b.c2 {>|<|<>} a.c2 + interval '2 minutes') j, {generate_series(timestamptz '2027-01-01 00:00Z', c2::timestamptz, '20 minutes')|unnest(ARRAY[c2, c2 - interval '1 hour'])} t GROUP BY 1
-- Every comparison with a bound that moves in steps.
SELECT {g:c0,|} count(*), sum(c1) FROM t{0|1} WHERE c2 {>|>=} date_bin('3 minutes', now(), '2027-01-01Z') - interval '9 minutes' AND c2 {=|<>|<>|<|<=|>|>=} date_bin('3 minutes', now(), '2027-01-01Z') {|- interval '3 minutes'} {g:GROUP BY 1|}
SELECT c0, count(*) FROM t0 WHERE c2 {=|<>|<|<=|>|>=} {date_trunc('day', now())|date_trunc('hour', now())|now()::date|now()::timestamp - interval '4 minutes'|now() - interval '1 day -23:55'} GROUP BY 1
-- Groups, partitions and keys of local times.
SELECT {c2::date|c2::timestamp|c2::timestamptz|c2::timestamptz + interval '1 day'|date_trunc('day', c2::timestamptz)|date_trunc('hour', c2::timestamptz)|date_trunc('day', c2::timestamptz, '$zone')} AS t, {count(*)|count(DISTINCT c1)} FROM t{0|1} GROUP BY 1
SELECT c2, sum(place) FROM (SELECT c2, rank() OVER (PARTITION BY {c2::date|date_trunc('day', c2)|date_trunc('day', c2::timestamptz, '$zone')|date_trunc('hour', c2::timestamptz, '$zone')} ORDER BY c1) AS place FROM t{0|1}) r {|WHERE place < 3} GROUP BY 1
SELECT a.c2, count(*) FROM t0 a {|LEFT} JOIN t1 b ON a.c0 = b.c0 AND date_trunc('{u:day|hour}', a.c2::timestamptz{z:|, '$zone'}) {=|=|>=|<} date_trunc('{u:day|hour}', b.c2::timestamptz{z:|, '$zone'}) GROUP BY 1
-- Local days in frames and in differences. PostgreSQL never moves a frame back, so it is given the frame's definition.
SELECT t, ⟨count(*) OVER (ORDER BY t RANGE BETWEEN {f:interval '1 day -23:45' PRECEDING AND CURRENT ROW|CURRENT ROW AND interval '1 day -23:45' FOLLOWING})¦(SELECT count(*) FROM t{r:0|2} WHERE c2::timestamptz BETWEEN {f:t - interval '1 day -23:45' AND t|t AND t + interval '1 day -23:45'})⟩ FROM (SELECT c2::timestamptz AS t FROM t{r:0|2} WHERE c2 IS NOT NULL) a
SELECT c2, (SELECT count(*) FROM t1 b WHERE b.c0 = a.c0 AND {b.c2 - a.c2|now() - b.c2} {<|<=|>|>=|<>} interval '1 day -23:55') FROM t0 a
