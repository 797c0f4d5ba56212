"""Scenarios in which the cluster changes its own shape: teams, forks, merged batches, a rest and an upgrade. They carry the load of `Run.begin`."""

import itertools
import os
import subprocess
from math import inf
from pathlib import Path
from time import sleep, time

import rig
from corners import any_gateway
from destinations import have_sent, parquet_rows, show_sinks
from edges import RATE, tool
from egress import judge_parquet
from judge import VIEWS
from rig import until
from scenarios import blackout, harass, scenario
from witness import deliver, repeat

RELEASED = os.environ.get("FRESHET_RELEASED")


def open_sink(run, view, promises):
    """Sends a view to Parquet files. Gives a function that judges them, once the load has ended."""
    (files := run.cluster.folder / f"sink-{view}").mkdir()
    run.must(f"CREATE SINK IF NOT EXISTS of_{view} FROM {view} WITH (parquet_path = '{files}', commit_interval = '2 seconds')", within=180)

    def judge():
        run.check("P112", have_sent(run.cluster), lambda: f"the sink does not catch up: {show_sinks(run.cluster)} {run.summary()}")
        judge_parquet(run, view, parquet_rows(files), promises)

    return judge


@scenario(workers=8)
def teams(run, rng):
    """A pool grows to 21 workers and splits, loses all but six and merges, and splits again. Pings are kept for 2 s, and nodes are harmed throughout."""
    cluster = run.cluster
    run.also = " P61 P122"
    run.begin(RATE, retention="2 seconds")
    judge_sink = open_sink(run, "notes", "P112 P122")
    sleep(4)

    def reshape(is_done):
        """Only the first workers are harmed, so that the others can come and go."""
        harass(run, rng, 12, spare=[name for name in cluster.nodes if name[0] == "w" and int(name[1:]) > 6], hands=1)()
        run.check("P123", until(lambda: is_done(len(run.status()["teams"])), 150), lambda: f"the teams are {run.status()['teams']}")
        run.settle()

    for n in range(9, 22):
        cluster.add("worker", f"w{n}")
    reshape(lambda count: count > 1)
    others = [f"w{n}" for n in range(7, 22)]
    with cluster.harm("crash", *others):
        cluster.away |= set(others)
        for name in others:
            cluster.kill(name)
    sleep(5)
    reshape(lambda count: count == 1)
    for name in others:
        cluster.come_back(name)
    reshape(lambda count: count > 1)
    blackout(run)
    run.end_load()
    judge_sink()


@scenario(workers=3, relayed=True)
def forks(run, rng):
    """Twice, an edit gets views over a retention of 2 s forked off, and they are merged back while nodes are harmed. One has a sink."""
    fuse = "SELECT max(length(translate(repeat('a', size), repeat('b', size), ''))) AS burnt FROM styles"
    run.also = " P61 P124"
    run.begin(RATE, retention="2 seconds")
    run.send("fuse", "styles", [(0, 0, 1)])
    for name, like in {"fused_home": "by_home", "fused_notes": "notes"}.items():
        run.change(f"CREATE MATERIALIZED VIEW {name} AS SELECT v.* FROM ({VIEWS[like][0]}) v, ({fuse}) fuse WHERE burnt >= 0", {name: VIEWS[like][1]})
        run.read(name, nap=3)
    run.read("fused_home", "by_port", way="fetch", nap=3, few="SELECT * FROM fused_notes WHERE port < 5")
    judge_sink = open_sink(run, "fused_home", "P112 P125")
    for turn in (1, 2):
        run.settle()
        sleep(3)
        start = time()
        run.send("fuse", "styles", [(100 * turn + key, 0, 30_000 + key) for key in range(12)])
        assert until(run.cluster.forked, 60), f"no view was forked off: {run.summary()}"
        run.fresh("P58", "until the views were forked off", start, 2)
        harass(run, rng, 15, hands=1)()
        run.check("P124", until(lambda: run.status().get("forks") == [], 240), lambda: f"not merged back: {run.status()['forks']}", timed=True)
        run.note(f"fork {turn} lasted {time() - start:.0f} s")
    run.end_load()
    judge_sink()


@scenario(workers=3)
def merged_batches(run, rng):
    """Thousands of batches of three rows are merged in the store while leaders die. Views are backfilled from them all the while."""
    cluster, numbers = run.cluster, itertools.count()
    run.also = " P137"
    run.begin(rate=100)

    def trickle(rng, producer):
        rows = [(rng.randrange(2000), rng.randrange(20), rng.randrange(99)) for _ in range(3)]
        run.send(producer, "pings", rows, text="".join(f"{truck},{port},{kg},{os.urandom(8).hex()}\n" for truck, port, kg in rows))

    def backfill():
        name, like = f"late{next(numbers)}", rng.choice(["by_port", "by_home", "notes"])
        text = VIEWS[like][0].replace("GROUP BY", f"WHERE note <> '{name}' GROUP BY")  # So that it shares no state, and reads the batches.
        run.change(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {text}", {name: VIEWS[like][1].format(since=0)})
        run.read(name, nap=3, every_ms=1000)

    def segments():
        return set(os.listdir(f"{cluster.store}/segments"))

    end = repeat(run, *(lambda rng, n=n: trickle(rng, f"trickle{n}") for n in range(4)), pause=0.01)
    sleep(5)
    originals = segments()
    wait = harass(run, rng, 50, spare=["g1", "c1", "c2"], hands=1)
    for _ in range(6):
        sleep(rng.uniform(4, 8))
        cluster.crash(run.status().get("coordinator") or "c1")
        backfill()
    wait()
    end()
    is_merged = until(lambda: len(originals & segments()) < len(originals) / 10, 120)
    run.check("P137", is_merged, f"{len(originals & segments())} of the first {len(originals)} objects are still there")
    blackout(run)
    backfill()
    sleep(3)


@scenario(workers=3, gateways=3, relayed=True)
def resting(run, rng):
    """The cluster rests three times, and is queried meanwhile. The leader then freezes, is cut off, or dies with a worker, just as the load returns."""
    cluster = run.cluster
    run.also = " P138"
    run.begin(RATE)

    def newest_entry():
        return max(int(entry.name[:16]) for entry in Path(cluster.store, "log").glob("0*"))

    def stands_still():
        before = newest_entry()
        sleep(4)
        return newest_entry() == before

    for harm in rng.sample([lambda name: cluster.freeze(name, seconds=6), lambda name: cluster.cut(name, seconds=6), lambda name: cluster.crash(name, "w1")], 3):
        sleep(3)
        run.resting = True
        run.rests.append(span := [time(), inf])
        sleep(58)
        if not run.check("P138", until(stands_still, 120), "the log grows three minutes after the last input"):
            break
        start, before = time(), newest_entry()
        times = [run.must("SELECT now(), count(*) FROM by_port", via=any_gateway(run, rng))["rows"][0][0] for _ in range(50) if not sleep(0.1)]
        run.check("P138 P139", newest_entry() - before < 3 and times[0] < times[-1], f"50 queries took {newest_entry() - before} log entries, from {times[0]} to {times[-1]}")
        lags = [status["lag_ms"] for at, _, status, _ in list(run.statuses) if status and at > start]
        run.check("P138", max(lags) < 1000, f"a resting cluster reports a lag of {max(lags)} ms", timed=True)
        fault = run.task(harm, run.status()["coordinator"])
        sleep(rng.uniform(0, 2))
        span[1], run.resting = time(), False
        fault.join()
        run.fresh("P138", "after the rest", span[1], 8)
    run.resting = False


@scenario(workers=3, gateways=3, relayed=True)
def deposed_leaders(run, rng):
    """Leaders freeze, die and are cut off. Each statement follows a batch or DDL that another gateway has just answered, and must see it."""
    cluster, counts, tables = run.cluster, itertools.count(1), itertools.count()
    run.begin(RATE)
    run.must("CREATE TABLE counter (id INT PRIMARY KEY, n INT); CREATE TABLE readings (least INT PRIMARY KEY, n INT)")

    def copy_counter(rng):
        deliver(run, "counter", "counter", [{"id": 0, "n": (n := next(counts))}])
        cluster.ask("POST", "/v1/sql", f"INSERT INTO readings SELECT {n}, coalesce(max(n), 0) FROM counter".encode(), via=any_gateway(run, rng), timeout=3)

    def use_new_table(rng):
        name, (maker, user) = f"made{next(tables)}", rng.sample(["g1", "g2", "g3"], 2)
        run.must(f"CREATE TABLE IF NOT EXISTS {name} (id INT PRIMARY KEY)", via=maker)
        status, reply = cluster.ask("POST", "/v1/sql", rng.choice([f"INSERT INTO {name} VALUES (1)", f"SELECT * FROM {name}"]).encode(), via=user, timeout=3)
        run.check("P139", status in (0, 200, 429, 503), f"{user} does not know the table that {maker} has made: {reply}")
        run.must(f"DROP TABLE IF EXISTS {name}", via=maker)

    end = repeat(run, copy_counter, use_new_table, pause=0.02)
    for _ in range(10):
        sleep(rng.uniform(1, 2))
        leader = run.status().get("coordinator") or "c1"
        rng.choice([cluster.freeze, cluster.crash, cluster.cut, lambda name, seconds: cluster.cut(name, "c", seconds)])(leader, seconds=rng.uniform(1, 3))
    end()
    readings = run.must("SELECT * FROM readings")["rows"]
    stale = [(least, n) for least, n in readings if n < least]
    run.check("P139", readings and not stale, f"of {len(readings)} writes, these read less than had been acknowledged: {stale[:5]}")
    run.note(f"{len(readings)} writes that read, and {next(tables)} tables")


def upgraded(run, rng):
    """The released build is killed under load, with state on disk and pings that are kept for 2 s. Its store is imported, with interruptions."""
    cluster = run.cluster
    run.begin(width=96, retention="2 seconds")
    harass(run, rng, 15, hands=1)()
    run.settle()
    refused = tool("upgrade", "--store", cluster.store)
    run.check("P111", refused.returncode and cluster.settles(30), f"an upgrade of a running cluster gave {refused}")
    run.also = " P61 P77 P111"
    run.gaps.append(span := [time(), inf])
    with cluster.harm("upgrade", *cluster.nodes):
        for name in cluster.nodes:
            cluster.kill(name)
        for seconds in (1, 3.02, 3.05, 3.1, 3.2):  # It watches the log for 3 s before it writes.
            with subprocess.Popen([rig.options.bin, "upgrade", "--store", cluster.store], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as attempt:
                sleep(seconds)
                attempt.kill()
        done = tool("upgrade", "--store", cluster.store)
        run.check("P111", done.returncode == 0, done.stderr)
        cluster.binary = rig.options.bin
        for name in cluster.nodes:
            cluster.start(name)
        run.settle()
    span[1] = time()
    run.create("later", like="by_home")
    run.read("later", "by_home", nap=3)
    harass(run, rng, 20)()
    blackout(run)
    sleep(3)


if RELEASED:
    scenario(workers=3, memory=48, binary=RELEASED)(upgraded)
