"""Writes Avro to the topic `events` with Confluent's client, and serves the schema registry that the client fills.

    avro_producer.py BROKER REGISTRY_PORT rows|debezium EXPECTED_FILE

When all records are with the broker, it writes to EXPECTED_FILE what the table must hold, and goes on serving.
"""

import json
import os
import random
import sys
import threading
import time
from datetime import date, datetime, timezone
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from confluent_kafka import Producer
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroSerializer
from confluent_kafka.serialization import MessageField, SerializationContext

broker, port, mode, expected_file = sys.argv[1:]
ROUNDS, EACH, PARTITIONS = 60, 200, 4
schemas = []


class Registry(BaseHTTPRequestHandler):
    """No real registry can be installed, so this answers the two calls that the client and Freshet make."""

    outages = 2

    def answer(self, status, body):
        self.send_response(status)
        self.send_header("Content-Type", "application/vnd.schemaregistry.v1+json")
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def do_POST(self):
        schemas.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["schema"])
        self.answer(200, {"id": len(schemas)})

    def do_GET(self):
        number = self.path.split("?")[0].removeprefix("/schemas/ids/")
        if number.isdigit() and Registry.outages > 0:
            Registry.outages -= 1
            self.answer(500, {"error_code": 50001})
        elif number.isdigit() and 1 <= int(number) <= len(schemas):
            self.answer(200, {"schema": schemas[int(number) - 1]})
        else:
            self.answer(404, {"error_code": 40403, "message": "Schema not found"})

    def log_message(self, *_):
        pass


def record(name, **fields):
    return {"type": "record", "name": name, "fields": [{"name": name, "type": ty} for name, ty in fields.items()]}


def serializer(schema, field=MessageField.VALUE):
    serialize = AvroSerializer(registry, json.dumps(schema))
    return lambda value: serialize(value, SerializationContext("events", field))


def rows():
    """Yields keys and values. The second half has a newer schema, with a field more."""
    fields = dict(
        id="long",
        price={"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2},
        at={"type": "long", "logicalType": "timestamp-millis"},
        day={"type": "int", "logicalType": "date"},
        kind={"type": "enum", "name": "Kind", "symbols": ["in", "out"]},
    )
    old, new = serializer(record("Event", **fields)), serializer(record("Event", note=["null", "string"], **fields))
    at = datetime(2024, 2, 3, 4, 5, 6, 7000, timezone.utc)
    for n in range(ROUNDS * EACH):
        row = dict(id=n, price=Decimal("-0.05"), at=at, day=date(1969, 12, 31), kind="out", note="é")
        yield n, None, (old if n < ROUNDS * EACH // 2 else new)(row)


def debezium():
    """Yields the events of a table of 50 keys, in the schemas that Debezium's PostgreSQL connector registers."""
    at = {"type": "long", "connect.version": 1, "connect.name": "io.debezium.time.MicroTimestamp"}
    row = record("Value", id="long", n="int", body=["null", "string"], at=["null", at])
    source = record("Source", connector="string", lsn=["null", "long"])
    value = serializer(record("Envelope", before=["null", row], after=["null", "Value"], source=source, op="string"))
    key = serializer(record("Key", id="long"), MessageField.KEY)
    dice = random.Random(1)
    for n in range(ROUNDS * EACH):
        id = dice.randrange(50)
        event = dict(before=None, after=None, source=dict(connector="postgresql", lsn=n))
        if id in table and dice.random() < 0.3:
            del table[id]
            yield id, key(dict(id=id)), value(event | dict(op="d", before=dict(id=id, n=0, body=None, at=None)))
            yield id, key(dict(id=id)), None
            continue
        keeps = id in table and dice.random() < 0.5
        after = dict(id=id, n=n, body="__debezium_unavailable_value" if keeps else f"body {n}", at=1500)
        yield id, key(dict(id=id)), value(event | dict(op="u" if id in table else "c", after=after))
        table[id] = [id, n, table[id][2] if keeps else after["body"]]


server = ThreadingHTTPServer(("127.0.0.1", int(port)), Registry)
threading.Thread(target=server.serve_forever).start()
registry = SchemaRegistryClient({"url": f"http://127.0.0.1:{port}"})
producer = Producer({"bootstrap.servers": broker, "enable.idempotence": True})
table = {}
for count, (id, key, value) in enumerate(rows() if mode == "rows" else debezium()):
    producer.produce("events", value, key, partition=id % PARTITIONS)
    if count % EACH == 0:
        producer.flush()
        time.sleep(0.1)
    if count == 0:
        for bad in [b"not Avro", b"\0\0\0\0\x63unknown schema", value[:-1], value + b"!"]:
            # Without a key it might be a change to any row, and none could keep its `body`. This key is no row's.
            producer.produce("events", bad, key and key[:5] + b"\x01", partition=0)
assert producer.flush() == 0
with open(expected_file + ".part", "w") as file:
    json.dump(sorted(table.values()), file)
os.rename(expected_file + ".part", expected_file)
