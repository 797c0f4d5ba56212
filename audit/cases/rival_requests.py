"""Requests that meet others' DDL, and clauses of writes that are ignored. CONTROL=1 leaves each trigger out."""

import json
import threading

import psycopg
from rig import CONTROL, Cluster, bug, main, spawn, until


@bug
def failed_request_claims_to_have_written():
    """A request with DDL that changes nothing is told that its earlier statements took effect, because others' DDL did."""
    with Cluster(workers=1, gateways=2) as c:
        c.run("CREATE TABLE orders (id INT); CREATE TABLE total (id INT PRIMARY KEY, n INT); INSERT INTO total VALUES (1, 0)")
        claims, ended = {}, threading.Event()

        def deploy():
            while not ended.is_set() and not CONTROL:
                c.run("CREATE TABLE other (id INT)", via="g2")
                c.run("DROP TABLE other", via="g2")

        def order(first):
            for n in range(first, first + 100):
                if not claims:
                    _, reply = c.sql(f"CREATE TABLE IF NOT EXISTS orders (id INT); INSERT INTO orders VALUES ({n}); UPDATE total SET n = n + 1")
                    if "took effect" in reply.get("error", {}).get("message", ""):
                        claims[n] = reply["error"]["hint"]

        deployer = spawn(deploy)
        for client in [spawn(lambda first=first: order(first)) for first in range(0, 400, 100)]:
            client.join()
        ended.set()
        deployer.join()
        lost = {n: hint for n, hint in claims.items() if not c.run(f"SELECT id FROM orders WHERE id = {n}")}
        return lost, f"orders that are said to have taken effect, and are absent: {lost}"


@bug
def swap_trips_over_staged_view():
    """A transaction's swap does not wait for a replacement that rebuilds a reader. It is refused, and names a temporary view."""
    with Cluster(workers=1) as c:
        c.run("""CREATE TABLE t (id INT PRIMARY KEY); CREATE SCHEMA a; CREATE SCHEMA b;
            CREATE MATERIALIZED VIEW a.v AS SELECT id FROM t""")
        if not CONTROL:
            c.run("CREATE MATERIALIZED VIEW a.reader AS SELECT count(*) FROM a.v")
        c.pause("w1")
        spawn(lambda: c.sql("CREATE OR REPLACE MATERIALIZED VIEW a.v AS SELECT id FROM t WHERE id > 0"))
        assert until(lambda: "$new" in json.dumps(c.ask("GET", "/v1/catalog")), 60)
        replies = []
        swap = spawn(lambda: replies.append(c.sql("BEGIN; ALTER SCHEMA a SWAP WITH b; COMMIT")))
        until(lambda: replies, 2)
        c.wake("w1")
        swap.join()
        return replies[0][0] != 200, f"the swap got {replies[0]}"


@bug
def conflict_ignores_its_constraints_name():
    """`ON CONFLICT ON CONSTRAINT` goes by the primary key whatever it names, and so overwrites a row with another address."""
    with Cluster(workers=1) as c:
        c.run("""CREATE TABLE users (id INT PRIMARY KEY, email TEXT, name TEXT, CONSTRAINT one_email UNIQUE (email) NOT ENFORCED);
            INSERT INTO users VALUES (1, 'ann@example.com', 'Ann')""")
        target = "(email)" if CONTROL else "ON CONSTRAINT one_email"
        status, _ = c.sql(f"INSERT INTO users VALUES (1, 'bob@example.com', 'Bob') ON CONFLICT {target} DO UPDATE SET name = excluded.name")
        return status == 200, f"status {status}, and the rows are {c.run('SELECT * FROM users')}"


@bug
def column_is_assigned_twice():
    """Of two assignments to one column, the first is dropped in silence. PostgreSQL refuses them with 42601."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 100)")
        status, _ = c.sql("UPDATE t SET n = n - 30 + 5" if CONTROL else "UPDATE t SET n = n - 30, n = n + 5")
        [[n]] = c.run("SELECT n FROM t")
        return n == 105, f"status {status}, and n is {n}"


@bug
def end_of_expiry_revives_own_row():
    """A row that is written past its time escapes its transaction's `DELETE`, and appears if that also ends the expiry."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, till TIMESTAMPTZ) WITH (ttl_expiration_expression = 'till')")
        status, reply = c.sql(f"""INSERT INTO t VALUES (1, '2020-01-01'); DELETE FROM t; {"COMMIT;" if CONTROL else ""}
            ALTER TABLE t SET (ttl_expiration_expression = NULL)""")
        assert status == 200 or "have expired" in reply["error"]["message"], reply
        rows = c.run("SELECT * FROM t")
        return rows, f"after DELETE FROM t, the rows are {rows}"


@bug
def request_reads_rows_that_it_has_expired():
    """A request that sets an expiry is not committed before its last query. The reply names an epoch that lacks its rows."""
    with Cluster(workers=1) as c:
        c.run("""CREATE TABLE t (id INT PRIMARY KEY, till TIMESTAMPTZ); CREATE MATERIALIZED VIEW v AS SELECT id FROM t;
            INSERT INTO t VALUES (1, '2020-01-01')""")
        rows = c.run(f"ALTER TABLE t SET (ttl_expiration_expression = 'till'); {'COMMIT;' if CONTROL else ''} SELECT * FROM v")
        return rows, f"the reply has {rows}, and the next query {c.run('SELECT * FROM v')}"


@bug
def transaction_with_ddl_reads_replaced_plain_view():
    """After its first DDL, a transaction gets 40001 for a replaced materialized view, but the old rows of a plain one."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn()) as session:
        view = "MATERIALIZED VIEW" if CONTROL else "VIEW"
        c.run(f"CREATE TABLE t (n INT PRIMARY KEY); INSERT INTO t VALUES (1); CREATE {view} v AS SELECT n FROM t")
        session.execute("CREATE TABLE other (n INT)")
        c.run(f"CREATE OR REPLACE {view} v AS SELECT n + 1 AS n FROM t")
        try:
            rows = session.execute("SELECT n FROM v").fetchall()
        except psycopg.errors.SerializationFailure:
            return False, "it got 40001"
        return rows != [(2,)], f"it read {rows} after the replacement was answered"


if __name__ == "__main__":
    main()
