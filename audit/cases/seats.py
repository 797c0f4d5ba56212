"""Workers that serve several teams at once, which share their threads and their memory."""

import hashlib
import time
from pathlib import Path

from rig import CONTROL, Cluster, bug, main, until

PROMISED_SLACK_MIB = 200
BATCH_ROWS = 20_000


def fill(c: Cluster, table: str, rows: int) -> bool:
    """Gives the table rows of 1,000 bytes, which pack to a twentieth. Says whether it took them."""

    def send(first: int) -> bool:
        lines = (f"{n},{hashlib.sha1(str(n).encode()).hexdigest() * 25}\n" for n in range(first, first + BATCH_ROWS))
        body = ("id,pad\n" + "".join(lines)).encode()
        return bool(until(lambda: c.ask("POST", f"/v1/tables/{table}/rows", body, "text/csv")[0] == 200, 90))

    return all(map(send, range(0, rows, BATCH_ROWS)))


@bug
def teams_make_full_workers_swap(mib: int = 4096 if CONTROL else 128, rows: int = 100_000) -> tuple[bool, str]:
    """Workers whose state fills their memory swap until each is given up in turn, when their pool splits into teams or shrinks."""
    flags = {"worker": ["--memory", f"{mib}MiB", "--threads", "4"], "gateway": ["--teams-from=4"], "coordinator": ["--no-twins"]}
    with Cluster(workers=6, flags=flags) as c:
        tables = [f"t{n}" for n in range(5)]
        for table in tables:
            c.run(f"CREATE TABLE {table} (id INT, pad TEXT); CREATE MATERIALIZED VIEW of_{table} AS SELECT id, max(pad) FROM {table} GROUP BY id")
            assert fill(c, table, BATCH_ROWS)
        c.run("CREATE TABLE k (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW of_k AS SELECT count(*) FROM k")
        assert until(lambda: len(c.status()["teams"]) > 3, 90), "the pool did not split"

        def all_have(count: int) -> bool:
            return bool(until(lambda: all(c.sql(f"SELECT count(*) FROM of_{it}", timeout=20)[1].get("rows") == [[count]] for it in tables), 90))

        goes_on = all(fill(c, table, rows) for table in tables) and all_have(rows)
        if goes_on:
            for name in "w5", "w6":
                c.nodes[name].terminate()
            until(lambda: not c.alive("w5") and not c.alive("w6"), 60)
            time.sleep(10)
            goes_on = all(c.sql(f"INSERT INTO {table} VALUES (-1, '')")[0] == 200 for table in tables) and all_have(rows + 1)
        served = [len(worker["teams"]) for worker in c.status()["workers"] if c.alive(worker["name"])]
        losses, peak = c.log("c1").count("giving up a member"), max(c.peak_mib(f"w{n}") for n in range(1, 5))
        evidence = f"results {'go on' if goes_on else 'stand still'}; members were given up {losses} times; the peak is {peak} MiB; teams served: {served}"
        return not goes_on or losses > 0 or peak > mib + PROMISED_SLACK_MIB, evidence


@bug
def small_seat_gives_resumers_snapshots(views: int = 3) -> tuple[bool, str]:
    """A team with little state has a small share of the memory beside one with much. Its recent changes go to the disk, and are lost
    once their index outgrows a part of that share. A subscriber who comes back after 40 s then gets a snapshot."""
    flags = {"worker": ["--memory", "128MiB", "--threads", "4"], "gateway": ["--teams-from=4"], "coordinator": ["--no-twins"]}
    with Cluster(workers=6, flags=flags) as c:
        tables = [f"t{n}" for n in range(5)]
        for table in tables:
            c.run(f"CREATE TABLE {table} (id INT, pad TEXT); CREATE MATERIALIZED VIEW of_{table} AS SELECT id, max(pad) FROM {table} GROUP BY id")
            assert fill(c, table, BATCH_ROWS)
        c.run("CREATE TABLE k (id INT PRIMARY KEY, n INT, pad TEXT)")
        c.run("".join(f"CREATE MATERIALIZED VIEW v{n} AS SELECT id, n + {n} AS n, pad FROM k;" for n in range(views)))
        assert until(lambda: len(c.status()["teams"]) > 3, 90), "the pool did not split"
        assert CONTROL or all(fill(c, table, 100_000) for table in tables)

        def change(number: int) -> None:
            c.send("k", [{"id": key, "n": number, "pad": "x" * 50} for key in range(300)])
            time.sleep(0.05)

        def first_news(view: str) -> str:
            return next(str(it["type"]) for it in c.subscribe({"views": view, "after": left}) if it["type"] in ("delta", "snapshot"))

        change(0)
        c.run("TABLE v0")
        left, began, changes = c.acknowledged, time.time(), 0
        while time.time() - began < 40:
            change(changes := changes + 1)
        news = [first_news(f"v{n}") for n in range(views)]
        assert time.time() - began < 60, "the subscribers came back too late"
        served = [len(worker["teams"]) for worker in c.status()["workers"]]
        return "snapshot" in news, f"after {changes} batches, {news.count('snapshot')} of {views} got a snapshot; teams served: {served}"


@bug
def small_worker_starts_all_threads() -> tuple[bool, str]:
    """Each thread keeps a heap that can't be swapped, so ten of them took a worker of 48 MiB past its memory."""

    def computes(thread: Path) -> bool:
        try:
            return (thread / "comm").read_text() == "crew\n"
        except OSError:
            return False

    with Cluster(workers=1, flags={"worker": ["--memory", "48MiB", "--threads", "2" if CONTROL else "12"]}) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        assert c.run("TABLE t") == [[1]]
        started = sum(map(computes, Path(f"/proc/{c.nodes['w1'].pid}/task").iterdir()))
        assert started, "no thread has that name"
        return started > 3, f"{started} threads compute, where two and a spare one may"


if __name__ == "__main__":
    main()
