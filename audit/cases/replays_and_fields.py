"""Named producers beside refused batches, and what Kafka's records lose on their way. CONTROL=1 leaves each trigger out."""

import json
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer

from connectors_rig import Broker
from libraries import freshet, node
from rig import CONTROL, Cluster, bug, main, spawn, until


def numbers(cluster):
    cluster.run("INSERT INTO t VALUES (0)")
    return [n for [n] in cluster.run("SELECT n FROM t WHERE n > 0 ORDER BY n")]


@bug
def replay_after_refused_batch_doubles_rows():
    """A program skips a bad batch, and after a restart reads its file again. The bad batch then passes for a duplicate of the
    next, whose number it has. So all later numbers are one too high, and the last batch is stored again."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT)")
        for _ in range(2):
            producer = freshet.Client([f"{c.host}:{c.ports['g1']}"]).producer("job")
            for n in 1, 2 if CONTROL else "bad", 3:
                with suppress(freshet.Error):
                    producer.send("t", [{"n": n}])
        return numbers(c) != ([1, 2, 3] if CONTROL else [1, 3]), f"the table has {numbers(c)}"


@bug
def typescript_replay_after_refused_batch_doubles_rows():
    """The same, in TypeScript."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT)")
        assert node(c, f"""
            for (const run of [1, 2]) {{
              const producer = new freshet.Client(["{c.host}:{c.ports['g1']}"]).producer("job");
              for (const n of {[1, 2 if CONTROL else "bad", 3]}) await producer.send("t", [{{ n }}]).catch(() => null);
            }}
            console.log(true);""")
        return numbers(c) != ([1, 2, 3] if CONTROL else [1, 3]), f"the table has {numbers(c)}"


@bug
def replay_mixes_up_refused_and_outdated_batches():
    """A replay must fail where its first run did, but not at a batch that was stored before a new check."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT)")
        refusals = []
        for more in [], [4]:
            producer = freshet.Client([f"{c.host}:{c.ports['g1']}"]).producer("job")
            for n in [1, *([] if CONTROL else ["bad", "worse"]), 3, *more]:
                try:
                    producer.send("t", [{"n": n}])
                except freshet.Error as error:
                    refusals.append(str(error))
            c.run(f"ALTER TABLE t ADD CONSTRAINT c{len(more)} CHECK (n <> 1) NOT VALID")
        return numbers(c) != [1, 3, 4] or refusals[:2] != refusals[2:], f"the table has {numbers(c)}, after {refusals}"


@bug
def replay_of_once_refused_batch_doubles_rows():
    """A program has skipped a refused batch, which its table would take by the next run. It then passes for the batch after it."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT, CONSTRAINT odd CHECK (n <> 2))")
        for _ in range(2):
            producer = freshet.Client([f"{c.host}:{c.ports['g1']}"]).producer("job")
            for n in 1, 2, 3:
                with suppress(freshet.Error):
                    producer.send("t", [{"n": n}])
            if not CONTROL:
                c.run("ALTER TABLE t DROP CONSTRAINT IF EXISTS odd")
        return numbers(c).count(3) != 1, f"the table has {numbers(c)}"


@bug
def note_of_refusal_loses_new_batch():
    """A program resumes just after a refused batch, and the stored one that has its number no longer passes a check. That is
    taken for the refused one, so all later numbers are one too low, and the first new batch passes for a duplicate."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT)")
        for seq, batches in (1, [1, *([] if CONTROL else ["bad"]), 2, 3]), (2, [2, 3, 4]):
            producer = freshet.Client([f"{c.host}:{c.ports['g1']}"]).producer("job", seq)
            for n in batches:
                with suppress(freshet.Error):
                    ack = producer.send("t", [{"n": n}])
            c.run(f"ALTER TABLE t ADD CONSTRAINT c{seq} CHECK (n <> 2) NOT VALID")
        return numbers(c) != [1, 2, 3, 4], f"4 got {ack}, and the table has {numbers(c)}"


@bug
def long_name_doubles_rows_after_refusal():
    """A name within the limit of 256 bytes leaves no room for its note. The client goes on in silence, and a replay doubles rows."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT)")
        for _ in range(2):
            producer = freshet.Client([f"{c.host}:{c.ports['g1']}"]).producer("j" * (200 if CONTROL else 250))
            for n in 1, "bad", 3:
                with suppress(freshet.Error):
                    producer.send("t", [{"n": n}])
        return numbers(c).count(3) > 1, f"the table has {numbers(c)}"


@bug
def restart_after_refusal_leaves_no_note():
    """A program ends at a refusal, and is resumed after the bad batch. No note is made, so a later whole replay doubles rows."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT)")
        for seq, batches in (1, [1, "bad", *[3] * CONTROL]), (2, [3]), (1, [1, "bad", 3]):
            producer = freshet.Client([f"{c.host}:{c.ports['g1']}"]).producer("job", seq)
            for n in batches:
                with suppress(freshet.Error):
                    producer.send("t", [{"n": n}])
        return numbers(c) != [1, 3], f"the table has {numbers(c)}"


@bug
def late_attempt_of_refused_batch_loses_next():
    """A proxy gives up on an attempt that is still on its way, and the next attempt is refused during a migration. The first then
    takes the number, and a named producer's next batch is acknowledged as its duplicate."""
    with Cluster(workers=1) as c:
        delayed = []

        class Proxy(BaseHTTPRequestHandler):
            def do_POST(self):
                request = "POST", self.path, self.rfile.read(int(self.headers["Content-Length"])), self.headers["Content-Type"]
                status, reply = c.ask(*request) if delayed else (504, delayed.extend(request))
                self.send_response_only(status)
                self.end_headers()
                self.wfile.write(json.dumps(reply).encode())

        proxy = HTTPServer((c.host, 0), Proxy)
        spawn(proxy.serve_forever)
        producer = freshet.Client([f"{c.host}:{proxy.server_port}"]).producer("till")
        with suppress(freshet.Error):
            producer.send("t", [{"n": 1}])
        c.run("CREATE TABLE t (n INT)")
        if not CONTROL:
            c.ask(*delayed)
        try:
            ack = producer.send("t", [{"n": 2}])
        except freshet.Error as error:
            return False, f"the program is told: {error}"
        return 2 not in numbers(c), f"2 got {ack}, and the table has {numbers(c)}"


def feed(columns, options, values, query):
    """The query's rows once a table has read these records, and the table's errors."""
    with Broker() as broker, Cluster(workers=1) as c:
        broker.create("t")
        broker.produce("t", [(None, value) for value in values])
        c.run(f"CREATE TABLE t ({columns}) INCLUDE OFFSET AS o WITH ({broker.options('t')}, {options})")
        assert until(lambda: [len(values) - 1] in c.run('SELECT o FROM t UNION SELECT "offset" FROM t_errors'), 30)
        return c.run(query), c.run("SELECT error FROM t_errors")


ORDER = """format = 'protobuf', protobuf_schema = 'syntax = "proto3";
    message Order { int64 id = 1; optional string note = 2; Customer customer = 3; } message Customer { string note = 1; }'"""


@bug
def absent_protobuf_field_refuses_record():
    """An optional field is left out of the JSON, and not written as NULL. So a sound update is refused if a nested message has a
    field of that name, and the row keeps its old value."""
    update = b"\x08\x01" + (b"" if CONTROL else b"\x1a\x00")
    rows, errors = feed("id BIGINT PRIMARY KEY, note TEXT", ORDER, [b"\x08\x01\x12\x03old", update], "SELECT note FROM t")
    return rows != [[None]], f"the table has {rows}, and the errors are {errors!r:.120}"


@bug
def absent_protobuf_field_gets_default():
    """For the same reason it gets its column's default, where the manual says that it is NULL."""
    columns = f"id BIGINT, note TEXT {'' if CONTROL else 'DEFAULT $$x$$'}, customer TEXT NOT NULL DEFAULT 'nobody'"
    rows, _ = feed(columns, ORDER, [b"\x08\x01"], "SELECT note, customer FROM t")
    return rows != [[None, "nobody"]], f"the table has {rows}"


def snapshot_event(**row):
    return json.dumps({"op": "r", "after": row}).encode()


@bug
def debezium_null_document_becomes_null():
    """Debezium tells the document `null` from NULL, and so does a table that follows PostgreSQL. A Debezium table does not."""
    documents = ["false", "[null]" if CONTROL else "null", None, '"null"'] * 2
    events = [snapshot_event(id=id, doc=doc) for id, doc in enumerate(documents)]
    rows, _ = feed("id INT PRIMARY KEY, doc JSONB", "envelope = 'debezium'", events, "SELECT doc::text FROM t ORDER BY id")
    return rows != [[doc] for doc in documents], f"the table has {rows}"


@bug
def debezium_text_loses_trailing_spaces():
    """A `varchar(n)` cuts them in silence, where a table that follows PostgreSQL is held."""
    columns = f"id INT PRIMARY KEY, code VARCHAR({9 if CONTROL else 3})"
    rows, _ = feed(columns, "envelope = 'debezium'", [snapshot_event(id=1, code="ab    ")], "SELECT code FROM t")
    return rows not in ([], [["ab    "]]), f"the table has {rows}"


if __name__ == "__main__":
    main()
