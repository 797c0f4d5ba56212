"""Faults that the journal admits, or that follow from what it admits."""

import contextlib
import glob
import http.server
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import time
from pathlib import Path

from rig import CONTROL, Cluster, bug, free_port, main, spawn, until

SLOW = "length(translate(repeat('a', n), repeat('b', n), ''))"  # Its time grows with the square of n.


class Webhook:
    """A receiver that drops repeats by their ids."""

    def __init__(self):
        self.by_id = by_id = {}

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_HEAD(self):
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def do_POST(self):
                by_id[self.headers["webhook-id"]] = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]
                self.do_HEAD()

            def log_message(*_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        spawn(server.serve_forever)
        self.option = f"webhook_url = 'http://127.0.0.1:{server.server_port}/'"

    def inserted(self):
        return [list(event["after"].values()) for _, event in sorted(self.by_id.items()) if event["before"] is None]


class Refused(Exception):
    """Has the SQLSTATE and the message."""


class Connection:
    """Just enough of PostgreSQL's simple protocol, for a server that asks for no password."""

    def __init__(self, host, port):
        self.link = socket.create_connection((host, port), timeout=90).makefile("rwb")
        self.exchange(b"", struct.pack("!i", 3 << 16) + b"user\0postgres\0\0")

    def execute(self, text):
        """The texts in the first column."""
        return self.exchange(b"Q", text.encode() + b"\0")

    def exchange(self, tag, body):
        self.link.write(tag + struct.pack("!i", len(body) + 4) + body)
        self.link.flush()
        values, error = [], None
        while tag != b"Z":
            tag, length = struct.unpack("!ci", self.link.read(5))
            body = self.link.read(length - 4)
            if tag == b"D":
                values.append(body[6:6 + max(0, *struct.unpack_from("!i", body, 2))].decode())
            if tag == b"E":
                error = {field[:1]: field[1:] for field in body.decode().split("\0")}
        if error:
            raise Refused(error["C"], error["M"])
        return values

    @contextlib.contextmanager
    def transaction(self):
        self.execute("BEGIN")
        yield
        self.execute("COMMIT")


@contextlib.contextmanager
def postgres():
    """The port of a new server with `wal_level = logical`."""
    programs = Path(shutil.which("initdb") or max(glob.glob("/usr/lib/postgresql/*/bin/initdb"))).resolve().parent
    folder, port = tempfile.mkdtemp(prefix="bug-pg-"), free_port()
    how = {"cwd": folder, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    if os.getuid() == 0:  # It refuses to run as root.
        how |= {"user": 65534, "group": 65534}
        os.chown(folder, 65534, 65534)
    subprocess.run([programs / "initdb", "-D", "data", "-U", "postgres", "--no-sync", "-E", "UTF8", "--locale=C"], check=True, **how)
    settings = ["--wal_level=logical", "--fsync=off", "--unix_socket_directories=", "--listen_addresses=127.0.0.1"]
    server = subprocess.Popen([programs / "postgres", "-D", "data", "-p", str(port), *settings], **how)
    try:
        assert until(lambda: subprocess.run([programs / "pg_isready", "-qh127.0.0.1", f"-p{port}"]).returncode == 0, 60)
        yield port
    finally:
        server.send_signal(signal.SIGQUIT)
        server.wait()
        shutil.rmtree(folder, ignore_errors=True)


@contextlib.contextmanager
def followed_staff():
    """A cluster that follows `staff` without its column `left_on`. Bob has left, and Ann has not."""
    with postgres() as port, Cluster(workers=1) as cluster:
        source, url = Connection("127.0.0.1", port), f"postgresql://postgres@127.0.0.1:{port}/postgres"
        source.execute("CREATE TABLE staff (name TEXT PRIMARY KEY, desk INT, left_on DATE)")
        source.execute("INSERT INTO staff VALUES ('ann', 1, NULL), ('bob', 2, '2020-01-01')")
        cluster.run(f"CREATE TABLE staff (name TEXT PRIMARY KEY, desk INT) WITH (postgres_url = '{url}', postgres_table = 'staff')")
        assert until(lambda: cluster.sql("SELECT count(*) FROM staff")[1].get("rows") == [[2]], 30)
        yield source, cluster


ADD = "ALTER TABLE staff ADD COLUMN left_on DATE"


def until_copied(cluster):
    assert until(lambda: cluster.sql("SELECT count(left_on) FROM staff")[1].get("rows") == [[1]], 60), "the copy never came"


@bug
def sink_sends_uncopied_column_as_null():
    """A sink sends rows that PostgreSQL never had, since it reads a followed table's new column before that is copied."""
    with followed_staff() as (source, cluster):
        hook = Webhook()
        rest = ("CREATE MATERIALIZED VIEW employed AS SELECT name FROM staff WHERE left_on IS NULL;"
                f"CREATE SINK s FROM employed WITH ({hook.option}, emit = 'inserts')")
        with source.transaction():
            source.execute("CREATE TABLE unrelated (n INT)")  # Any open transaction that has written delays a copy.
            cluster.run(ADD)
            is_made = not CONTROL and cluster.sql(rest)[0] == 200
            time.sleep(4)
        until_copied(cluster)
        if not is_made and not cluster.run("SHOW SINKS"):
            cluster.run(rest)
        assert until(lambda: ["ann"] in hook.inserted(), 30), "the sink sent nothing"
        time.sleep(3)
        return hook.inserted() != [["ann"]], f"the view has {cluster.run('TABLE employed')}, and the webhook got {hook.inserted()}"


@bug
def snapshot_reads_uncopied_column_as_null():
    """A REPEATABLE READ transaction that began before a new column's copy reads NULL in it afterwards, with no error."""
    with followed_staff() as (source, cluster):
        reader = Connection(cluster.host, cluster.ports["g1"] + 1)
        with source.transaction():
            if not CONTROL:
                source.execute("CREATE TABLE unrelated (n INT)")
            cluster.run(ADD)
            if CONTROL:
                until_copied(cluster)
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            reader.execute("SELECT name FROM staff")
        until_copied(cluster)
        try:
            rows = reader.execute("SELECT name FROM staff WHERE left_on IS NULL ORDER BY 1")
        except Refused as error:
            assert error.args[0] in ("40001", "55000"), error
            return False, f"refused: {error}"
        return rows != ["ann"], f"only Ann's left_on is NULL in PostgreSQL, and the transaction found {rows}"


@bug
def stop_drops_events_that_readers_saw():
    """A sink never sends the rows that came and went just before its view met a costly row, although queries showed them."""
    with Cluster(workers=1) as cluster:
        hook = Webhook()
        cluster.run(f"CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE {SLOW} = n;"
                    f"CREATE SINK s FROM v WITH ({hook.option}); INSERT INTO t VALUES (0, 1)")
        assert until(hook.inserted, 30)  # So a checkpoint has just been made.
        for key in range(1, 5):
            cluster.run(f"INSERT INTO t VALUES ({key}, 1)")
            assert [key] in cluster.run("TABLE v")
            cluster.run(f"DELETE FROM t WHERE id = {key}")
        if not CONTROL:
            cluster.run("INSERT INTO t SELECT generate_series(100, 400), 300000")
            assert until(cluster.forked, 30) and cluster.stop_spinners("v")
            cluster.run("DELETE FROM t WHERE id >= 100")
            cluster.run("ALTER MATERIALIZED VIEW v RESUME")
        cluster.run("INSERT INTO t VALUES (99, 1)")
        assert until(lambda: [99] in hook.inserted(), 60), "the sink did not go on"
        lost = [key for key in range(1, 5) if [key] not in hook.inserted()]
        return lost, f"queries showed the rows 1 to 4, and the sink never sent {lost}; it is {cluster.run('SHOW SINKS')[0][3]}"


@bug
def sink_without_snapshot_skips_its_request():
    """With snapshot = false, a row that is inserted after CREATE SINK is never sent if the same request made the view."""
    with Cluster(workers=1) as cluster:
        hook, view = Webhook(), "CREATE MATERIALIZED VIEW v AS SELECT id FROM t;"
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY);" + view * CONTROL)
        status, reply = cluster.sql(view * (not CONTROL) + f"CREATE SINK s FROM v WITH ({hook.option}, snapshot = false); INSERT INTO t VALUES (1)")
        if status == 400 and not CONTROL:
            return False, f"refused: {reply}"
        cluster.run("INSERT INTO t VALUES (2)")
        assert until(lambda: [2] in hook.inserted(), 30), "the sink sent nothing"
        return hook.inserted() != [[1], [2]], f"the rows 1 and 2 were inserted after CREATE SINK, and it sent {hook.inserted()}"


@bug
def future_row_makes_a_replay_late():
    """One row from the future, in a batch by itself, sends all the rest of an ordered load of older events to the late table."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE t (id INT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '1 minute');"
                    "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t WHERE id > 0")
        load = "INSERT INTO t SELECT n, now() - INTERVAL '7 days' + n * INTERVAL '1 hour' FROM generate_series({}, {}) n"
        cluster.run(load.format(1, 50))
        if not CONTROL:
            cluster.sql("INSERT INTO t VALUES (0, now() + INTERVAL '1 hour')")
        time.sleep(1)
        cluster.run(load.format(51, 100))
        [[count]] = cluster.run("TABLE v")
        return count != 100, f"the view counts {count} of 100 rows that came in order"


@bug
def posix_zone_misses_new_years_change():
    """A POSIX zone whose repeated hour spans the New Year gives another instant than PostgreSQL's."""
    day, time_of_change = ("2024-01-14", "J15") if CONTROL else ("2023-12-31", "J1")
    query = f"SELECT extract(epoch FROM timestamp '{day} 23:55' AT TIME ZONE 'AAA0BBB,J200/0,{time_of_change}/0:30')::bigint"
    with postgres() as port, Cluster(workers=1) as cluster:
        expected, (status, reply) = int(*Connection("127.0.0.1", port).execute(query)), cluster.sql(query)
        assert status in (200, 400), status
        return status == 200 and reply["rows"] != [[expected]], f"PostgreSQL has {expected}, and Freshet {reply.get('rows', reply)}"


@bug
def unchanged_copy_cannot_be_replaced():
    """After a swap of schemas, CREATE OR REPLACE with a view's own text is refused unless it discards the view's history."""
    with Cluster(workers=1) as cluster:
        query = "SELECT count(*) FROM t"
        cluster.run(f"CREATE TABLE t (id INT) WITH (retention = '1 second'); CREATE SCHEMA prod; CREATE MATERIALIZED VIEW prod.v AS {query}")
        cluster.run("INSERT INTO t VALUES (1), (2)")
        assert until(lambda: cluster.run(query) == [[0]], 30)
        if not CONTROL:
            cluster.run(f"CREATE SCHEMA green; CREATE MATERIALIZED VIEW green.v AS {query}")
            cluster.run("ALTER SCHEMA prod SWAP WITH green")
            cluster.run("DROP SCHEMA green CASCADE")
        status, reply = cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW prod.v AS {query}")
        rows = cluster.run("TABLE prod.v")
        return (status, rows) != (200, [[2]]), f"status {status}, rows {rows}: {reply.get('error', {}).get('message')}"


if __name__ == "__main__":
    main()
