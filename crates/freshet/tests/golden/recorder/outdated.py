"""A store of format 3 that the recorded release has imported, with its outdated views and a policy over `json`.

FRESHET_FORMAT_3 names the binary of `f4be3051`.
"""

import os
import subprocess
from pathlib import Path

from recording import Recording

# Format 3 got such a frame wrong where the clocks change. The oracle's zone is UTC, so no row is near such a change.
DAILY = "SELECT at, count(*) OVER (ORDER BY at RANGE '1 day' PRECEDING) FROM {}"


def add_rows(it: Recording, turn: int) -> None:
    for table in ["whole", "brief"]:
        it.both(f"INSERT INTO {table} SELECT TIMESTAMPTZ '2026-01-0{turn}Z' + n * INTERVAL '7 hours' FROM generate_series(1, 9) n")


def start(it: Recording) -> None:
    for name in ["c1", "g1", "w1"]:
        it.cluster.start(name)
    it.cluster.start("w2", "--pool=side")
    it.cluster.settle()


def record(it: Recording, prefix: str) -> None:
    cluster, release = it.cluster, it.cluster.binary
    cluster.binary = os.environ["FRESHET_FORMAT_3"]
    start(it)
    it.table("whole", "at TIMESTAMPTZ", "retention = '300000 days'")
    it.table("brief", "at TIMESTAMPTZ", "retention = '1 second'")
    for name, table, pool in [("rebuilt", "whole", "side"), ("lasting", "brief", "default")]:
        it.freshet(f"CREATE MATERIALIZED VIEW {name} WITH (timezone = 'Europe/Oslo', pool = '{pool}') AS {DAILY.format(table)}")
        it.oracle_view(name, DAILY.format(table))
    it.views({"reader": "SELECT max(count) FROM rebuilt"}, "side")
    it.table("files", "id INT PRIMARY KEY, label JSON")
    it.table("labels", "id INT PRIMARY KEY, label JSON")
    it.both("INSERT INTO files VALUES (1, '[1]'), (2, '[ 1]'), (3, '2'), (4, NULL); INSERT INTO labels VALUES (1, '[1]')")
    it.freshet("CREATE POLICY p ON files USING (label IN (SELECT label FROM labels))")
    reply = cluster.call("/v1/tokens", '{"name": "ann", "subscribe": ["files"]}', kind="application/json")
    ann = str(reply.get("secret") or reply["token"])
    add_rows(it, 1)
    it.expire("brief")
    it.check("files", ann, "id = 1")

    cluster.kill(*cluster.nodes)
    cluster.binary = release
    subprocess.run([release, "upgrade", "--store=store"], cwd=it.folder, check=True)
    start(it)
    add_rows(it, 2)
    it.check_all()
    it.kill()

    # Its pool has no worker yet, so it can't have been built again.
    for name in ["rebuilt", "reader"]:
        it.later("refuse", sql=f"SELECT * FROM {name}", token=None, code="view_outdated")
    it.check("lasting")
    it.check("files", ann, "id = 1")
    it.later("add_pool", pool="side")
    it.check_all(eventually=True)
    add_rows(it, 3)
    it.both("INSERT INTO labels VALUES (2, '2')")
    it.check_all()
    it.check("files", ann, "id IN (1, 3)")
    it.archive(Path(f"{prefix}-outdated.tar.xz"), "store")
