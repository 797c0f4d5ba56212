"""What sinks' backlogs, forks and dead pools hold or lose, and leads of the other files. CONTROL=1 leaves each trigger out."""

import contextlib
import json
import os
import time
from pathlib import Path

from connectors_rig import Broker, Http, Postgres, have_sent, psycopg, sinks
from races import doubling, lifetime
from rig import CONTROL, Cluster, bug, main, spawn, until

SLOW = "length(translate(repeat('a', n), repeat('b', n), '')) = n"  # Its time grows with the square of n.
NOTES = "CREATE TABLE notes (id INT PRIMARY KEY, note TEXT)"


def objects(cluster):
    """The size of each file of the store."""
    sizes = {}
    for folder, _, names in os.walk(cluster.store):
        for name in names:
            with contextlib.suppress(OSError):
                sizes[Path(folder, name)] = Path(folder, name).stat().st_size
    return sizes


def garbage_stays(cluster):
    """Overwrites the 1 MB of `notes` once a second. Whether the first 15 s' checkpoints stay. About 100 s are usual."""
    def overwrite():
        cluster.send("notes", [{"id": id, "note": os.urandom(500).hex()} for id in range(1000)])
        time.sleep(1)

    before = objects(cluster)
    for _ in range(15):
        overwrite()
    early = {path: size for path, size in objects(cluster).items() if path not in before and "state" in path.relative_to(cluster.store).parts}
    assert sum(early.values()) > 1 << 18, "no checkpoint was written"
    for seconds in range(1, 181):  # noqa: B007
        overwrite()
        if (share := sum(size for path, size in early.items() if path.exists()) / sum(early.values())) < 0.5:
            break
    return share >= 0.5, f"{share:.0%} of the old checkpoints are there {seconds} s later; the table has 1 MiB, and the store {sum(objects(cluster).values()) >> 20}"


def connect(cluster, token=None):
    return psycopg.connect(cluster.dsn(token=token), autocommit=True)


def attempt(link, sql):
    """A statement's sorted rows, or else its tag, or else its SQLSTATE."""
    try:
        result = link.execute(sql)
        return sorted(result.fetchall()) if result.description else result.statusmessage
    except psycopg.Error as error:
        assert error.sqlstate, error
        return error.sqlstate


def inserted(hook):
    return [list(post["data"]["after"].values()) for post in dict(hook.posts).values() if post["type"] == "row.insert"]


def add_pool(cluster):
    cluster.add("worker", "a1", "--pool", "adhoc")
    assert cluster.settles(30)


def comes_at_rest(cluster, condition):
    """Whether it holds within 200 s without input. The control keeps the cluster from resting, and needs about 120 s."""
    cluster.run("CREATE TABLE ticks (id INT PRIMARY KEY)")
    for _ in range(200):
        if condition():
            return True
        if CONTROL:
            cluster.send("ticks", [{"id": 1}])
        time.sleep(1)
    return False


@bug
def moved_sink_deletes_other_databases_rows():
    """A stopped sink that is pointed at another database and resumed empties a table there that no sink has ever written."""
    with Cluster(workers=1) as cluster, Postgres() as old, Postgres() as new:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id FROM t")
        new.run("CREATE TABLE v (id int PRIMARY KEY, note text); INSERT INTO v SELECT generate_series(101, 200), 'by hand'")
        cluster.run(f"CREATE SINK s FROM v WITH ({old.options})")
        assert have_sent(cluster)
        cluster.run(f"ALTER SINK s SET (max_backlog = '{500 if CONTROL else 5} seconds')")
        old.crash()
        cluster.run("INSERT INTO t VALUES (1)")
        assert until(lambda: sinks(cluster)["s"]["state"] == ("waiting" if CONTROL else "stopped"), 30)
        statuses = [cluster.sql(f"ALTER SINK s {action}")[0] for action in (f"SET ({new.options})", "RESUME")]
        have_sent(cluster, 15)
        [[left]] = new.run("SELECT count(note) FROM v")
        return left < 100, f"SET and RESUME answered {statuses}, and {left} of the user's 100 rows are left"


@bug
def resume_deletes_rows_of_no_sink():
    """RESUME of a stopped sink with snapshot = false deletes the rows that its table had before, and that no sink wrote."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id FROM t")
        postgres.run("CREATE TABLE v (id int PRIMARY KEY, note text); INSERT INTO v SELECT generate_series(101, 200), 'by hand'")
        status, reply = cluster.sql(f"CREATE SINK s FROM v WITH ({postgres.options}, snapshot = false)")
        if status != 200:
            assert 400 <= status < 500, reply
            return False, f"refused: {reply}"
        assert have_sent(cluster)
        cluster.run(f"ALTER SINK s SET (max_backlog = '{500 if CONTROL else 5} seconds')")
        postgres.crash()
        cluster.run("INSERT INTO t VALUES (1)")
        assert until(lambda: sinks(cluster)["s"]["state"] == ("waiting" if CONTROL else "stopped"), 30)
        postgres.start()
        status, _ = cluster.sql("ALTER SINK s RESUME")
        have_sent(cluster, 20)
        [[left]] = postgres.run("SELECT count(note) FROM v")
        return left < 100, f"RESUME answered {status}, and {left} of the user's 100 rows are left"


@bug
def appending_sink_lets_next_delete_rows():
    """Once a sink has only added rows to a table, the next keyed sink deletes the rows that the user had put there."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY)")
        left = {}
        for n, option in enumerate(["emit = 'inserts'", "snapshot = false"]):
            cluster.run(f"CREATE MATERIALIZED VIEW v{n} AS SELECT id FROM t")
            postgres.run(f"CREATE TABLE v{n} (id int PRIMARY KEY, note text); INSERT INTO v{n} SELECT generate_series(101, 200), 'by hand'")
            if not CONTROL and cluster.sql(f"CREATE SINK s{n} FROM v{n} WITH ({postgres.options}, {option})")[0] == 200:
                cluster.run(f"INSERT INTO t VALUES ({n})")
                assert have_sent(cluster) and postgres.run(f"SELECT count(note) FROM v{n}") == [[100]]
                cluster.run(f"DROP SINK s{n}")
            if cluster.sql(f"CREATE SINK s{n} FROM v{n} WITH ({postgres.options})")[0] == 200:
                have_sent(cluster)
            [[left[option]]] = postgres.run(f"SELECT count(note) FROM v{n}")
        return min(left.values()) < 100, f"of the user's 100 rows, these are left after each kind of earlier sink: {left}"


@bug
def sink_goes_on_in_recreated_table():
    """A keyed sink whose table is dropped and created again goes on without a snapshot, and reports nothing."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id FROM t")
        cluster.run("INSERT INTO t SELECT generate_series(1, 100)")
        cluster.run(f"CREATE SINK s FROM v WITH ({postgres.options})")
        assert have_sent(cluster)
        if not CONTROL:
            postgres.run("DROP TABLE v; CREATE TABLE v (id bigint PRIMARY KEY)")
        cluster.restart("g1")  # Not needed for the bug. It gives the sink the chance to look at its table again.
        assert cluster.settles(30)
        cluster.run("INSERT INTO t VALUES (101)")
        is_sound = have_sent(cluster, 40) and until(lambda: sinks(cluster)["s"]["state"] == "running", 5)
        [[rows]] = postgres.run("SELECT count(*) FROM v")
        return is_sound and rows != 101, f"the table has {rows} of 101 rows, and the sink is {sinks(cluster)['s']['state']}"


@bug
def other_views_stop_loses_inserts():
    """A sink of two views with emit = 'inserts' never sends the rows that passed through one while the other was stopped."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        cluster.run(f"CREATE TABLE t (id INT PRIMARY KEY) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW alerts AS SELECT id FROM t;"
                    f"CREATE TABLE u (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW costly AS SELECT id FROM u WHERE {SLOW}")
        status, reply = cluster.sql(f"CREATE SINK s FROM alerts, costly WITH ({postgres.options}, emit = 'inserts')")
        if status != 200:
            assert 400 <= status < 500, reply
            return False, f"refused: {reply}"
        assert have_sent(cluster)
        if not CONTROL:
            cluster.run("INSERT INTO u SELECT generate_series(1, 300), 300000")
            assert until(cluster.forked, 30) and cluster.stop_spinners("costly")
        for id in range(10):
            cluster.run(f"INSERT INTO t VALUES ({id})")
            assert cluster.run("TABLE alerts") == [[id]]
            time.sleep(0.5)
            cluster.run("DELETE FROM t")
        cluster.run("DELETE FROM u")
        cluster.run("ALTER MATERIALIZED VIEW costly RESUME")
        assert have_sent(cluster, 60), sinks(cluster)
        rows = postgres.run("TABLE alerts")
        return len(rows) != 10, f"queries saw 10 alerts, and PostgreSQL has {len(rows)}; the sink is {sinks(cluster)['s']['state']}"


@bug
def long_key_overwrites_another_row():
    """In an Avro topic whose values lack the key, a record whose eight-byte key is over 2^24 is stored under some other key."""
    id, n = {"name": "id", "type": "long"}, {"name": "n", "type": "int"}
    records = {"1": {"name": "OfAnotherTopic", "fields": [id, n]}, "2": {"name": "Order", "fields": [n]}}
    schemas = {number: {"schema": json.dumps({"type": "record", **record})} for number, record in records.items()}
    large = [(1_000_000 if CONTROL else 17_000_000) + 10_007 * n for n in range(200)]
    with Cluster(workers=1) as cluster, Broker() as broker, Http(schemas) as registry:
        broker.create("orders")
        broker.produce("orders", [(id.to_bytes(8, "big"), b"\0\0\0\0\2" + (b"\2" if id <= 1000 else b"\4")) for id in [*range(1, 101), *large, 1000]])
        options = f"{broker.options('orders')}, format = 'avro', schema_registry = '{registry.url}'"
        cluster.run(f"CREATE TABLE orders (id BIGINT PRIMARY KEY, n INT) WITH ({options})")
        assert until(lambda: cluster.run("SELECT id FROM orders WHERE id = 1000 AND n = 1"), 30), "the topic was not read"
        wrong = [id for [id] in cluster.run("SELECT id FROM orders WHERE n = 2") if id not in large]
        return bool(wrong), f"{len(wrong)} of 200 records are under another key, and {sum(1 <= id <= 100 for id in wrong)} of those replaced a row"


@bug
def repeatable_read_overwrites_update_after_copy():
    """A REPEATABLE READ transaction that begins with COPY undoes another session's later update of a copied row."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        link.execute("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT) WITH (on_conflict = 'replace'); INSERT INTO accounts VALUES (1, 100)")
        link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        if CONTROL:
            link.execute("TABLE accounts")
        with link.cursor().copy("COPY accounts FROM STDIN") as copy:
            copy.write_row((1, 50))
        link.execute("TABLE accounts")
        link.execute("UPDATE accounts SET balance = balance + 1")
        cluster.run("UPDATE accounts SET balance = balance + 1000")
        commit = attempt(link, "COMMIT")
        return commit == "COMMIT", f"after another's +1000 since the snapshot, COMMIT gave {commit}, leaving {attempt(link, 'TABLE accounts')}"


@bug
def anti_join_sink_sends_before_first_copy():
    """A sink over an anti join sends every row as unmatched while the followed table still awaits its first copy."""
    with Cluster(workers=1) as cluster, Postgres() as postgres, Http() as hook:
        postgres.run("CREATE TABLE paid (id int PRIMARY KEY); INSERT INTO paid SELECT generate_series(2, 10)")
        cluster.run("CREATE TABLE orders (id INT PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 10)")
        table = f"CREATE TABLE IF NOT EXISTS paid (id INT PRIMARY KEY) WITH ({postgres.options}, postgres_table = 'paid');"
        rest = ("CREATE MATERIALIZED VIEW unpaid AS SELECT id FROM orders o WHERE NOT EXISTS (SELECT FROM paid WHERE id = o.id);"
                f"CREATE SINK s FROM unpaid WITH (webhook_url = '{hook.url}', emit = 'inserts')")
        with psycopg.connect(postgres.url) as other:
            other.execute("CREATE TABLE unrelated (n int)")  # Any open transaction that has written delays a copy.
            request = spawn(lambda: cluster.sql(table + rest * (not CONTROL)))
            time.sleep(5)
        request.join()
        cluster.run(table)
        assert until(lambda: cluster.sql("SELECT count(*) FROM paid")[1].get("rows") == [[9]], 30), "the copy never came"
        if not sinks(cluster):
            cluster.run(rest)
        assert until(lambda: [1] in inserted(hook), 30) and have_sent(cluster), "the sink sent nothing"
        return inserted(hook) != [[1]], f"only order 1 was ever unpaid, and the webhook got {sorted(inserted(hook))}"


@bug
def policy_keeps_deleted_membership():
    """After a transaction has deleted its own membership, its DELETE still removes the rows of the tenant that it has left."""
    with Cluster(workers=1, token="secret") as cluster:
        cluster.run("""CREATE TABLE loads (id INT PRIMARY KEY, port TEXT); CREATE TABLE staff (name TEXT, port TEXT, PRIMARY KEY (name, port));
            CREATE POLICY own ON loads USING (port IN (SELECT port FROM staff WHERE name = current_user));
            INSERT INTO loads VALUES (1, 'oslo'), (2, 'lima'); INSERT INTO staff VALUES ('ann', 'oslo'), ('ann', 'lima')""")
        rights = {"name": "ann", "subscribe": ["loads", "staff"], "ingest": ["loads", "staff"]}
        made = cluster.ask("POST", "/v1/tokens", json.dumps(rights), "application/json")[1]
        with connect(cluster, made.get("secret") or made["token"]) as ann:
            statements = ["BEGIN", "DELETE FROM staff WHERE port = 'oslo'"]
            for sql in reversed(statements) if CONTROL else statements:
                ann.execute(sql)
            answers = [attempt(ann, sql) for sql in ("TABLE staff", "TABLE loads", "DELETE FROM loads", "COMMIT")]
        cluster.run("INSERT INTO staff VALUES ('bob', 'lima')")
        rows = cluster.run("TABLE loads")
        return [1, "oslo"] not in rows, f"she got {answers}, and the table has {rows}"


@bug
@doubling(5)
def update_revives_expired_row(seconds):
    """A transaction's UPDATE commits after the row has expired and readers have seen it go, and so brings it back."""
    with Cluster(workers=1) as cluster, psycopg.connect(cluster.dsn()) as link:
        cluster.run("CREATE TABLE holds (id INT PRIMARY KEY, ends TIMESTAMPTZ) WITH (ttl_expiration_expression = $$ends$$)")
        with lifetime(seconds):
            cluster.run(f"INSERT INTO holds VALUES (1, now() + INTERVAL '{seconds} seconds')")
            assert link.execute("UPDATE holds SET ends = ends + INTERVAL '1 hour'").rowcount == 1
        if CONTROL:
            cluster.run("DELETE FROM holds")
        assert until(lambda: not cluster.run("TABLE holds"), seconds + 15)
        try:
            link.commit()
        except psycopg.errors.SerializationFailure:
            return False, "the COMMIT got 40001"
        rows = link.execute("SELECT id FROM holds").fetchall()
        return bool(rows), f"the row was gone, the COMMIT succeeded, and the table has {rows}"


@bug
def snapshot_reads_replaced_plain_view():
    """A REPEATABLE READ transaction gets other rows from a plain view that somebody has replaced, and no 40001."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE VIEW v AS SELECT id FROM t WHERE id = 1")
        link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert attempt(link, "TABLE v") == [(1,)]
        cluster.run(f"CREATE OR REPLACE VIEW {'w' if CONTROL else 'v'} AS SELECT id FROM t WHERE id = 2")
        again = attempt(link, "TABLE v")
        return again not in ([(1,)], "40001"), f"the view gave [(1,)] and then {again}"


@bug
@doubling(5)
def snapshot_loses_expired_row_after_restart(seconds):
    """Once a worker has restarted, a REPEATABLE READ transaction no longer finds a table's row that has expired since it began."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        link.execute("CREATE TABLE holds (id INT PRIMARY KEY, ends TIMESTAMPTZ) WITH (ttl_expiration_expression = $$ends$$)")
        with lifetime(seconds):
            link.execute(f"INSERT INTO holds VALUES (1, now() + INTERVAL '{seconds} seconds'), (2, NULL)")
            link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            assert attempt(link, "SELECT id FROM holds") == [(1,), (2,)]
        assert until(lambda: len(cluster.run("TABLE holds")) == 1, seconds + 15)
        time.sleep(12)
        if not CONTROL:
            cluster.restart("w1")
            time.sleep(3)
            assert cluster.settles(30)
        again = attempt(link, "SELECT id FROM holds")
        return again not in ([(1,), (2,)], "40001"), f"the table gave two rows, and then {again}"


@bug
def resting_cluster_keeps_expired_batches():
    """Batches that are past their retention never leave the store while the cluster has no input."""
    with Cluster(workers=1) as cluster:
        def mib():
            return sum(objects(cluster).values()) >> 20

        cluster.run("CREATE TABLE visits (note TEXT) WITH (retention = '10 seconds')")
        assert cluster.send("visits", [{"note": os.urandom(500).hex()} for _ in range(10000)])[0] == 200 and mib() >= 4
        return not comes_at_rest(cluster, lambda: mib() < 2), f"the only batch had 9 MiB and a retention of 10 s, and the store has {mib()} MiB"


@bug
def resting_kernel_keeps_expired_columns():
    """A kernel never erases the unread columns of expired rows while the cluster has no input."""
    with Cluster(workers=1) as cluster:
        def mib():
            return cluster.status()["workers"][0]["state_bytes"] >> 20

        view = "CREATE MATERIALIZED VIEW v{0} AS SELECT name, max(n * id + {0}) FROM sales JOIN shops ON id = shop GROUP BY name;"
        cluster.run(f"""CREATE TABLE shops (id INT PRIMARY KEY, name TEXT); INSERT INTO shops VALUES (1, 'a');
            CREATE TABLE sales (shop INT, n INT, note TEXT) WITH (retention = '1 second'); {"".join(map(view.format, range(5)))}""")
        for _ in range(8):
            assert cluster.send("sales", [{"shop": 1, "n": n, "note": os.urandom(500).hex()} for n in range(4000)])[0] == 200
        time.sleep(5)
        return not comes_at_rest(cluster, lambda: mib() < 8), f"no view reads the 30 MiB of expired notes, and the worker has {mib()} MiB of state"


@bug
def spinning_fork_keeps_all_checkpoints():
    """While one fork spins, no team's old checkpoints are deleted, although the fork can never need them."""
    with Cluster(workers=1) as cluster:
        cluster.run(f"""{NOTES}; CREATE TABLE moves (port INT, x BIGINT);
            CREATE MATERIALIZED VIEW pairs AS SELECT max(a.x * b.x) FROM moves a JOIN moves b USING (port)""")
        if not CONTROL:
            cluster.run("INSERT INTO moves SELECT 1, generate_series(1, 300000)")
            assert until(cluster.forked, 30)
            time.sleep(12)  # So that those rows are in a checkpoint already.
        return garbage_stays(cluster)


@bug
def dead_pool_keeps_store_past_max_lag():
    """A dead pool keeps every batch and every team's old checkpoints in the store, long after max_lag has stopped its views."""
    with Cluster(workers=1) as cluster:
        add_pool(cluster)
        cluster.run(f"{NOTES}; CREATE MATERIALIZED VIEW v WITH (pool = 'adhoc') AS SELECT count(*) FROM notes")
        cluster.run("CREATE TABLE ticks (n INT); ALTER POOL adhoc SET (max_lag = '5 seconds')")
        if not CONTROL:
            cluster.kill("a1")
            assert until(lambda: cluster.send("ticks", [{"n": 1}]) and cluster.status().get("stopped_views"), 60)
        return garbage_stays(cluster)


@bug
def dead_pool_suspends_max_backlog():
    """A sink is not stopped at max_backlog while its pool does not answer."""
    with Cluster(workers=1) as cluster, Http() as hook:
        add_pool(cluster)
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v WITH (pool = 'adhoc') AS SELECT id FROM t")
        cluster.run(f"CREATE SINK s FROM v WITH (webhook_url = '{hook.url}')")
        assert have_sent(cluster)
        cluster.run("ALTER SINK s PAUSE")
        time.sleep(1)
        cluster.run("INSERT INTO t VALUES (1)")
        assert until(lambda: sinks(cluster)["s"]["backlog_bytes"], 60)
        cluster.run("ALTER SINK s SET (max_backlog = '10 seconds')")
        if not CONTROL:
            cluster.kill("a1")
        is_stopped, sink = until(lambda: sinks(cluster)["s"]["state"] == "stopped", 80), sinks(cluster)["s"]
        return not is_stopped, f"10 s are allowed, and the sink is {sink['state']} and {sink['lag_ms'] // 1000} s behind"


@bug
def transaction_sees_row_past_its_expiry():
    """A transaction reads, and can copy, a row that it has written past its expiry, although such a row is never seen."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        link.execute("CREATE TABLE holds (id INT PRIMARY KEY, ends TIMESTAMPTZ) WITH (ttl_expiration_expression = $$ends$$)")
        statements = ["BEGIN", "INSERT INTO holds VALUES (1, '2001-01-01')"]
        for sql in reversed(statements) if CONTROL else statements:
            link.execute(sql)
        rows = attempt(link, "SELECT id FROM holds")
        return rows == [(1,)], f"the row expired in 2001, and the query gave {rows}"


if __name__ == "__main__":
    main()
