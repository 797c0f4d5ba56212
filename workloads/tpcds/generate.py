"""Writes the tables and the 99 queries of TPC-DS as a folder for `freshet bench --workload`.

The dimensions are loaded first. The events are the facts in the order of their dates, with updates among them.
The rows and the query texts come from DuckDB's tpcds extension.
"""
import argparse
import re
import sys
from importlib.resources import files
from pathlib import Path

import duckdb

# Each table of facts, and the column that says on which day a row arrives.
FACTS = {"store_sales": "ss_sold_date_sk", "catalog_sales": "cs_sold_date_sk", "web_sales": "ws_sold_date_sk",
         "store_returns": "sr_returned_date_sk", "catalog_returns": "cr_returned_date_sk", "web_returns": "wr_returned_date_sk",
         "inventory": "inv_date_sk"}
# The dimensions that get updates. The others are calendars and lists of codes.
UPDATED = ["customer", "customer_address", "item", "promotion", "store", "call_center", "warehouse", "web_site", "web_page", "catalog_page"]
# An update gives about this share of a row's columns the values that another row has.
CHANGED_COLUMNS_SHARE = 0.25


def columns_of(db, table):
    """The name and the type of each column, and the names of the primary key."""
    described = db.execute(f"DESCRIBE {table}").fetchall()
    return [(name, kind) for name, kind, *_ in described], [name for name, _, _, role, *_ in described if role == "PRI"]


def create_table(db, table, is_keyed):
    columns, key = columns_of(db, table)
    parts = [f"{name} {kind}" for name, kind in columns] + [f"PRIMARY KEY ({', '.join(key)})"] * is_keyed
    return f"CREATE TABLE {table} ({', '.join(parts)});\n"


def create_view(db, number, query, keeps_limit):
    """The columns are numbered, since some queries give two the same name. They also break all ties before a LIMIT."""
    query = query.strip().rstrip(";").strip()
    positions = range(1, len(db.execute(f"DESCRIBE {query}").fetchall()) + 1)
    if limit := re.search(r"(?i)\s+LIMIT\s+\d+$", query):
        query = query[:limit.start()]
        outermost = query
        while "(" in outermost:
            outermost = re.sub(r"\([^()]*\)", "", outermost)
        if keeps_limit:
            separator = ", " if re.search(r"(?i)\bORDER\s+BY\b", outermost) else " ORDER BY "
            query += separator + ", ".join(map(str, positions)) + limit.group()
    return f"CREATE MATERIALIZED VIEW q{number:02} ({', '.join(f'c{position}' for position in positions)}) AS\n{query};\n"


def uniform(*terms):
    """SQL for a number between 0 and 1 that depends on nothing but these terms."""
    return f"(md5_number_lower(concat_ws(' ', {', '.join(map(str, terms))})) / 2.0 ** 64)"


def arrivals(db, table, seed):
    """A query for a table's facts, each with its time `_at` as a fraction of the run. One without a date comes on any day."""
    first, last = db.execute("SELECT min(ss_sold_date_sk), max(ss_sold_date_sk) FROM store_sales").fetchone()
    day = f"coalesce({FACTS[table]} - {first}, floor({uniform(seed, 1, 'rowid')} * {last - first}))"
    return f"SELECT *, least(greatest({day}, 0) + {uniform(seed, 2, 'rowid')}, {last - first + 1}) / {last - first + 1} AS _at FROM {table}"


def updates(db, table, count, time, seed):
    """A query for so many new versions of a table's rows. `time` is SQL over `draw`, a number between 0 and 1, and the `old` row."""
    (columns, key), rows = columns_of(db, table), db.execute(f"SELECT count(*) FROM {table}").fetchone()[0]
    source = f"(SELECT *, row_number() OVER (ORDER BY {', '.join(key)}) - 1 AS _number FROM {table}_rows)"
    values = [f"old.{name}" if name in key else
              f"CASE WHEN {uniform(seed, 10 + position, 'n')} < {CHANGED_COLUMNS_SHARE} THEN other.{name} ELSE old.{name} END AS {name}"
              for position, (name, _) in enumerate(columns)]
    return f"""SELECT {', '.join(values)}, {time} AS _at
               FROM (SELECT n, {uniform(seed, 3, repr(table), 'n')} AS draw FROM range({count}) AS numbers (n))
               JOIN {source} AS old ON old._number = floor({uniform(seed, 4, 'n')} * {rows})
               JOIN {source} AS other ON other._number = floor({uniform(seed, 5, 'n')} * {rows})"""


def write_events(db, options):
    """Returns how many facts and updates there are."""
    rows = {table: db.execute(f"SELECT count(*) FROM {table}").fetchone()[0] for table in [*FACTS, *UPDATED]}
    facts = sum(rows[table] for table in FACTS)
    updated = UPDATED + list(FACTS) * options.keyed_facts
    for table in rows:
        query = arrivals(db, table, options.seed) if table in FACTS else f"SELECT *, 0.0::DOUBLE AS _at FROM {table}"
        db.execute(f"CREATE TABLE {table}_rows AS {query}")
        db.execute(f"CREATE TABLE {table}_events AS FROM {table}_rows WHERE {table in FACTS}")
    for table in updated:
        count = round(options.updates * facts * rows[table] / sum(rows[table] for table in updated))
        time = "2 + draw" if options.updates_last else "old._at + draw * (1.001 - old._at)"
        db.execute(f"INSERT INTO {table}_events {updates(db, table, count, time, options.seed)}")

    times = " UNION ALL ".join(f"SELECT '{table}' AS name, rowid AS number, _at FROM {table}_events" for table in rows)
    db.execute(f"CREATE TABLE positions AS SELECT name, number, row_number() OVER (ORDER BY _at, name, number) - 1 AS _seq FROM ({times})")
    for table in rows:
        db.execute(f"""COPY (SELECT _seq, events.* EXCLUDE (_at) FROM {table}_events AS events
                             JOIN positions ON name = '{table}' AND number = events.rowid ORDER BY _seq)
                       TO '{options.out}/data/{table}.parquet'""")
    return facts, db.execute("SELECT count(*) FROM positions").fetchone()[0] - facts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--scale", type=float, default=0.1, help="the scale factor: 0.1 has about 790,000 facts")
    parser.add_argument("--seed", type=int, default=1, help="draws the updates, and the order within a day")
    parser.add_argument("--updates", type=float, default=0.01, help="updates for each fact, spread evenly over the rows that may change")
    parser.add_argument("--updates-last", action="store_true", help="send the updates after all facts")
    parser.add_argument("--keyed-facts", action="store_true", help="give the facts their primary keys, and update them too")
    parser.add_argument("--no-limits", action="store_true", help="leave out each query's LIMIT, so that the oracle checks all of its rows")
    options = parser.parse_args()
    if (options.out / "data").exists():
        sys.exit(f"error: {options.out} already has data")
    for folder in ("data", "initial"):
        (options.out / folder).mkdir(parents=True)

    db = duckdb.connect(config={"threads": 4})
    db.execute("SET enable_progress_bar = false")
    db.load_extension(str(files("duckdb_extension_tpcds") / "extensions" / f"v{duckdb.__version__}" / "tpcds.duckdb_extension"))
    db.execute(f"CALL dsdgen(sf = {options.scale}, keys = true)")
    tables = [name for name, in db.execute("SELECT table_name FROM duckdb_tables() ORDER BY 1").fetchall()]
    (options.out / "schema.sql").write_text("".join(create_table(db, table, options.keyed_facts or table not in FACTS) for table in tables))
    queries = db.execute("SELECT query_nr, query FROM tpcds_queries()").fetchall()
    (options.out / "views.sql").write_text("".join(create_view(db, number, query, not options.no_limits) for number, query in queries))
    for table in set(tables) - set(FACTS):
        db.execute(f"COPY {table} TO '{options.out}/initial/{table}.parquet'")
    print("%d facts and %d updates" % write_events(db, options))


if __name__ == "__main__":
    main()
