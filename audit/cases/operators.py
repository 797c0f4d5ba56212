"""The operator's tools: the store, its collector, backups, tokens and `freshet up`. CONTROL=1 leaves each trigger out."""

import os
import shutil
import subprocess
import threading
import time

from admitted_rig import Relay
from connectors_rig import Postgres, have_sent, sinks
from durability import Bucket
from rig import CONTROL, Cluster, bug, main, options, spawn, until


def stop_all(cluster):
    """The leader goes last, so that no standby takes over."""
    for name in reversed(cluster.nodes):
        cluster.kill(name)


def outlive_copy(cluster, has_standby=False):
    """Copies the store while it has row 1, has row 2 acknowledged, and stops all nodes. c1 leads all the while."""
    cluster.run("CREATE TABLE k (id INT PRIMARY KEY); INSERT INTO k VALUES (1)")
    stop_all(cluster)
    shutil.copytree(cluster.store, cluster.folder / "older")
    cluster.restart()
    assert cluster.settles(60)
    if has_standby:
        cluster.add("coordinator", "c2", "--cache", str(cluster.folder / "cache-c2"))
        time.sleep(2)
    cluster.run("INSERT INTO k VALUES (2)")
    time.sleep(2)
    stop_all(cluster)


def start_on_copy(cluster):
    """Puts the older copy in the store's place. Says whether the cluster goes on from it."""
    shutil.rmtree(cluster.store)
    (cluster.folder / "older").rename(cluster.store)
    cluster.restart()
    cluster.settles(15)
    status, _ = cluster.ask("POST", "/v1/sql", b"INSERT INTO k VALUES (3)", timeout=10)
    if status != 200:
        return False, f"the insert gets {status}. Problems: {cluster.status().get('problems')}"
    time.sleep(3)
    rows, status = cluster.run("SELECT id FROM k ORDER BY id"), cluster.status()
    return [2] not in rows, f"1, 2 and 3 were acknowledged, and the table has {rows}. The cluster is {status['state']}. Problems: {status['problems']}"


@bug
def standby_goes_on_from_older_copy():
    """A standby notes nothing, so it takes over an older copy of the store that the leader's intact note refuses."""
    with Cluster(workers=1) as cluster:
        outlive_copy(cluster, has_standby=not CONTROL)
        assert CONTROL or "leading" not in cluster.log("c2"), "the standby has led, and so has a note"
        return start_on_copy(cluster)


@bug
def other_cluster_deletes_coordinators_note():
    """A worker of another cluster on the machine deletes a stopped coordinator's note, and an older copy is then taken for the original."""
    with Cluster(workers=1) as cluster:
        outlive_copy(cluster)
        if not CONTROL:
            with Cluster(workers=1, flags={"worker": ["--cache", str(cluster.folder / "cache/freshet")]}):
                pass
        return start_on_copy(cluster)


def snapshot_disk(cluster):
    """Copies the store and the coordinator's note while all nodes are stopped. Gives a function that goes back to both."""
    stop_all(cluster)
    for part in ("store", "cache"):
        shutil.copytree(cluster.folder / part, cluster.folder / "snapshot" / part)
    cluster.restart()
    assert cluster.settles(60)

    def go_back():
        stop_all(cluster)
        for part in () if CONTROL else ("store", "cache"):
            shutil.rmtree(cluster.folder / part)
            (cluster.folder / "snapshot" / part).rename(cluster.folder / part)
        cluster.restart()
        assert cluster.settles(60)
    return go_back


@bug
def sink_skips_rows_after_disk_goes_back():
    """After a disk's snapshot is put back, a sink trusts a receipt from the lost epochs, and never sends the new epochs of those numbers."""
    with Postgres() as postgres, Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW v AS SELECT id FROM t; INSERT INTO t VALUES (1)")
        cluster.run(f"CREATE SINK s FROM v WITH ({postgres.options})")
        assert have_sent(cluster)
        go_back = snapshot_disk(cluster)
        for row in [1] * 200 + [2]:
            cluster.run(f"INSERT INTO t VALUES ({row})")
        assert have_sent(cluster)
        go_back()
        for row in [3] + [1] * 400 + [4]:
            cluster.run(f"INSERT INTO t VALUES ({row})")
        has_sent = have_sent(cluster)
        shown, sent = (place.run("SELECT id FROM v ORDER BY id") for place in (cluster, postgres))
        state, problems = sinks(cluster)["s"]["state"], cluster.status()["problems"]
        return has_sent and sent != shown, f"the view has {shown}, and PostgreSQL {sent}. The sink is {state}. Problems: {problems}"


@bug
def original_takes_destination_back():
    """A sink that has yet to commit is not shut out by the restored cluster's RESUME. It writes into that one's table, and shuts that one out."""
    with Postgres() as postgres, Cluster(workers=1) as original:
        original.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id FROM t; INSERT INTO t VALUES (1)")
        create, pause = f"CREATE SINK s FROM v WITH ({postgres.options})", "ALTER SINK s PAUSE"
        original.run(create if CONTROL else f"{create}; {pause}")
        assert not CONTROL or have_sent(original)
        original.run(pause)
        backup, store = original.folder / "backup", original.folder / "new"
        for command in (["backup", "--store", original.store, "--to", backup], ["restore", "--from", backup, "--store", store]):
            subprocess.run([options.bin, *command], check=True, capture_output=True, timeout=60)
        with Cluster(workers=1, store=str(store)) as restored:
            restored.run("ALTER SINK s RESUME")
            restored.run("INSERT INTO t VALUES (2)")
            assert have_sent(restored)
            original.sql("ALTER SINK s RESUME")
            original.run("INSERT INTO t VALUES (99)")
            have_sent(original, 10)
            restored.run("INSERT INTO t VALUES (3)")
            have_sent(restored, 60)
            sent = postgres.run("SELECT id FROM v ORDER BY id")
            return sent != [[1], [2], [3]], f"the restored view has 1, 2 and 3, and PostgreSQL {sent}. Problems: {restored.status()['problems']}"


def holders(cluster, text):
    """The store's batches that have this text."""
    def has_it(path):
        try:
            return text.encode() in path.read_bytes()
        except FileNotFoundError:
            return False
    return [path.name for path in (cluster.folder / "store/segments").iterdir() if has_it(path)]


@bug
def expired_batch_stays_beside_other_table():
    """A batch that is stored in one object with a large batch of another table stays for as long as that table retains its own."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE visits (who TEXT) WITH (retention = '2 seconds'); CREATE TABLE readings (v TEXT); CREATE TABLE ticks (n INT PRIMARY KEY) WITH (on_conflict = 'replace')")
        who, later = "ann@example.com", "bob@sample.org"
        writes = [f"INSERT INTO visits VALUES ('{who}')", "INSERT INTO readings SELECT md5(i::text) FROM generate_series(1, 5000) i"]
        for request in writes if CONTROL else ["; ".join(writes)]:
            cluster.run(request)
        cluster.run(f"INSERT INTO visits VALUES ('{later}')")
        assert holders(cluster, who) and holders(cluster, later)

        def has_left(text):
            for _ in range(5):
                cluster.run("INSERT INTO ticks VALUES (1)")
            return not holders(cluster, text)
        assert until(lambda: has_left(later), 120), "the collector has deleted nothing"
        seconds = int(os.environ.get("SECONDS_WATCHED", 25))
        is_gone = until(lambda: has_left(who), seconds)
        return not is_gone, f"{seconds} s after a later row of its table has left the store, the row's text is in {holders(cluster, who)}"


@bug
def resting_cluster_misses_older_copy():
    """A resting leader does not notice that its store was replaced by an older copy, and the status stays healthy."""
    with Cluster(workers=1) as cluster:
        outlive_copy(cluster)
        cluster.restart()
        assert cluster.settles(60)
        time.sleep(2 if CONTROL else 70)
        os.rename(cluster.store, cluster.folder / "original")
        os.rename(cluster.folder / "older", cluster.store)
        until(lambda: cluster.status().get("problems"), 20)
        status = cluster.status()
        return not status["problems"], f"the cluster is {status['state']}. Problems: {status['problems']}"


class SlowLink(Relay):
    """All connections together carry so many bytes a second."""

    def __init__(self, rate):
        self.rate, self.turn, self.carried = rate, threading.Lock(), 0
        super().__init__()

    def pump(self, source, target):
        try:
            while data := source.recv(1500):
                with self.turn:
                    self.carried += len(data)
                    time.sleep(len(data) / self.rate)
                target.sendall(data)
        except OSError:
            pass
        self.end((source, target))


@bug
def slow_backup_never_reads_the_log():
    """The lease does not cover the log. A backup whose link is slower than the log grows begins again for ever, and says nothing."""
    bucket, link = Bucket(), SlowLink(int(os.environ.get("BYTES_PER_SECOND", 8000)))
    link.target = bucket.server_address
    with Cluster(workers=1, store="s3://bucket/store", environment=bucket.environment) as cluster:
        cluster.run("CREATE TABLE k (id INT PRIMARY KEY)")
        is_over = threading.Event()

        def write():
            while not is_over.wait(0.01):
                cluster.send("k", [{"id": 1}])
        spawn(write)
        time.sleep(25)
        if CONTROL:
            is_over.set()
            stop_all(cluster)
        environment, began = cluster.environment | {"AWS_ENDPOINT": f"http://{link.address}"}, time.time()
        command = [options.bin, "backup", "--store", cluster.store, "--to", cluster.folder / "backup"]
        backup = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        has_ended = until(lambda: backup.poll() is not None, int(os.environ.get("SECONDS_WATCHED", 360)))
        backup.kill()
        is_over.set()
        said, copied = backup.communicate()[0].strip()[-200:], len(list(cluster.folder.glob("backup/*/*")))
        return not has_ended and not copied, f"after {time.time() - began:.0f} s and {link.carried >> 10} KiB it has copied {copied} objects, and said {said!r}"


@bug
def up_ends_beside_added_worker():
    """If a worker that was started by hand is running, `freshet up` never says that it is up, and kills its healthy cluster after 90 s."""
    cluster = Cluster()
    cluster.ports["g1"] = 12000
    command = [options.bin, "up", "--data", cluster.folder, "--workers", "1", "--listen", f"{cluster.host}:12000", "--pg-listen", f"{cluster.host}:12001"]
    if not CONTROL:
        cluster.add("worker", "a1", "--pool", "adhoc")
    up = None
    try:
        for is_restart in (False, True):
            with open(cluster.folder / "up.log", "wb") as log:
                up = subprocess.Popen(command, env=cluster.environment, stdout=log, stderr=log)
            assert cluster.settles(60)
            if not is_restart:
                cluster.run(f"CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v WITH (pool = '{'default' if CONTROL else 'adhoc'}') AS SELECT count(*) FROM t")
                up.terminate()
                up.wait()
        until(lambda: "Freshet is up" in cluster.log("up") or up.poll() is not None, 100)
        return up.poll() is not None, f"its exit code is {up.poll()}, and it said: {cluster.log('up').splitlines()[:1]}"
    finally:
        up.kill()
        cluster.__exit__()


@bug
def token_named_dots_cannot_be_revoked():
    """A token may be named `.` or `..`, and `freshet token revoke` then takes the name for a step in the URL's path."""
    name = "a.b" if CONTROL else ".."
    with Cluster(workers=1, token="root") as cluster:
        def token(action):
            command = [options.bin, "token", action, name, "--gateway", f"{cluster.host}:{cluster.ports['g1']}", "--token", "root"]
            return subprocess.run(command, capture_output=True, text=True, timeout=30)
        created = token("create")
        if created.returncode != 0:
            return False, f"refused: {created.stderr}"
        said = token("revoke").stderr.splitlines()[:1]
        status = cluster.ask("GET", "/v1/status", token=created.stdout.strip())[0]
        return status != 401, f"the command said {said}, and the token gets {status}"


@bug
def sql_file_with_byte_order_mark_fails():
    """`freshet sql` takes a file's byte order mark for a word, and its error does not name that cause."""
    with Cluster(workers=1) as cluster:
        file = cluster.folder / "query.sql"
        file.write_text("SELECT 1;", encoding="utf-8" if CONTROL else "utf-8-sig")
        command = [options.bin, "sql", "--file", file, "--gateway", f"{cluster.host}:{cluster.ports['g1']}"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=30)
        return done.returncode != 0, f"it said {done.stderr.splitlines()[:1]}"


@bug
def new_gateway_needs_a_write():
    """A gateway that starts while the store takes no writes serves nothing."""
    bucket, takes_writes = Bucket(), threading.Event()

    def refuse(key):
        assert takes_writes.is_set() or key.endswith("/") or not key

    with Cluster(workers=1, store="s3://bucket/store", environment=bucket.environment) as cluster:
        cluster.run("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM t; INSERT INTO t VALUES (7)")
        if not CONTROL:
            bucket.before = refuse
        cluster.restart("g1")
        replies = []
        serves = until(lambda: replies.append(cluster.sql("SELECT * FROM v, t", timeout=15)) or replies[-1][1].get("rows") == [[7, 7]], 30)
        serves = serves and next(cluster.subscribe({"views": "v"}))["views"]["v"]["rows"] == [[7]]
        takes_writes.set()
        assert until(lambda: cluster.send("t", [{"n": 1}], "producer=p&seq=1")[0] == 200, 60), "it takes no batch afterwards"
        return not serves, f"its last answer during the outage was {replies[-1]}"


if __name__ == "__main__":
    main()
