"""Writes a small workload folder as a user might: no _seq, a key of two columns, initial rows and a watermark."""
from datetime import datetime, timedelta
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

shop = Path("shop")
for folder in ("data/sales", "initial"):
    (shop / folder).mkdir(parents=True)
(shop / "schema.sql").write_text("""
-- A comment; it says CREATE TABLE nothing.
create table Prices (store TEXT, item INT, cents BIGINT, PRIMARY KEY (store, item));
CREATE TABLE sales (store TEXT, item INT, n INT, sold TIMESTAMP, WATERMARK FOR sold AS sold - INTERVAL '1 day');
CREATE TABLE unused (n INT);
""")
(shop / "views.sql").write_text("""
CREATE VIEW priced AS SELECT store, n * cents AS cents, sold FROM sales JOIN prices USING (store, item);
CREATE MATERIALIZED VIEW revenue AS
    SELECT store, sum(cents) AS cents, avg(cents) AS mean, max(sold) AS newest FROM priced GROUP BY store;
CREATE MATERIALIZED VIEW "AllPrices" AS SELECT * FROM prices;
""")
prices = lambda numbers: pa.Table.from_pylist([dict(store=f"s{n % 7}", item=n % 50, cents=n) for n in numbers])
pq.write_table(prices(range(350)), shop / "initial/prices.parquet")
pq.write_table(prices(range(1000, 5000, 2)), shop / "data/prices.parquet")
for part in range(2):
    sale = lambda n: dict(store=f"s{n % 5}", item=n % 53, n=n % 4, sold=datetime(2026, 1, 1) + timedelta(milliseconds=n))
    pq.write_table(pa.Table.from_pylist([sale(part * 9000 + n) for n in range(9000)]), shop / f"data/sales/{part}.parquet")
