"""Kafka's keys, values that Debezium leaves out, and views that an upgrade builds again. CONTROL=1 leaves each trigger out."""

import json
import os
import struct
import subprocess
import threading
import time

from connectors_rig import Broker, Http
from handovers import old_cluster
from libraries import node
from rig import CONTROL, Cluster, bug, main, options, spawn, until


def avro_schema(*names):
    return {"schema": json.dumps({"type": "record", "name": "r", "fields": [{"name": name, "type": "int"} for name in names]})}


def avro(schema, *small_numbers):
    return struct.pack(">bI", 0, schema) + bytes(2 * number for number in small_numbers)


@bug
def avro_keys_are_not_compared_once_foreign():
    """After one record with a text for its key, the schemas of rows' keys are no longer fetched. So no row shows that the keys'
    `id` is not the table's, and a tombstone deletes another row."""
    schemas = {"1": avro_schema("id", "customer"), "2": avro_schema("id")}
    with Broker() as broker, Http(schemas) as registry, Cluster(workers=1) as c:
        broker.create("t")
        c.run(f"""CREATE TABLE t (id INT PRIMARY KEY, customer INT)
            WITH ({broker.options('t')}, format = 'avro', schema_registry = '{registry.url}')""")
        for id, records in (
            (7, [(None if CONTROL else "test", avro(1, 7, 1))]),
            (8, [(avro(2, 7), avro(1, 8, 7))]),
            (9, [(avro(2, 9), avro(1, 9, 9))]),
            (10, [(avro(2, 7), None), (None, avro(1, 10, 3))]),
        ):
            broker.produce("t", records)
            assert until(lambda id=id: [id] in c.run("SELECT id FROM t"), 60)
        ids = sorted(c.run("SELECT id FROM t"))
        return [7] not in ids, f"the table has {ids}, and the errors {c.run('TABLE t_errors')}"


@bug
def integer_keys_flood_registry():
    """A table's key has two columns, and its topic's keys are large integers, which look framed. Such keys are never ruled out,
    so every batch asks the registry for 32 schemas that it does not have, one after another."""
    asked = []

    class Schemas(dict):
        def get(self, id):
            asked.append(id)
            return super().get(id)

    with Broker() as broker, Http(Schemas({"1": avro_schema("shop", "id")})) as registry, Cluster(workers=1) as c:
        broker.create("t")
        c.run(f"""CREATE TABLE t (shop INT, id INT, PRIMARY KEY (shop, id))
            WITH ({broker.options('t')}, format = 'avro', schema_registry = '{registry.url}')""")
        for shop in range(1, 5):
            broker.produce("t", [(None if CONTROL else struct.pack(">q", (50 * shop + id) << 24), avro(1, shop, id)) for id in range(50)])
            assert until(lambda shop=shop: len(c.run("TABLE t")) == 50 * shop, 60)
        return len(asked) > 100, f"four batches cost {len(asked)} requests"


@bug
def equal_numbers_refuse_all_tombstones():
    """A record's key has 1.5 where its row has 1.50, which is the same key. From then on every tombstone goes to the errors, and
    its row stays."""
    with Broker() as broker, Cluster(workers=1) as c:
        broker.create("t")
        c.run(f"CREATE TABLE t (item INT, price NUMERIC, PRIMARY KEY (item, price)) WITH ({broker.options('t')})")
        first, second, third = (json.dumps({"item": item, "price": 1.5}) for item in (1, 2, 3))
        row = first if CONTROL else first.replace("1.5", "1.50")
        broker.produce("t", [(first, row), (second, second), (first, None), (second, None), (third, third)])
        assert until(lambda: [3] in c.run("SELECT item FROM t"), 60)
        items = sorted(c.run("SELECT item FROM t"))
        return items != [[3]], f"the table has {items}, and {len(c.run('TABLE t_errors'))} errors"


@bug
def partial_key_is_not_compared():
    """The values lack one column of the key, and have another `id` than their records' keys. Nothing compares the two, so a
    tombstone deletes another row, and its own stays."""
    own = {"shop": 1} if CONTROL else {}
    with Broker() as broker, Cluster(workers=1) as c:
        broker.create("t")
        c.run(f"CREATE TABLE t (shop INT, id INT, PRIMARY KEY (shop, id)) WITH ({broker.options('t')})")
        records = [(1, {"id": 7}), (7, {"id": 8}), (7, None), (3, {"id": 9})]
        broker.produce("t", [(json.dumps({"shop": 1, "id": key}), row and json.dumps(row | own)) for key, row in records])
        assert until(lambda: [9] in c.run("SELECT id FROM t"), 60)
        ids = sorted(c.run("SELECT id FROM t"))
        return [7] not in ids and [8] in ids, f"the table has {ids}, and the errors {c.run('TABLE t_errors')}"


@bug
def producer_of_other_keys_starves_topic():
    """Two producers send batches of 300 other keys over HTTP. An update with an unavailable value then holds the whole topic up."""
    with Broker() as broker, Cluster(workers=1) as c:
        broker.create("t")
        c.run(f"CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT) WITH ({broker.options('t')})")
        broker.produce("t", [(None, json.dumps({"id": id, "n": 0, "body": "long"})) for id in range(-2000, 0)])
        assert until(lambda: c.run("SELECT count(*) FROM t") == [[2000]], 60)
        is_over, batch, statuses = threading.Event(), [{"id": id} for id in range(300)], []

        def produce():
            while not is_over.is_set():
                statuses.append(c.send("t", batch)[0])

        producers = [spawn(produce) for _ in range(2)]
        time.sleep(1)
        body = "long" if CONTROL else "__debezium_unavailable_value"
        broker.produce("t", [(None, json.dumps({"id": id, "n": 1, "body": body})) for id in range(-2000, 0)])
        began = time.time()
        has_come = until(lambda: c.run("SELECT n FROM t WHERE id = -1") == [[1]], 20)
        evidence = f"it waited {time.time() - began:.1f} s beside {statuses.count(200)} batches: {c.status()['problems']}"
        is_over.set()
        for producer in producers:
            producer.join()
        return not has_come, evidence


@bug
def upgrade_refuses_keys_of_several_columns():
    """Long ago, one record's key had another spelling than its row. The upgrade learns from it, and from then on every tombstone
    goes to the errors, and its row stays."""
    def record(shop, id):
        return json.dumps({"shop": shop, "id": id})

    with Broker() as broker, old_cluster() as (c, upgrade):
        broker.create("t")
        c.run(f"CREATE TABLE t (shop TEXT, id INT, PRIMARY KEY (shop, id)) WITH ({broker.options('t')})")
        broker.produce("t", [(record("a" if CONTROL else "A", 1), record("a", 1)), (record("a", 2), record("a", 2))])
        assert until(lambda: len(c.run("TABLE t")) == 2, 20)
        upgrade()
        broker.produce("t", [(record("a", 2), None), (record("a", 3), record("a", 3))])
        assert until(lambda: ["a", 3] in c.run("TABLE t") or "kafka_key_format" in str(c.status()["problems"]), 20)
        if ["a", 3] not in c.run("TABLE t"):
            c.run("ALTER TABLE t SET (kafka_key_format = 'json')")
            assert until(lambda: ["a", 3] in c.run("TABLE t"), 20)
        return ["a", 2] in c.run("TABLE t"), f"the table has {c.run('TABLE t')}, and the problems are {c.status()['problems']}"


def outdated_view(name, pool, least=0):
    return f"""CREATE MATERIALIZED VIEW {name} WITH (timezone = 'Europe/Oslo', pool = '{pool}') AS
        SELECT id, count(*) OVER (ORDER BY at RANGE '1 day' PRECEDING) AS n FROM t WHERE id >= {least}"""


@bug
def empty_pool_keeps_other_views_outdated(has_worker=False):  # Control: True.
    """An outdated view's pool has no worker. The gateways try that view for ever, and never build those of the other pools again."""
    with old_cluster() as (c, upgrade):
        c.add("worker", "s1", "--pool", "side")
        assert c.settles(30)
        c.run(f"CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ); {outdated_view('aside', 'side')}; {outdated_view('main', 'default', 1)}")
        if not has_worker:
            c.kill("s1")
            del c.nodes["s1"], c.commands["s1"]
        upgrade()
        is_built = until(lambda: '"main"' not in str(c.status()["problems"]), 20)
        return not is_built, str(c.status()["problems"])


@bug
def linked_folder_loses_partition():
    """The folder `year=2027` is a link to another disk. From within it, `freshet ingest` still stores NULL for the year."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT, year INT)")
        (c.folder / "disk").mkdir()
        (link := c.folder / "year=2027").symlink_to(c.folder / "disk")
        (link / "a.csv").write_text("id\n1\n")
        command = [options.bin, "ingest", "--gateway", f"{c.host}:{c.ports['g1']}", "t", link / "a.csv" if CONTROL else "a.csv"]
        subprocess.run(command, cwd=link, env=os.environ | {"PWD": str(link)}, capture_output=True, check=True, timeout=30)
        return (rows := c.run("TABLE t")) != [[1, 2027]], f"the table has {rows}"


@bug
def assigned_empty_array_becomes_an_object():
    """TypeScript's client still writes `'{}'` for an empty array after `=`, so an UPDATE stores an object in a `jsonb` column."""
    array = "to_jsonb(ARRAY[${[]}]::text[])" if CONTROL else "ARRAY[${[]}]"
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, tags JSONB); INSERT INTO t VALUES (1, '[1]')")
        said = node(c, f"""const client = new freshet.Client(["{c.host}:{c.ports['g1']}"]);
            console.log(JSON.stringify(await client.sql(freshet.sql`UPDATE t SET tags = {array}`).catch((error) => error.message)));""")
        [[kind]] = c.run("SELECT jsonb_typeof(tags) FROM t")
        return kind != "array", f"the client said {said}, and the column holds an {kind}"


if __name__ == "__main__":
    main()
