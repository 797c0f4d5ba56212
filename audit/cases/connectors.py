"""Sinks, and tables that are fed from other systems. CONTROL=1 leaves each trigger out."""

import json
import struct
import time

from connectors_rig import Broker, Http, Postgres, have_sent, sinks
from rig import CONTROL, Cluster, bug, main, until


def zigzag(number):
    bits, out = number << 1 ^ number >> 63, b""
    while bits > 127:
        out, bits = out + bytes([bits & 127 | 128]), bits >> 7
    return out + bytes([bits])


def seems_sound(cluster, sink):
    """Whether the sink says that it runs and has sent everything."""
    return have_sent(cluster, 40) and until(lambda: sinks(cluster)[sink]["state"] == "running", 5)


@bug
def long_key_deletes_another_row():
    """In an Avro topic whose keys are Kafka's eight-byte integers, the tombstone of a key over 2^24 deletes some other row."""
    fields = [{"name": "id", "type": "long"}, {"name": "n", "type": "int"}]
    schema = {"schema": json.dumps({"type": "record", "name": "Order", "fields": fields})}
    kept, gone = list(range(1, 101)), [(1_000_000 if CONTROL else 17_000_000) + 10_007 * n for n in range(200)]
    with Cluster(workers=1) as cluster, Broker() as broker, Http({"1": schema}) as registry:
        def row(id):
            return struct.pack(">q", id), b"\0\0\0\0\1" + zigzag(id) + zigzag(7)

        broker.create("orders")
        broker.produce("orders", [*map(row, kept + gone), *((struct.pack(">q", id), None) for id in gone), row(1000)])
        options = f"{broker.options('orders')}, format = 'avro', schema_registry = '{registry.url}'"
        cluster.run(f"CREATE TABLE orders (id BIGINT PRIMARY KEY, n INT) WITH ({options})")
        assert until(lambda: cluster.run("SELECT id FROM orders WHERE id = 1000"), 30), "the topic was not read"
        found, [[errors]] = {id for [id] in cluster.run("SELECT id FROM orders")}, cluster.run("SELECT count(*) FROM orders_errors")
        lost, stayed = sorted(set(kept) - found), found & set(gone)
        return bool(lost) or len(stayed) > errors, f"{len(lost)} rows without a tombstone are gone {lost[:5]}; {len(stayed)} deleted rows stay, {errors} errors"


@bug
def stale_receipt_lets_sink_delete_rows():
    """A new sink deletes the rows of a table that no sink has written, if a table of that name once had a sink."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW ports AS SELECT id FROM t")
        cluster.run("INSERT INTO t VALUES (1)")
        create = f"CREATE SINK s FROM ports WITH ({postgres.options})"
        if not CONTROL:
            cluster.run(create)
            assert have_sent(cluster)
            cluster.run("DROP SINK s")
            time.sleep(2)
            postgres.run("DROP TABLE ports")
        postgres.run("CREATE TABLE ports (id int PRIMARY KEY, note text); INSERT INTO ports SELECT n, 'by hand' FROM generate_series(101, 200) n")
        status, _ = cluster.sql(create)
        if status == 200:
            have_sent(cluster)
        [[left]] = postgres.run("SELECT count(*) FROM ports WHERE note = 'by hand'")
        return left < 100, f"CREATE SINK answered {status}, and {left} of the user's 100 rows are left"


@bug
def sink_goes_on_in_recreated_topic():
    """A sink of upserts whose topic is deleted and created again goes on without a snapshot, and reports nothing."""
    with Cluster(workers=1) as cluster, Broker() as broker:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id FROM t")
        cluster.send("t", [{"id": id} for id in range(100)])
        broker.create("v")
        cluster.run(f"CREATE SINK s FROM v WITH ({broker.options('v')})")
        assert have_sent(cluster)
        if not CONTROL:
            broker.delete("v")
            broker.create("v")
        cluster.restart("g1")  # Not needed for the bug. It gives the sink the chance to look at its topic again.
        assert cluster.settles(30)
        cluster.run("INSERT INTO t VALUES (100)")
        is_sound, rows = seems_sound(cluster, "s"), broker.compacted("v")
        return is_sound and len(rows) != 101, f"the topic has {len(rows)} of 101 rows, and the sink is {sinks(cluster)['s']['state']}"


@bug
def unlogged_table_loses_sent_rows():
    """A sink accepts an unlogged table, and goes on as if nothing were missing once a crash of PostgreSQL has emptied it."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id FROM t")
        cluster.send("t", [{"id": id} for id in range(100)])
        postgres.run(f"CREATE {'' if CONTROL else 'UNLOGGED'} TABLE v (id int PRIMARY KEY)")
        status, reply = cluster.sql(f"CREATE SINK s FROM v WITH ({postgres.options})")
        if status != 200:
            assert 400 <= status < 500 and not CONTROL, reply
            return False, f"refused: {reply}"
        assert have_sent(cluster)
        postgres.crash()
        postgres.start()
        cluster.run("INSERT INTO t VALUES (100)")
        is_sound, [[rows]] = seems_sound(cluster, "s"), postgres.run("SELECT count(*) FROM v")
        return is_sound and rows != 101, f"the table has {rows} of 101 rows, and the sink is {sinks(cluster)['s']['state']}"


@bug
def text_key_keeps_stale_row():
    """If a numeric key goes to a text column of PostgreSQL, an update from 1.5 to 1.50 leaves the old row there for good."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY, price NUMERIC)")
        cluster.run("CREATE MATERIALIZED VIEW v AS SELECT price, count(*) AS n FROM t GROUP BY price")
        cluster.run("INSERT INTO t VALUES (1, 1.5)")
        postgres.run(f"CREATE TABLE v (price {'numeric' if CONTROL else 'text'} UNIQUE, n bigint)")
        status, reply = cluster.sql(f"CREATE SINK s FROM v WITH ({postgres.options})")
        if status != 200:
            assert 400 <= status < 500 and not CONTROL, reply
            return False, f"refused: {reply}"
        assert have_sent(cluster)
        for statement in ("UPDATE t SET price = 1.50", "DELETE FROM t"):
            cluster.run(statement)
            assert have_sent(cluster)
        rows = postgres.run("TABLE v")
        return bool(rows), f"the view is empty, and the table has {rows}"


@bug
def other_message_is_read_as_row():
    """A table with a protobuf_schema reads a framed record that names another message of that schema as one of its own."""
    schema = 'syntax = "proto3"; message Order { int64 id = 1; int64 total = 2; } message Refund { int64 number = 1; int64 cents = 2; }'
    order, refund, last = b"\0\0\0\0\1\0\x08\x01\x10\x64", b"\0\0\0\0\1\x02\x02\x08\x01\x10\x05", b"\0\0\0\0\1\0\x08\x02"
    with Cluster(workers=1) as cluster, Broker() as broker:
        broker.create("shop")
        broker.produce("shop", [(None, value) for value in ([order, last] if CONTROL else [order, refund, last])])
        options = f"{broker.options('shop')}, format = 'protobuf', protobuf_schema = '{schema}', protobuf_message = 'Order'"
        cluster.run(f"CREATE TABLE orders (*, PRIMARY KEY (id)) WITH ({options})")
        is_read = "SELECT 1 FROM orders WHERE id = 2 UNION ALL SELECT 1 FROM orders_errors WHERE \"offset\" = 2"
        assert until(lambda: cluster.run(is_read), 30), "the topic was not read"
        rows = cluster.run("SELECT total FROM orders WHERE id = 1")
        return rows == [[5]], f"order 1 has the total 100, and the table says {rows}"


if __name__ == "__main__":
    main()
