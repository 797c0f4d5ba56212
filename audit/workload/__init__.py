"""The three schemas that share every cluster. A key is a table's first columns, and a watermark is on its third."""
from datetime import timedelta

from . import electricity, hospital, library

LATENESS = timedelta(seconds=6)
RETENTION_S = 8

COLUMNS = electricity.COLUMNS | hospital.COLUMNS | library.COLUMNS
KEYS = electricity.KEYS | hospital.KEYS | library.KEYS  # How many columns each key has.
WATERMARKED = electricity.WATERMARKED + hospital.WATERMARKED


def schema():
    for table, columns in COLUMNS.items():
        parts = [f"{name} {kind}" for name, kind in columns.items()]
        if table in KEYS:
            parts.append(f"PRIMARY KEY ({', '.join(list(columns)[: KEYS[table]])})")
        if table in WATERMARKED:
            parts.append(f"WATERMARK FOR taken AS taken - INTERVAL '{LATENESS.seconds} seconds'")
        options = f" WITH (retention = '{RETENTION_S} seconds')" if table == "payments" else ""
        yield f"CREATE TABLE IF NOT EXISTS {table} ({', '.join(parts)}){options}"
