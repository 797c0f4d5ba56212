"""Prints what views of a workload folder must hold after its first EVENTS events, as DuckDB computes them.

Each line is `["view", [row, ...]]`, which is what `freshet bench --oracle` reads. The folder's SQL must mean the same
to DuckDB as to PostgreSQL under the collation "C". DuckDB gives averages and quotients as floats, and only floats are
compared with a tolerance. Set ORACLE_THREADS and ORACLE_MEMORY to limit what it takes.

If the folder follows the wall clock, each view is given as NAME@TIME, in microseconds since 1970. That is then the value of
`localtimestamp`, and the time by which rows expire.
"""
import argparse
import json
import math
import os
import re
import tempfile
from datetime import date
from pathlib import Path

import duckdb
import pyarrow.parquet as pq

# The benchmark compares no view of more rows than this, so one more row is enough to show that a view is too large.
# It compares all rows of a built-in mix, whose folder has `whole_answers` in its workload.json.
ROWS_MAX = 200_000
NOW = "getvariable('now')::TIMESTAMP"


def files_of(directory, table):
    """TABLE.parquet, or the files in TABLE/ in the order of their names."""
    return sorted((directory / table).glob("*.parquet")) or sorted(directory.glob(f"{table}.parquet"))


def count_rows(files):
    return sum(pq.read_metadata(file).num_rows for file in files)


def in_order(files, columns, events_per_row, shift_ms):
    """A query for the rows of the files, each with its position among the events and its number in the table."""
    queries, first = [], 0
    for file in files:
        names, number = pq.read_schema(file).names, f"({first} + file_row_number)"
        position = "_seq" if "_seq" in names else f"floor({number} * {events_per_row!r}::DOUBLE)"
        shift = {"TIMESTAMP": f" + to_microseconds({shift_ms * 1000})"} if shift_ms else {}
        values = ", ".join(f'CAST("{name}" AS {kind}){shift.get(kind.split()[0], "")} AS "{name}"' if name in names else f'NULL::{kind} AS "{name}"' for name, kind in columns)
        queries.append(f"SELECT {values}, {position} AS _seq, {number} AS _number FROM read_parquet('{file}', file_row_number = true)")
        first += count_rows([file])
    return " UNION ALL ".join(queries)


def settings_of(folder):
    return json.loads((folder / "workload.json").read_text()) if (folder / "workload.json").exists() else {}


def load(db, folder, events, shift_ms):
    """Replaces each table of the schema by its rows. Those of an append-only table stay in their files."""
    schema = re.sub(r"--.*", "", (folder / "schema.sql").read_text(encoding="utf-8"))
    # Watermarks and a table's options are Freshet's own, and change no answer while no row is late.
    db.execute(re.sub(r"(?is),\s*WATERMARK FOR [^,)]*|(?<=\))\s*WITH\s*\([^)]*\)(?=\s*;)", "", schema))
    # DuckDB keeps the case of a name that is not quoted, and PostgreSQL lowers it.
    expiries = schema.lower().count("ttl_expiration_expression")
    tables = [name if f'"{name}"' in schema else name.lower() for name, in db.execute("SELECT table_name FROM duckdb_tables()").fetchall()]
    all_events = settings_of(folder).get("events") or sum(count_rows(files_of(folder / "data", table)) for table in tables)
    for table in tables:
        described = db.execute(f'DESCRIBE "{table}"').fetchall()
        columns = [(name, kind) for name, kind, *_ in described]
        key = ", ".join(f'"{name}"' for name, _, _, role, *_ in described if role == "PRI")
        parts = []
        if files := files_of(folder / "initial", table):
            parts.append(f"SELECT * REPLACE (-1 AS _seq) FROM ({in_order(files, columns, 0, 0)})")
        if count_rows(files := files_of(folder / "data", table)):
            parts.append(f"SELECT * FROM ({in_order(files, columns, all_events / count_rows(files), shift_ms)}) WHERE _seq < {events}")
        if parts:
            newest = f"QUALIFY row_number() OVER (PARTITION BY {key} ORDER BY _seq DESC, _number DESC) = 1" if key else ""
            db.execute(f'DROP TABLE "{table}"')
            db.execute(f"""CREATE {'TABLE' if key else 'VIEW'} "{table}" AS
                           SELECT * EXCLUDE (_seq, _number) FROM ({' UNION ALL '.join(parts)}) {newest}""")
        if expiry := re.search(rf"(?i)CREATE TABLE (?:IF NOT EXISTS )?{table}\b[^;]*ttl_expiration_expression = \$\$(.*?)\$\$", schema):
            db.execute(f'ALTER TABLE "{table}" RENAME TO "all {table}"')
            db.execute(f'CREATE VIEW "{table}" AS SELECT * FROM "all {table}" WHERE ({expiry[1]} < {NOW}) IS NOT TRUE')
            expiries -= 1
    assert expiries == 0, "the schema has an expiry that the oracle can't read"


def as_json(value):
    """A value as Freshet's interface writes it."""
    if isinstance(value, float) and not math.isfinite(value):
        return {"nan": "NaN", "inf": "Infinity", "-inf": "-Infinity"}[str(value)]
    if value is None or isinstance(value, (bool, float, str)):
        return value
    return value.isoformat() if isinstance(value, date) else format(value, "f" if hasattr(value, "as_tuple") else "")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("events", type=int)
    parser.add_argument("views", nargs="*")
    parser.add_argument("--shift-ms", type=int, help="what was added to the timestamps of a folder that follows the wall clock")
    options = parser.parse_args()
    limits = {"threads": os.environ.get("ORACLE_THREADS", 4), "memory_limit": os.environ.get("ORACLE_MEMORY", "8GB")}
    with tempfile.TemporaryDirectory() as spill, duckdb.connect(config=limits | {"temp_directory": spill}) as db:
        db.execute("SET enable_progress_bar = false")
        # As in PostgreSQL, a quotient of integers is an integer, and NULL sorts as the largest value.
        db.execute("SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
        load(db, options.folder, options.events, options.shift_ms)
        statements = re.sub(r"(?i)\blocaltimestamp\b", NOW, (options.folder / "views.sql").read_text(encoding="utf-8"))
        db.execute(re.sub(r"(?i)\bMATERIALIZED\s+VIEW\b", "VIEW", statements))
        limit = "ALL" if settings_of(options.folder).get("whole_answers") else ROWS_MAX + 1
        for view in options.views:
            if options.shift_ms is not None:
                view, micros = view.rsplit("@", 1)
                db.execute(f"SET VARIABLE now = make_timestamp({micros})")
            rows = db.execute(f'SELECT * FROM "{view}" LIMIT {limit}').fetchall()
            print(json.dumps([view, [[as_json(value) for value in row] for row in rows]]), flush=True)


if __name__ == "__main__":
    main()
