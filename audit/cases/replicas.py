"""Bugs of teams, twins, forks, pools and stops."""

import threading
import time

from records import until_merged
from rig import CONTROL, Cluster, bug, main, spawn, until


def apply(held, message, view):
    """Applies a message to the rows of a view whose key is its first column."""
    part = message.get("views", {}).get(view, {})
    if message["type"] == "snapshot":
        held.clear()
    for key in part.get("delete", []):
        held.pop(key[0], None)
    held.update((row[0], row) for row in part.get("rows", []) + part.get("put", []))


@bug
def resumed_subscriber_misses_rows(retires_old_pool=True):
    """A subscriber who resumes from before its view was moved never gets some rows, if a forked view reads that view."""
    side = 1 if CONTROL else 2000  # The control's reader is cheap, and so is not forked off.
    with Cluster(workers=1, gateways=2, flags={"worker": ["--view-cpu-limit", "400ms"]}) as cluster:
        cluster.add("worker", "old1", "--pool", "old")
        cluster.run("CREATE TABLE t (k INT)")
        create = "CREATE MATERIALIZED VIEW counts WITH (pool = 'old') AS SELECT k, count(*) AS n FROM t GROUP BY k"
        assert until(lambda: cluster.sql(create)[0] == 200, 30), "the pool did not start"
        cluster.run(f"""CREATE MATERIALIZED VIEW reader AS SELECT max(x * y::bigint) FROM (SELECT count(*)::int AS c FROM counts) s,
                        generate_series(1, least(c, 1) * {side}) x, generate_series(x + c, x + c + {side}) y""")
        written, stop = {}, threading.Event()

        def write():
            for k in range(1500):
                status, reply = cluster.send("t", [{"k": k}])
                written[k] = reply["epoch"] if status == 200 else None
                if stop.wait(0.1):
                    return

        writer = spawn(write)
        assert CONTROL or until(lambda: "reader" in cluster.forked(), 30), "the reader was not forked off"
        time.sleep(3)
        # One subscriber follows the view. Each of its messages is a place at which its connection could have ended.
        held, places = {}, []
        for message in cluster.subscribe({"views": "counts"}):
            apply(held, message, "counts")
            places.append((message["epoch"], dict(held)))
            if len(places) == 12:
                break
        cluster.run("ALTER MATERIALIZED VIEW counts SET (pool = 'default')", timeout=40)
        if retires_old_pool:
            cluster.kill("old1")
        stop.set()
        writer.join()
        assert None not in written.values(), "a batch was refused"
        cluster.run("SELECT * FROM reader", timeout=200)
        last = max(written.values())

        def truth(epoch):
            return {k: [k, 1] for k, at in written.items() if at <= epoch}

        assert all(rows == truth(epoch) for epoch, rows in places), "the first subscriber was wrong"
        assert sorted(cluster.run("SELECT * FROM counts")) == sorted(truth(last).values()), "the view itself is wrong"
        wrong, snapshots = [], 0
        for after, held in reversed(places):
            for _, message in zip(range(40), cluster.subscribe({"views": "counts", "after": after}, via="g2"), strict=False):
                apply(held, message, "counts")
                snapshots += message["type"] == "snapshot"
                if message["epoch"] >= last or message["type"] == "end":
                    break
            if held != truth(message["epoch"]):
                wrong.append((after, message["epoch"], sorted(truth(message["epoch"]).keys() - held.keys())))
        example = "; after={} at epoch {} lacks the keys {}".format(*wrong[-1]) if wrong else ""
        reported = any("disagree" in problem for problem in cluster.status(via="g2").get("problems", []))
        return bool(wrong), f"{len(wrong)} of {len(places)} resumed subscribers hold wrong rows, {snapshots} got a snapshot{example}; in problems: {reported}"


def burning(size):
    """A true condition that takes time in proportion to the square of the size."""
    return f"length(translate(repeat('a', {size}), repeat('b', {size}), '')) >= 0"


COSTLY = f"""CREATE TABLE t (k INT); CREATE TABLE fuse (id INT PRIMARY KEY, size INT);
CREATE TABLE shock (size INT); INSERT INTO fuse VALUES (0, 1); INSERT INTO shock VALUES (1);
CREATE MATERIALIZED VIEW costly AS SELECT id, n FROM (SELECT count(*)::int AS n FROM t) v, fuse,
  (SELECT count(*) AS shocks FROM shock WHERE {burning("size")}) s WHERE shocks > 0 AND {burning("size + n")}"""


def fork_off(cluster, forks):
    """One slow row has `costly` forked off. From then on it takes a few tenths of a second for each change of `t`."""
    if forks:
        cluster.send("shock", [{"size": 40000}])
        assert until(lambda: "costly" in cluster.forked(), 30), "the view was not forked off"
        cluster.send("fuse", [{"id": 0, "size": 16000}])


class Trickle:
    """Sends a row to `t` ten times a second, and notes the epochs."""

    def __init__(self, cluster):
        self.epochs, self.ended = [], threading.Event()

        def write():
            while len(self.epochs) < 1500 and not self.ended.wait(0.1):
                self.epochs.append(cluster.send("t", [{"k": 1}])[1].get("epoch"))
        self.writer = spawn(write)

    def end(self):
        self.ended.set()
        self.writer.join()
        assert None not in self.epochs, "a batch was refused"


def resume_after_merge(views, forks, lags):
    """Resumes on a second gateway from before `costly` was merged back. Gives the first news, its delay, and the true count."""
    with Cluster(workers=1, gateways=2) as cluster:
        cluster.add("worker", "s1", "--pool", "side", "--view-cpu-limit", "20s")
        cluster.run(COSTLY)
        slow = f"""CREATE MATERIALIZED VIEW slow WITH (pool = 'side') AS
                   SELECT 0 AS id, n FROM (SELECT count(*)::int AS n FROM t) v WHERE {burning(f"{15000 * lags} + n")}"""
        assert until(lambda: cluster.sql(slow)[0] == 200, 30), "the pool did not start"
        held = next(cluster.subscribe({"views": views}))["epoch"]
        trickle = Trickle(cluster)
        fork_off(cluster, forks)
        time.sleep(14)
        cluster.send("fuse", [{"id": 0, "size": 1}])
        until_merged(cluster)
        trickle.end()
        began = time.time()
        resumed = cluster.subscribe({"views": views, "after": held}, via="g2")
        news = next(message for message in resumed if message["type"] != "progress" or time.time() > began + 30)
        return news, time.time() - began, sum(epoch <= news["epoch"] for epoch in trickle.epochs)


@bug
def screen_disagrees_after_merge():
    """A screen with a lagging view resumes after its other view's fork was merged back, and gets that view's rows of a later epoch."""
    news, _, truth = resume_after_merge("costly,slow", forks=not CONTROL, lags=True)
    assert news["type"] in ("delta", "snapshot"), news
    counts = {view: (part.get("put") or part["rows"])[0][1] for view, part in news["views"].items()}
    return set(counts.values()) != {truth}, f"at epoch {news['epoch']} the table has {truth} rows, and the {news['type']} says {counts}"


@bug
def other_pool_delays_resume():
    """A subscriber who resumes across a merge waits for seconds if a pool that she does not read is behind."""
    news, delay, _ = resume_after_merge("costly", forks=True, lags=not CONTROL)
    return delay > 3, f"her {news['type']} came after {delay:.1f} s"


@bug
def fork_breaks_repeatable_read():
    """A read-only `REPEATABLE READ` transaction that reads a table and then a forked view fails with 40001, although no epoch was given up."""
    import psycopg
    with Cluster(workers=1) as cluster:
        cluster.run(COSTLY)
        trickle = Trickle(cluster)
        fork_off(cluster, not CONTROL)
        time.sleep(6)
        failures, wrong = [], 0
        with psycopg.connect(cluster.dsn(), autocommit=True) as link:
            for _ in range(8):
                link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
                try:
                    wrong += link.execute("SELECT count(*) FROM t").fetchone() != link.execute("SELECT n FROM costly").fetchone()
                except psycopg.errors.SerializationFailure as error:
                    failures.append(str(error).splitlines()[0])
                link.execute("ROLLBACK")
                time.sleep(0.4)
        trickle.end()
        return bool(failures or wrong), f"{len(failures)} of 8 transactions failed {failures[:1]}, and {wrong} saw two epochs"


if __name__ == "__main__":
    main()
