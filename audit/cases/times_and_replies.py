"""A transaction's time, its view of the past, and the cursors in replies. CONTROL=1 leaves each trigger out."""

import itertools
import time
from contextlib import suppress

import psycopg
from admitted_rig import fetch
from rig import CONTROL, Cluster, bug, main, spawn, until


def connect(cluster, via="g1"):
    return psycopg.connect(cluster.dsn(via), autocommit=True)


@bug
def explicit_now_in_key_replaces_rows():
    """A loader writes `now()` into a key twice a second, and commits at the end. Each insert replaces the one before in silence."""
    with Cluster(workers=1) as c, connect(c) as link:
        link.execute("CREATE TABLE t (sensor INT, at TIMESTAMPTZ DEFAULT now(), n INT, PRIMARY KEY (sensor, at))")
        confirmed = 0
        with suppress(psycopg.errors.UniqueViolation), link.transaction():
            for n in range(6):
                link.execute(f"INSERT INTO t VALUES (1, {'DEFAULT' if CONTROL else 'now()'}, {n})")
                time.sleep(0.6)
            confirmed = 6
        [kept] = link.execute("SELECT count(*) FROM t").fetchone()
        return kept != confirmed, f"the table has {kept} of {confirmed} confirmed rows"


@bug
def new_view_reads_history_without_own_write():
    """A transaction changes a fee and makes a materialized view over its history. That has the old fee, and no error."""
    with Cluster(workers=1) as c, connect(c) as link:
        c.run("""CREATE TABLE fees (id INT PRIMARY KEY, fee INT) WITH (history = '1 day'); CREATE TABLE bills (fee INT);
            CREATE TABLE calls (id INT PRIMARY KEY, due TIMESTAMPTZ)""")
        c.run("INSERT INTO fees VALUES (1, 10); INSERT INTO calls VALUES (1, now() + INTERVAL '1 hour')")
        try:
            with link.transaction():
                link.execute("UPDATE fees SET fee = 20")
                link.execute(f"""CREATE {"" if CONTROL else "MATERIALIZED"} VIEW v AS
                    SELECT fee FROM calls c JOIN fees FOR SYSTEM_TIME AS OF c.due f ON f.id = c.id""")
                link.execute("INSERT INTO bills SELECT fee FROM v")
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return False, "it was refused"
        bills, view = c.run("TABLE bills"), c.run("TABLE v")
        return bills != view, f"the transaction copied {bills} from a view that has {view}"


@bug
def past_is_empty_after_truncate():
    """A table is put back to an earlier time with TRUNCATE in place of DELETE. Its past reads as empty, and all rows are lost."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (history = '1 day')")
        c.run("INSERT INTO t VALUES (1, 1), (2, 2)")
        [[then]] = c.run("SELECT now()")
        c.run("UPDATE t SET n = 0")
        status, _ = c.sql(f"{'DELETE FROM' if CONTROL else 'TRUNCATE'} t; INSERT INTO t SELECT * FROM t FOR SYSTEM_TIME AS OF '{then}'")
        rows = sorted(c.run("TABLE t"))
        return status == 200 and rows != [[1, 1], [2, 2]], f"the status is {status}, and the table has {rows}"


@bug
def view_deletes_what_now_has_not_copied():
    """Each request copies the due jobs by `now()`, and deletes those that a view of the due jobs has. Nobody else writes."""
    with Cluster(workers=1) as c:
        c.run("""CREATE TABLE jobs (id INT PRIMARY KEY, due TIMESTAMPTZ); CREATE TABLE done (id INT PRIMARY KEY);
            CREATE MATERIALIZED VIEW ripe AS SELECT * FROM jobs WHERE due <= now()""")
        c.run("INSERT INTO jobs SELECT id, now() + id * INTERVAL '10 ms' FROM generate_series(1, 500) AS s(id)")
        which = "due <= now()" if CONTROL else "id IN (SELECT id FROM ripe)"
        move = f"INSERT INTO done SELECT id FROM jobs WHERE due <= now(); DELETE FROM jobs WHERE {which}; SELECT count(*) FROM jobs"
        if "REPEATABLE READ" in c.sql(move)[1].get("error", {}).get("hint", ""):
            move = f"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; {move}"
        assert until(lambda: c.run(move) == [[0]], 60)
        [[done]] = c.run("SELECT count(*) FROM done")
        return done < 500, f"{500 - done} of 500 jobs were deleted without a copy"


@bug
def statement_timestamp_reply_gets_delta():
    """A request's last query goes by `statement_timestamp()`. Its epoch is not disowned, so one who follows on keeps wrong rows."""
    query = f"SELECT port FROM jobs WHERE due <= {'now()' if CONTROL else 'statement_timestamp()'}"
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE jobs (id INT PRIMARY KEY, port INT, due TIMESTAMPTZ) WITH (history = '1 day')")
        c.run("INSERT INTO jobs SELECT id, 1, now() + id * INTERVAL '1 ms' FROM generate_series(1, 2000) AS s(id)")
        time.sleep(0.6)
        first = c.sql(f"SELECT 1; {query}")[1]
        time.sleep(2.5)
        [message, *_] = fetch(c, after=first["epoch"], **{"query.q": query})[1]
        change = message["views"]["q"]
        held = len(change["rows"]) if message["type"] == "snapshot" else len(first["rows"]) + len(change["put"])
        return held != 2000, f"after a {message['type']} she has {held} rows of 2000"


@bug
def now_goes_back_on_another_gateway():
    """After a transaction on one gateway, a lone query on another has an earlier `now()`, although it passes the epoch on."""
    with Cluster(workers=1, gateways=2) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY)")
        steps, now = [], "SELECT extract(epoch FROM now())::float8"
        for _ in range(10):
            [[first]], [[second]] = c.run(f"SELECT 1; {now}"), c.run(now, via="g1" if CONTROL else "g2")
            steps.append(second - first)
            time.sleep(0.13)
        return min(steps) < 0, f"now() went back {sum(step < 0 for step in steps)} times of 10, and its least step was {min(steps):.3f} s"


@bug
def past_changes_after_it_was_read():
    """A transaction reads its `now()`, and then the table as of that time. A moment later the same time has other rows."""
    with Cluster(workers=1) as c, connect(c) as link:
        c.run("CREATE TABLE t (id INT PRIMARY KEY) WITH (history = '1 day')")
        writer = spawn(lambda: [c.send("t", [{"id": n}]) for n in range(100)])
        seen = {}

        def count(then):
            return link.execute(f"SELECT count(*) FROM t FOR SYSTEM_TIME AS OF '{then}'").fetchone()
        while writer.is_alive() and len(seen) < 50:
            link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ" if CONTROL else "BEGIN")
            [then] = link.execute("SELECT now()").fetchone()
            seen[then] = count(then)
            link.execute("COMMIT")
        writer.join()
        changed = sum(count(then) != rows for then, rows in seen.items())
        return changed > 0, f"{changed} of {len(seen)} times have other rows now"


@bug
def default_statement_timestamp_upserts_share_a_key():
    """A key has `DEFAULT statement_timestamp()`. With ON CONFLICT, a transaction's inserts are not stamped again, and one is left."""
    clause = "" if CONTROL else "ON CONFLICT (sensor, at) DO UPDATE SET n = excluded.n"
    with Cluster(workers=1) as c, connect(c) as link:
        link.execute("CREATE TABLE t (sensor INT, at TIMESTAMPTZ DEFAULT statement_timestamp(), n INT, PRIMARY KEY (sensor, at))")
        with link.transaction():
            confirmed = sum(link.execute(f"INSERT INTO t (sensor, n) VALUES (1, {n}) {clause}").rowcount for n in range(20))
        [kept] = link.execute("SELECT count(*) FROM t").fetchone()
        return kept != confirmed, f"the table has {kept} of {confirmed} confirmed rows"


@bug
def two_gateways_give_out_one_microsecond():
    """Loaders on two gateways insert rows whose key is the time. Some get the same one, and replace each other in silence."""
    with Cluster(workers=1, gateways=2) as c:
        c.run("CREATE TABLE t (at TIMESTAMPTZ DEFAULT statement_timestamp() PRIMARY KEY, n INT) WITH (on_conflict = 'replace')")
        confirmed = []

        def load(via):
            with connect(c, via) as link:
                for _ in range(50):
                    with suppress(psycopg.errors.UniqueViolation, psycopg.errors.SerializationFailure):
                        link.execute("INSERT INTO t VALUES (DEFAULT, 1);" * 100)
                        confirmed.append(100)

        for loader in [spawn(lambda via=via: load(via)) for via in ["g1", "g1" if CONTROL else "g2"] * 2]:
            loader.join()
        [[kept]] = c.run("SELECT count(*) FROM t")
        assert sum(confirmed) >= 1000, "nearly all inserts were refused"
        return kept != sum(confirmed), f"the table has {kept} of {sum(confirmed)} confirmed rows"


@bug
def unused_with_query_decides_the_schema():
    """SUBSCRIBE narrows the path to the schema of the first name in its text. Another name then means a namesake in that schema."""
    query = f"WITH {'' if CONTROL else 'a AS (TABLE ports), '}b AS (TABLE ships) TABLE b"
    with Cluster(workers=1) as c, connect(c) as link:
        link.execute("CREATE SCHEMA dev; CREATE TABLE ports (id INT PRIMARY KEY)")
        for schema in ("dev", "public"):
            link.execute(f"CREATE TABLE {schema}.ships (name TEXT PRIMARY KEY); INSERT INTO {schema}.ships VALUES ('{schema}')")
        link.execute("SET search_path = dev, public")
        return differs_from_select(link, query)


def differs_from_select(link, query):
    [right] = link.execute(query).fetchone()
    stream = link.cursor().stream(f"SUBSCRIBE ({query})")
    sent = next(row[-1] for row in itertools.islice(stream, 3) if row[1] == "insert")
    stream.close()
    return sent != right, f"SELECT gives {right!r}, and SUBSCRIBE {sent!r}"


@bug
def subscribe_has_another_current_schema():
    """In a live query, `current_schema()` is `public` whatever the `search_path`, so it has other rows than its SELECT."""
    query = "SELECT id FROM settings WHERE tenant = " + ("'acme'" if CONTROL else "current_schema()")
    with Cluster(workers=1) as c, connect(c) as link:
        link.execute("CREATE SCHEMA acme; CREATE TABLE settings (id INT PRIMARY KEY, tenant TEXT)")
        link.execute("SET search_path = acme, public; INSERT INTO settings VALUES (1, 'acme'), (2, 'public')")
        with suppress(psycopg.errors.FeatureNotSupported):
            return differs_from_select(link, query)
        return False, "it was refused"


@bug
def disowned_epoch_makes_pollers_spin():
    """A snapshot names the disowned epoch again. So each poll gets another one at once, until some later epoch is sealed."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY) WITH (on_conflict = 'replace')")
        query = "TABLE t" if CONTROL else "SELECT id, statement_timestamp() FROM t"
        epoch, snapshots = c.sql(f"INSERT INTO t VALUES (1); {query}")[1]["epoch"], 0
        while snapshots < 1000 and (messages := fetch(c, after=epoch, **{"query.q": "TABLE t"})[1]) and messages[0]["type"] == "snapshot":
            epoch, snapshots = messages[-1]["epoch"], snapshots + 1
        return snapshots > 1, f"a poller got {snapshots} snapshots in a row of a table that did not change"


if __name__ == "__main__":
    main()
