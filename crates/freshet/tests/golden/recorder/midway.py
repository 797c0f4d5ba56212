"""A store and its backup from within a large epoch. Both ledgers name a checkpoint in that epoch, which only the store has."""

import subprocess
import time
from pathlib import Path

from recording import Recording
from servers import until

ROWS = 3_000_000


def record(it: Recording, prefix: str) -> None:
    cluster = it.cluster
    cluster.flags = {"c": ["--checkpoint-interval=100ms"], "w": ["--memory=32MiB"]}
    for name in ["c1", "g1", "w1"]:
        cluster.start(name)
    cluster.settle()
    it.table("readings", "gauge INT, level INT")
    it.checked.remove("readings")
    it.views({"levels": "SELECT gauge % 5 AS kind, count(*), sum(level), max(md5(repeat(level::text, 1000))) FROM readings GROUP BY 1"})
    it.oracle.run(f"INSERT INTO readings SELECT n / 100000, n % 16 FROM generate_series(0, {ROWS - 1}) n")
    rows = "gauge,level\n" + "".join(f"{n // 100_000},{n % 16}\n" for n in range(ROWS))
    large = cluster.call("/v1/tables/readings/rows", rows, kind="text/csv")["epoch"]
    state = it.folder / "store/state"
    time.sleep(1)
    before = set(state.iterdir())
    until("there is a checkpoint within the epoch", lambda: set(state.iterdir()) - before)
    time.sleep(0.5)
    assert cluster.status()["computed_epoch"] < large, "the epoch has ended"
    it.kill()
    subprocess.run([cluster.binary, "backup", "--store=store", "--to=backup"], cwd=it.folder, check=True)

    it.check_all(eventually=True)
    it.both("INSERT INTO readings VALUES (3, 1000)")
    it.check_all()
    it.archive(Path(f"{prefix}-midway.tar.xz"), "store", "backup")
