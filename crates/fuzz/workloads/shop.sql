-- A shop whose database is mirrored by upserts and deletes.

CREATE TABLE customers (id BIGINT PRIMARY KEY, email VARCHAR(80) NOT NULL, country CHAR(2), tier TEXT, joined DATE);
CREATE TABLE products (id INT PRIMARY KEY, name TEXT, category_id INT, price NUMERIC(10,2), stock INT);
CREATE TABLE categories (id INT PRIMARY KEY, name TEXT, parent_id INT);
CREATE TABLE orders (id BIGINT PRIMARY KEY, customer_id BIGINT, status TEXT, total NUMERIC(12,2), placed_at TIMESTAMPTZ, coupon TEXT);
CREATE TABLE items (order_id BIGINT, line INT, product_id INT, qty INT, price NUMERIC(10,2), PRIMARY KEY (order_id, line));
CREATE TABLE reviews (id BIGINT, product_id INT, customer_id BIGINT, stars SMALLINT, at TIMESTAMPTZ);

INSERT INTO categories SELECT i, 'category ' || i, nullif(i / 8, 0) FROM once(60);
INSERT INTO products SELECT i, 'product ' || i, 1 + uniform(60), (100 + skewed(50000)) / 100.0, uniform(200) FROM once(2000);
INSERT INTO products SELECT 1 + uniform(2000), 'renamed', 1 + uniform(60), (100 + skewed(50000)) / 100.0, uniform(200) FROM events(0.002);
INSERT INTO customers SELECT i, 'user' || i || '@mail' || skewed(30) || '.com', chr(65 + skewed(20)) || 'X',
  (ARRAY['free', 'plus', 'gold'])[1 + skewed(3)], DATE '2026-01-01' + uniform(360) FROM events(0.05);
INSERT INTO orders SELECT i, 1 + uniform(i / 5 + 1), 'new', skewed(90000) / 100.0, recently(), CASE WHEN uniform(5) = 0 THEN 'SAVE' || uniform(20) END FROM events(0.25);
INSERT INTO orders SELECT 1 + uniform(i * 2), 1 + uniform(i / 3 + 1), (ARRAY['paid', 'shipped', 'delivered', 'returned'])[1 + skewed(4)], skewed(90000) / 100.0, recently(), NULL FROM events(0.1);
INSERT INTO items SELECT (i + 1) / 2, i % 2, 1 + skewed(2000), 1 + skewed(5), (100 + skewed(50000)) / 100.0 FROM events(0.5);
INSERT INTO reviews SELECT i, 1 + skewed(2000), 1 + uniform(i), 5 - skewed(5), recently() FROM events(0.08);
REMOVE FROM orders (id) SELECT 1 + uniform(i * 20) FROM events(0.01);
REMOVE FROM items (order_id, line) SELECT 1 + uniform(i * 20), 0 FROM events(0.01);

kpis: SELECT count(*) AS orders, sum(total) AS revenue, round(avg(total), 2) AS basket, count(DISTINCT customer_id) AS buyers, max(total) FROM orders WHERE status <> 'returned';
today: SELECT status, count(*), sum(total) FROM orders WHERE placed_at >= current_date GROUP BY 1;
today_cast: SELECT status, count(*), sum(total) FROM orders WHERE placed_at::date = current_date GROUP BY 1;
this_month: SELECT count(*) FROM orders WHERE extract(month FROM placed_at) = extract(month FROM now()) AND extract(year FROM placed_at) = extract(year FROM now());
by_category: SELECT c.name, sum(i.qty * i.price) AS revenue, count(DISTINCT o.id) AS orders FROM categories c JOIN products p ON p.category_id = c.id
  JOIN items i ON i.product_id = p.id JOIN orders o ON o.id = i.order_id WHERE o.status IN ('paid', 'shipped') GROUP BY c.name;
star: SELECT cu.country, p.category_id, sum(i.qty) FROM customers cu, products p, orders o, items i WHERE o.customer_id = cu.id AND i.order_id = o.id AND i.product_id = p.id GROUP BY 1, 2;
share_of_total: SELECT country, sum(total) AS revenue, round(100.0 * sum(total) / nullif(sum(sum(total)) OVER (), 0), 2) AS percent FROM orders o JOIN customers c ON c.id = o.customer_id GROUP BY 1;
best_customers: SELECT c.id, c.email, sum(o.total) AS spent FROM customers c JOIN orders o ON o.customer_id = c.id GROUP BY c.id ORDER BY spent DESC, c.id LIMIT 20;
best_with_share: SELECT customer_id, sum(total) AS spent, sum(total) / nullif(sum(sum(total)) OVER (), 0) AS share FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
best_with_subquery: SELECT customer_id, sum(total) AS spent, sum(total) / (SELECT nullif(sum(total), 0) FROM orders) AS share FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
page_with_count: SELECT id, total, count(*) OVER () AS all_rows FROM orders WHERE status = 'new' ORDER BY placed_at DESC, id LIMIT 25;
newest_with_age: SELECT id, date_trunc('hour', now() - placed_at) AS age FROM orders WHERE status = 'new' ORDER BY placed_at DESC, id LIMIT 25;
newest_with_names: SELECT o.id, c.email, (SELECT count(*) FROM items i WHERE i.order_id = o.id) AS lines FROM orders o LEFT JOIN customers c ON c.id = o.customer_id ORDER BY o.placed_at DESC, o.id LIMIT 50;
top_in_category: WITH sales AS (SELECT p.category_id, p.id, sum(qty) AS sold FROM items i JOIN products p ON p.id = i.product_id GROUP BY 1, 2)
  SELECT * FROM (SELECT *, dense_rank() OVER (PARTITION BY category_id ORDER BY sold DESC) AS place FROM sales) s WHERE place <= 3;
never_ordered: SELECT count(*) FROM customers c WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.customer_id = c.id);
not_in: SELECT tier, count(*) FROM customers WHERE id NOT IN (SELECT customer_id FROM orders WHERE status = 'returned') GROUP BY 1;
above_average: SELECT count(*) FROM orders WHERE total > 2 * (SELECT avg(total) FROM orders);
above_status_average: SELECT status, count(*) FROM (SELECT status, total, avg(total) OVER (PARTITION BY status) AS mean FROM orders) o WHERE total > 2 * mean GROUP BY 1;
above_correlated: SELECT id, total FROM orders o WHERE total > 2.9 * (SELECT avg(total) FROM orders p WHERE p.status = o.status);
above_joined: WITH means AS (SELECT status, avg(total) AS mean FROM orders GROUP BY 1) SELECT o.id, o.total, m.mean FROM orders o JOIN means m USING (status) WHERE o.total > 2.98 * m.mean;
order_number: SELECT nth, count(*), avg(total) FROM (SELECT total, row_number() OVER (PARTITION BY customer_id ORDER BY placed_at, id) AS nth FROM orders) o GROUP BY 1;
cohorts: WITH first AS (SELECT customer_id, min(placed_at)::date AS day FROM orders GROUP BY 1)
  SELECT f.day, o.placed_at::date - f.day AS later, count(DISTINCT o.customer_id) FROM first f JOIN orders o USING (customer_id) GROUP BY 1, 2;
churning: SELECT count(*) FROM (SELECT customer_id FROM orders GROUP BY 1 HAVING max(placed_at) < now() - INTERVAL '20 minutes') quiet;
recency: SELECT CASE WHEN now() - last < INTERVAL '10 minutes' THEN 'hot' WHEN now() - last < INTERVAL '1 day' THEN 'warm' ELSE 'cold' END AS band, count(*)
  FROM (SELECT max(placed_at) AS last FROM orders GROUP BY customer_id) c GROUP BY 1;
quartiles: SELECT quartile, count(*), sum(spent) FROM (SELECT sum(total) AS spent, ntile(4) OVER (ORDER BY sum(total), customer_id) AS quartile FROM orders GROUP BY customer_id) c GROUP BY 1;
median_basket: SELECT status, percentile_cont(0.5) WITHIN GROUP (ORDER BY total) AS median, percentile_disc(0.99) WITHIN GROUP (ORDER BY total) AS high FROM orders GROUP BY 1;
bought_together: SELECT a.product_id AS a, b.product_id AS b, count(*) FROM items a JOIN items b ON a.order_id = b.order_id AND a.product_id < b.product_id GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;
fan_out: SELECT p.id, count(DISTINCT i.order_id) AS orders, count(DISTINCT r.id) AS reviews FROM products p LEFT JOIN items i ON i.product_id = p.id LEFT JOIN reviews r ON r.product_id = p.id GROUP BY 1;
product_page: SELECT p.id, (SELECT avg(stars) FROM reviews r WHERE r.product_id = p.id) AS stars, (SELECT sum(qty) FROM items i WHERE i.product_id = p.id) AS sold FROM products p WHERE stock < 20;
latest_reviews: SELECT p.id, r.stars FROM products p CROSS JOIN LATERAL (SELECT stars FROM reviews WHERE product_id = p.id ORDER BY at DESC, id LIMIT 3) r;
mismatched: SELECT count(*) FROM orders o JOIN (SELECT order_id, sum(qty * price) AS lines FROM items GROUP BY 1) i ON i.order_id = o.id WHERE abs(o.total - i.lines) > 0.01;
cubed: SELECT country, tier, grouping(country, tier) AS level, sum(total), count(*) FROM orders o JOIN customers c ON c.id = o.customer_id GROUP BY CUBE (country, tier);
running: SELECT hour, sum(revenue) OVER (ORDER BY hour) AS so_far, revenue - lag(revenue) OVER (ORDER BY hour) AS change FROM (SELECT date_trunc('hour', placed_at) AS hour, sum(total) AS revenue FROM orders GROUP BY 1) h;
calendar: SELECT d::date AS day, count(o.id) FROM generate_series(current_date - INTERVAL '6 days', current_date, INTERVAL '1 day') d LEFT JOIN orders o ON o.placed_at::date = d::date GROUP BY 1;
calendar_range: SELECT h, count(o.id) FROM generate_series(date_trunc('hour', now()) - INTERVAL '23 hours', date_trunc('hour', now()), INTERVAL '1 hour') h
  LEFT JOIN orders o ON o.placed_at >= h AND o.placed_at < h + INTERVAL '1 hour' GROUP BY 1;
bands: SELECT b.name, count(*) FROM orders o JOIN (VALUES ('small', 0, 50), ('medium', 50, 200), ('large', 200, 1000)) b (name, low, high) ON o.total >= b.low AND o.total < b.high GROUP BY 1;
domains: SELECT split_part(email, '@', 2) AS domain, count(*), string_agg(DISTINCT tier, ', ' ORDER BY tier) AS tiers FROM customers GROUP BY 1;
coupons: SELECT customer_id, array_agg(DISTINCT coupon ORDER BY coupon) AS coupons FROM orders WHERE coupon IS NOT NULL GROUP BY 1 HAVING count(*) > 1;
as_json: SELECT json_build_object('status', status, 'orders', count(*))::text AS line FROM orders GROUP BY status;
tree: WITH RECURSIVE paths AS (SELECT id, name AS path FROM categories WHERE parent_id IS NULL UNION ALL SELECT c.id, p.path || ' > ' || c.name FROM categories c JOIN paths p ON c.parent_id = p.id) SELECT * FROM paths;
money: SELECT to_char(placed_at, 'YYYY-"W"IW') AS week, to_char(sum(total), 'FM$999,999,990.00') AS revenue FROM orders GROUP BY 1;

customer_{n}: SELECT o.id, o.status, sum(i.qty) FROM orders o JOIN items i ON i.order_id = o.id WHERE o.customer_id = {n} GROUP BY 1, 2;
product_{n}: SELECT c.country, sum(i.qty) FROM items i JOIN orders o ON o.id = i.order_id JOIN customers c ON c.id = o.customer_id WHERE i.product_id IN ({n}, {n} + 7, {n} * 3) GROUP BY 1;
large_{n}: SELECT id, total FROM orders WHERE total BETWEEN {n} AND {n} + 300 ORDER BY placed_at DESC, id LIMIT 10;
recent_{n}: SELECT count(*), sum(total) FROM orders WHERE placed_at > now() - INTERVAL '1 minute' * {n};
search_{n}: SELECT count(*) FROM customers WHERE email LIKE '%{n}@%';
wanted_{n}: SELECT count(*) FROM orders o WHERE EXISTS (SELECT 1 FROM items i WHERE i.order_id = o.id AND i.product_id = {n});
