"""Events that a sink does not get to send. CONTROL=1 leaves each trigger out."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from connectors_rig import Broker, Http, have_sent, sinks
from libraries import dbt
from rig import CONTROL, WIDE_COLUMNS, Cluster, bug, main, until, wide_batch
from screens_and_sinks import evidence, ids_sent, send_alerts, show_and_delete

GREEDY = "SELECT id, length(string_agg(repeat('a', 500000) || i, '')) FROM t, generate_series(1, n) i GROUP BY id"
TOO_MANY = 120
SLOW = "SELECT id FROM t WHERE length(translate(repeat('a', n), repeat('b', n), '')) = n"


@bug
def dbt_discards_backlog_of_readers_sink():
    """A model that becomes materialized is dropped with `CASCADE`. That drops its readers' sinks, and the same run makes them anew,
    without what they had yet to send."""
    with Http() as hook, Cluster(workers=1) as c:
        c.run("CREATE TABLE loads (id INT PRIMARY KEY)")
        sink = {"prod": {"webhook_url": hook.url, "emit": "inserts"}}
        models = {"stg": "{{ config(materialized='view') }} select id from public.loads"}
        models["alerts"] = "{{ config(sink=" + repr(sink) + ") }} select id from {{ ref('stg') }}"
        assert not dbt(c, models)
        c.run('ALTER SINK "prod.alerts" PAUSE')
        c.run("INSERT INTO loads VALUES (1)")
        c.run("DELETE FROM loads")
        dbt(c, {} if CONTROL else {"stg": "select id from public.loads"})
        c.run('ALTER SINK "prod.alerts" RESUME')
        c.run("INSERT INTO loads VALUES (2)")
        assert have_sent(c)
        sent = sorted({body["data"]["after"]["id"] for _, body in hook.posts})
        return sent != [1, 2], f"the alerts {sent} were sent, and the sink's problem is {sinks(c)['prod.alerts']['problem']}"


@bug
def dbt_refresh_of_seed_drops_sink():
    """So is a seed that is fully refreshed. That must still work beside a sink which does not depend on it."""
    with Http() as hook, Cluster(workers=1) as c:
        send_alerts(c, hook, "AS TABLE t")
        (c.folder / "dbt/seeds").mkdir(parents=True)
        (c.folder / "dbt/seeds/ports.csv").write_text("id\n1\n")
        assert not dbt(c, {"open_ports": "select id from {{ ref('ports') }}"})
        c.run(f"CREATE SINK of_ports FROM prod.open_ports WITH (webhook_url = '{hook.url}')")
        os.environ["DBT_FULL_REFRESH"] = str(not CONTROL)
        error, left = dbt(c, {}), list(sinks(c))
        c.run("DROP SINK IF EXISTS of_ports")
        assert not dbt(c, {})
        return "of_ports" not in left, f"dbt {'failed' if error else 'succeeded'}, and left the sinks {left}"


@bug
def wide_row_stops_kafka_sink_for_good():
    """The sink's own producer refuses a record of over 16 MiB, whatever the topic takes. Deleting the row does not help."""
    with Broker() as broker, Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, s TEXT); CREATE MATERIALIZED VIEW v AS TABLE t")
        c.run(f"CREATE SINK s FROM v WITH ({broker.options('v')})")
        assert have_sent(c)
        assert c.send("t", [{"id": 1, "s": "x" * (17 if CONTROL else 17_000_000)}])[0] == 200
        c.run("DELETE FROM t; INSERT INTO t VALUES (2, 'later')")
        return not have_sent(c), f"the sink's problem is {sinks(c)['s']['problem']!r:.200}"


def resize(cluster, worker, memory):
    """Takes effect when the worker next starts."""
    command = cluster.commands[worker]
    command[command.index("--memory") + 1] = memory


def awaits_replay(cluster):
    """Waits until the sink either says that it needs larger workers, or has come past the trouble."""
    told = lambda: "larger workers" in str(sinks(cluster)) or "events may be missing" in str(sinks(cluster))  # noqa: E731
    assert until(lambda: told() or have_sent(cluster, 1), 120), sinks(cluster)


def enlarge_and_go_on(cluster, worker):
    """It accepts any epochs that the sink names, so that only missing alerts count, and no stall does."""
    resize(cluster, worker, "1GiB")
    cluster.restart(worker)
    assert until(lambda: cluster.sql("ALTER SINK s RESUME") and have_sent(cluster, 3), 120), sinks(cluster)


@bug
def unrepeatable_epoch_is_netted():
    """A query shows an alert. Before the next checkpoint, its worker is replaced by one that is too small for that epoch."""
    flags = {"coordinator": ["--checkpoint-interval", "10s"], "worker": ["--view-cpu-limit", "1h"]}
    with Http() as hook, Cluster(workers=1, flags=flags) as c:
        send_alerts(c, hook, f"AS {GREEDY}")
        c.run(f"INSERT INTO t VALUES (1, {1 if CONTROL else TOO_MANY})")
        assert c.run("SELECT id FROM alerts", timeout=60) == [[1]]
        resize(c, "w1", "32MiB")
        c.restart("w1")
        until(lambda: CONTROL or c.status().get("stopped_views") or 1 in ids_sent(hook), 90)
        assert c.settles(60)
        c.run("DELETE FROM t"), c.run("ALTER MATERIALIZED VIEW alerts RESUME", timeout=90)
        show_and_delete(c, 2)
        awaits_replay(c)
        enlarge_and_go_on(c, "w1")
        return not {1, 2} <= set(ids_sent(hook)), evidence(c, hook)


@bug
def replaced_views_unrepeatable_epoch_is_netted():
    """The same, but the view has been replaced by then, and all nodes restart, so that the leader knows of nothing that was shown."""
    with Http() as hook, Cluster(workers=1, flags={"worker": ["--view-cpu-limit", "1h"]}) as c:
        send_alerts(c, hook, f"AS {GREEDY}")
        c.commands["c1"] += ["--checkpoint-interval", "1h"]
        c.restart("c1")
        assert c.settles(60)
        show_and_delete(c, 1)
        c.run(f"INSERT INTO t VALUES (2, {1 if CONTROL else TOO_MANY})")
        assert c.run("SELECT id FROM alerts", timeout=60) == [[2]]
        c.run("DELETE FROM t")
        c.run("CREATE OR REPLACE MATERIALIZED VIEW alerts AS SELECT id, max(n) AS length FROM t GROUP BY id")
        del c.commands["c1"][-2:]
        resize(c, "w1", "32MiB")
        c.restart()
        assert c.settles(90)
        show_and_delete(c, 3)
        awaits_replay(c)
        assert until(lambda: 1 in ids_sent(hook), 60), "an epoch that needs no replay is held back"
        enlarge_and_go_on(c, "w1")
        return ids_sent(hook) != [1, 2, 3], evidence(c, hook)


@bug
def replay_of_stopped_view_is_never_adopted():
    """The view is over a retention, and still stopped when the pool gets its memory back. It must be resumed with all its rows."""
    with Http() as hook, Cluster(workers=1, flags={"worker": ["--view-cpu-limit", "1h"]}) as c:
        c.run(f"CREATE TABLE t (id INT, n INT) WITH (retention = '2 seconds'); CREATE MATERIALIZED VIEW alerts AS {GREEDY} HAVING count(*) < 125")
        c.run(f"CREATE SINK s FROM alerts WITH (webhook_url = '{hook.url}')")
        assert have_sent(c)
        c.commands["c1"] += ["--checkpoint-interval", "1h"]
        c.restart("c1")
        assert c.settles(60)
        for row in ["1, 1", f"2, {1 if CONTROL else TOO_MANY}", "1, 125"]:
            c.run(f"INSERT INTO t VALUES ({row})")
        assert c.run("SELECT id FROM alerts", timeout=60) == [[2]]
        del c.commands["c1"][-2:]
        resize(c, "w1", "32MiB")
        c.restart()
        awaits_replay(c)
        resize(c, "w1", "1GiB")
        c.restart("w1")
        assert c.settles(60)
        c.run("ALTER MATERIALIZED VIEW alerts RESUME", timeout=120), c.run("INSERT INTO t VALUES (3, 1)")
        assert have_sent(c, 120), sinks(c)
        return ids_sent(hook) != [1, 2, 3] or c.run("SELECT id FROM alerts ORDER BY id", timeout=60) != [[2], [3]], evidence(c, hook)


@bug
def fork_with_stopped_reader_is_never_adopted():
    """The same without any sink: a costly view has a reader that is stopped. Its fork gets no workers, and all DDL is refused."""
    joins = " ".join(f"JOIN u u{n} USING (k)" for n in range(7))
    with Cluster(workers=1) as c:
        c.run(f"""CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE TABLE u (k INT); CREATE MATERIALIZED VIEW costly AS {SLOW};
            CREATE MATERIALIZED VIEW reader AS SELECT id FROM costly, (SELECT count(*) AS pairs FROM u {joins}) counted WHERE pairs >= 0""")
        c.run(f"INSERT INTO u SELECT 1 FROM generate_series(1, {1 if CONTROL else 1000})")
        assert CONTROL or until(lambda: c.status().get("stopped_views") == ["reader"], 60), c.status()
        c.run("INSERT INTO t SELECT generate_series(100, 400), 300000")
        assert until(c.forked, 90)
        return not until(lambda: c.sql("CREATE TABLE IF NOT EXISTS later (n INT)")[0] == 200, 60), f"the forks are {c.status().get('forks')}"


@bug
def slow_epoch_of_lost_leader_is_netted():
    """An epoch that takes long is shown, and all nodes restart. At a stop, the new leader takes it for one that never ends."""
    with Http() as hook, Cluster(workers=1, flags={"worker": ["--view-cpu-limit", "1h"]}) as c:
        c.add("worker", "a1", "--pool", "a")
        assert c.settles(60)
        send_alerts(c, hook, f"WITH (pool = 'a') AS {SLOW}")
        c.commands["c1"] += ["--checkpoint-interval", "1h"]
        c.restart("c1")
        assert c.settles(60)
        rows, took = 0, 0
        while took < 15:
            began = time.time()
            c.run(f"INSERT INTO t SELECT generate_series({rows + 1}, {2 * rows + 1}), 30000", timeout=120)
            rows = c.run("SELECT count(*) FROM alerts", timeout=120)[0][0]
            took = time.time() - began
        del c.commands["c1"][-2:]
        c.restart(*(["c1"] if CONTROL else []))
        assert until(lambda: c.sql("ALTER POOL a SET (max_lag = '1 second')")[0] == 200, 60)
        until(lambda: rows in ids_sent(hook) or c.status().get("stopped_views"), 120)
        c.run("ALTER POOL a SET (max_lag = '1 hour')"), c.run("DELETE FROM t")
        c.run("ALTER MATERIALIZED VIEW alerts RESUME", timeout=180)
        assert have_sent(c, 180), sinks(c)
        return rows not in ids_sent(hook), evidence(c, hook)


def add_pools(cluster, *flags_of_a, memory_of_b="1GiB"):
    cluster.add("worker", "a1", "--pool", "a", *([] if CONTROL else flags_of_a))
    cluster.add("worker", "b1", "--pool", "b", "--memory", memory_of_b)
    assert cluster.settles(60)


@bug
def smaller_pool_stops_sinks_view_alone():
    """A view is in two pools, and a row is too large for the one that has its sink. The other goes on showing alerts."""
    with Http() as hook, Cluster(workers=1) as c:
        add_pools(c, "--memory", "32MiB")
        send_alerts(c, hook, f"WITH (pool = 'a, b') AS {GREEDY}")
        c.run(f"INSERT INTO t VALUES (50, {TOO_MANY})")
        assert CONTROL or until(lambda: "stopping a view" in c.log("c1"), 90)
        show_and_delete(c, 1, 2, 3)
        c.run("DELETE FROM t")
        c.run("ALTER MATERIALIZED VIEW alerts RESUME CASCADE", timeout=90)
        show_and_delete(c, 4)
        awaits_replay(c)
        enlarge_and_go_on(c, "a1")
        return ids_sent(hook) != [50, 1, 2, 3, 4], evidence(c, hook)


@bug
def smaller_pool_cannot_build_sinks_view():
    """The same, but the view is resumed while the row is still there, so that only the other pool gets through the backfill."""
    with Http() as hook, Cluster(workers=1) as c:
        add_pools(c, "--memory", "32MiB")
        send_alerts(c, hook, f"WITH (pool = 'a, b') AS {GREEDY}")
        c.run(f"INSERT INTO t VALUES (50, {TOO_MANY})")
        assert CONTROL or until(lambda: "stopping a view" in c.log("c1"), 90)
        show_and_delete(c, 1)
        c.run("ALTER MATERIALIZED VIEW alerts RESUME CASCADE", timeout=120)
        show_and_delete(c, 2, 3)
        awaits_replay(c)
        enlarge_and_go_on(c, "a1")
        return ids_sent(hook) != [50, 1, 2, 3], evidence(c, hook)


@bug
def read_of_forked_view_awaits_dead_pool():
    """A view is in two pools, and one is dead. A query and a new subscriber wait for an epoch that gets the view forked off in the
    other. That one says that the view has left it, so the query goes on waiting for the dead one."""
    def sees_a_row():
        deadline = time.time() + 50
        for message in c.subscribe({"views": "alerts"}, timeout=50):
            if "[12]" in json.dumps(message) or time.time() > deadline:
                return time.time() <= deadline

    with Cluster(workers=1) as c, ThreadPoolExecutor() as threads:
        add_pools(c)
        c.run(f"CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW alerts WITH (pool = 'a, b') AS {SLOW}")
        CONTROL or c.kill("a1")
        c.run("INSERT INTO t SELECT generate_series(1, 12), 20000")
        query = threads.submit(c.sql, "SELECT count(*) FROM alerts", timeout=50)
        screen = threads.submit(sees_a_row)
        assert until(lambda: "forking costly views off team=b/" in c.log("c1"), 40)
        (status, reply), has_seen = query.result(), screen.result()
        return reply.get("rows") != [[12]] or not has_seen, f"the query got {status}: {reply}; the screen got rows: {has_seen}"


@bug
def read_of_dropped_view_awaits_dead_pool():
    """The same, but the view is dropped while the query waits. The living pool says so, and the query goes on waiting."""
    with Cluster(workers=1) as c, ThreadPoolExecutor() as threads:
        add_pools(c)
        c.run("CREATE TABLE t (id INT PRIMARY KEY)")
        c.run("".join(f"CREATE MATERIALIZED VIEW {name} WITH (pool = 'a, b') AS TABLE t;" for name in ("v", "other")))
        CONTROL or c.kill("a1")
        c.pause("b1")
        c.run("INSERT INTO t VALUES (1)")
        query = threads.submit(c.sql, "SELECT count(*) FROM v", timeout=40)
        time.sleep(0.3)
        drop = threads.submit(c.run, "DROP MATERIALIZED VIEW v")
        time.sleep(0.3)
        c.wake("b1")
        drop.result()
        status, reply = query.result()
        return status == 0, f"the query got {status}: {reply}"


@bug
def explain_analyze_awaits_dead_pool():
    """`EXPLAIN ANALYZE` asks only the first of a view's pools, and never ends while that one is dead."""
    with Cluster(workers=1) as c:
        add_pools(c)
        c.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v WITH (pool = 'a, b') AS SELECT count(*) FROM t")
        CONTROL or c.kill("a1")
        c.run("INSERT INTO t SELECT generate_series(1, 123)")
        assert c.run("TABLE v") == [[123]]
        status, reply = c.sql("EXPLAIN ANALYZE MATERIALIZED VIEW v")
        return "123" not in json.dumps(reply.get("rows")), f"it got {status}: {reply}"


@bug
def discarded_replay_keeps_its_fork():
    """A sink that is told to give up its replay goes on, and the fork for which the log was kept is closed."""
    with Http() as hook, Cluster(workers=1) as c:
        add_pools(c, "--memory", "32MiB")
        send_alerts(c, hook, f"WITH (pool = 'a, b') AS {GREEDY}")
        c.run(f"INSERT INTO t VALUES (50, {TOO_MANY})")
        show_and_delete(c, 1)
        awaits_replay(c)
        c.run("DELETE FROM t")
        c.run("ALTER MATERIALIZED VIEW alerts RESUME CASCADE", timeout=90)
        c.run("ALTER SINK s RESUME FROM NOW", timeout=90)
        show_and_delete(c, 2)
        is_well = until(lambda: 2 in ids_sent(hook) and not any("/f" in team["name"] for team in c.status()["teams"]), 120)
        return not is_well, f"{evidence(c, hook)}; the teams are {[team['name'] for team in c.status()['teams']]}"


@bug
def smaller_pool_stops_sinks_table_alone():
    """The same, if it is the view's table that the sink's pool can't keep up."""
    with Http() as hook, Cluster(workers=1) as c:
        add_pools(c, "--memory", "32MiB", "--cache-size", "32MiB")
        c.run(f"CREATE TABLE t ({WIDE_COLUMNS}); CREATE MATERIALIZED VIEW alerts WITH (pool = 'a, b') AS SELECT id, n FROM t WHERE id < 100")
        c.run(f"CREATE SINK s FROM alerts WITH (webhook_url = '{hook.url}')")
        assert have_sent(c)
        assert c.ask("POST", "/v1/tables/t/rows", wide_batch(first=100), "text/csv", timeout=120)[0] == 200
        assert CONTROL or until(lambda: "stopping a table" in c.log("c1"), 120)
        show_and_delete(c, 1, 2, 3)
        assert CONTROL or until(lambda: "larger workers" in str(sinks(c)), 60), sinks(c)
        CONTROL or c.give_disk("a1")
        enlarge_and_go_on(c, "a1")
        c.run("ALTER TABLE t RESUME", timeout=120)
        c.run("ALTER MATERIALIZED VIEW alerts RESUME CASCADE", timeout=90)
        show_and_delete(c, 4)
        assert until(lambda: c.sql("ALTER SINK s RESUME") and have_sent(c, 3), 120), sinks(c)
        return ids_sent(hook) != [1, 2, 3, 4], evidence(c, hook)


@bug
def sink_awaits_epoch_that_no_pool_has_shown():
    """If the row is too large for both pools, nothing is owed, and the sink must not wait for larger workers."""
    with Http() as hook, Cluster(workers=1) as c:
        add_pools(c, "--memory", "32MiB", memory_of_b="1GiB" if CONTROL else "32MiB")
        send_alerts(c, hook, f"WITH (pool = 'a, b') AS {GREEDY}")
        c.run(f"INSERT INTO t VALUES (50, {TOO_MANY})")
        assert CONTROL or until(lambda: c.status().get("stopped_views"), 120), c.status()
        c.run("DELETE FROM t")
        c.run("ALTER MATERIALIZED VIEW alerts RESUME CASCADE", timeout=90)
        show_and_delete(c, 1)
        return not until(lambda: c.sql("ALTER SINK s RESUME") and 1 in ids_sent(hook), 90), evidence(c, hook)


@bug
def other_pool_revives_stopped_view():
    """The other pool stops the view first, and builds it again by itself. The sink's pool stops it meanwhile, and that build succeeds."""
    def rows():
        return c.sql("SELECT id FROM alerts", timeout=60)[1].get("rows", [])

    with Http() as hook, Cluster(workers=1) as c:
        add_pools(c, "--memory", "32MiB", memory_of_b="32MiB")
        send_alerts(c, hook, f"WITH (pool = 'a, b') AS {GREEDY}")
        c.kill("a1")
        c.run(f"INSERT INTO t VALUES (50, {TOO_MANY})")
        assert until(lambda: "stopping a view" in c.log("c1"), 120)
        until(lambda: "merging" in c.log("g1") and not any(pool["view_stops"] for pool in c.status()["pools"]), 10)
        c.kill("b1"), c.start("a1")
        assert until(lambda: c.log("c1").count("stopping a view") > 1 or have_sent(c, 1), 120)
        resize(c, "b1", "1GiB")
        c.start("b1")
        assert c.settles(60)
        c.run("INSERT INTO t VALUES (1, 1)")
        until(lambda: [1] in rows(), 5)
        shown = {id for [id] in rows()} | {2}
        c.run("DELETE FROM t")
        c.run("ALTER MATERIALIZED VIEW alerts RESUME CASCADE", timeout=90)
        show_and_delete(c, 2)
        enlarge_and_go_on(c, "a1")
        return not shown <= set(ids_sent(hook)), f"a screen had {shown}; {evidence(c, hook)}"


@bug
def dead_pools_epochs_stay_in_memory():
    """A pool with a sink is away past its `max_lag`, and the coordinator grows with every batch."""
    def write(batches):
        def some(thread):
            for _ in range(batches // 16):
                assert c.send("t", [{"id": thread}])[0] == 200

        with ThreadPoolExecutor(16) as threads:
            list(threads.map(some, range(16)))
        return c.peak_mib("c1")

    with Http() as hook, Cluster(workers=1) as c:
        c.add("worker", "a1", "--pool", "a")
        assert c.settles(60)
        send_alerts(c, hook, "WITH (pool = 'a') AS SELECT id, n FROM t")
        c.kill("a1")
        c.run("DROP SINK s;" * CONTROL + "ALTER POOL a SET (max_lag = '1 second')")
        before, after = write(8_000), write(24_000)
        return after > before + 3, f"24,000 batches took the coordinator from {before} to {after} MiB"


if __name__ == "__main__":
    main()
