"""Drives a gateway with tools that read the system catalog. Run by postgres.rs, with the name of one check and a connection string."""

import asyncio
import datetime as dt
import subprocess
import sys
from decimal import Decimal
from zoneinfo import ZoneInfo

import psycopg
from psycopg import errors
from psycopg.types.json import Jsonb

check, address = sys.argv[1:3]
db = psycopg.connect(address, autocommit=True)
db.execute(
    """CREATE TABLE orders (id BIGINT PRIMARY KEY, amount NUMERIC(10, 2) NOT NULL, tags TEXT[], extra JSONB, at TIMESTAMPTZ);
       CREATE VIEW large (number) AS SELECT id FROM orders WHERE amount > 10;
       CREATE MATERIALIZED VIEW counts AS SELECT count(*) AS n FROM large"""
)
NOON = dt.datetime(2027, 7, 1, 12, tzinfo=dt.timezone.utc)
ROWS = [(1, Decimal("12.50"), ["a", None, 'b "c"'], {"k": [1, None]}, NOON), (2, Decimal("-0.01"), [], None, None)]


def refused(error, sql):
    try:
        db.execute(sql)
    except error:
        return
    raise AssertionError(f"no {error.__name__} from {sql}")


def binary():
    """Arrays and JSON go in by a binary COPY and as parameters, and come out unchanged in every format."""
    types = ["int8", "numeric", "text[]", "jsonb", "timestamptz"]
    with db.cursor().copy("COPY orders FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(types)
        for row in ROWS:
            copy.write_row(row)
    for in_binary in (False, True):
        assert db.execute("TABLE orders ORDER BY id", binary=in_binary).fetchall() == ROWS
        mark = "%b" if in_binary else "%t"
        found = db.execute(f"SELECT id FROM orders WHERE extra @> {mark} AND id = ANY({mark})", [Jsonb({"k": [1]}), [1, 2]])
        assert found.fetchall() == [(1,)]
    for condition, rows in [("true", ROWS), ("false", [])]:
        with db.cursor().copy(f"COPY (SELECT * FROM orders WHERE {condition} ORDER BY id) TO STDOUT BINARY") as copy:
            copy.set_types(types)
            assert list(copy.rows()) == rows
    try:
        with db.cursor().copy("COPY orders (id, amount) FROM STDIN BINARY") as copy:
            copy.set_types(["int4", "numeric"])
            copy.write_row((3, Decimal(1)))
        raise AssertionError("an integer passed for a bigint")
    except errors.BadCopyFileFormat:
        pass


def settings():
    """A setting is obeyed from the start and reported, or else refused. A view keeps its maker's zone."""
    with psycopg.connect(address, options="-c timezone=Asia/Tokyo --application-name=a\\ b", autocommit=True) as tokyo:
        assert tokyo.info.parameter_status("application_name") == "a b"
        tokyo.execute("INSERT INTO orders (id, amount, at) VALUES (1, 1, %s)", ["2027-07-01 21:00"])
        tokyo.execute("CREATE MATERIALIZED VIEW hours AS SELECT extract(hour FROM at)::int FROM orders")
        assert tokyo.execute("SELECT at, extract(hour FROM at), (TABLE hours) FROM orders").fetchone() == (NOON, 21, 21)
        tokyo.execute("SET timezone = 'Europe/Oslo'")
        assert tokyo.info.timezone == ZoneInfo("Europe/Oslo")
        tokyo.execute("RESET ALL")
        assert tokyo.info.timezone == ZoneInfo("Asia/Tokyo")
    for sql in [
        "SET datestyle = German",
        "SET client_encoding = LATIN1",
        "SET extra_float_digits = 0",
        "SET ROLE somebody",
        "SET request.jwt.claims = '{}'",
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "LOCK TABLE orders",
        "SELECT set_config('timezone', 'UTC', false) FROM orders",
        "CREATE VIEW v AS SELECT current_setting('timezone')",
        "CREATE MATERIALIZED VIEW v AS SELECT relname FROM pg_class",
        "CREATE VIEW v AS WITH RECURSIVE r (n) AS (SELECT id FROM orders UNION SELECT n + 1 FROM r WHERE n < 3) TABLE r",
        "SELECT (WITH RECURSIVE r (n) AS (SELECT g UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT max(n) FROM r)"
        " FROM generate_series(1, 2) g",
    ]:
        refused(errors.FeatureNotSupported, sql)
    refused(errors.StatementTooComplex, "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) TABLE r")
    countdown = "WITH RECURSIVE r (n) AS (SELECT 3 UNION ALL SELECT n - 1 FROM r WHERE n > 1) SELECT array_agg(n) FROM r"
    assert db.execute(countdown).fetchone() == ([3, 2, 1],)
    assert ("counts", "materialized view") in db.execute("SHOW TABLES").fetchall()
    db.execute("SET statement_timeout = 50")
    refused(errors.QueryCanceled, "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE a + b < 0")


def asyncpg():
    """It asks about array types with a recursive query, and its pool resets each connection that comes back."""
    import asyncpg

    async def run():
        async with asyncpg.create_pool(host=db.info.host, port=db.info.port, user="anybody", min_size=1) as pool:
            await pool.copy_records_to_table("orders", records=[(1, 20), (2, 5)], columns=["id", "amount"])
            assert await pool.fetchval("SELECT array_agg(id ORDER BY id) FROM orders WHERE id = ANY($1)", [2, 3]) == [2]
            assert await pool.fetchval("SELECT n FROM counts") == 1

    asyncio.run(run())


def sqlalchemy():
    """It reflects tables and views."""
    import sqlalchemy

    engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(address))
    schema = sqlalchemy.MetaData()
    schema.reflect(engine, views=True)
    assert sorted(schema.tables) == ["counts", "large", "orders"]
    orders = schema.tables["orders"]
    assert [str(column.type) for column in orders.columns] == ["BIGINT", "NUMERIC(10, 2)", "ARRAY", "JSONB", "TIMESTAMP"]
    assert [column.name for column in orders.primary_key] == ["id"]


def pg_dump():
    """It writes the definitions in an order that can be run, and the rows."""
    db.execute("INSERT INTO orders (id, amount) VALUES (1, 20)")
    dump = subprocess.run(["pg_dump", address], stdout=subprocess.PIPE, text=True, check=True).stdout
    parts = [
        "CREATE TABLE public.orders (\n    id bigint NOT NULL,\n    amount numeric(10,2) NOT NULL,\n    tags text[],",
        "CREATE VIEW public.large AS\n SELECT * FROM (SELECT id FROM public.orders WHERE amount > 10) AS query (number);",
        "CREATE MATERIALIZED VIEW public.counts AS",
        "1\t20.00\t\\N\t\\N\t\\N",
        "ADD CONSTRAINT orders_pkey PRIMARY KEY (id);",
    ]
    places = [dump.find(part) for part in parts]
    assert -1 not in places and places == sorted(places), dump


globals()[check]()
