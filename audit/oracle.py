"""The right answer of any view at any epoch: DuckDB's, over exactly the batches acknowledged up to that epoch."""
import bisect
import collections
import dataclasses
import itertools
import json
import re
from datetime import date, datetime, timedelta
from decimal import Decimal

import duckdb

from workload import COLUMNS, KEYS, LATENESS, WATERMARKED

NEVER = 1 << 60
SURELY_PRESENT = timedelta(seconds=30)  # A row that is up to a minute ahead when it reaches its gateway moves the watermark.


def settle_contests(batches, seen):
    """Producers that write one key in one epoch are in no promised order. The write that a subscriber saw came last."""
    contested = {}
    for batch in batches:
        for row in {row[0]: row for row in batch.rows}.values():
            if (batch.epoch, row[0]) not in contested or tuple(row) in seen:
                contested[batch.epoch, row[0]] = dataclasses.replace(batch, rows=[row])
    return list(contested.values())


def keyed_history(batches, width):
    """Rows as [first epoch, first epoch without it, values..]."""
    history, current = [], {}
    for batch in batches:
        for row in batch.rows:
            key = tuple(row[:width])
            if old := current.pop(key, None):
                old[1] = batch.epoch
            if not batch.delete:
                current[key] = [batch.epoch, NEVER, *row]
                history.append(current[key])
    return history


def split_by_watermark(batches, clock, late_ids):
    """The histories of a table and of its late rows.

    If the cluster's clock is behind, a row moves the watermark no further than its epoch's time, or not at all. A subscriber sees
    the times of most epochs only, so then there is a least and a greatest watermark. Between them, `late_ids` decides.
    """
    timely, late = [], []
    least = greatest = datetime.min + LATENESS
    for epoch, group in itertools.groupby(batches, lambda batch: batch.epoch):
        lowest, highest = least - LATENESS, greatest - LATENESS
        now = max((time for seen, time in clock.items() if seen <= epoch), default=datetime.min)
        for row in (row for batch in group for row in batch.rows):
            time = row[2] and datetime.fromisoformat(row[2])
            watermark = highest if late_ids is None or row[0] in late_ids else lowest
            (late if time and time < watermark else timely).append([epoch, NEVER, *row])
            if time and time < datetime.now() + timedelta(days=30):
                greatest = max(greatest, time)
            if time and time < now + SURELY_PRESENT:
                least = max(least, min(time, now))
    return timely, late


class Oracle:
    def __init__(self, batches, shifts_seen, clock, late_ids, folder):
        self.db = duckdb.connect(config={"threads": 1})
        self.epochs = {}  # For each table, the epochs that changed it.
        self.answers = {}
        self.since = {}  # For a view on a table with retention, the first epoch that it covers.
        for table, columns in COLUMNS.items():
            own = sorted((batch for batch in batches if batch.table == table), key=lambda batch: batch.epoch)
            if table == "rota":
                own = settle_contests(own, shifts_seen)
            if table in KEYS:
                histories = [keyed_history(own, KEYS[table])]
            elif table in WATERMARKED:
                histories = split_by_watermark(own, clock, late_ids)
            else:
                histories = [[[batch.epoch, NEVER, *row] for batch in own for row in batch.rows]]
            for name, history in zip([table, f"{table}_late"], histories):
                self.epochs[name] = [batch.epoch for batch in own]
                self.load(name, {"born": "BIGINT", "died": "BIGINT"} | columns, history, folder / f"{name}.json")

    def load(self, name, columns, history, file):
        file.write_text("".join(json.dumps(dict(zip(columns, row))) + "\n" for row in history))
        source = f"read_json('{file}', columns = {columns}, format = 'newline_delimited')"
        self.db.execute(f"CREATE TABLE history_{name} AS FROM {source}")
        file.unlink()

    def late_rows(self):
        return sum(self.db.sql(f"SELECT count(*) FROM history_{table}_late").fetchall()[0][0] for table in WATERMARKED)

    def query(self, view, epoch):
        """The same text for all epochs between which the view's tables did not change."""
        inputs = [f"{read.name} AS ({self.query(read, epoch)})" for read in view.reads]
        for table, epochs in self.epochs.items():
            if re.search(rf"\b{table}\b", view.sql):
                at = ([0] + epochs)[bisect.bisect_right(epochs, epoch)]
                inputs.append(
                    f"{table} AS (SELECT * EXCLUDE (born, died) FROM history_{table} "
                    f"WHERE born BETWEEN {self.since.get(view, 0)} AND {at} AND died > {at})"
                )
        return f"WITH {', '.join(inputs)} {view.in_duckdb or view.sql}"

    def rows(self, view, epoch, now=None):
        sql = self.query(view, epoch).replace("now()", f"TIMESTAMP '{now}'")
        if sql not in self.answers:
            rows = self.db.execute(sql).fetchall()
            self.answers[sql] = collections.Counter(
                tuple(str(value) if isinstance(value, Decimal) else value for value in row) for row in rows
            )
        return self.answers[sql]


def decode(columns, row):
    """A row of Freshet's JSON in the oracle's terms. PostgreSQL sums bigints as numerics, and DuckDB as integers."""
    return tuple(value and decode_value(column["type"], value) for column, value in zip(columns, row, strict=True))


def decode_value(kind, value):
    if kind.startswith("numeric") and "." not in value:
        return int(value)
    if kind.startswith("timestamp"):
        return datetime.fromisoformat(value)
    return date.fromisoformat(value) if kind == "date" else value
