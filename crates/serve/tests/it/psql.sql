CREATE TABLE shops (id INT PRIMARY KEY, name TEXT NOT NULL, rent NUMERIC(6, 2));
CREATE TABLE sales (shop INT, amount INT) \;
CREATE MATERIALIZED VIEW totals AS SELECT name, sum(amount) FROM sales JOIN shops ON id = shop GROUP BY name;
COPY shops FROM STDIN;
1	north\tside	12.5
2	south, "old"	\N
\.
COPY sales (amount, shop) FROM STDIN WITH CSV HEADER DELIMITER ';';
amount;shop
5;1
"7";1
;2
\.
UPDATE shops SET name = 'north' WHERE id = 1 \; SELECT * FROM totals ORDER BY name;
COPY (SELECT * FROM shops ORDER BY id) TO STDOUT (FORMAT csv, HEADER);
\d
\dt s*s
\dm
\d shops
\d+ totals
\set VERBOSITY verbose
DELETE FROM sales;
