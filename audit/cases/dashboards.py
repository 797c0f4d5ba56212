#!/usr/bin/env python3
"""Bugs that take a real company's number of views: Courier's 1,200. Needs numpy and pyarrow, for its generator."""

import io
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pyarrow.parquet

from rig import PATIENCE, Cluster, bug, main, options, spawn, until

COURIER = Path(__file__).resolve().parents[2] / "workloads" / "courier"
EDITS = [f"UPDATE {table} SET {column} = md5({column})"
         for table, column in [("cities", "city_name"), ("zones", "zone_name"), ("merchants", "brand"), ("couriers", "fleet")]]
RATED_PINGS = "FROM pings JOIN ratings USING (order_id) JOIN zones USING (zone_id) JOIN cities USING (city_code) GROUP BY 1, 2"
SHARERS = f"""CREATE MATERIALIZED VIEW narrow AS SELECT city_name, zone_name, max(battery * stars) {RATED_PINGS};
    CREATE MATERIALIZED VIEW wide AS SELECT city_name, zone_name, max(concat(ping_id, lat, lon, sent_at, comment, rated_at)) {RATED_PINGS}"""
STILL_MAX_S = 20  # Of a worker's CPU time. Far longer than any of these epochs needs, so that only a wedge counts.


def courier(script, *arguments):
    return subprocess.run([sys.executable, "-B", COURIER / script, *arguments], check=True, capture_output=True, text=True).stdout


def load(cluster, events):
    """Sends each table in batches of 5,000 rows, the small tables first."""
    data = cluster.folder / "data"
    courier("generate.py", "--seed=11743", f"--events={events}", f"--out={data}")
    for file in sorted(data.glob("data/*/*.parquet"), key=lambda file: file.stat().st_size):
        rows = pyarrow.parquet.read_table(file).drop_columns("_seq")
        for first in range(0, len(rows), 5000):
            pyarrow.parquet.write_table(rows.slice(first, 5000), body := io.BytesIO())
            path = f"/v1/tables/{file.parent.name}/rows"
            assert until(lambda: cluster.ask("POST", path, body.getvalue(), "application/vnd.apache.parquet")[0] == 200, 60)


def watch(cluster):
    """Until the backfill has ended: the longest that results stood still, which is for ever if it does not end, and the stopped views."""
    def clock():
        return max(cluster.cpu_seconds(name) for name in cluster.nodes if name.startswith("w"))
    deadline, moved, epoch, longest = time.time() + PATIENCE, clock(), 0, 0
    while longest < 2 * STILL_MAX_S:
        status = cluster.status()
        if not status.get("build") and status.get("state") == "healthy":
            break
        if status.get("visible_epoch", 0) > epoch:
            epoch, moved = status["visible_epoch"], clock()
        longest = max(longest, clock() - moved) if time.time() < deadline else float("inf")
        time.sleep(0.1)
    return round(longest, 1), cluster.status().get("stopped_views", [])


def provoke_replan(cluster):
    """Drops a view for which a shared join was wide, so that the join is built again."""
    cluster.run("DROP MATERIALIZED VIEW wide", timeout=70)
    assert until(lambda: cluster.status().get("build"), 60), "no replan began"


def edit_during_backfill(cluster, rounds, edits):
    """Adds to `edits` those that were acknowledged while the backfill still ran."""
    for edit in EDITS * rounds:
        cluster.run(edit, timeout=70)
        status = cluster.status()
        if status.get("build"):
            edits.append(edit)
        elif status:  # No answer does not show that the backfill is over.
            return


def replanned(workers, rounds):
    with Cluster(workers=workers, flags={"worker": ["--memory", "2GiB"]}) as cluster:
        cluster.run((COURIER / "schema.sql").read_text() + courier("views.py") + SHARERS, timeout=PATIENCE)
        load(cluster, 240_000)
        cluster.run("SELECT count(*) FROM cities", timeout=70)
        provoke_replan(cluster)
        progress = lambda: (cluster.status().get("build") or {}).get("progress", 0)
        edits = []
        spawn(lambda: until(lambda: progress() > 0.1, PATIENCE) and edit_during_backfill(cluster, rounds, edits))
        still, stopped = watch(cluster)
        stands = still > STILL_MAX_S or bool(stopped)
        assert stands or not rounds or edits, "no edit fell inside the backfill"
        return stands, f"replanned, with {len(edits)} edits meanwhile; {len(stopped)} views stopped; results stood still for {still} s of CPU time"


@bug
def replan_wedges():
    """With default settings, no fault and no further input, an automatic replan stops all results of a one-worker cluster."""
    return replanned(1, rounds=0)


@bug
def edit_during_replan_wedges():
    """Edits of the cities during an automatic replan stop all results of a two-worker cluster."""
    return replanned(2, rounds=5)


@bug
def small_worker_falls_behind(memory="64MiB"):  # Control: "4GiB".
    """P36. A worker whose state is far larger than its memory shows results seconds late, at a rate that takes half a core otherwise."""
    with tempfile.TemporaryDirectory() as folder:
        courier("generate.py", "--seed=52711", "--events=150000", f"--out={folder}")
        report = Path(folder) / "report.json"
        flags = f"--spawn --workers=1 --worker-memory={memory} --rate=5000 --subscribers=10 --verify-views=0"
        subprocess.run([options.bin, "bench", *flags.split(), f"--workload={folder}", f"--json={report}"], capture_output=True)
        lag_ms = json.loads(report.read_text())["freshness"]["p99"]
        return lag_ms > 2000, f"99% of the results took up to {lag_ms} ms"


if __name__ == "__main__":
    main()
