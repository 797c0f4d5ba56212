"""Backups, restores, upgrades and rests. FRESHET_PREVIOUS names the first release's binary. CONTROL=1 leaves each trigger out."""

import contextlib
import os
import subprocess
import time

from connectors_rig import Http, have_sent, sinks
from races import Outrun, doubling
from rig import CONTROL, Cluster, bug, main, options, spawn, until


@contextlib.contextmanager
def previous_release():
    """Nodes that start meanwhile are the first release's."""
    present, options.bin = options.bin, os.environ["FRESHET_PREVIOUS"]
    try:
        yield present
    finally:
        options.bin = present


def command(binary, *arguments):
    """Whether it succeeded, and its last line."""
    done = subprocess.run([binary, "--log", "error", *map(str, arguments)], capture_output=True, text=True, timeout=100)
    return done.returncode == 0, (done.stdout + done.stderr).strip().split("\n")[-1]


def move_to(cluster, store):
    """Starts all nodes again, on another store."""
    for name in cluster.nodes:
        cluster.commands[name][2] = str(store)
    cluster.store, cluster.acknowledged = str(store), 0
    cluster.restart()


@bug
def old_backup_is_refused():
    """A backup of the first release can't be restored if a later backup to the same place was interrupted."""
    with previous_release() as present, Cluster() as cluster:
        backup = cluster.folder / "backup"
        arguments = ["backup", "--store", cluster.store, "--to", str(backup)]
        cluster.run("CREATE TABLE k (id INT PRIMARY KEY, v TEXT)")
        cluster.run("INSERT INTO k SELECT i, 'first' FROM generate_series(-1000, -1) i")
        time.sleep(2)
        assert command(options.bin, *arguments)[0]
        for n in range(5):
            cluster.run(f"INSERT INTO k SELECT i, md5(i::text) FROM generate_series({n}00000, {n}99999) i")
            time.sleep(1)
        if not CONTROL:
            def objects():
                return {it.name for it in backup.glob("state/0*") if "#" not in it.name}
            earlier, second = objects(), subprocess.Popen([options.bin, *arguments], stderr=subprocess.DEVNULL)
            while second.poll() is None and objects() == earlier:
                pass
            second.kill()
            assert second.wait() != 0, "the second backup ended before it could be interrupted"
        old = command(options.bin, "restore", "--from", backup, "--store", cluster.folder / "old")
        assert old[0], old
        options.bin = present
        is_restored, said = command(present, "restore", "--from", backup, "--store", cluster.folder / "new")
        if not is_restored:
            return True, f"the first release restores the backup, and this one says: {said}"
        move_to(cluster, cluster.folder / "new")
        assert cluster.settles(60)
        rows = cluster.run("SELECT count(*) FROM k WHERE id < 0")[0][0]
        return rows != 1000, f"the restored cluster has {rows} of the backup's 1000 rows"


def restore(cluster):
    assert command(options.bin, "backup", "--store", cluster.store, "--to", cluster.folder / "backup")[0]
    assert command(options.bin, "restore", "--from", cluster.folder / "backup", "--store", cluster.folder / "new")[0]
    move_to(cluster, cluster.folder / "new")
    assert cluster.settles(60)


def make_costly_view(cluster, hook):
    """A row of `t` costs the view `v` the square of its `n`."""
    cluster.run("""CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace');
                   CREATE MATERIALIZED VIEW v AS SELECT id, count(*) FROM t, generate_series(1, n) a, generate_series(a, a + n) b
                   WHERE md5(a::text || b) < 'g' GROUP BY id""")
    cluster.run(f"CREATE SINK alerts FROM v WITH (webhook_url = '{hook.url}', emit = 'inserts')")
    cluster.run("INSERT INTO t VALUES (1, 1)")
    assert have_sent(cluster)


@bug
@doubling(3500 ** 2)
def resume_of_sink_is_undone(hashes):
    """If a backup has a pending replacement of any view, a sink's RESUME after the restore succeeds, but is void, and its later rows are never sent."""
    with Http() as hook, Cluster(workers=1) as cluster:
        cluster.run("""CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id FROM t;
                       CREATE TABLE u (n INT); CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM u""")
        cluster.run(f"CREATE SINK alerts FROM v WITH (webhook_url = '{hook.url}', emit = 'inserts')")
        cluster.run(f"INSERT INTO t VALUES (1); INSERT INTO u VALUES ({hashes ** 0.5:.0f})")
        assert have_sent(cluster)

        def is_pending():
            return "other$new" in str(cluster.ask("GET", "/v1/catalog")[1])
        spawn(lambda: cluster.sql("""CREATE OR REPLACE MATERIALIZED VIEW other AS
            SELECT count(*) FROM u, generate_series(1, n) a, generate_series(a, a + n) b WHERE md5(a::text || b) < 'g'""", timeout=100))
        assert until(is_pending, 60)
        time.sleep(1)
        assert not CONTROL or until(lambda: not is_pending(), 90)
        restore(cluster)
        if not CONTROL and not is_pending():
            raise Outrun("the backfill has ended too soon")
        status, reply = cluster.sql("ALTER SINK alerts RESUME FROM NOW", timeout=100)
        if status in (400, 409, 503):
            return False, f"refused: {reply}"
        assert status == 200, (status, reply)
        cluster.run("INSERT INTO t VALUES (2)")
        assert until(lambda: not is_pending(), 300), "the backfill has not ended"
        cluster.run("INSERT INTO t VALUES (3)")
        have_sent(cluster, 10)
        state = sinks(cluster)["alerts"]["state"]
        if state == "paused" and cluster.sql("ALTER SINK alerts RESUME")[0] != 200:
            cluster.run("ALTER SINK alerts RESUME FROM NOW")
        cluster.run("INSERT INTO t VALUES (4)")
        assert have_sent(cluster)
        sent = sorted({post["data"]["after"]["id"] for _, post in hook.posts})
        return sent != [1, 2, 3, 4], f"after the RESUME and the other view's swap the sink was {state}. Of the rows 1 to 4, the webhook got {sent}"


@bug
def sink_statement_multiplies_forks():
    """A statement that gives a sink a forked view opens another fork of it every few seconds, until the team has no more."""
    with Http() as hook, Cluster(workers=1) as cluster:
        make_costly_view(cluster, hook)
        cluster.run("INSERT INTO t VALUES (2, 90000)")
        assert until(cluster.forked, 30)
        restore(cluster)
        replies, most = [], 0
        if not CONTROL:
            spawn(lambda: replies.append(cluster.sql("ALTER SINK alerts RESUME FROM NOW", timeout=200)))
        for _ in range(int(os.environ.get("SECONDS_WATCHED", 40))):
            time.sleep(1)
            status = cluster.status()
            most = max(most, len(status.get("forks", [])))
        stops = [(stop["name"], stop["code"]) for stop in status["stops"]]
        return most > 3 or bool(stops), f"the one view had {most} forks at once. Stops: {stops}. Replies: {replies}"


@bug
def resumed_sink_skips_later_rows():
    """A sink that is resumed FROM NOW while its view is stopped never sends the rows that come between that and the view's RESUME."""
    with Http() as hook, Cluster() as cluster:
        make_costly_view(cluster, hook)
        cluster.run("INSERT INTO t VALUES (2, 90000)")
        assert until(cluster.forked, 30) and cluster.stop_spinners("v")
        cluster.run("DELETE FROM t WHERE id = 2")
        restore(cluster)
        if CONTROL:
            cluster.run("ALTER MATERIALIZED VIEW v RESUME")
        status, reply = cluster.sql("ALTER SINK alerts RESUME FROM NOW")
        if status in (400, 409):
            return False, f"refused: {reply}"
        assert status == 200, (status, reply)
        time.sleep(3)
        for statement in ["INSERT INTO t VALUES (3, 1), (4, 1)", "ALTER MATERIALIZED VIEW v RESUME", "INSERT INTO t VALUES (5, 1)"]:
            cluster.run(statement)
            time.sleep(1)
        assert have_sent(cluster)
        sent = sorted({post["data"]["after"]["id"] for _, post in hook.posts})
        return not {3, 4, 5} <= set(sent), f"3, 4 and 5 came after FROM NOW. The webhook got {sent}. Problems: {cluster.status()['problems']}"


@bug
def shortened_log_cannot_be_restored():
    """A store that has lost the last entries of its log can't be restored if a coordinator restarted during those."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE k (id INT PRIMARY KEY); INSERT INTO k VALUES (1)")
        time.sleep(2)
        log = cluster.folder / "store/log"
        kept = set(log.iterdir())
        if not CONTROL:
            cluster.restart("c1")
        cluster.run("INSERT INTO k VALUES (2)")
        time.sleep(2)
        for name in cluster.nodes:
            cluster.kill(name)
        for entry in set(log.iterdir()) - kept:
            entry.unlink()
        is_restored, said = command(options.bin, "restore", "--from", cluster.store, "--store", cluster.folder / "new")
        if not is_restored:
            return True, said.replace(cluster.store, "STORE")
        move_to(cluster, cluster.folder / "new")
        assert cluster.settles(60)
        rows = cluster.run("SELECT id FROM k")
        return [1] not in rows, f"the restored cluster has {rows}"


@bug
def replaced_view_keeps_old_plan():
    """CREATE OR REPLACE, which is the upgrade step for an imported view, succeeds and does nothing if the view's table has a retention."""
    view = "MATERIALIZED VIEW v AS SELECT id, b - a AS took, to_char(id, 'FM999.') AS label FROM t"
    with previous_release() as present, Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE t (id INT, a TIMESTAMP, b TIMESTAMP, due TIMESTAMP)" + ("" if CONTROL else " WITH (retention = '30 days')"))
        cluster.run(f"CREATE {view}")
        cluster.run("INSERT INTO t VALUES (100, '2026-01-01', '2026-01-02', NULL)")
        for name in cluster.nodes:
            cluster.kill(name)
        options.bin = present
        assert command(present, "upgrade", "--store", cluster.store, "--cache", cluster.folder / "cache/freshet")[0]
        cluster.restart()
        assert cluster.settles(60)
        status, reply = cluster.sql(f"CREATE OR REPLACE {view}")
        if status in (400, 409):
            return False, f"refused: {reply}"
        assert status == 200, (status, reply)
        status, reply = cluster.sql("INSERT INTO t VALUES (2, '2026-01-01', '2026-01-02', 'infinity')")
        label = cluster.run("SELECT label FROM v WHERE id = 100")[0][0]
        return status != 200 or label != "100", f"after the replacement the label is {label!r}, and the insert gets {status} {reply.get('error', {}).get('message', '')}"


if __name__ == "__main__":
    main()
