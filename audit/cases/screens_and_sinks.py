"""Sinks of events that wait without cause or leave out what a screen has shown, and queries that fail without cause."""

import os
import subprocess

import psycopg
import rig
from connectors_rig import Http, have_sent, sinks
from operators import snapshot_disk
from rig import CONTROL, Cluster, bug, main, until

TABLE = "CREATE TABLE t (id INT PRIMARY KEY, n INT, note TEXT)"


def ids_sent(hook):
    return [event["data"]["after"]["id"] for event in dict(hook.posts).values() if event["data"]["after"]]


def evidence(cluster, hook):
    sink = sinks(cluster)["s"]
    return f"the webhook has the ids {ids_sent(hook)}, and the sink is {sink['state']}: {sink['problem']}"


def send_alerts(cluster, hook, definition):
    cluster.run(f"{TABLE}; CREATE MATERIALIZED VIEW alerts {definition}")
    cluster.run(f"CREATE SINK s FROM alerts WITH (webhook_url = '{hook.url}')")
    assert have_sent(cluster)


def show_and_delete(cluster, *keys):
    for key in keys:
        cluster.run(f"INSERT INTO t VALUES ({key}, 1)")
        assert [key] in cluster.run("SELECT id FROM alerts", timeout=60)
        cluster.run(f"DELETE FROM t WHERE id = {key}")
    cluster.run("SELECT id FROM alerts", timeout=60)


@bug
def upgrade_during_error_holds_sink():
    """A view is in error when its store, which the binary in FRESHET_FORMAT_3 wrote in format 3, is upgraded. The bad row is then deleted.
    The net change has every event and nothing was stopped, but the sink waits for an operator."""
    new, rig.options.bin = rig.options.bin, rig.options.bin if CONTROL else os.environ["FRESHET_FORMAT_3"]
    try:
        with Http() as hook, Cluster(workers=1) as c:
            send_alerts(c, hook, "AS SELECT id, n FROM t WHERE 12 / n > 1")
            c.run("INSERT INTO t VALUES (1, 0)")
            assert until(lambda: sinks(c)["s"]["state"] == "waiting", 30)
            for name in c.nodes:
                c.kill(name)
            rig.options.bin = new
            subprocess.run([new, "upgrade", "--store", c.store], env=c.environment, check=True, capture_output=True, timeout=60)
            c.restart()
            assert c.settles(60)
            c.run("DELETE FROM t"), c.run("INSERT INTO t VALUES (2, 1)")
            have_sent(c, 20)
            return 2 not in ids_sent(hook), evidence(c, hook)
    finally:
        rig.options.bin = new


@bug
def other_pools_alerts_are_not_sent():
    """A view is in two pools, and the one that has its sink is away past `max_lag`. The other shows alerts that come and go.
    The sink never sends them, although the log has kept their epochs."""
    with Http() as hook, Cluster(workers=1) as c:
        c.add("worker", "a1", "--pool", "a"), c.add("worker", "b1", "--pool", "b")
        assert c.settles(60)
        send_alerts(c, hook, "WITH (pool = 'a, b') AS SELECT id, n FROM t")
        c.kill("a1")
        if not CONTROL:
            c.run("ALTER POOL a SET (max_lag = '1 second')"), c.run("INSERT INTO t VALUES (50, 1)")
            assert until(lambda: "too far behind" in c.log("c1"), 60)
            c.run("ALTER POOL a SET (max_lag = '1 hour')")
        show_and_delete(c, 1, 2, 3)
        c.start("a1")
        assert c.settles(60)
        c.run("ALTER MATERIALIZED VIEW alerts RESUME CASCADE"), c.run("INSERT INTO t VALUES (99, 1)")
        # A sink that names the epochs is told to go on, so that only missing alerts count, and no stall does.
        until(lambda: have_sent(c, 1) or "events may be missing" in str(sinks(c)), 60)
        c.run("ALTER SINK s RESUME")
        assert have_sent(c), sinks(c)
        return not {1, 2, 3} <= set(ids_sent(hook)), evidence(c, hook)


def breaks(hook):
    """The rows of the events at which a receiver sees a break, if it follows the manual. A repeated event must be the same."""
    seen, last, found = {}, None, []
    for id, event in list(hook.posts):
        if id not in seen:
            found += [event["data"]["after"]] * (event.get("previous_id", last) != last)
            last = id
        assert seen.setdefault(id, event) == event, (seen[id], event)
    return found


@bug
def webhook_keeps_events_of_lost_epochs():
    """After a disk's snapshot is put back, a webhook keeps a row of the lost epochs, and its receiver can't tell."""
    with Http() as hook, Cluster(workers=1) as c:
        send_alerts(c, hook, "AS SELECT id, n FROM t")
        c.run("INSERT INTO t VALUES (0, 1)")
        assert have_sent(c)
        go_back = snapshot_disk(c)
        c.run("INSERT INTO t VALUES (1, 1)")
        assert have_sent(c)
        go_back()
        c.run("INSERT INTO t VALUES (2, 1)"), c.run("INSERT INTO t VALUES (3, 1)")
        assert have_sent(c)
        return breaks(hook) != ([] if CONTROL else [{"id": 2, "n": 1}]), f"{evidence(c, hook)}; it saw breaks at {breaks(hook)}"


@bug
def webhook_sees_false_break():
    """Gateways die while they send, and all nodes restart. Only `RESUME FROM NOW` leaves events out, and only that may show as a break."""
    with Http() as hook, Cluster(workers=1, gateways=2) as c:
        send_alerts(c, hook, "AS SELECT id, n FROM t")
        for turn, nodes in enumerate([("g1",), ("g2",), ()]):
            before = len(hook.posts)
            c.run(f"INSERT INTO t SELECT {300 * turn} + generate_series(1, 300), 0")
            assert until(lambda before=before: len(hook.posts) > before, 60)
            c.restart(*nodes)
            assert c.settles(60) and have_sent(c, 90)
        c.run("ALTER SINK s PAUSE"), c.run("INSERT INTO t VALUES (-1, 0)")
        c.run("ALTER SINK s RESUME FROM NOW"), c.run("INSERT INTO t VALUES (-2, 0)")
        assert have_sent(c, 90)
        return breaks(hook) != [{"id": -2, "n": 0}], f"it saw breaks at {breaks(hook)} in {len(hook.posts)} requests"


@bug
def namesake_fails_transaction():
    """A transaction with DDL reads `t`. It fails with 40001 because somebody has created a table of that name in a schema that
    is not on its path. The same happens if they drop or replace a plain view over `t` that it does not read."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn()) as link:
        c.run(f"{TABLE}; CREATE SCHEMA tenant")
        link.execute("CREATE TABLE own (n INT)")
        c.run(f"CREATE TABLE tenant.{'u' if CONTROL else 't'} (n INT)"), c.run("INSERT INTO t VALUES (1, 1)")
        try:
            rows = link.execute("SELECT count(*) FROM t").fetchall()
        except psycopg.errors.SerializationFailure as error:
            return True, str(error).splitlines()[0]
        return False, f"it read {rows}"


if __name__ == "__main__":
    main()
