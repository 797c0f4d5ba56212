"""What an import overlooks, a gateway whose clock is wrong, and backups in odd places. CONTROL=1 leaves each trigger out.

The cases of clocks need `cc`, and those of imports need FRESHET_PREVIOUS or FRESHET_FORMAT_3.
"""

import contextlib
import os
import re
import resource
import shutil
import subprocess
import time
from pathlib import Path

import psycopg
from admitted_rig import token
from durability import until_saved
from handovers import freshet, old_cluster
from promises import CLOCK_AHEAD
from races import Outrun, doubling
from rig import CHECKOUT, CONTROL, Cluster, bug, main, options, spawn, until

DAY = 86_400
STAMPED = "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ DEFAULT now())"


@contextlib.contextmanager
def clock_ahead(cluster, seconds):
    """For the nodes that start meanwhile."""
    library = cluster.folder / "clock.so"
    command = ["cc", "-shared", "-fPIC", f"-DSECONDS={0 if CONTROL else seconds}", "-xc", "-", "-ldl", "-o", library]
    subprocess.run(command, input=CLOCK_AHEAD.encode(), check=True)
    cluster.environment["LD_PRELOAD"] = str(library)
    yield
    del cluster.environment["LD_PRELOAD"]


def add_gateway_ahead(cluster, seconds):
    with clock_ahead(cluster, seconds):
        cluster.add("gateway", "g2")
    assert until(lambda: cluster.sql("SELECT 1", via="g2")[0] == 200, 30)
    time.sleep(3)


def send_during_start(cluster, gateway_ahead, downtime=15, **how):
    """Stops all nodes for the downtime, and starts the workers 3 s after the others. Gives the status of a batch that is sent in between."""
    for name in cluster.nodes:
        cluster.kill(name)
    time.sleep(downtime)
    cluster.start("c1")
    with clock_ahead(cluster, gateway_ahead):
        cluster.start("g1")
    assert until(cluster.status, 60)
    time.sleep(2)
    statuses = []
    producer = spawn(lambda: statuses.append(cluster.send("t", [{"id": 1}], **how)[0]))
    time.sleep(1)
    cluster.restart("w1", "w2")
    producer.join()
    assert cluster.settles(30)
    return statuses[0]


@bug
def old_backup_of_large_epoch_cannot_be_restored():
    """Format 3 has taken a backup during a large epoch. Its ledger names the checkpoint within that epoch, which no backup copies.
    The import reads that checkpoint's indexes all the same, so this version refuses a backup that is sound."""
    new, old = options.bin, options.bin if CONTROL else os.environ["FRESHET_FORMAT_3"]
    with old_cluster(flags={"worker": ["--memory", "64MiB"]}) as (c, _):
        def restore(binary, backup):
            shutil.rmtree(c.folder / "restored", ignore_errors=True)
            command = [binary, "restore", "--from", backup, "--store", c.folder / "restored"]
            return subprocess.run(command, env=c.environment, capture_output=True, text=True, timeout=60)

        c.run("CREATE TABLE t (id INT PRIMARY KEY, n INT)")
        rows = "id,n\n" + "".join(f"{n},{n}\n" for n in range(3_000_000))
        assert c.ask("POST", "/v1/tables/t/rows", rows.encode(), "text/csv", timeout=60)[0] == 200
        deadline, backup = time.time() + 50, c.folder / "backup"
        while c.status().get("computed_epoch", 0) < c.acknowledged and time.time() < deadline:
            assert freshet(c, "backup", "--store", c.store, "--to", backup).returncode == 0
            if (done := restore(new, backup)).returncode != 0:
                return True, f"{done.stderr.splitlines()[-1]}; format 3's own restore exits with {restore(old, backup).returncode}"
        return False, "every backup of the epoch was restored"


@bug
def imported_hop_over_union_is_not_named():
    """Format 3 split the windows of a `HOP` over a union of joins. After the upgrade nothing names the view, and replacing it
    with its own query leaves it wrong."""
    watermark = "WATERMARK FOR at AS at - INTERVAL '1 minute'"
    paid = " UNION ALL ".join(f"SELECT o.at, o.id FROM orders o JOIN {by} p ON p.id = o.id AND p.at > o.at" for by in ("card", "cash"))
    query = f"SELECT window_start, count(DISTINCT id) FROM HOP(({paid}), at, INTERVAL '1 hour', INTERVAL '2 hours') GROUP BY 1"
    with old_cluster() as (c, upgrade):
        for table in ("orders", "card", "cash"):
            c.run(f"CREATE TABLE {table} (at TIMESTAMP, id INT, {watermark})")
        c.run(f"CREATE MATERIALIZED VIEW paid AS {query}")
        for n in range(4):
            payments = "".join(f"; INSERT INTO {by} VALUES ('2025-01-01 10:1{n}', {n})" for by in ("card", "cash"))
            c.run(f"INSERT INTO orders VALUES ('2025-01-01 10:0{n}', {n}){payments}")
            time.sleep(0.5)
        time.sleep(7)  # For a checkpoint.
        upgrade()
        problems = c.status()["problems"]
        c.run(f"CREATE OR REPLACE MATERIALIZED VIEW paid AS {query}")
        held, right = (sorted((start[11:16], count) for start, count in c.run(it)) for it in ("TABLE paid", query))
        return held != right, f"the problems were {problems}; once replaced the view has {held}, and its query gives {right}"


@bug
def imported_folded_constant_is_not_named():
    """Format 2 folded a call of a function that has been corrected since. The view differs from its query, and nothing names it."""
    query = "SELECT id, to_char(100, 'FM999.') FROM t"
    with old_cluster("FRESHET_PREVIOUS") as (c, upgrade):
        c.run(f"CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW tags AS {query}")
        time.sleep(7)  # For a checkpoint.
        upgrade()
        c.run("INSERT INTO t VALUES (1)")
        assert until(lambda: c.sql("TABLE tags")[0] == 200, 20)
        held, right, problems = c.run("TABLE tags"), c.run(query), c.status()["problems"]
        return held != right and "tags" not in str(problems), f"the view has {held}, its query {right}; the problems are {problems}"


@bug
def gateway_ahead_loses_renewed_row():
    """One gateway's clock is 25 s ahead. Its transaction takes its own row for expired 25 s early, so the UPDATE that renews the
    row finds nothing, and the row is deleted."""
    with Cluster(workers=2) as c:
        c.run("CREATE TABLE holds (id INT PRIMARY KEY, until TIMESTAMPTZ) WITH (ttl_expiration_expression = 'until')")
        add_gateway_ahead(c, 25)
        with psycopg.connect(c.dsn("g2")) as link:
            link.execute("INSERT INTO holds VALUES (1, now() + INTERVAL '10 seconds')")
            renewed = link.execute("UPDATE holds SET until = now() + INTERVAL '1 day' WHERE id = 1").rowcount
        committed = c.run("SELECT id FROM holds")
        time.sleep(12)
        left = c.run("SELECT id FROM holds")
        return left != [[1]], f"the UPDATE found {renewed} rows; the table had {committed} after the commit, and {left} 12 s later"


@bug
def gateway_ahead_stamps_its_own_time():
    """One gateway's clock is 25 s ahead. `DEFAULT now()` takes that clock and not the cluster's time, so a write that was sent
    seconds later, through another gateway, counts as the older one."""
    with Cluster(workers=2) as c:
        c.run("""CREATE TABLE readings (value TEXT, at TIMESTAMPTZ DEFAULT now());
            CREATE MATERIALIZED VIEW newest AS SELECT value FROM readings ORDER BY at DESC LIMIT 1""")
        add_gateway_ahead(c, 25)
        assert c.send("readings", [{"value": "first"}], via="g2")[0] == 200
        [[ahead]] = c.run("SELECT extract(epoch FROM at - now())::int FROM readings")
        time.sleep(7)
        c.run("INSERT INTO readings (value) VALUES ('second')")
        [[newest]] = c.run("TABLE newest")
        return newest != "second", f"the first row was stamped {ahead} s after now(), and the newest is the {newest}"


@bug
@doubling(15)
def gateway_behind_at_start_loses_rows(seconds):
    """Only the gateway's clock is wrong, by a day behind. Until the new leader has settled the time, it stamps `DEFAULT now()` with
    the time of the last epoch before the downtime. The batch is acknowledged, and has already expired."""
    with Cluster(workers=2) as c:
        c.run(f"{STAMPED} WITH (ttl_expiration_expression = $$at + INTERVAL '{seconds} seconds'$$)")
        back = time.time() + seconds
        status, rows = send_during_start(c, -DAY, seconds), c.run("SELECT id FROM t")
        if not rows and time.time() > back + seconds:
            raise Outrun("a row with the right time may have expired too")
        return status == 200 and not rows, f"the batch got {status}, and at once the table has {rows}"


@bug
def gateway_ahead_at_start_stamps_tomorrow():
    """Only the gateway's clock is wrong, by a day ahead. Until the new leader has settled the time, `DEFAULT now()` is that clock."""
    with Cluster(workers=2) as c:
        c.run(STAMPED)
        status, ahead = send_during_start(c, DAY), c.run("SELECT extract(epoch FROM at - now())::int FROM t")
        return any(seconds > 60 for [seconds] in ahead), f"the batch got {status}, and its row is {ahead} s after now()"


@bug
def gateway_behind_at_start_takes_expired_token():
    """Only the gateway's clock is wrong, by a day behind. Until the new leader has settled the time, it accepts an expired token."""
    with Cluster(workers=2, token="administrator") as c:
        c.run(STAMPED)
        expired = token(c, "expired", ingest=["t"], expires_in=1)
        time.sleep(2)
        assert c.send("t", [{"id": 0}], token=expired)[0] == 401
        status = send_during_start(c, -DAY, token=expired)
        return status == 200, f"the token had got 401, and now got {status}; the table has {c.run('SELECT id FROM t')}"


@bug
def backup_passes_shortened_log_as_whole():
    """The log has lost its last entries, which a coordinator tells from the later checkpoints. A backup reports success, and lacks
    a batch that was acknowledged before it began."""
    with Cluster(workers=1) as c:
        log, backup, restored = Path(c.store, "log"), c.folder / "backup", c.folder / "restored"
        c.run("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        earlier = set(log.iterdir())
        time.sleep(1)
        c.run("INSERT INTO t VALUES (2)")
        time.sleep(7)
        until_saved(c)
        for name in c.nodes:
            c.kill(name)
        for entry in () if CONTROL else set(log.iterdir()) - earlier:
            entry.unlink()
        done = freshet(c, "backup", "--store", c.store, "--to", backup)
        if done.returncode != 0:
            return False, f"the backup was refused: {done.stderr[-200:]!r}"
        assert freshet(c, "restore", "--from", backup, "--store", restored).returncode == 0
        with Cluster(workers=1, store=str(restored)) as second:
            ids = sorted(second.run("TABLE t"))
        return ids != [[1], [2]], f"the backup succeeded, and has the rows {ids} of 2"


@bug
def upgrade_converts_every_recent_catalog_anew():
    """The import converts all views again for each catalog of the last 2,000 epochs, on one thread and in silence. So the outage is
    the product of the views and the recent statements, even of those that only made a token."""
    with old_cluster("FRESHET_PREVIOUS") as (c, upgrade):
        c.run("CREATE TABLE e (d INT, x INT); CREATE TABLE d (id INT PRIMARY KEY, g INT)")
        view = "CREATE MATERIALIZED VIEW v{0} AS SELECT g, sum(x * {0}) FROM e JOIN d ON id = d WHERE x > {0} GROUP BY 1"
        c.run(";".join(map(view.format, range(300))))
        for number in range(60):
            token(c, f"t{number}", subscribe=["v1"])
        c.restart()  # So that the nodes' time so far is not counted.
        assert c.settles(30)
        before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
        time.sleep(7)  # For a checkpoint.
        upgrade()
        took = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before
        return took > 10, f"upgrading 300 views without rows took {took:.0f} CPU-seconds"


@bug
def leader_whose_clock_stood_still_outvotes_all():
    """Only the coordinator's clock is wrong: it stood still during the downtime, as on a machine that boots with its last saved
    time. The leader settles on it without a vote, `now()` stays behind, and the status blames the three right clocks."""
    with Cluster(workers=2) as c:
        c.run(f"{STAMPED}; CREATE MATERIALIZED VIEW overdue AS SELECT id FROM t WHERE at < now() - INTERVAL '30 seconds'")
        c.run("INSERT INTO t (id) VALUES (1)")
        with clock_ahead(c, -20):
            for name in c.nodes:
                c.kill(name)
            time.sleep(20)
            c.start("c1")
        c.restart("g1", "w1", "w2")
        assert c.settles(30)
        time.sleep(22)
        [[now]] = c.run("SELECT extract(epoch FROM now())::float8")
        behind = time.time() - now
        return behind > 10, f"now() is {behind:.0f} s behind, overdue are {c.run('TABLE overdue')}; {c.status()['problems']}"


@bug
def chart_renders_million_as_float():
    """The chart writes a number of seven digits in an `environment` with an exponent, and the node refuses to start. It needs helm."""
    rate = "'1000000'" if CONTROL else "1000000"
    values = f"store: s3://b/p\ntokenSecret: t\ngateways: {{environment: {{FRESHET_MESSAGE_RATE: {rate}}}}}"
    command = ["helm", "template", "x", CHECKOUT / "deploy/helm/freshet", "-f", "-"]
    manifests = subprocess.run(command, input=values, capture_output=True, text=True, check=True).stdout
    [rendered] = re.findall('FRESHET_MESSAGE_RATE, value: "(.*?)"', manifests)
    with Cluster(workers=1) as c:
        c.environment["FRESHET_MESSAGE_RATE"] = rendered
        c.add("gateway", "g2")
        has_exited = until(lambda: not c.alive("g2"), 3)
        return has_exited, f"the chart gives {rendered}, and the gateway {'exits' if has_exited else 'runs'}"


if __name__ == "__main__":
    main()
