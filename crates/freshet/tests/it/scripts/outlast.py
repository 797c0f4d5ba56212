"""Sends batches until its input is closed, and checks every state of a live collection meanwhile. See clients.rs."""

import os
import sys
import threading

import freshet

FIRST_ID = 2**53
client = freshet.Client(os.environ["FRESHET_GATEWAY"].split(","))
producer, acks, stop = client.producer(), [], threading.Event()


def produce():
    while not stop.is_set():
        acks.append(producer.send("events", [{"id": FIRST_ID + len(acks), "odd": len(acks) % 2}]))


try:
    producer.send("events", [{"id": "no number"}])
    raise AssertionError("a bad row was taken")
except freshet.Error as error:
    assert error.code == "bad_row", error

sender = threading.Thread(target=produce, daemon=True)
sender.start()
threading.Thread(target=lambda: (sys.stdin.read(), stop.set()), daemon=True).start()

live, snapshots = freshet.Live(), 0
for message in client.subscribe(["total", "newest", "parities"]):
    snapshots += message["type"] == "snapshot"
    assert message.get("after", live.epoch) == live.epoch, message
    live.apply(message)
    count = live.rows("total")[0]["n"]
    newest = range(max(0, count - 3), count)
    assert sorted(row["id"] - FIRST_ID for row in live.rows("newest")) == list(newest), message
    assert sorted(row["odd"] for row in live.rows("parities")) == sorted(n % 2 for n in newest), message
    if not sender.is_alive() and live.epoch >= acks[-1]["epoch"]:
        break
assert (count, snapshots) == (len(acks), 1), (count, len(acks), snapshots)

client.sql("CREATE TABLE t (k INT PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW ratio AS SELECT 6 / n AS q FROM t")
states = client.live(["ratio", "total"])
for n, expected in [(2, [{"q": 3}]), (0, "division_by_zero"), (3, [{"q": 2}])]:
    epoch = producer.send("t", [{"k": 1, "n": n}])["epoch"]
    live = next(live for live in states if live.epoch >= epoch)
    assert (live.errors["ratio"]["code"] if live.errors else live.rows("ratio")) == expected
    assert live.rows("total") == [{"n": count}]

hostile = "x' OR '1' = '1"
assert client.sql(freshet.Query("SELECT $1::text AS a, $2::bool AS b, $3::bytea AS c", hostile, True, None)) == [
    {"a": hostile, "b": True, "c": None}
]
page = freshet.Query(f"SELECT k FROM t WHERE n > $1 ORDER BY {freshet.identifier('k')} DESC LIMIT $2", 2, 1)
states = client.live(queries={"page": page})
assert next(states).rows("page") == [{"k": 1}]
epoch = producer.send("t", [{"k": 2, "n": 3}, {"k": 3, "n": 1}])["epoch"]
assert next(live for live in states if live.epoch >= epoch).rows("page") == [{"k": 2}]

ended = client.live(["parities"])
next(ended)
client.sql("DROP MATERIALIZED VIEW parities")
try:
    list(ended)
    raise AssertionError("a dropped view ended silently")
except freshet.Error as error:
    assert error.code == "view_dropped", error

states = client.live(["ratio"])
next(states)
client.sql("CREATE OR REPLACE MATERIALIZED VIEW ratio AS SELECT k, -n AS negated FROM t WHERE k = 1")
client.sql("ALTER MATERIALIZED VIEW ratio RENAME TO negations")
epoch = producer.send("t", [{"k": 1, "n": 5}])["epoch"]
assert next(live for live in states if live.epoch >= epoch).rows("ratio") == [{"k": 1, "negated": -5}]
