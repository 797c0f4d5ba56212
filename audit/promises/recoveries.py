"""More scenarios: views that are stopped and resumed, a disk that is put back, backfills in several pools, large deltas, and rival migrations.

They carry the load of `Run.begin` too.
"""

import dataclasses
import itertools
import os
import random
import shutil
from collections import Counter
from time import sleep, time

import judge
from corners import any_gateway
from edges import RATE
from judge import FLEET, VIEWS
from record import Reader, Run
from rig import until
from scenarios import blackout, harass, open_pool, scenario, stopped


@scenario(workers=3, memory=64, relayed=True)
def resumed(run, rng):
    """Views over a retention of 2 s are stopped and resumed three times, in two pools, while nodes are harmed. They must lose no row."""
    cluster, fuse = run.cluster, "SELECT max(length(translate(repeat('a', size), repeat('b', size), ''))) AS burnt FROM styles"
    fused = {"fused_home": ("by_home", "default"), "fused_notes": ("notes", "default,side"), "fused_port": ("by_port", "side"), "fused_truck": ("by_truck", "default")}
    open_pool(run)
    run.also = " P60 P61"
    run.may_stop |= set(fused)
    run.begin(RATE, retention="2 seconds")
    run.send("fuse", "styles", [(0, 0, 1)])
    for name, (like, pool) in fused.items():
        text = f"CREATE MATERIALIZED VIEW {name} WITH (pool = '{pool}') AS SELECT v.* FROM ({VIEWS[like][0]}) v, ({fuse}) fuse WHERE burnt >= 0"
        few = f" AND truck < {FLEET}" * (like == "by_truck")  # Of later epochs, the oracle has only these.
        covers = run.change(text + few, {name: VIEWS[like][1] + few})
        run.read(name, nap=3, every_ms=2000 * (like == "by_truck"))
    run.read("fused_home", "by_port", way="fetch", nap=3, few="SELECT * FROM fused_truck WHERE truck < 50")
    limit_lag = lambda lag: run.must(";".join(f"ALTER POOL {pool} SET (max_lag = '{lag}')" for pool in ("default", "side")))
    for turn in range(3):
        wait = harass(run, rng, 22, spare=["g1"], hands=1)
        sleep(4)
        run.send("fuse", "styles", [(0, turn, 900_000)])
        limit_lag("15 seconds")
        assert until(lambda: set(fused) <= stopped(run), 120), f"not all views were stopped: {run.summary()}"
        limit_lag("1 hour")
        run.send("fuse", "styles", [(0, turn, 1)])
        sleep(4)
        if turn == 1:
            wait()
            blackout(run)
        for name in rng.sample(list(fused), len(fused)):
            crash = run.task(lambda: (sleep(rng.uniform(0, 1.5)), cluster.crash(rng.choice(["w1", "s1", "c1", "c2"]), disk="empty"))) if turn == 1 else None
            run.must(f"ALTER MATERIALIZED VIEW {name} RESUME", within=120)
            crash and crash.join()
        wait()
        run.settle()
        run.check("P60", until(lambda: not stopped(run), 10), lambda: f"after RESUME: {run.summary()}")
        now = {view["name"]: view.get("covers", {}).get("pings", 0) for view in run.catalog()["views"]}
        run.check("P60 P61", now == covers, f"the views covered {covers}, and now cover {now}")
    sleep(3)


@scenario(workers=3, memory=64)
def rewound(run, rng):
    """Twice, the store and all caches are put back to an earlier copy while no node runs. Subscribers and producers come back from the lost epochs."""
    cluster = run.cluster

    def copy_while_down(source, target):
        with cluster.harm("crash", *cluster.nodes):
            for name in cluster.nodes:
                cluster.kill(name)
            for folder in ["store", "cache", *(f"cache-{name}" for name in cluster.named("w"))]:
                shutil.rmtree(target / folder, ignore_errors=True)
                if (source / folder).exists():
                    shutil.copytree(source / folder, target / folder)
            for name in cluster.nodes:
                cluster.start(name)
            assert cluster.settles(60), "the cluster did not start again"

    def end(run):
        """A reader may have one more request under way, which the next copy would answer."""
        run.finish()
        run.readers = [dataclasses.replace(reader, log=list(reader.log)) for reader in run.readers]
        cluster.acknowledged = 0

    run.begin(RATE)
    sleep(6)
    run.gaps.append(span := [time(), float("inf")])
    copy_while_down(cluster.folder, cluster.folder / "copy")
    span[1] = time()
    harass(run, rng, 10, hands=1)()
    end(run)
    earlier = run
    for turn in (1, 2):
        copy_while_down(cluster.folder / "copy", cluster.folder)
        new = Run(cluster, f"{run.seed} {turn}")
        new.verdict, new.check, new.failures, new.versions, new.also = run.verdict, run.check, run.failures, run.versions, " P74 P76"
        new.seqs = {name: cluster.send("trucks", [{"id": 0}], f"producer={name}&seq=1000000")[1]["error"]["expected_seq"] - 1 for name in run.seqs}
        new.batches = [batch for batch in run.batches if batch.seq <= new.seqs[batch.producer]]
        lost = [batch[3:] for batch in run.batches if batch.seq > new.seqs[batch.producer] and batch.acked < span[0]]
        run.check("P2", not lost, f"the copy lacks batches that were acknowledged before it was made: {lost[:3]}")
        assert len(new.batches) < len(earlier.batches), "no batch was lost"
        new.restored_from = max(reader.epoch for reader in earlier.readers) + 1
        new.prompt, *_ = [new.add_reader(Reader(reader.views, reader.queries, reader.way, reader.nap, reader.every_ms, epoch=reader.epoch)) for reader in earlier.readers]
        new.load(RATE)
        harass(new, rng, 12, hands=1)()
        end(new)
        judge.answers(new, run.verdict)
        earlier = new


@scenario(workers=3)
def parallel_builds(run, rng):
    """Views are backfilled in two pools at once, while one pool stalls, and then while nodes are harmed."""
    cluster, numbers = run.cluster, itertools.count()
    open_pool(run)
    run.also = " P50 P62 P69"
    run.begin()
    sleep(8)

    def build(pool, like):
        name = f"built{next(numbers)}"
        run.must(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} WITH (pool = '{pool}') AS {VIEWS[like][0]}", within=120)
        built.append((name, like))

    def read_all():
        run.change("SELECT 1", {name: VIEWS[like][-1].replace("{since}", "0") for name, like in built})
        run.read(*(name for name, _ in built), nap=3, every_ms=500)
        built.clear()

    built, stall = [], run.task(lambda: (sleep(0.2), cluster.freeze("s1", "s2", seconds=15)))
    stuck = run.task(build, "side", "notes")
    sleep(2)
    start = time()
    build("default", "by_home")
    run.check("P68", stall.is_alive(), f"a CREATE took {time() - start:.0f} s, until another pool's stall had ended", timed=True)
    stall.join()
    stuck.join()
    read_all()
    end, wait = time() + 30, harass(run, rng, 30, spare=["g1"])
    while time() < end:
        for thread in [run.task(build, pool, rng.choice(["by_port", "by_home", "notes", "top", "heavy"])) for pool in rng.sample(["default", "side", "default,side"], 3)]:
            thread.join()
        read_all()
        sleep(5)
    wait()
    run.settle()


@scenario(gateway=256, memory=512)
def large_deltas(run, rng):
    """Single edits change three watched views by 40 MB each, on gateways of 256 MiB. Then workers join, leave and crash during such messages."""
    cluster, names = run.cluster, ["wide1", "wide2", "wide3"]
    run.begin(RATE)
    run.also, run.patience = " P20", 30
    run.send("docs", "docs", [(key, 0, os.urandom(500).hex()) for key in range(2000)])
    for n, name in enumerate(names):
        text = VIEWS["wide"][0].replace("rev,", f"rev + {n} AS rev,")
        run.change(f"CREATE MATERIALIZED VIEW {name} AS {text}", {name: text})
    readers = [run.read(*names, "by_port", via="g1"), run.read(*names, via="g2", dawdle=0.3)]
    for rev, harm in enumerate([None, None, lambda: cluster.add("worker", "w5"), lambda: cluster.leave("w2"), lambda: cluster.crash("w1")]):
        # A change of members may cut a message short, and the workers need not have its changes any more.
        run.gaps += [(time(), float("inf"))] * (rev == 2)
        start, epoch = time(), run.send("styles", "styles", [(0, rev, 1 if rev % 2 else 20)]).epoch  # With the old rows, each view changes by less than 64 MiB.
        if harm:
            sleep(rng.uniform(0.2, 1))
            harm()
        run.check("P20 P40", until(lambda: all((reader.epoch or 0) >= epoch for reader in readers), 60), lambda: f"edit {rev} did not arrive at {[str(reader) for reader in readers if reader.epoch < epoch]}")
        sleep(2)
        run.note(f"edit {rev} took {[round(next((at for held, at in list(reader.held) if held >= epoch), time()) - start) for reader in readers]} s, and the gateways' peaks are {cluster.peaks['g1']} and {cluster.peaks['g2']} MiB")


@scenario(gateways=3)
def rival_migrations(run, rng):
    """While nodes are harmed, a script copies a table and may fail. A rival sends the same migration, or removes the originals once it has seen the copies."""
    cluster, end, outcomes, rounds = run.cluster, time() + 45, Counter(), []
    run.begin(RATE)
    run.must("CREATE TABLE busy (n INT)")
    count = lambda name: cluster.sql(f"SELECT count(*) FROM {name} WHERE v = id", via=any_gateway(run, rng), timeout=5)[1].get("rows")

    def rival(n, kind, script, is_over):
        if kind == "migrate":
            sleep(rng.uniform(0, 0.3))
            cluster.sql(script, via=any_gateway(run, rng))
        elif until(lambda: is_over() or count(f"new{n}") == [[100]], 60) and not is_over():
            text = {"drop": "DROP TABLE {}", "delete": "DELETE FROM {}", "overwrite": "UPDATE {} SET v = 0", "truncate": "TRUNCATE {}"}[kind].format(f"old{n}")
            # The undo may have come first. It has not if the copies are still there once the originals are gone.
            if cluster.sql(text, via=any_gateway(run, rng))[0] != 200 or count(f"new{n}") != [[100]]:
                unsure.add(n)

    unsure, wait = set(), harass(run, rng, 40, hands=1)
    for n in itertools.takewhile(lambda _: time() < end, itertools.count()):
        run.must(f"CREATE TABLE IF NOT EXISTS old{n} (id INT PRIMARY KEY, v INT) WITH (on_conflict = 'replace')")
        run.must(f"INSERT INTO old{n} SELECT id, id FROM generate_series(1, 100) id")
        kind, fails = rng.choice(["migrate", "drop", "delete", "overwrite", "truncate"]), rng.random() < 0.7
        copy, drop = f"CREATE TABLE IF NOT EXISTS new{n} (id INT PRIMARY KEY, v INT) WITH (on_conflict = 'replace'); INSERT INTO new{n} SELECT * FROM old{n};", f"DROP TABLE old{n}"
        replies = []
        other = run.task(rival, n, kind, copy + drop, lambda replies=replies: bool(replies))
        script = copy + "INSERT INTO busy VALUES (1);" * 12 + f"SELECT 1 / (count(*) - count(*)) FROM new{n};" * fails + drop
        replies.append(cluster.sql(script, via=any_gateway(run, rng), timeout=60))
        other.join()
        rounds.append((n, kind, replies[0]))
    wait()
    run.settle()
    sleep(2)
    there = {table["name"] for table in run.catalog()["tables"]}
    for n, kind, reply in rounds:
        got = [run.must(f"SELECT count(*) FROM {name} WHERE v = id")["rows"][0][0] if name in there else None for name in (f"old{n}", f"new{n}")]
        outcomes[f"{kind} {reply[0]}" + " unsure" * (n in unsure)] += 1
        run.check("P9 P50", 100 in got or n in unsure, f"script {n} got {reply}, and beside a rival's {kind} left {got} rows in its old and new tables")
    run.note(str(dict(sorted(outcomes.items()))))
    assert len(unsure) < len(rounds) / 2, "the rivals mostly came too late"
