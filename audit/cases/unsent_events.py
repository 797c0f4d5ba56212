"""Events that a sink does not get to send. CONTROL=1 leaves each trigger out."""

import os
from concurrent.futures import ThreadPoolExecutor

from connectors_rig import Broker, Http, have_sent, sinks
from libraries import dbt
from rig import CONTROL, Cluster, bug, main, until
from screens_and_sinks import evidence, ids_sent, send_alerts, show_and_delete

GREEDY = "SELECT id, length(string_agg(repeat('a', 500000) || i, '')) FROM t, generate_series(1, n) i GROUP BY id"
TOO_MANY = 120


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


def go_on(cluster):
    """Accepts the epochs that the sink names, so that only missing alerts count, and no stall does."""
    until(lambda: have_sent(cluster, 1) or "events may be missing" in str(sinks(cluster)), 90)
    cluster.run("ALTER SINK s RESUME")
    assert have_sent(cluster), sinks(cluster)


@bug
def unrepeatable_epoch_is_netted():
    """A query shows an alert. Before the next checkpoint, its worker is replaced by one that is too small for that epoch."""
    flags = {"coordinator": ["--checkpoint-interval", "20s"], "worker": ["--view-cpu-limit", "1h"]}
    with Http() as hook, Cluster(workers=1, flags=flags) as c:
        send_alerts(c, hook, f"AS {GREEDY}")
        c.run(f"INSERT INTO t VALUES (1, {1 if CONTROL else TOO_MANY})")
        assert c.run("SELECT id FROM alerts", timeout=60) == [[1]]
        c.commands["w1"][c.commands["w1"].index("1GiB")] = "32MiB"
        c.restart("w1")
        until(lambda: CONTROL or c.status().get("stopped_views") or 1 in ids_sent(hook), 90)
        assert c.settles(60)
        c.run("DELETE FROM t"), c.run("ALTER MATERIALIZED VIEW alerts RESUME", timeout=90)
        go_on(c)
        return 1 not in ids_sent(hook), evidence(c, hook)


@bug
def smaller_pool_stops_sinks_view_alone():
    """A view is in two pools, and a row is too large for the one that has its sink. The other goes on showing alerts."""
    with Http() as hook, Cluster(workers=1) as c:
        c.add("worker", "a1", "--pool", "a", "--memory", "1GiB" if CONTROL else "32MiB"), c.add("worker", "b1", "--pool", "b")
        assert c.settles(60)
        send_alerts(c, hook, f"WITH (pool = 'a, b') AS {GREEDY}")
        c.run(f"INSERT INTO t VALUES (50, {TOO_MANY})")
        assert CONTROL or until(lambda: "stopping a view" in c.log("c1"), 90)
        show_and_delete(c, 1, 2, 3)
        c.run("DELETE FROM t")
        c.run("ALTER MATERIALIZED VIEW alerts RESUME CASCADE", timeout=90)
        go_on(c)
        return not {1, 2, 3} <= set(ids_sent(hook)), evidence(c, hook)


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
