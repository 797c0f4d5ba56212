"""What clients and loaders send, and what sinks do to tables in PostgreSQL. CONTROL=1 leaves each trigger out."""

import hashlib
import json
import socket
import struct
import subprocess
import time

import psycopg
from connectors_rig import Broker, Postgres, have_sent, sinks
from libraries import freshet, node, relay
from rig import CONTROL, Cluster, bug, main, options, until


class JdbcStatement:
    """Sends what a `PreparedStatement` of pgjdbc does from its fifth run on. It describes only its first portal, and reads all
    later rows by that description."""

    def __init__(self, cluster, query):
        self.link = socket.create_connection((cluster.host, cluster.ports["g1"] + 1), timeout=20).makefile("rwb")
        self.query, self.names = query.encode(), None
        self.exchange([(b"", b"\0\3\0\0user\0freshet\0\0")])

    def exchange(self, messages):
        self.link.write(b"".join(kind + struct.pack(">i", len(body) + 4) + body for kind, body in messages))
        self.link.flush()
        replies = {}
        while b"Z" not in replies:
            kind, size = struct.unpack(">ci", self.link.read(5))
            replies[kind] = self.link.read(size - 4)
        return replies

    def run(self):
        """Its row, of `integer`s in the binary format. It prepares the query again if told that the columns have changed."""
        bind, end = (b"B", b"\0S_1\0\0\0\0\0\0\1\0\1"), [(b"E", b"\0\0\0\0\0"), (b"S", b"")]
        first = [(b"C", b"SS_1\0"), (b"P", b"S_1\0" + self.query + b"\0\0\0"), bind, (b"D", b"P\0")]
        replies = self.exchange(([bind] if self.names else first) + end)
        if self.names and b"C0A000\0" in replies.get(b"E", b""):
            self.names = None
            return self.run()
        if not self.names:
            self.names, rest = [], replies[b"T"][2:]
            while rest:
                name, _, rest = rest.partition(b"\0")
                self.names, rest = [*self.names, name.decode()], rest[18:]
        return dict(zip(self.names, (value for _, value in struct.iter_unpack(">ii", replies[b"D"][2:])), strict=False))


@bug
def jdbc_reads_values_under_old_columns():
    """After a view is replaced, a JDBC program gets each value under the name and the type of the column that used to be in its
    place. The gateway compares columns only if the statement was described, and pgjdbc describes its first portal instead."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, cost INT, price INT); INSERT INTO t VALUES (1, 20, 300)")
        c.run("CREATE MATERIALIZED VIEW v AS SELECT id, price FROM t")
        statement = JdbcStatement(c, "SELECT * FROM v")
        if not CONTROL:
            assert statement.run() == statement.run() == {"id": 1, "price": 300}
        c.run("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, cost, price FROM t")
        row = statement.run()
        return row["price"] != 300, f"the program reads {row}"


@bug
def one_row_view_deletes_users_rows():
    """A view that can have only one row has a key of no columns. At its first change, a sink with `snapshot = false` deletes
    every row of the user's table."""
    regions = "IN ('eu', 'uk')" if CONTROL else "= 'eu'"
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE totals (region TEXT PRIMARY KEY, n BIGINT); INSERT INTO totals VALUES ('asia', 1), ('us', 2)")
        c.run("CREATE TABLE sales (region TEXT, n INT)")
        c.run(f"CREATE MATERIALIZED VIEW totals AS SELECT region, sum(n) AS n FROM sales WHERE region {regions} GROUP BY region")
        status, reply = c.sql(f"CREATE SINK s FROM totals WITH ({pg.options}, snapshot = false)")
        c.run("INSERT INTO sales VALUES ('eu', 5)")
        assert status == 400 or have_sent(c), reply
        rows = pg.run("TABLE totals ORDER BY 1")
        return [row for row in rows if row[0] != "eu"] != [["asia", 1], ["us", 2]], f"the user's table has {rows}"


def count_messages(message):
    """Whether a sink of counts is held up for good by one such message in an append-only table, and evidence."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run("CREATE TABLE log (message TEXT); CREATE MATERIALIZED VIEW v AS SELECT message, count(*) FROM log GROUP BY 1")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
        assert have_sent(c)
        c.send("log", [{"message": message}])
        c.run("INSERT INTO log VALUES ('later')")
        have_sent(c, 12)
        return not pg.run("SELECT 1 FROM v WHERE message = 'later'"), f"the sink's problem is {sinks(c)['s']['problem']!r:.200}"


@bug
def long_key_stops_sink():
    """The `UNIQUE` constraint that a sink gives its own table can't hold a key of over 2,704 bytes. One such row holds all later
    changes back until `max_backlog` discards them, and a new sink fails at its snapshot."""
    return count_messages("".join(hashlib.sha256(bytes([n])).hexdigest() for n in range(4 if CONTROL else 50)))


@bug
def nul_in_a_text_stops_sink():
    """A batch may have a NUL in a text, which PostgreSQL refuses. So any producer can stop a sink for good with one row."""
    return count_messages("ab" if CONTROL else "a\0b")


@bug
def foreign_key_within_a_sink_stops_it():
    """A sink applies its tables one after the other. With an ordinary foreign key between two of them, it waits for good once a
    parent leaves with its children, although the views obey that key at every epoch."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run("CREATE TABLE o (id INT PRIMARY KEY); CREATE TABLE l (id INT PRIMARY KEY, of_order INT)")
        c.run("CREATE MATERIALIZED VIEW orders AS TABLE o; CREATE MATERIALIZED VIEW lines AS TABLE l")
        reference = "" if CONTROL else "REFERENCES orders"
        pg.run(f"CREATE TABLE orders (id INT PRIMARY KEY); CREATE TABLE lines (id INT PRIMARY KEY, of_order INT {reference})")
        c.run(f"CREATE SINK s FROM orders, lines WITH ({pg.options})")
        c.run("INSERT INTO o VALUES (1); INSERT INTO l VALUES (1, 1)")
        assert have_sent(c)
        c.run("DELETE FROM l; DELETE FROM o")
        return not have_sent(c, 12), f"the sink's problem is {sinks(c)['s']['problem']!r:.200}"


@bug
def backslash_drops_where_clause():
    """JavaScript gives `undefined` for a piece of a tagged template that has an escape such as `\\u` or `\\1`. The client joins that
    word into the statement, where it is an alias. So a `DELETE` loses its `WHERE`, and empties the table."""
    path = r"C:\\users\\tmp" if CONTROL else r"C:\users\tmp"
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE files (path TEXT PRIMARY KEY); INSERT INTO files VALUES ('a'), ('b'); CREATE TABLE ticks (n INT)")
        said = run_template(c, f"DELETE FROM ${{freshet.identifier('files')}} WHERE path = '{path}'")
        c.run("INSERT INTO ticks VALUES (1)")
        rows = c.run("TABLE files")
        return len(rows) != 2, f"the client says {said}, and the table has {rows}"


def run_template(cluster, template):
    """The rows of a `sql` template of the TypeScript client, or its error's message."""
    return node(cluster, f"""const client = new freshet.Client(["{cluster.host}:{cluster.ports['g1']}"]);
        const run = async () => client.sql(freshet.sql`{template}`);
        console.log(JSON.stringify(await run().catch((error) => error.message)));""")


@bug
def empty_array_becomes_a_string():
    """The TypeScript client rewrites `ARRAY[${tags}]` to `'{}'` if there are no tags. Where nothing gives that a type, it is a text."""
    with Cluster(workers=1) as c:
        said = run_template(c, f"SELECT jsonb_build_object('tags', ARRAY[${{{['a'] if CONTROL else []}}}]) AS document")
        return said == [{"document": {"tags": "{}"}}], f"the client says {said}"


@bug
def cascade_behind_a_view_deletes_users_rows():
    """A sink writes through a view that renames its table's columns. It looks for references by the table's names in the view's
    rows, finds none, and lets a deletion cascade to the user's notes."""
    own, ours = ("own", "id") if CONTROL else ("id", "number")
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run(f"""CREATE TABLE orders ({own} SERIAL PRIMARY KEY, {ours} INT UNIQUE); CREATE VIEW v AS SELECT {ours} AS id FROM orders;
            CREATE TABLE notes (of_order INT REFERENCES orders (id) ON DELETE CASCADE)""")
        c.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE t; INSERT INTO t VALUES (70)")
        if c.sql(f"CREATE SINK s FROM v WITH ({pg.options})")[0] == 400:
            return False, "the sink is refused"
        assert have_sent(c)
        pg.run("INSERT INTO notes SELECT id FROM orders")
        c.run("DELETE FROM t")
        have_sent(c, 5)
        notes = pg.run("TABLE notes")
        return not notes, f"the notes are {notes}, and the sink is {sinks(c)['s']['state']}"


@bug
def snapshot_through_a_view_erases_users_column():
    """The checksum of a view lacks its table's other columns. So a snapshot deletes rows in which the user has written, and inserts
    them again without those values. On the table itself it is refused."""
    table = "v" if CONTROL else "orders"
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run(f"CREATE TABLE {table} (id INT PRIMARY KEY, note TEXT)" + ("" if CONTROL else "; CREATE VIEW v AS SELECT id FROM orders"))
        c.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE t; INSERT INTO t VALUES (70)")
        create = f"CREATE SINK s FROM v WITH ({pg.options})"
        if c.sql(create)[0] == 400:
            return False, "the sink is refused"
        assert have_sent(c)
        pg.run(f"UPDATE {table} SET note = 'mine'")
        c.run("DROP SINK s")
        c.sql(create)
        have_sent(c, 5)
        rows = pg.run(f"TABLE {table}")
        return rows != [[70, "mine"]], f"the user's table has {rows}"


@bug
def sink_deletes_from_inheriting_archive():
    """A sink's `DELETE` lacks `ONLY`, so it also deletes the copies that the user keeps in a table which inherits from the sink's."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE t; INSERT INTO t VALUES (1)")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
        assert have_sent(c)
        pg.run(f"CREATE TABLE archive {'(LIKE v)' if CONTROL else '() INHERITS (v)'}; INSERT INTO archive TABLE v")
        c.run("DELETE FROM t")
        have_sent(c, 5)
        rows = pg.run("TABLE archive")
        return not rows, f"the archive has {rows}"


@bug
def key_widened_to_text_doubles_rows():
    """A key's column becomes `text` in PostgreSQL, whose cast spells the keys otherwise than the sink does. The sink leaves that
    column out of its comparison and goes on. Each updated row is then there twice, and a deleted one stays."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run(f"CREATE TABLE v (size NUMERIC(9, {1 if CONTROL else 2}) PRIMARY KEY, n INT)")
        c.run("CREATE TABLE t (size NUMERIC(5, 1) PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW v AS TABLE t")
        c.run("INSERT INTO t VALUES (1.5, 1), (2.5, 1)")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
        assert have_sent(c)
        pg.run("ALTER TABLE v ALTER size TYPE TEXT")
        c.run("UPDATE t SET n = 2; DELETE FROM t WHERE size = 2.5")
        has_sent, rows = have_sent(c, 10), pg.run("TABLE v ORDER BY 1")
        return has_sent and len(rows) != 1, f"the table has {rows}, and the sink is {sinks(c)['s']['state']}"


@bug
def unavailable_value_keeps_outdated_one():
    """An update that changes a large value goes to the table of errors for another column. The next one mends that column, and has
    the large value as unavailable. It is applied, so the table has a row that the source never had, for good."""
    rows = [("c", "old", "1"), ("u", "new", "1.2" if CONTROL else "1.25"), ("u", "__debezium_unavailable_value", "2")]
    events = [{"op": op, "after": {"id": 1, "body": body, "price": price}} for op, body, price in rows]
    events.append({"op": "c", "after": {"id": 2}})
    with Broker() as broker, Cluster(workers=1) as c:
        broker.create("t")
        c.run(f"CREATE TABLE t (id INT PRIMARY KEY, body TEXT, price NUMERIC(5, 1)) WITH ({broker.options('t')}, envelope = 'debezium')")
        broker.produce("t", [(json.dumps({"id": event["after"]["id"]}), json.dumps(event)) for event in events])
        assert until(lambda: c.run("SELECT 1 FROM t WHERE id = 2"), 30)
        [row], refused = c.run("SELECT body, price FROM t WHERE id = 1"), c.run('SELECT "offset" FROM t_errors')
        return row == ["old", "2.0"], f"the row is {row}, and the refused offsets are {refused}"


@bug
def relative_path_loses_partition():
    """`freshet ingest` looks for partitions only in the path as it was typed. From within `year=2027`, the year becomes NULL."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT, year INT, month INT)")
        (folder := c.folder / "year=2027/month=1").mkdir(parents=True)
        (folder / "part.csv").write_text("id\n1\n")
        command = [options.bin, "ingest", "t", folder if CONTROL else folder.name, "--gateway", f"{c.host}:{c.ports['g1']}"]
        load = subprocess.run(command, cwd=folder.parent, capture_output=True, text=True, timeout=30, check=True)
        assert until(lambda: c.run("TABLE t"), 60)
        rows = c.run("TABLE t")
        return rows != [[1, 2027, 1]], f"the table has {rows}, and the warnings are {load.stderr!r}"


@bug
def reset_all_keeps_local_setting():
    """`RESET ALL` leaves a `SET LOCAL` in force, so the rest of the transaction reads and writes another schema than in PostgreSQL."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn()) as link:
        c.run("CREATE SCHEMA other; CREATE VIEW other.v AS SELECT 'other' AS s; CREATE VIEW v AS SELECT 'public' AS s")
        link.execute(f"SET {'' if CONTROL else 'LOCAL'} search_path = other")
        link.execute("RESET ALL")
        [schema] = link.execute("TABLE v").fetchone()
        return schema != "public", f"the query reads the schema {schema}"


@bug
def clients_never_get_slow_snapshot():
    """A gateway says nothing until all live queries of a subscription have started. The clients hang up after 10 s, which cancels
    that work, and ask again for ever, without an error. A plain HTTP client gets its snapshot."""
    def queries(length, digit):
        return {f"q{n}": f"SELECT count(*) FROM v WHERE md5(repeat(id::text, {length + n})) LIKE '{digit}%'" for n in range(20)}

    def seconds_of(queries):
        began = time.time()
        assert next(c.subscribe({f"query.{name}": text for name, text in queries.items()}, timeout=90))["type"] == "snapshot"
        return time.time() - began

    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE t")
        c.run("INSERT INTO t SELECT generate_series(1, 100000)")
        c.run("SELECT count(*) FROM v")
        length = int(300 * (4 if CONTROL else 22) / seconds_of(queries(300, "a")))
        plain = seconds_of(queries(length, "b"))
        said = node(c, f"""const client = new freshet.Client(["{c.host}:{c.ports['g1']}"]);
            const first = await client.live([], {{ queries: {json.dumps(queries(length, "c"))} }}).next();
            console.log(first.value.epoch);
            process.exit();""", timeout=60)
        return said is None, f"a plain client had its snapshot after {plain:.0f} s, and TypeScript's has the epoch {said}"


@bug
def filter_of_none_matches_its_name():
    """Python's client sends a filter's `None` as the text `None`. It shows the rows with that text, and not those with NULL."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, plan TEXT); INSERT INTO t VALUES (1, NULL), (2, 'None'), (3, 'Gold')")
        c.run("CREATE MATERIALIZED VIEW v AS TABLE t")
        client = freshet.Client([f"{c.host}:{c.ports['g1']}"])
        try:
            rows = next(client.live(["v"], filters={"plan": "Gold" if CONTROL else None})).rows("v")
        except freshet.Error as error:
            return False, str(error)
        return any(row["id"] == 2 for row in rows), f"the client shows {rows}"


@bug
def corrected_load_is_refused_after_lost_reply():
    """A named load fails at a bad row, and one attempt at that batch got no answer from a gateway. It then leaves no checkpoint, and
    does not say so. The corrected file is refused under that name, and under another it would double the rows that are stored."""
    losses = [] if CONTROL else [b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"]
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT)")
        file, proxy = c.folder / "t.csv", relay(c, lambda reply: losses.pop() if losses and b"oops" in reply else reply)

        def load(last):
            file.write_text("\n".join(["id", *map(str, range(1000)), last]))
            command = [options.bin, "ingest", "t", file, "--gateway", proxy, "--producer", "history", "--batch-kib", "1"]
            return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)

        assert "oops" in (said := load("oops").stderr)
        if "Run it again with the same files before you correct any" in said:
            load("oops")
        again = load("1000")
        is_whole = until(lambda: c.run("SELECT count(*), count(DISTINCT id) FROM t") == [[1001, 1001]], 10)
        return again.returncode != 0 or not is_whole, f"the table has {c.run('SELECT count(*) FROM t')} rows: {again.stdout + again.stderr!r:.110}"


if __name__ == "__main__":
    main()
