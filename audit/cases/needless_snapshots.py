"""Subscribers who get a snapshot, an end or a lower epoch where a delta is promised. CONTROL=1 leaves each trigger out."""

import subprocess
import time
from itertools import islice

from admitted_rig import Provider, token
from delivery import SMALL_GATEWAY, Screen
from handovers import freshet
from promises import CLOCK_AHEAD
from records import idle
from rig import CONTROL, Cluster, bug, main, until


def first_news(messages):
    """The first message that is no `progress`."""
    return next(message for message in islice(messages, 120) if message["type"] != "progress")


@bug
def jwt_gets_snapshot_after_restart():
    """P18. All nodes restart. A reader under a policy resumes with the same JWT, and gets a snapshot. The control has no policy."""
    provider = Provider()
    with Cluster(workers=1, token="root", flags=provider.flags) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, port TEXT); CREATE MATERIALIZED VIEW v AS TABLE t; INSERT INTO t VALUES (1, 'oslo')")
        if not CONTROL:
            c.run("CREATE POLICY own ON v USING (port = current_setting('request.jwt.claims', true)::json ->> 'port')")
        token(c, "staff", subscribe=["v"])
        ann = provider.sign(role="staff", sub="ann", port="oslo")
        c.run("TABLE v")
        held, since = next(c.subscribe({"views": "v"}, token=ann))["epoch"], time.time()
        c.run("INSERT INTO t VALUES (2, 'oslo')")
        c.run("TABLE v")
        assert first_news(c.subscribe({"views": "v", "after": held}, token=ann))["type"] == "delta"
        c.restart()
        assert c.settles(40)
        kind, age = first_news(c.subscribe({"views": "v", "after": held}, token=ann))["type"], time.time() - since
        assert age < 60, "too late for the promise"
        return kind == "snapshot", f"she resumed after {age:.0f} s, and got a {kind}"


@bug
def query_over_now_gets_snapshot_after_rest():
    """P18. A client reads a query over `now()` from a resting cluster, and follows it from that epoch at once. She gets a snapshot."""
    query = {"query.q": "SELECT id FROM jobs WHERE due < now()"}
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE jobs (id INT PRIMARY KEY, due TIMESTAMPTZ); INSERT INTO jobs VALUES (1, '2020-01-01Z')")
        idle(c, 70)
        held = c.sql(query["query.q"])[1]["epoch"]
        c.run("INSERT INTO jobs VALUES (2, '2020-01-01Z')")
        kind = first_news(c.subscribe(query | {"after": held}))["type"]
        return kind == "snapshot", f"she resumed at once, and got a {kind}"


@bug
def large_swap_gives_snapshot():
    """Two schemas are swapped, whose views of 80 MB differ in one row. A subscriber on a small gateway gets all rows again."""
    rows = f"SELECT id, repeat(md5(id::text), {1 if CONTROL else 125}) AS s FROM t"
    with Cluster(workers=1, flags=SMALL_GATEWAY) as c:
        c.run(f"""CREATE SCHEMA prod; CREATE SCHEMA green; CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 20000);
            CREATE MATERIALIZED VIEW prod.board AS {rows} WHERE id > 1; CREATE MATERIALIZED VIEW green.board AS {rows}""", timeout=90)
        c.run("SELECT count(*) FROM green.board", timeout=90)
        screen = c.subscribe({"views": "prod.board"}, timeout=90)
        assert first_news(screen)["type"] == "snapshot"
        c.run("ALTER SCHEMA green SWAP WITH prod")
        kind = first_news(screen)["type"]
        return kind == "snapshot", f"one row differs, and she got a {kind}"


@bug
def epoch_goes_back_on_restored_cluster():
    """P6, P14, P74. The original is started again 200 days after its backup was restored. Its subscriber moves to the restored
    cluster, and gets a lower epoch than she held. In the control it is one day. (Needs `cc`.)"""
    with Cluster(workers=1) as original:
        backup, store, clock = (str(original.folder / name) for name in ("backup", "restored", "clock.so"))
        build = ["cc", "-shared", "-fPIC", f"-DSECONDS={(1 if CONTROL else 200) * 86_400}", "-xc", "-", "-ldl", "-o", clock]
        subprocess.run(build, input=CLOCK_AHEAD.encode(), check=True)
        original.run("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS TABLE t")
        freshet(original, "backup", "--store", original.store, "--to", backup).check_returncode()
        freshet(original, "restore", "--from", backup, "--store", store).check_returncode()
        with Cluster(workers=1, store=store) as restored:
            original.environment["LD_PRELOAD"] = clock
            original.restart()
            assert original.settles(40)
            original.run("INSERT INTO t VALUES (1)")
            held = next(original.subscribe({"views": "v"}))["epoch"]
            message = first_news(restored.subscribe({"views": "v", "after": held}))
            return message["epoch"] < held, f"she held epoch {held}, and got a {message['type']} of epoch {message['epoch']}"


@bug
def live_queries_are_ended_for_their_sum():
    """P17, P25. Live queries of 6 MB each are ended when there are many of them. The control has two."""
    with Cluster(workers=1, flags=SMALL_GATEWAY) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id, repeat(md5(id::text), 125) AS s FROM t")
        screens = [Screen(c, {"query.q": f"SELECT id, s FROM v WHERE id > {n}"}).started() for n in range(2 if CONTROL else 24)]
        for first in range(0, 1600, 100):
            c.run(f"INSERT INTO t SELECT generate_series({first}, {first + 99})")
            assert until(lambda: all(screen.is_closed or screen.epoch >= c.acknowledged for screen in screens), 90)
        ends = [message for screen in screens for message in screen.messages if message["type"] == "end"]
        return "query_too_costly" in str(ends), f"{len(ends)} of {len(screens)} were ended: {str(ends)[:250]}"


if __name__ == "__main__":
    main()
