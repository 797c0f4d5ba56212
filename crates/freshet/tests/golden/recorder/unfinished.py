"""A store that is killed half way through two backfills: that of a new view, and that of a replacement."""

import threading
from contextlib import suppress
from pathlib import Path

from recording import Recording
from servers import Refusal, until

NEW = "SELECT zone, count(*), sum(level), max(level) FROM readings JOIN gauges ON id = gauge GROUP BY 1"
REPLACEMENT = "SELECT gauge % 5 AS kind, count(*), min(level), count(DISTINCT level) AS levels FROM readings GROUP BY 1"
READER = "SELECT sum(count) FROM levels"


def add_readings(it: Recording, turn: int, rows: int) -> None:
    it.both(f"INSERT INTO readings SELECT n / 100 % 20, {turn} + n / 1000 FROM generate_series(1, {rows}) n")


def record(it: Recording, prefix: str) -> None:
    cluster = it.cluster
    for name in ["c1", "g1", "w1", "w2"]:
        cluster.start(name)
    cluster.start("w3", "--pool=side")
    cluster.settle()
    it.table("gauges", "id INT PRIMARY KEY, zone TEXT")
    it.table("readings", "gauge INT, level INT")
    it.checked.remove("readings")
    it.views({"levels": "SELECT gauge % 5 AS kind, count(*) FROM readings WHERE level > 3 GROUP BY 1", "all_levels": READER})
    it.both("INSERT INTO gauges SELECT n, 'zone ' || n % 3 FROM generate_series(0, 19) n")
    for turn in range(120):
        add_readings(it, turn, 5000)
    it.check_all()
    # Each epoch has one step of a backfill, so long epochs leave time to kill the cluster between two steps.
    cluster.start("c1", "--epoch-interval=2s", "--epoch-interval-max=2s")
    cluster.settle()

    def start(sql: str, name: str) -> threading.Thread:
        def ask() -> None:
            with suppress(OSError, Refusal):
                cluster.call("/v1/sql", sql)

        request = threading.Thread(target=ask, daemon=True)
        request.start()
        until("a backfill has begun", lambda: any(name in view["name"] for view in cluster.call("/v1/catalog")["views"]))
        return request

    requests = [
        start(f"CREATE MATERIALIZED VIEW zones WITH (pool = 'side') AS {NEW}", "zones"),
        start(f"CREATE OR REPLACE MATERIALIZED VIEW levels AS {REPLACEMENT}", "levels$new"),
    ]
    it.epoch = cluster.status()["sealed_epoch"]
    it.until_checkpoint()
    add_readings(it, 120, 2000)
    assert all(request.is_alive() for request in requests), "a backfill has ended"
    it.kill()

    it.oracle.run("DROP VIEW levels CASCADE")
    it.checked = ["gauges"]
    for name, query in [("levels", REPLACEMENT), ("all_levels", READER), ("zones", NEW)]:
        it.oracle_view(name, query)
    it.later("add_pool", pool="side")
    it.check_all(eventually=True)
    add_readings(it, 121, 2000)
    it.both("UPDATE gauges SET zone = 'moved' WHERE id < 3")
    it.both("DELETE FROM gauges WHERE id = 7")
    it.check_all()
    it.archive(Path(f"{prefix}-unfinished.tar.xz"), "store")
