"""Results, views and statements that wait for what a fault or a backfill has left. CONTROL=1 leaves each trigger out."""

import time

from delivery import Screen
from rig import (
    CONTROL,
    WIDE_COLUMNS,
    Cluster,
    bug,
    cramped,
    main,
    spawn,
    until,
    wide_batch,
)
from workers import (
    Bystander,
    answer,
    await_checkpoint,
    cluster_of,
    fill,
    load,
    noise,
    stops,
)


@bug
def stopped_history_never_catches_up():
    """Only a pool without backpressure has stopped a table with a history. While producers go on, its RESUME gets no answer.
    The control has no history."""
    with Cluster(workers=1) as c:
        c.add("worker", "a1", "--pool", "adhoc", *cramped())
        assert c.settles(30)
        c.run(f"""CREATE TABLE fees ({WIDE_COLUMNS}) {"" if CONTROL else "WITH (history = '1 day')"};
            CREATE MATERIALIZED VIEW v WITH (pool = 'adhoc') AS SELECT max(length(pad)) FROM fees""")
        assert c.ask("POST", "/v1/tables/fees/rows", wide_batch(), "text/csv", timeout=90)[0] == 200
        assert until(lambda: "v" in stops(c), 30), "the pool did not stop its copy"
        c.give_disk("a1")
        c.restart("a1")
        assert c.settles(30)
        sent, replies = [], []

        def produce():
            while not replies:
                sent.append(c.send("fees", [{"id": -1, "n": len(sent)}])[0])

        for _ in range(8):
            spawn(produce)
        time.sleep(5)
        began = time.time()
        replies.append(c.sql("ALTER TABLE fees RESUME", timeout=40)[0])
        return replies == [0], f"RESUME got {replies} (0 is no answer) after {time.time() - began:.0f} s; {sent.count(200)} batches got in"


@bug
def stop_of_older_views_stops_new_view():
    """P57. All views of a kernel count more rows than a bigint holds, just as a newer view comes to share it. That one is stopped too."""
    fuse = f"SELECT count(*) AS burnt FROM fuse {' '.join(f'JOIN fuse f{n} USING (id)' for n in range(6))}"
    with Cluster(workers=1, flags={"coordinator": ["--failure-timeout", "30s"]}) as c:
        c.run("""CREATE TABLE sales (shop INT, item INT, amount INT) WITH (retention = '1 second');
            CREATE TABLE shops (shop INT PRIMARY KEY, region INT) WITH (on_conflict = 'replace'); CREATE TABLE items (item INT PRIMARY KEY, kind INT) WITH (on_conflict = 'replace');
            CREATE TABLE fuse (id INT)""")
        c.run(";".join(f"""CREATE MATERIALIZED VIEW by_{call} AS SELECT * FROM
            (SELECT region, {call}(amount) FROM sales JOIN shops USING (shop) GROUP BY 1) q, ({fuse}) f"""
                       for call in ("sum", "min", "max", "count", "avg")))
        c.run("INSERT INTO shops VALUES (1, 1); INSERT INTO items VALUES (1, 1); INSERT INTO sales VALUES (1, 1, 5)")
        time.sleep(2)
        await_checkpoint(c)
        c.run("CREATE MATERIALIZED VIEW sound AS SELECT kind, sum(amount) FROM sales JOIN items USING (item) GROUP BY 1")
        screen = Screen(c, {"views": "sound"}).started()
        time.sleep(4 * CONTROL)
        c.pause("w1")  # So that the next catalog is sealed before the stop is known.
        c.send("fuse", [{"id": 0}] * 1000)
        c.sql("COMMENT ON TABLE items IS 'What we sell'", timeout=2)
        c.send("sales", [{"shop": 1, "item": 1, "amount": 7}], timeout=2)
        time.sleep(3)
        c.wake("w1")
        assert until(lambda: "by_sum" in stops(c), 30), "the older views were not stopped"
        until(lambda: screen.is_closed, 8)
        return screen.messages[-1]["type"] == "end", f"the newer view's subscriber last got {str(screen.messages[-1])[:300]}"


@bug
def small_survivor_stops_results():
    """P37. A large worker dies. The small one has the disk for its state, but results wait. In the control both are large."""
    with Cluster(workers=1) as c:
        c.add("worker", "small", "--memory", "1GiB" if CONTROL else "32MiB")
        assert c.settles(30)
        c.run("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
        fill(c, "t", 100_000, 1000, 10_000)
        await_checkpoint(c)
        bystander = Bystander(c)
        c.kill("w1")
        time.sleep(20)
        wait = bystander.longest_wait()
        return wait > 15, f"a result waited {wait} s in the 20 s after the crash; the problems: {c.status()['problems']}"


@bug
def killing_view_holds_up_its_team():
    """P58. A worker is killed whenever one view has taken 200 MiB, as by the kernel. Another view waits until that one is found."""
    with cluster_of(1, "--memory", "64GiB") as c:
        c.run("CREATE TABLE t (id INT, n INT); CREATE MATERIALIZED VIEW v AS SELECT id, repeat('x', n) FROM t")
        bystander, limit = Bystander(c), c.peak_mib("w1") + 200
        c.send("t", [{"id": id, "n": 1 if CONTROL else 100_000} for id in range(5000)])
        deaths, is_over = 0, spawn(lambda: until(lambda: "v" in stops(c), 5 if CONTROL else 60))
        while is_over.is_alive():
            if c.peak_mib("w1") > limit:
                c.restart("w1")
                deaths += 1
            time.sleep(0.002)
        wait = bystander.longest_wait()
        return wait > 2, f"another view waited {wait} s, through {deaths} deaths; stopped: {stops(c)}"


@bug
def backfill_keeps_what_view_would_forget():
    """A view that needs a few seconds of its table is stopped for its state, if it is created after the rows have come."""
    view = "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM (SELECT DISTINCT at, body FROM t) once"
    with cluster_of(1, *cramped()) as c:
        c.run("CREATE TABLE t (at TIMESTAMP, body TEXT, WATERMARK FOR at AS at - INTERVAL '1 second')")
        if CONTROL:
            c.run(view)
        for minute in range(120):
            assert load(c, "t", "at,body", (f"2025-01-01 {minute // 60:02}:{minute % 60:02}:00,{noise(1000)}" for _ in range(1000)))
        if not CONTROL:
            c.sql(view, timeout=90)
        rows = answer(c, "TABLE v")
        return rows != [[120_000]], f"the view gives {rows}; stopped: {stops(c)}"


@bug
def shrunken_pools_workers_serve_all_teams():
    """P46. A pool of three teams shrinks from eight workers to four, each of which then serves all three. The control keeps seven."""
    with Cluster(workers=8, flags={"gateway": ["--teams-from=6"], "coordinator": ["--no-twins"]}) as c:
        for table in "t", "u":
            c.run(f"CREATE TABLE {table} (n INT); CREATE MATERIALIZED VIEW of_{table} AS SELECT n % 9, count(*) FROM {table} GROUP BY 1")
            c.run(f"INSERT INTO {table} SELECT generate_series(1, 50000)")
        c.run("CREATE TABLE k (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW of_k AS SELECT count(*) FROM k")

        def served():
            return [len(worker["teams"]) for worker in c.status()["workers"] if c.alive(worker["name"])]

        assert until(lambda: len(c.status()["teams"]) == 3 and set(served()) == {1}, 60), c.status()["teams"]
        for n in range(8 if CONTROL else 5, 9):
            c.kill(f"w{n}")
        return until(lambda: min(served()) > 1, 15), f"the workers serve {served()} teams"


if __name__ == "__main__":
    main()
