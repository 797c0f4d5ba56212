"""Sources, sinks and loads that go on from what an earlier run or release has left. CONTROL=1 leaves each trigger out.

The cases of upgrades need FRESHET_FORMAT_3, a binary that was built at f4be3051.
"""

import importlib
import json
import multiprocessing
import os
import subprocess
import sys
import uuid
from contextlib import contextmanager

import psycopg
from connectors_rig import Broker, Http, Postgres, have_sent, sinks
from rig import CHECKOUT, CONTROL, Cluster, bug, main, options, until
from sources_rig import follow, problems


def freshet(cluster, *words):
    return subprocess.run([options.bin, *words], env=cluster.environment, capture_output=True, text=True, timeout=60, check=False)


def gateway(cluster):
    return "--gateway", f"{cluster.host}:{cluster.ports['g1']}"


class Refused(Exception):
    """The upgrade has named what could give wrong rows."""


@contextmanager
def old_cluster(binary="FRESHET_FORMAT_3", **settings):
    """An earlier release's cluster, and a function that upgrades it. The control has the new release from the start, and only restarts."""
    new = options.bin
    options.bin = new if CONTROL else os.environ[binary]

    def upgrade(*accepted):
        for name in cluster.nodes:
            cluster.kill(name)
        if options.bin != new:
            options.bin = new
            done = freshet(cluster, "upgrade", "--store", cluster.store, *(f"--accept={name}" for name in accepted))
            if "--accept" in done.stderr:
                raise Refused(done.stderr)
            assert done.returncode == 0, done.stderr
        cluster.restart()
        assert cluster.settles(40)

    try:
        with Cluster(workers=1, **settings) as cluster:
            yield cluster, upgrade
    finally:
        options.bin = new


@bug
def upgraded_table_refuses_tombstones():
    """After an upgrade, a Kafka table takes its topic for one without rows, so tombstones go to the errors and their rows stay."""
    with Broker() as broker, old_cluster() as (cluster, upgrade):
        broker.create("t")
        broker.produce("t", [*((str(id), json.dumps({"id": id})) for id in range(1, 11)), ("10", None)])
        cluster.run(f"CREATE TABLE t (id INT PRIMARY KEY) WITH ({broker.options('t')})")
        assert until(lambda: len(cluster.run("TABLE t")) == 9, 30)
        upgrade()
        broker.produce("t", [(str(id), None) for id in range(1, 6)])
        assert until(lambda: len(cluster.run("TABLE t")) == 4 or cluster.run("TABLE t_errors"), 30)
        rows, errors = cluster.run("TABLE t"), cluster.run("SELECT DISTINCT error FROM t_errors")
        return len(rows) != 4, f"{len(rows)} rows where 4 are right; {errors}"


@bug
def rewrite_deletes_respelled_keys():
    """A sink of upserts that is created again sends the tombstones of old keys after the snapshot, also those that mean its rows."""
    with Cluster(workers=1) as cluster, Broker() as broker:
        broker.create("v")
        cluster.run("CREATE TABLE t (shop INT, item INT, n INT)")
        cluster.send("t", [{"shop": id % 3, "item": id, "n": 1} for id in range(20)])

        def create(key, total):
            cluster.run(f"CREATE MATERIALIZED VIEW v AS SELECT {key}, {total} AS n FROM t GROUP BY {key}")
            cluster.run(f"CREATE SINK s FROM v WITH ({broker.options('v')})")
            assert have_sent(cluster, 40)

        create("shop, item", "sum(n)")
        cluster.run(f"CREATE TABLE reader (shop INT, item INT, n INT, PRIMARY KEY (shop, item)) WITH ({broker.options('v')})")
        assert until(lambda: len(cluster.run("TABLE reader")) == 20, 30)
        cluster.run("DROP MATERIALIZED VIEW v CASCADE")
        create("shop, item" if CONTROL else "item, shop", "2 * sum(n)")
        last, marker = broker.records("v")[-1], '{"shop": -1, "item": -1}'
        broker.produce("v", [(marker, marker)])
        assert until(lambda: cluster.run("SELECT * FROM reader WHERE shop = -1"), 60), "the topic was not read to its end"
        rows = cluster.run("SELECT * FROM reader WHERE n = 2")
        return len(rows) != 20, f"the topic's reader has {len(rows)} of 20 rows; the last record is {last}"


@bug
def snapshot_cascades_to_users_rows():
    """A snapshot deletes and inserts rows that have not changed, so ON DELETE CASCADE deletes the user's own rows in other tables."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW ports AS SELECT id FROM t")
        cluster.send("t", [{"id": id} for id in range(100)])
        create = f"CREATE SINK s FROM ports WITH ({postgres.options})"
        cluster.run(create)
        assert have_sent(cluster)
        postgres.run("CREATE TABLE notes (port int REFERENCES ports (id) ON DELETE CASCADE, note text)")
        postgres.run("INSERT INTO notes SELECT id, 'by hand' FROM ports")
        if not CONTROL:
            cluster.run("DROP SINK s")
            if cluster.sql(create)[0] == 200:
                have_sent(cluster)
        [[notes, ports]] = postgres.run("SELECT count(*), (SELECT count(*) FROM ports) FROM notes")
        return notes < 100, f"{notes} of the user's 100 notes are left, for {ports} ports"


@bug
def foreign_object_key_deletes_row():
    """Rows have shown that a topic's keys {"id": ..} are their customers', and a customer's tombstone still deletes the order of that id."""
    with Cluster(workers=1) as cluster, Broker() as broker:
        def key(customer):
            return json.dumps(customer if CONTROL else {"id": customer})

        def order(id, customer):
            return key(customer), json.dumps({"id": id, "customer": customer})

        broker.create("orders")
        broker.produce("orders", [order(1, 7), order(2, 1), (key(1), None), order(3, 7)])
        cluster.run(f"CREATE TABLE orders (id INT PRIMARY KEY, customer INT) WITH ({broker.options('orders')})")
        assert until(lambda: cluster.run("SELECT id FROM orders WHERE id = 3"), 30)
        rows = cluster.run("SELECT * FROM orders ORDER BY id")
        return [1, 7] not in rows, f"after customer 1's tombstone the orders are {rows}, with {len(cluster.run('TABLE orders_errors'))} errors"


@bug
def upgraded_sink_can_never_rewrite():
    """A table that only a sink of format 3 has written counts as the user's, so that sink can't be created again or rewritten."""
    with Postgres() as postgres, old_cluster() as (cluster, upgrade):
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id FROM t")
        cluster.run("INSERT INTO t VALUES (1)")
        create = f"CREATE SINK s FROM v WITH ({postgres.options})"
        cluster.run(create)
        assert have_sent(cluster)
        upgrade()
        cluster.run("INSERT INTO t VALUES (2)")
        assert have_sent(cluster), sinks(cluster)
        assert postgres.run("SELECT count(*) FROM v") == [[2]]
        cluster.run("DROP SINK s")
        status, reply = cluster.sql(create)
        return status != 200, f"CREATE SINK answered {status} {reply.get('error', {}).get('message')}"


@bug
def upgraded_table_refuses_all_rows():
    """A table that has long read eight-digit keys as text sends every row to its errors after an upgrade."""
    with Broker() as broker, old_cluster() as (cluster, upgrade):
        broker.create("t")
        broker.produce("t", [(str(id), '{"n": 1}') for id in range(9_999_995, 10_000_005)])
        broker.produce("t", [("10000004", '{"n": 2}')])
        cluster.run(f"CREATE TABLE t (id BIGINT PRIMARY KEY, n INT) WITH ({broker.options('t')})")
        assert until(lambda: len(cluster.run("TABLE t")) == 10, 30)
        upgrade()
        broker.produce("t", [(str(id), '{"n": 1}') for id in range(10_000_005, 10_000_105)])
        assert until(lambda: len(cluster.run("TABLE t")) + len(cluster.run("TABLE t_errors")) == 110, 30)
        rows, errors = cluster.run("SELECT id FROM t WHERE id < 20000000"), cluster.run("SELECT DISTINCT error FROM t_errors")
        return len(rows) != 110, f"{len(rows)} of 110 rows; {errors}; problems {problems(cluster)}"


@bug
def named_load_does_not_resume_after_upgrade():
    """A named load into a table outside of public, begun before an upgrade, is said afterwards to be of another table."""
    with old_cluster() as (cluster, upgrade):
        cluster.run("CREATE SCHEMA prod; CREATE TABLE prod.t (id INT)")
        file = cluster.folder / "rows.csv"
        file.write_text("id\n" + "".join(f"{id}\n" for id in range(300_000)))
        words = "ingest", "prod.t", file, "--producer", "monday", "--batch-kib", "1", *gateway(cluster)
        with subprocess.Popen([options.bin, *words], env=cluster.environment) as load:
            until(lambda: cluster.run("SELECT id FROM prod.t LIMIT 1"), 30)
            load.kill()
        upgrade()
        # The earlier release noted no table, so another one must not be taken for loaded unless the user says that it is the same.
        cluster.run("CREATE TABLE prod.other (id INT)")
        if not CONTROL and freshet(cluster, "ingest", "prod.other", *words[2:]).returncode == 0:
            return True, "the load went on in another table"
        said = freshet(cluster, *words).stderr
        if "add --same-table" in said:
            said = freshet(cluster, *words, "--same-table").stderr
        is_whole = until(lambda: cluster.run("SELECT count(*) FROM prod.t") == [[300_000]], 5)
        return not is_whole, f"{cluster.run('SELECT count(*) FROM prod.t')} of 300000 rows; {said!r}"


@bug
def sink_skips_writes_during_copy():
    """A sink without a snapshot that is created during a first copy never sends what is written until that ends, and names no gap."""
    with Cluster(workers=1) as cluster, Postgres() as postgres, Http() as receiver:
        postgres.run("CREATE TABLE t (id int PRIMARY KEY)")
        with psycopg.connect(postgres.url) as slow:
            if not CONTROL:
                slow.execute("SELECT pg_current_xact_id()")  # The copy waits for this transaction.
            cluster.run(follow(postgres, "t", "id INT PRIMARY KEY"), timeout=90)
            cluster.run("CREATE TABLE u (id INT); CREATE MATERIALIZED VIEW v AS TABLE t UNION ALL TABLE u")
            status, reply = cluster.sql(f"CREATE SINK s FROM v WITH (webhook_url = '{receiver.url}', snapshot = false)")
            if status != 200:
                return False, f"CREATE SINK answered {reply}"
            postgres.run("INSERT INTO t VALUES (1)")
            cluster.run("INSERT INTO u VALUES (2)")
        assert until(lambda: cluster.sql("TABLE v")[0] == 200, 40)
        cluster.run("INSERT INTO u VALUES (3)")
        until(lambda: len(receiver.posts) == 3, 10)
        ids, sink = sorted(event["data"]["after"]["id"] for _, event in receiver.posts), sinks(cluster)["s"]
        return ids != [1, 2, 3] and not sink["problem"], f"of 1, 2 and 3 it sent {ids}; it is {sink['state']}, with the problem {sink['problem']}"


def sink_after(before, meanwhile):
    """The state of a sink, and how many of 101 rows its table has, with these statements in PostgreSQL before and while it runs."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY, price NUMERIC(10, 2)); CREATE MATERIALIZED VIEW v AS TABLE t")
        cluster.send("t", [{"id": id, "price": 1.5} for id in range(101)])
        postgres.run(before)
        status, _ = cluster.sql(f"CREATE SINK s FROM v WITH ({postgres.options})")
        if status != 200:
            return {"state": "refused", "problem": None}, 0
        assert have_sent(cluster)
        if not CONTROL:
            meanwhile(postgres)
        cluster.run("DELETE FROM t WHERE id = 0; INSERT INTO t VALUES (101, 1)")
        have_sent(cluster, 15)
        return sinks(cluster)["s"], len(postgres.run("SELECT id FROM v WHERE id > 0"))


@bug
def wider_column_stops_sink():
    """A sink waits for good once its table's numeric gets a larger scale, which changes no value."""
    sink, rows = sink_after("SELECT", lambda postgres: postgres.run("ALTER TABLE v ALTER price TYPE numeric(14, 4)"))
    return rows != 101, f"{rows} of 101 rows; {sink['problem']}"


@bug
def delete_rule_stops_sink():
    """A sink can no longer delete from a table that has a rule ON DELETE."""
    rule = "CREATE RULE log AS ON DELETE TO v DO ALSO INSERT INTO gone VALUES (old.id)"
    sink, rows = sink_after("CREATE TABLE gone (id int)", lambda postgres: postgres.run(rule))
    return rows != 101, f"{rows} of 101 rows; {sink['problem']}"


@bug
def view_hides_emptied_table():
    """A sink that writes through a view of PostgreSQL does not notice that the table behind it is truncated."""
    tables = "CREATE TABLE stored (id int PRIMARY KEY, price numeric); CREATE VIEW v AS TABLE stored"
    sink, rows = sink_after(tables, lambda postgres: postgres.run("TRUNCATE stored"))
    return rows != 101 and sink["state"] == "running", f"{rows} of 101 rows, and the sink is {sink['state']}"


@bug
def named_producer_does_not_replay_in_child():
    """A named producer of Python's that is first used in a child process is refused the batches of an earlier run, so it can't resume."""
    sys.path.insert(0, str(CHECKOUT / "clients/python"))
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE t (id INT)")
        client = importlib.import_module("freshet").Client([gateway(cluster)[1]])
        client.producer("monday").send("t", [{"id": 1}])
        unused = client.producer("monday")

        def load():
            producer = client.producer("monday") if CONTROL else unused
            for id in (1, 2):
                producer.send("t", [{"id": id}])

        child = multiprocessing.get_context("fork").Process(target=load, daemon=True)
        child.start()
        child.join(30)
        return not until(lambda: len(cluster.run("TABLE t")) == 2, 5), f"the rows are {cluster.run('TABLE t')}, and the exit code is {child.exitcode}"


@bug
def upgraded_sink_reads_uncopied_table():
    """After an upgrade during a first copy, a sink does not wait for the copy, and sends a row that its view never truly has."""
    with Postgres() as postgres, Http() as receiver, old_cluster() as (cluster, upgrade):
        postgres.run("CREATE TABLE paid (id int PRIMARY KEY, sum text); INSERT INTO paid VALUES (1, 'no number')")
        cluster.run(follow(postgres, "paid", "id INT PRIMARY KEY, sum INT"))
        cluster.run("CREATE TABLE bills (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW unpaid AS TABLE bills EXCEPT SELECT id FROM paid")
        cluster.run(f"CREATE SINK s FROM unpaid WITH (webhook_url = '{receiver.url}', emit = 'inserts')")
        upgrade()
        cluster.run("INSERT INTO bills VALUES (1), (2)")
        postgres.run("UPDATE paid SET sum = '5'")
        assert until(lambda: cluster.sql("TABLE unpaid")[0] == 200, 40)
        assert have_sent(cluster)
        ids = sorted(event["data"]["after"]["id"] for _, event in receiver.posts)
        return ids != [2], f"only bill 2 is unpaid, and the sink has sent {ids}"


@bug
def json_uuid_keys_are_refused():
    """Rows that take their UUID from a key in JSON all go to the errors, although the key is no UUID in any other format."""
    with Cluster(workers=1) as cluster, Broker() as broker:
        broker.create("t")
        broker.produce("t", [((str if CONTROL else json.dumps)(str(uuid.UUID(int=n))), '{"n": 1}') for n in range(100)])
        cluster.run(f"CREATE TABLE t (id UUID PRIMARY KEY, n INT) WITH ({broker.options('t')})")
        assert until(lambda: len(cluster.run("TABLE t")) + len(cluster.run("TABLE t_errors")) == 100, 30)
        rows = cluster.run("TABLE t")
        return len(rows) != 100, f"{len(rows)} of 100 rows; {cluster.run('SELECT DISTINCT error FROM t_errors')}"


@bug
def policy_reads_uncopied_column():
    """A policy of a followed table reads a new column as NULL until its copy, so a token gets the rows that it should hide."""
    with Cluster(workers=1, token="administrator") as cluster, Postgres() as postgres:
        level = "1" if CONTROL else "top"  # A value that does not fit holds the copy up.
        postgres.run(f"CREATE TABLE t (id int PRIMARY KEY, secrecy text); INSERT INTO t VALUES (1, '1'), (2, NULL), (3, '{level}')")
        cluster.run(follow(postgres, "t", "id INT PRIMARY KEY"))
        cluster.run("ALTER TABLE t ENABLE ROW LEVEL SECURITY")
        token = freshet(cluster, "token", "create", "reader", "--subscribe", "t", *gateway(cluster), "--token", cluster.token).stdout.strip()
        assert cluster.run("SELECT id FROM t", token=token) == []
        cluster.run("ALTER TABLE t ADD secrecy INT; CREATE POLICY open ON t USING (secrecy IS NULL)")
        rows = cluster.sql("SELECT id FROM t ORDER BY id", token=token)[1].get("rows", [])
        messages = cluster.ask("GET", "/v1/fetch?query.q=SELECT+id+FROM+t", token=token)[1].get("messages", [])
        live = sorted(row for message in messages for row in message["views"]["q"]["rows"])
        return [1] in rows + live, f"the token may see only row 2; a query gave {rows}, and a live query {live}"


if __name__ == "__main__":
    main()
