#!/usr/bin/env python3
"""Breaches of a promise that the documents or the journal had described as design or as a cost. The ids are those of ../promises/README.md."""

import contextlib
import itertools
import subprocess
import sys
import time

from delivery import SMALL_GATEWAY
from promises import THROTTLE, original_overtakes_restored_cluster, send_csv
from rig import CASES, NO_ANSWER, Cluster, bug, main, spawn, until
from workers import RUNAWAY_S, SLACK_MIB, Bystander, answer, cluster_of, costly, load, noise, stops, with_failing_disk


@bug
def slow_view_holds_up_its_pool(size=5000):  # Control: 1.
    """P36, P58. A view over a retention that takes under 2 ms a row is neither stopped nor left behind, however long its batch takes."""
    with cluster_of(1) as cluster, Bystander(cluster) as bystander:
        cluster.run("""CREATE TABLE t (note TEXT, size INT) WITH (retention = '1 hour');
                       CREATE MATERIALIZED VIEW slow AS SELECT sum(length(md5(repeat(note, size)))) FROM t""")
        assert load(cluster, "t", "note,size", (f"{n:017},{size}" for n in range(300_000)))
        until(lambda: time.time() - bystander.since > 15, 20)
        waited = bystander.longest_wait()
        return waited > RUNAWAY_S, f"an unrelated view waited for at least {waited} s; stopped: {stops(cluster)}"


@bug
def spinner_among_cheap_batches_holds_up_its_pool(cheap_batches=12):  # Control: 0.
    """P36, P58. A view over a retention that spins on one large batch is given the time for the cheap batches of that epoch too."""
    with Cluster(workers=1, flags={"coordinator": ["--epoch-interval", "1s"]}) as cluster, Bystander(cluster) as bystander:
        cluster.run(f"""CREATE TABLE t (id INT) WITH (retention = '1 hour');
                        CREATE MATERIALIZED VIEW v AS SELECT max({costly('id')}) FROM t WHERE id > 0""")
        batches = [[0] * 1000] * cheap_batches + [range(10_000, 30_000)]
        for thread in [spawn(lambda ids=ids: load(cluster, "t", "id", map(str, ids))) for ids in batches]:
            thread.join()
        until(cluster.forked, 30)
        waited = bystander.longest_wait()
        return waited > 2 * RUNAWAY_S, f"an unrelated view waited for at least {waited} s; stopped: {stops(cluster)}"


@bug
def stalled_pool_holds_up_replacement(is_stalled=True):  # Control: False.
    """P68. The cluster has one replacement at a time, so one in a pool that has stalled holds up one in the default pool."""
    with Cluster(workers=1) as cluster:
        cluster.add("worker", "a1", "--pool", "adhoc")
        assert cluster.settles(30)
        cluster.run("""CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW slow WITH (pool = 'adhoc') AS SELECT '' AS max FROM t LIMIT 1;
                       CREATE TABLE u (n INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM u""")
        cluster.run("INSERT INTO t SELECT generate_series(1, 300000)")
        spawn(lambda: cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW slow AS SELECT max(md5(repeat(n::text, 200))) FROM t"))
        assert until(lambda: len(cluster.ask("GET", "/v1/catalog")[1]["views"]) > 2, 10)
        if is_stalled:
            cluster.pause("a1")
        began, status = time.time(), cluster.sql("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT sum(n) FROM u", timeout=15)[0]
        return status != 200, f"a replacement in the default pool got {status or 'no answer'} after {time.time() - began:.0f} s"


@bug
def long_outage_overtakes_restored_cluster():
    """P74. The original comes back after more than the 100 days whose epochs a restore skips. (Needs `cc`.)"""
    return original_overtakes_restored_cluster(seconds=200 * 86_400)


@bug
def crash_cuts_large_snapshot(crashes=True):  # Control: False.
    """P17. A snapshot that is larger than its gateway is passed on from the workers, and the gateway hangs up if one of them dies meanwhile."""
    with Cluster(workers=2, flags=SMALL_GATEWAY) as cluster:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY) WITH (on_conflict = 'replace'); INSERT INTO t SELECT generate_series(1, 40000)")
        cluster.run("CREATE MATERIALIZED VIEW v AS SELECT id, repeat('x', 4000) FROM t", timeout=60)
        reply, rest = cluster.open("GET", "/v1/subscribe?views=v"), b""
        assert reply.read(1000).startswith(b'{"type":"snapshot"')
        if crashes:
            cluster.kill("w2")
        with contextlib.suppress(*NO_ANSWER):
            rest = reply.readline()
        is_whole = rest.endswith(b"\n")
        return not is_whole, f"her snapshot was {'whole' if is_whole else 'cut off'}, and the gateway runs: {cluster.alive('g1')}"


@bug
def wide_row_ends_subscription(columns=4):  # Control: 1.
    """P17. A subscriber of a view that runs gets an `end` if one row takes over half of her gateway's memory."""
    with Cluster(workers=1, flags=SMALL_GATEWAY) as cluster:
        copies = ", ".join(f"s AS c{n}" for n in range(columns))
        cluster.run(f"CREATE TABLE t (s TEXT); CREATE MATERIALIZED VIEW v AS SELECT {copies} FROM t")
        assert send_csv(cluster, "t", "s", ["x" * 36_000_000]) == 200
        assert until(lambda: cluster.status().get("visible_epoch", 0) >= cluster.acknowledged, 30) and not stops(cluster), stops(cluster)
        is_last = lambda message: message["type"] == "end" or message["epoch"] >= cluster.acknowledged  # The view may be behind in a fork.
        last = next(filter(is_last, itertools.islice(cluster.subscribe({"views": "v"}, timeout=60), 60)))
        return last["type"] == "end", f"she got {str(last)[:300]}"


@bug
def slow_disk_passes_memory(micros=5000):  # Control: 0.
    """P30. A worker whose swap file takes 5 ms for each read takes more memory, so that a large epoch ends. (Needs `cc`.)"""
    shim = r"""
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <sys/syscall.h>
        int usleep(unsigned);
        long syscall(long number, long a, long b, long c, long d, long e, long f) {
            static long (*hidden)(long, ...);
            if (!hidden) hidden = dlsym(RTLD_NEXT, "syscall");
            if (MICROS && number == SYS_pread64) usleep(MICROS);
            return hidden(number, a, b, c, d, e, f);
        }"""
    with Cluster(workers=1, flags={"worker": ["--memory", "32MiB"], "gateway": ["--memory", "1GiB"]}) as cluster:
        library = cluster.folder / "disk.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-w", f"-DMICROS={micros}", "-xc", "-", "-o", library], input=shim.encode(), check=True)
        cluster.environment["LD_PRELOAD"] = str(library)
        cluster.restart("w1")
        assert cluster.settles(30)
        cluster.run("CREATE TABLE t (id INT); CREATE MATERIALIZED VIEW v AS SELECT id, count(*), sum(id) FROM t GROUP BY id")
        assert load(cluster, "t", "id", map(str, range(2_000_000)))
        until(lambda: cluster.peak_mib("w1") > 32 + SLACK_MIB, 45)
        peak = cluster.peak_mib("w1")
        return peak > 32 + SLACK_MIB, f"the worker's peak, which may be {32 + SLACK_MIB} MiB: {peak}"


@bug
def takeover_waits_half_a_minute(memory="32MiB"):  # Control: "1GiB".
    """P37. If a worker dies just after a large epoch, the survivor seems to lack the memory, and takes over only after 30 s."""
    with cluster_of(1, "--memory", memory) as cluster:
        with_failing_disk(cluster, 0, 0)
        cluster.run("CREATE TABLE r (id INT) WITH (retention = '1 hour'); CREATE MATERIALIZED VIEW met AS SELECT count(*) FROM r JOIN k USING (id)")
        assert load(cluster, "k", "id,body", (f"{n},{noise(5000)}" for n in range(300_000, 312_000)))
        assert answer(cluster, "SELECT * FROM v") == [[210_000_000]], stops(cluster)
        cluster.kill("w3")
        time.sleep(1)
        epoch = cluster.status()["visible_epoch"]
        goes_on = until(lambda: cluster.status()["visible_epoch"] > epoch, 11)
        return not goes_on, f"results went on within 12 s: {goes_on}; the problems are {cluster.status()['problems']}"


@bug
def costly_filter_stops_sharers(size=4000):  # Control: 1.
    """P57. A shared join keeps the rows that pass any of its views' conditions. All of them are charged for a costly one, and are stopped."""
    with cluster_of(1, "--view-cpu-limit", "500ms") as cluster:
        cluster.run("""CREATE TABLE t (port INT, kind INT, note TEXT, size INT); CREATE TABLE ports (id INT PRIMARY KEY, name TEXT);
                       INSERT INTO ports VALUES (1, 'Oslo')""")
        views = {"costly": "md5(repeat(note, size)) = 'x'"} | {f"cheap{n}": f"kind < {n + 5}" for n in range(5)}
        query = "SELECT name, count(*) FROM t JOIN ports ON id = port WHERE {} GROUP BY name"
        cluster.run("; ".join(f"CREATE MATERIALIZED VIEW {name} AS {query.format(condition)}" for name, condition in views.items()))
        cluster.run(f"INSERT INTO t SELECT 1, 1, lpad(n::text, 30), {size} FROM generate_series(1, 60000) n")
        rows = answer(cluster, "SELECT * FROM cheap0")
        return rows != [["Oslo", 60_000]], f"a cheap view: {rows}; stopped: {list(stops(cluster))}"


@bug
def slow_worker_stays_while_results_are_fresh():
    """A worker that runs 2 ms in each 10 can keep its vnodes for over 10 s if no epoch waits for half a second. It must then seem slow
    in every report for 3 s, and on a machine that has other work it may not."""
    with Cluster(workers=4) as cluster:
        cluster.run("""CREATE TABLE t (port INT, note TEXT);
                       CREATE MATERIALIZED VIEW v AS SELECT port, sum(length(md5(repeat(note, 1000)))) FROM t GROUP BY port""")
        throttle = subprocess.Popen([sys.executable, "-c", THROTTLE, str(cluster.nodes["w1"].pid), "0.01"])
        try:
            began, worst = time.time(), 0
            while (sent := time.time()) < began + 12:
                send_csv(cluster, "t", "port,note", (f"{n % 20},{n:017}" for n in range(100)))
                cluster.sql("SELECT * FROM v")
                worst = max(worst, time.time() - sent)
            share = cluster.ask("GET", "/v1/placement")[1]["owners"].count("w1")
        finally:
            throttle.kill()
        return share > 512, f"after 12 s it has {share} of its 1024 vnodes, and results took up to {worst:.1f} s"


@bug
def broadcast_side_stays_in_memory(condition="a.n > b.id"):  # Control: "a.n = b.id".
    """P32. Every worker has a full copy of one side of a join without an equality, which never goes to disk."""
    with cluster_of(1, "--memory", "32MiB") as cluster:
        cluster.run(f"""CREATE TABLE a (n INT, body TEXT); CREATE TABLE b (id INT, body TEXT);
                        CREATE MATERIALIZED VIEW v AS SELECT count(*), max(a.body || b.body) FROM a JOIN b ON {condition}""")
        batches = 0
        while batches < 20 and load(cluster, "b", "id,body", (f"{batches * 3000 + n},{noise(1000)}" for n in range(3000)), patience=5):
            batches += 1
        return batches < 20 or bool(stops(cluster)), f"{3 * batches} of 60 MB got in; the bottleneck: {cluster.status()['bottleneck']}; stopped: {stops(cluster)}"


@bug
def spinner_on_swapped_memory_holds_up_its_pool(memory="32MiB"):  # Control: "2GiB".
    """P58. Swapping is not charged to a view, so one that spins on rows which do not fit into memory is forked off very late."""
    with cluster_of(1, "--memory", memory, "--cache-size", "2GiB") as cluster, Bystander(cluster) as bystander:
        wide = "(SELECT k, repeat('x', 4000 * k) || id AS body FROM t)"
        cluster.run(f"""CREATE TABLE t (id INT, k INT); CREATE MATERIALIZED VIEW v AS
                        SELECT count(*) FROM {wide} a JOIN {wide} b USING (k) WHERE greatest(a.body, b.body) = ''""")
        assert load(cluster, "t", "id,k", (f"{n},1" for n in range(70_000)))
        until(lambda: cluster.forked() or time.time() - bystander.since > 3, 25)
        time.sleep(1)
        waited = bystander.longest_wait()
        return waited > 2, f"an unrelated view waited for at least {waited} s; stopped: {stops(cluster)}"


@bug
def full_disk_stops_star_sharer(has_hog=True):  # Control: False.
    """P57. A star join's state is divided equally among its views, so a full disk stops one that wants a single row of it."""
    with cluster_of(1, "--memory", "32MiB", "--cache-size", "32MiB") as cluster:
        query = """SELECT count(*), max(a.body || b.name || c.name) FROM a JOIN b ON b.id = a.b JOIN c ON c.id = a.c
                   WHERE a.at > (SELECT at FROM clock)"""
        cluster.run("""CREATE TABLE a (at INT, b INT, c INT, body TEXT); CREATE TABLE clock (id INT PRIMARY KEY, at INT);
                       CREATE TABLE b (id INT PRIMARY KEY, name TEXT); CREATE TABLE c (id INT PRIMARY KEY, name TEXT)""")
        if has_hog:
            cluster.run(f"CREATE MATERIALIZED VIEW hog AS {query}")
        cluster.run(f"CREATE MATERIALIZED VIEW small AS {query} AND length(a.body) < 10")
        cluster.run("INSERT INTO a VALUES (1, 1, 1, 'short'); INSERT INTO clock VALUES (1, 0)")
        deadline = time.time() + 30
        while not stops(cluster) and time.time() < deadline:
            load(cluster, "a", "at,b,c,body", (f"1,{n},{n},{noise(200)}" for n in range(2, 5000)), patience=3)
        first = stops(cluster)
        is_taken = until(lambda: cluster.sql("INSERT INTO a VALUES (1, 1, 1, 'small')")[0] == 200, 90)
        until(lambda: "small" in stops(cluster), 20)
        cluster.sql("INSERT INTO b VALUES (1, 'b'); INSERT INTO c VALUES (1, 'c')")
        rows = cluster.sql("TABLE small")[1].get("rows")
        return rows != [[2, "smallbc"]], f"stopped first: {first}, and then: {stops(cluster)}; rows are taken again: {is_taken}; the small view: {rows}"


@bug
def early_deaths_never_stop_view(spare_mib=20):  # Control: 200.
    """P58. A view is suspected once it has taken 32 MiB, so it is not stopped if the kernel always kills its worker before that."""
    with cluster_of(1, "--memory", "64GiB") as cluster:
        cluster.run("CREATE TABLE t (id INT, n INT); CREATE MATERIALIZED VIEW v AS SELECT id, repeat('x', n) FROM t")
        limit = cluster.peak_mib("w1") + spare_mib
        cluster.run("INSERT INTO t SELECT generate_series(1, 5000), 100000")
        deaths, deadline = 0, time.time() + 30
        while deaths < 15 and time.time() < deadline:
            if cluster.peak_mib("w1") > limit:
                cluster.restart("w1")
                deaths += 1
            time.sleep(0.001)
        stopped = stops(cluster)
        cluster.run("DROP MATERIALIZED VIEW v")
        return deaths == 15 and not stopped, f"{deaths} deaths at {limit} MiB; stopped: {stopped}"


@bug
def slow_workers_restart_large_epoch(slowed=3):  # Control: 0.
    """P40. While several workers are slow in turn, each move for that begins a large epoch again, on workers with less memory."""
    with Cluster(workers=4, flags={"worker": ["--memory", "64MiB"], "gateway": ["--memory", "2GiB"]}) as cluster:
        cluster.run("""CREATE TABLE t (id INT PRIMARY KEY);
                       CREATE MATERIALIZED VIEW wide AS SELECT id, repeat(md5(id::text), 30) AS body FROM t""")
        assert load(cluster, "t", "id", map(str, range(800_000)))
        began, turn = time.time(), 0
        is_shown = lambda: cluster.status().get("visible_epoch", 0) >= cluster.acknowledged
        while not is_shown() and time.time() < began + 60:
            turn, names = turn + 1, [f"w{(turn + n) % 4 + 1}" for n in range(slowed)]
            for _ in range(50):
                for step, seconds in [(cluster.pause, 0.08), (cluster.wake, 0.02)]:
                    for name in names:
                        step(name)
                    time.sleep(seconds)
        moves = [move["cause"] for move in cluster.status()["rebalances"] if move["cause"] != "join"]
        return not is_shown(), f"the epoch is shown after {time.time() - began:.0f} s: {is_shown()}; moves: {moves}; stopped: {stops(cluster)}"


@bug
def flood_stops_forked_view(limit="2s"):  # Control: "1h".
    """P29, P57. A fork holds no producer back, so a flood takes a sound but costly view past `max_lag`, which is shortened here."""
    with cluster_of(1, "--view-cpu-limit", limit) as cluster:
        cluster.run("""CREATE TABLE t (id INT); CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM t;
                       CREATE MATERIALIZED VIEW v AS SELECT sum(length(md5(repeat(id::text, 8000)))) FROM t""")
        cluster.run("ALTER POOL default SET (max_lag = '3 seconds')")
        began, batches = time.time(), 0
        while time.time() < began + 10 and not stops(cluster):
            batches += send_csv(cluster, "t", "id", map(str, range(10_000, 20_000))) == 200
            time.sleep(0.1)
        return bool(stops(cluster)), f"{batches} batches were acknowledged; stopped: {stops(cluster)}"


if __name__ == "__main__":
    for name in [name for name, case in CASES.items() if case.__module__ != __name__]:  # Those of the imported files.
        del CASES[name]
    main()
