"""Caveats of the manual behind which stands a wrong result, lost data or a leak. CONTROL=1 leaves each trigger out."""

import json
import os
import shutil
import subprocess
import sys
import time

from admitted_rig import Provider, Relay, apply, fetch, token
from connectors_rig import (
    TOOLS,
    Broker,
    Http,
    NewTopic,
    Postgres,
    Producer,
    have_sent,
    psycopg,
    sinks,
)
from rig import CONTROL, Cluster, bug, main, options, spawn, until


def inserted(hook):
    """The ids of the rows that a webhook was told of."""
    return {body["data"]["after"]["id"] for _, body in hook.posts if body["data"]["after"]}


def event(op, **row):
    """A record as Debezium's connector for PostgreSQL writes it."""
    value = {"op": op, "before": None, "after": None, "source": {"connector": "postgresql"}} | {"before" if op == "d" else "after": row or None}
    return json.dumps({"id": row["id"]}) if row else None, json.dumps(value)


@bug
def insert_overwrites_hidden_row():
    """F6. A plain INSERT of one user replaces the row of another, which a policy hides from her."""
    with Cluster(workers=1, token="root") as cluster:
        cluster.run("CREATE TABLE notes (id INT PRIMARY KEY, owner TEXT, body TEXT); CREATE POLICY own ON notes USING (owner = current_user)")
        cluster.run("INSERT INTO notes VALUES (1, 'bob', 'his'), (2, 'bob', 'his too')")
        ann, first = token(cluster, "ann", subscribe=["notes"], ingest=["notes"]), 11 if CONTROL else 1
        assert cluster.run("TABLE notes", token=ann) == []
        insert = cluster.sql(f"INSERT INTO notes VALUES ({first}, 'ann', 'hers')", token=ann)[0]
        delete = cluster.send("notes", [{"id": first + 1}], "op=delete", token=ann)[0]
        [[left]] = cluster.run("SELECT count(*) FROM notes WHERE owner = 'bob'")
        return left != 2, f"Ann's INSERT got {insert} and her batch of deletes {delete}; {left} of Bob's 2 rows are left"


@bug
def tombstone_after_restart_deletes_another_row():
    """F2. Orders are keyed by their customers. After a gateway's restart between two tombstones, that of customer 2 deletes order 2."""
    with Cluster(workers=1) as cluster, Broker() as broker:
        def order(id, customer):
            return str(customer), json.dumps({"id": id, "customer": customer})

        broker.create("orders")
        broker.produce("orders", [order(1, 8), order(2, 9), ("1", None)])
        cluster.run(f"CREATE TABLE orders (id INT PRIMARY KEY, customer INT) WITH ({broker.options('orders')})")
        assert until(lambda: cluster.run("TABLE orders_errors"), 30), "the first tombstone was not refused"
        if not CONTROL:
            cluster.restart("g1")
            assert cluster.settles(30)
        broker.produce("orders", [("2", None), order(3, 9)])
        assert until(lambda: cluster.run("SELECT 1 FROM orders WHERE id = 3"), 30), "the topic was not read on"
        rows, [[errors]] = cluster.run("SELECT id FROM orders ORDER BY 1"), cluster.run("SELECT count(*) FROM orders_errors")
        return rows != [[1], [2], [3]], f"of the orders 1 to 3, {rows} are left; {errors} of 2 tombstones are errors"


@bug
def error_drops_other_keys_alerts():
    """F1. While one bad row has a view in error, the other rows that come and go are never sent, and the sink ends up looking sound."""
    with Cluster(workers=1) as cluster, Http() as hook:
        cluster.run("CREATE TABLE trucks (id INT PRIMARY KEY, km INT, hours INT) WITH (on_conflict = 'replace');"
                    "CREATE MATERIALIZED VIEW speeding AS SELECT id FROM trucks WHERE km / hours > 100;"
                    f"CREATE SINK s FROM speeding WITH (webhook_url = '{hook.url}', emit = 'inserts')")
        assert have_sent(cluster)
        cluster.run(f"INSERT INTO trucks VALUES (0, 0, {int(CONTROL)})")
        for km in (150, 50):
            cluster.run(f"INSERT INTO trucks SELECT generate_series(1, 5), {km}, 1")
            time.sleep(2)
        cluster.run("INSERT INTO trucks VALUES (0, 0, 1), (99, 150, 1)")
        until(lambda: 99 in inserted(hook), 30)
        time.sleep(3)
        lost, sink = sorted({1, 2, 3, 4, 5} - inserted(hook)), sinks(cluster)["s"]
        return lost and sink["state"] == "running", f"the alerts of {lost} were never sent; the sink is {sink['state']}, problem: {sink['problem']}"


@bug
def pool_outage_discards_saved_backlog():
    """F27. A pool's worker is away for max_lag (an hour, here 3 s). The changes that were saved for its sink before that are discarded."""
    with Cluster(workers=1) as cluster, Http() as hook:
        cluster.add("worker", "a1", "--pool", "adhoc")
        assert cluster.settles(30)
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v WITH (pool = 'adhoc') AS SELECT id FROM t")
        cluster.run(f"CREATE SINK s FROM v WITH (webhook_url = '{hook.url}')")
        assert have_sent(cluster)
        cluster.run("ALTER SINK s PAUSE")
        time.sleep(1)
        cluster.run("INSERT INTO t SELECT generate_series(1, 20)")
        time.sleep(4)
        assert until(lambda: sinks(cluster)["s"]["backlog_bytes"], 60) and not hook.posts
        if not CONTROL:
            cluster.run("ALTER POOL adhoc SET (max_lag = '3 seconds')")
        cluster.kill("a1")
        for id in range(100, 112):
            cluster.send("t", [{"id": id}])
            time.sleep(1)
        cluster.start("a1")
        cluster.run("ALTER POOL adhoc SET (max_lag = '1 hour')")
        assert cluster.settles(30)
        time.sleep(3)
        assert until(lambda: cluster.sql("ALTER MATERIALIZED VIEW v RESUME")[0] == 200, 30)
        time.sleep(3)
        if cluster.sql("ALTER SINK s RESUME")[0] != 200:
            cluster.run("ALTER SINK s RESUME FROM NOW")
        def sent():
            return len(inserted(hook) & set(range(1, 21)))
        return not until(lambda: sent() == 20, 20), f"{sent()} of the 20 saved changes were sent; the view has {len(cluster.run('TABLE v'))} rows"


@bug
def replacing_spinner_drops_shown_alerts():
    """A view that spins is replaced. Its sink is silent until max_lag, and never sends rows that queries had shown before."""
    with Cluster(workers=1) as cluster, Http() as hook:
        slow = "length(translate(repeat('a', n), repeat('b', n), '')) = n"
        cluster.run(f"CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE {slow};"
                    f"CREATE SINK s FROM v WITH (webhook_url = '{hook.url}'); INSERT INTO t VALUES (0, 1)")
        assert until(lambda: inserted(hook), 30)  # So a checkpoint has just been made.
        for id in (1, 2, 3):
            cluster.run(f"INSERT INTO t VALUES ({id}, 1)")
            assert [id] in cluster.run("TABLE v")
            cluster.run(f"DELETE FROM t WHERE id = {id}")
        if not CONTROL:
            cluster.run("INSERT INTO t SELECT generate_series(100, 400), 300000")
            assert until(cluster.forked, 30)
        cluster.run("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id FROM t WHERE id < 100")
        cluster.run("INSERT INTO t VALUES (99, 1)")
        is_silent = not until(lambda: 99 in inserted(hook), 10)
        cluster.run("ALTER POOL default SET (max_lag = '1 second')")  # In place of an hour's wait.
        assert until(lambda: 99 in inserted(hook), 60), "the sink did not go on"
        lost = sorted({1, 2, 3} - inserted(hook))
        return lost, f"queries showed the rows 1 to 3, and the sink never sent {lost}; it was silent until max_lag: {is_silent}"


@bug
def swap_discards_history():
    """F14. The manual's deploy by a swap of schemas drops an edited view's history, with no refusal and no notice."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE sales (n INT) WITH (retention = '1 second'); CREATE SCHEMA prod;"
                    "CREATE MATERIALIZED VIEW prod.total AS SELECT sum(n) FROM sales")
        cluster.run("INSERT INTO sales VALUES (400), (600)")
        assert until(lambda: not cluster.run("TABLE sales"), 30) and cluster.run("TABLE prod.total") == [[1000]]
        edit, notices = "" if CONTROL else ", count(*)", []
        for step in (f"CREATE SCHEMA green; CREATE MATERIALIZED VIEW green.total AS SELECT sum(n){edit} FROM sales",
                     "ALTER SCHEMA green SWAP WITH prod", "DROP SCHEMA green CASCADE"):
            status, reply = cluster.sql(step)
            if status != 200:
                assert 400 <= status < 500 and not CONTROL, reply
                return False, f"refused: {reply}"
            notices += reply.get("notices", [])
        rows = cluster.run("SELECT sum FROM prod.total")
        return rows != [[1000]], f"the total of 1000 is now {rows}; the notices were {notices}"


@bug
def unavailable_value_becomes_null():
    """F3. Compaction has left only an update that omits a large value. That is stored as NULL, even in a NOT NULL column, with no error."""
    with Cluster(workers=1) as cluster, Broker() as broker:
        insert, update = event("c", id=1, body="a long text"), event("u", id=1, body="__debezium_unavailable_value")
        broker.create("docs")
        broker.produce("docs", [insert] * CONTROL + [update, event("c", id=9, body="last")])
        cluster.run(f"CREATE TABLE docs (id INT PRIMARY KEY, body TEXT NOT NULL) WITH ({broker.options('docs')}, envelope = 'debezium')")
        def problems():
            return [it for it in cluster.status().get("problems", []) if "docs" in it]
        assert until(lambda: cluster.run("SELECT 1 FROM docs WHERE id = 9"), 30) or problems(), "the topic was not read"
        time.sleep(2)
        nulls, errors = sorted(id for id, body in cluster.run("TABLE docs") if body is None), cluster.run("TABLE docs_errors")
        return nulls and not errors and not problems(), f"the rows {nulls} have NULL for their text; {len(errors)} errors, and the problems {problems()}"


@bug
def resume_with_new_claims_mixes_rows():
    """F5. A reader whose renewed JWT names another port resumes as the manual says. She keeps the old port's rows, and lacks the new one's."""
    provider = Provider()
    with Cluster(workers=1, token="root", flags=provider.flags) as cluster:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY, port TEXT); CREATE MATERIALIZED VIEW v AS SELECT * FROM t;"
                    "CREATE POLICY own ON v USING (port = current_setting('request.jwt.claims', true)::json ->> 'port')")
        token(cluster, "staff", subscribe=["v"])
        cluster.run("INSERT INTO t VALUES (1, 'oslo'), (2, 'lima')")
        cluster.run("TABLE v")
        first = fetch(cluster, provider.sign(role="staff", sub="ann", port="oslo"), views="v")[1]
        assert apply([], first, "v") == [[1, "oslo"]], first
        time.sleep(2)
        cluster.run("INSERT INTO t VALUES (3, 'oslo'), (4, 'lima')")
        renewed = provider.sign(role="staff", sub="ann", port="oslo" if CONTROL else "lima")
        right = sorted(cluster.run("TABLE v", token=renewed))
        status, later = fetch(cluster, renewed, views="v", after=first[-1]["epoch"])
        assert 200 <= status < 500, status
        held = apply([], first + later, "v")
        return status == 200 and held != right, f"she got {status} {[it['type'] for it in later]} and holds {held}; her SELECT gives {right}"


@bug
def old_name_reads_moved_view():
    """F8. A view is moved to a private schema and given a secret column. A token for the old schema reads all of it by adding `after`."""
    with Cluster(workers=1, token="root") as cluster:
        cluster.run("CREATE SCHEMA open; CREATE SCHEMA hr; CREATE TABLE hr.people (id INT PRIMARY KEY, salary INT)")
        guest = token(cluster, "guest", subscribe=["open.*"])
        cluster.run(f"CREATE MATERIALIZED VIEW {'hr' if CONTROL else 'open'}.staff AS SELECT id FROM hr.people")
        after = cluster.acknowledged
        if not CONTROL:
            cluster.run("ALTER MATERIALIZED VIEW open.staff SET SCHEMA hr")
        cluster.run("CREATE OR REPLACE MATERIALIZED VIEW hr.staff AS SELECT id, salary FROM hr.people")
        cluster.run("INSERT INTO hr.people VALUES (1, 98765)")
        assert cluster.run("TABLE hr.staff") and cluster.sql("TABLE hr.staff", token=guest)[0] == 403
        status, messages = fetch(cluster, guest, views="open.staff", after=after)
        assert 200 <= status < 500, status
        held = apply([], messages, "open.staff")
        return [1, 98765] in held, f"the guest's SELECT gets 403, and her poll of the old name {status} with {held}"


@bug
def first_tombstone_deletes_another_row():
    """F2, with no fault. The same happens if the tombstone is the first record that its partition has left."""
    with Cluster(workers=1) as cluster, Broker() as broker:
        def send(partition, customer, id):
            producer.produce("orders", key=str(customer), value=id and json.dumps({"id": id, "customer": customer}), partition=partition)
            assert producer.flush(20) == 0 and (not id or until(lambda: [id] in cluster.run("SELECT id FROM orders"), 30))

        broker.admin.create_topics([NewTopic("orders", 2, 1)])["orders"].result(20)
        producer, other = Producer(broker.settings), 0 if CONTROL else 1
        cluster.run(f"CREATE TABLE orders (id INT PRIMARY KEY, customer INT) WITH ({broker.options('orders')})")
        for record in ((0, 8, 1), (0, 8, 2), (other, 2, None), (other, 9, 3)):
            send(*record)
        rows, [[errors]] = cluster.run("SELECT id FROM orders ORDER BY 1"), cluster.run("SELECT count(*) FROM orders_errors")
        return rows != [[1], [2], [3]], f"of the orders 1 to 3, {rows} are left; {errors} errors"


@bug
def query_misses_answered_insert():
    """F12. After a large INSERT has been answered, a query on another connection of the pool gives the rows from before it."""
    with Cluster(workers=2) as cluster:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY, s TEXT); CREATE MATERIALIZED VIEW v AS SELECT count(DISTINCT md5(s)) FROM t")
        writer, reader = (psycopg.connect(cluster.dsn(), autocommit=True) for _ in range(2))
        size, seen = 100 if CONTROL else 1_500_000, []
        for total in (size, 2 * size):
            writer.execute(f"INSERT INTO t SELECT n, n::text FROM generate_series({total - size + 1}, {total}) n")
            try:
                seen.append((reader.execute("TABLE v").fetchone()[0], total))
            except psycopg.OperationalError:
                pass
            assert writer.execute("TABLE v").fetchone() == (total,)
        return any(count != total for count, total in seen), f"the rows that it counted, and those that had been answered: {seen}"


@bug
def truncated_source_looks_fresh():
    """F16. After Debezium's event for a truncation, a table mixes old and new rows. Its subscribers are told that those are fresh."""
    with Cluster(workers=1) as cluster, Broker() as broker:
        broker.create("prices")
        broker.produce("prices", [event("c", id=1, n=100)])
        cluster.run(f"CREATE TABLE prices (id INT PRIMARY KEY, n INT) WITH ({broker.options('prices')}, envelope = 'debezium');"
                    "CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM prices")
        assert until(lambda: cluster.run("TABLE total") == [[100]], 30), "the topic was not read"
        broker.produce("prices", [event("d", id=1) if CONTROL else event("t"), event("c", id=2, n=5)])
        time.sleep(10)
        status, messages = fetch(cluster, views="total")
        assert status, "no answer"
        rows, lags = apply([], messages, "total"), [it.get("source_lag_ms") for it in messages]
        return rows not in ([], [[5]]) and lags == [0], f"the source's total is 5; a subscriber gets {rows} with source_lag_ms {lags}"


@bug
def resume_on_new_cluster_keeps_old_rows():
    """F21. A cluster is made anew at the same address. The Python client resumes by itself, and from then on mixes the rows of both."""
    sys.path.append(str(TOOLS.parent / "clients/python"))
    import freshet
    with Cluster(workers=1) as cluster:
        def follow():
            for live in freshet.Client([f"{cluster.host}:{cluster.ports['g1']}"]).live(["v"]):
                held[:] = [sorted(row["id"] for row in live.rows("v")), live.connected]

        held, create = [[], False], "CREATE TABLE t (id INT PRIMARY KEY) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW v AS SELECT id FROM t;"
        cluster.run(create)
        for _ in range(10):
            cluster.run("INSERT INTO t VALUES (1000)")
        follower = spawn(follow)
        assert until(lambda: held[0] == [1000], 30)
        for name in cluster.nodes:
            cluster.kill(name)
        for folder in [] if CONTROL else ["store", "cache", "cache-w1"]:
            shutil.rmtree(cluster.folder / folder)
        cluster.restart("c1", "w1")
        cluster.add("gateway", "g2")  # The clients' address serves again once the views are there.
        cluster.acknowledged = 0
        assert until(lambda: cluster.status(via="g2").get("state") == "healthy", 30)
        cluster.run(create * (not CONTROL) + "INSERT INTO t VALUES (1)", via="g2")
        cluster.start("g1")
        for id in range(2, 81):
            cluster.run(f"INSERT INTO t VALUES ({id})", via="g2")
            time.sleep(0.05)
        assert until(lambda: 80 in held[0] or not follower.is_alive(), 30), "the client neither went on nor failed"
        right = {id for [id] in cluster.run("TABLE v")}
        extra, missing = sorted(set(held[0]) - right), sorted(right - set(held[0]))
        return follower.is_alive() and bool(extra or missing), f"the client holds {extra} too many and lacks {missing}; connected: {held[1]}"


@bug
def reordered_enum_sends_false_alert():
    """After the ALTER that the status asks for, a reordered enum's old rows sort by the new list, and a sink sends them."""
    with Cluster(workers=1) as cluster, Postgres() as postgres, Http() as hook:
        postgres.run("CREATE TYPE level AS ENUM ('a', 'b', 'c'); CREATE TABLE t (id int PRIMARY KEY, l level); INSERT INTO t VALUES (1, 'a'), (2, 'c')")
        cluster.run(f"CREATE TABLE t (id INT PRIMARY KEY, l ENUM ('a', 'b', 'c')) WITH ({postgres.options}, postgres_table = 't')")
        query = "SELECT id FROM t WHERE l > 'b'"
        cluster.run(f"CREATE MATERIALIZED VIEW high AS {query}; CREATE SINK s FROM high WITH (webhook_url = '{hook.url}', emit = 'inserts')")
        assert until(lambda: inserted(hook) == {2}, 30)
        if not CONTROL:
            postgres.run(";".join(f"ALTER TYPE level RENAME VALUE '{old}' TO '{new}'" for old, new in ("ax", "ca", "xc")))
            until(lambda: any("ALTER COLUMN" in it for it in cluster.status().get("problems", [])), 30)
        with psycopg.connect(postgres.url) as other:
            other.execute("CREATE TABLE unrelated (n int)")  # Any open transaction that has written delays a copy.
            if not CONTROL:
                alter = spawn(lambda: cluster.sql("ALTER TABLE t ALTER COLUMN l TYPE ENUM ('c', 'b', 'a')"))
            time.sleep(4)
        if not CONTROL:
            alter.join()
        assert postgres.run(query) == [[2]]
        postgres.run("INSERT INTO t VALUES (3, enum_last(NULL::level))")
        assert until(lambda: 3 in inserted(hook), 60), "the table did not go on"
        return 1 in inserted(hook), f"in PostgreSQL the query never had row 1; the webhook got {sorted(inserted(hook))}"


@bug
def rewrite_deletes_live_keys():
    """F13. A sink of upserts that is made again first commits a tombstone for every key, although no row has left its view."""
    with Cluster(workers=1) as cluster, Broker() as broker:
        create = f"CREATE SINK s FROM v WITH ({broker.options('v')})"
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id FROM t; INSERT INTO t SELECT generate_series(1, 50)")
        broker.create("v")
        cluster.run(create)
        assert have_sent(cluster)
        if not CONTROL:
            cluster.run("DROP SINK s")
            cluster.run(create)
        cluster.run("INSERT INTO t VALUES (51)")
        assert have_sent(cluster, 60) and len(broker.compacted("v")) == 51
        deletes = sum(value is None for _, value in broker.records("v"))
        return deletes, f"no row left the view, and the topic's consumers got {deletes} deletes"


@bug
def cut_off_gateway_serves_old_rows():
    """F20. A gateway that has just lost its leader answers with 200, without an answered write, and to a token whose right was revoked."""
    relay = Relay()
    cluster = Cluster(workers=1, token="root", flags={"coordinator": ["--advertise", relay.address]})
    relay.target = cluster.host, 11000
    with cluster:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)")
        ann, others = token(cluster, "ann", subscribe=["t"]), len(relay.links)
        cluster.add("gateway", "g2")
        assert until(lambda: cluster.sql("TABLE t", via="g2", token=ann)[0] == 200, 30)
        if not CONTROL:
            relay.cut(keep=others)
        cluster.run("UPDATE t SET n = 1")
        cluster.run("REVOKE SELECT ON t FROM ann")
        replies = {}
        def ask(who):
            return replies.update({who: cluster.ask("POST", "/v1/sql", "SELECT n FROM t", via="g2", token=who, timeout=10)})
        for thread in [spawn(lambda who=who: ask(who)) for who in ("root", ann)]:
            thread.join()
        rows, status = replies["root"][1].get("rows"), replies[ann][0]
        return rows == [[0]] or status == 200, f"n is 1 and the query gave {rows}; the revoked reader got {status}"


@bug
def upgraded_view_differs_from_its_query():
    """F19. After an upgrade, a view computes even new rows with the old functions. It needs FRESHET_PREVIOUS."""
    new, query = options.bin, "SELECT to_char(n, 'FM999.') FROM t"
    options.bin = new if CONTROL else os.environ["FRESHET_PREVIOUS"]
    try:
        with Cluster(workers=1) as cluster:
            cluster.run(f"CREATE TABLE t (n INT PRIMARY KEY); CREATE MATERIALIZED VIEW price_tags AS {query}")
            for name in cluster.nodes:
                cluster.kill(name)
            options.bin = new
            done = subprocess.run([new, "upgrade", "--store", cluster.store], env=cluster.environment, capture_output=True, text=True, check=True)
            cluster.restart()
            assert cluster.settles(30)
            cluster.run("INSERT INTO t VALUES (100)")
            agree = until(lambda: cluster.sql("TABLE price_tags")[1].get("rows") == cluster.run(query), 10)
            return not agree, f"the view has {cluster.run('TABLE price_tags')}, its query {cluster.run(query)}; the upgrade said {done.stdout!r}"
    finally:
        options.bin = new


if __name__ == "__main__":
    main()
