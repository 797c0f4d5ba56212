"""The epoch and the time that a snapshot or a query reads. CONTROL=1 leaves each trigger out."""

import time
from contextlib import suppress
from itertools import islice

import psycopg
from rig import CONTROL, Cluster, bug, main, spawn


def read_again(link, query):
    """The rows, or None for 40001."""
    try:
        return link.execute(query).fetchall()
    except psycopg.errors.SerializationFailure:
        return None


@bug
def window_closes_within_repeatable_read():
    """A snapshot is taken just after a write has moved the watermark, and a worker restarts. The transaction's next read of a
    view with EMIT ON WINDOW CLOSE has a row that its first read lacked, in place of the same rows or 40001."""
    with Cluster() as c, psycopg.connect(c.dsn(), autocommit=True) as link:
        c.run("""CREATE TABLE t (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 second');
            CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) FROM TUMBLE(t, at, INTERVAL '1 minute')
            GROUP BY 1 EMIT ON WINDOW CLOSE""")
        link.execute("INSERT INTO t VALUES ('2025-01-01 08:00'), ('2025-01-01 08:05')")
        time.sleep(2 if CONTROL else 0)
        link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        first = link.execute("SELECT count(*) FROM v").fetchall()
        time.sleep(3)
        c.restart("w1")
        time.sleep(3)
        assert c.settles(30)
        second = read_again(link, "SELECT count(*) FROM v")
        return second not in (first, None), f"the transaction counted {first}, and then {second}"


@bug
def snapshot_has_an_earlier_now():
    """A REPEATABLE READ transaction begins with a write, or a query that reads no table. Its snapshot is the newest epoch, but its
    `now()` is that of an older one. So a view over `now()` differs from its own query."""
    recent = "SELECT count(*) FROM t WHERE at <= now()"
    with Cluster() as c, psycopg.connect(c.dsn(), autocommit=True) as link:
        c.run(f"""CREATE TABLE pings (n INT); CREATE TABLE t (at TIMESTAMPTZ PRIMARY KEY); CREATE MATERIALIZED VIEW due AS {recent};
            INSERT INTO t SELECT now() + n * INTERVAL '2 milliseconds' FROM generate_series(1, 5000) n""")
        end, differ = time.time() + 8, []

        def produce():
            while time.time() < end:
                c.send("pings", [{"n": 1}])

        spawn(produce)
        while time.time() < end:
            link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            link.execute("TABLE due" if CONTROL else "INSERT INTO pings VALUES (1)")
            differ += link.execute(f"SELECT (TABLE due) <> ({recent})").fetchone()
            link.execute("ROLLBACK")
        return any(differ), f"in {sum(differ)} of {len(differ)} transactions, one statement found the view and its query to differ"


@bug
def resting_cluster_sends_no_wanted_snapshot():
    """A subscriber goes on with `after` and `snapshot=true`, as both clients do with a renewed token. While the cluster rests, she
    gets no message at all, since her snapshot must be of an epoch later than `after`. The next is sealed after ten minutes."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); CREATE MATERIALIZED VIEW v AS TABLE t")
        time.sleep(1 if CONTROL else 66)
        held = next(c.subscribe({"views": "v"}))["epoch"]
        try:
            kinds = [message["type"] for message in islice(c.subscribe({"views": "v", "after": held, "snapshot": "true"}, timeout=15), 5)]
        except TimeoutError:
            kinds = []
        return "snapshot" not in kinds, f"she got {kinds or 'nothing in 15 s'}, and the cluster is {c.status()['state']}"


@bug
def added_column_fails_running_query():
    """A column is added to an append-only table, and a row is written, between a query's binding and its reading. The query is not
    bound again, and fails with `internal_error`, saying that a slice is damaged."""
    query = f"SELECT count(*) FROM t WHERE n IN ({', '.join(map(str, range(2000)))})"
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT); CREATE TABLE other (n INT)")
        end, replies = time.time() + 6, []

        def read():
            while time.time() < end:
                replies.append(c.sql(query))

        readers = [spawn(read) for _ in range(3)]
        for n in range(40):
            c.run(f"ALTER TABLE {'other' if CONTROL else 't'} ADD COLUMN c{n} INT; INSERT INTO t (n) VALUES (1)")
            time.sleep(0.1)
        for reader in readers:
            reader.join()
        failed = [reply.get("error", {}).get("message") for status, reply in replies if status != 200]
        return bool(failed), f"{len(failed)} of {len(replies)} queries failed: {set(failed)}"


@bug
def second_archiver_loses_rows():
    """A transaction copies a table to an archive. Another does the same and truncates the table, and a row arrives. The first then
    truncates it too, and commits without 40001. The row is in neither table."""
    copy = "INSERT INTO archive SELECT * FROM t"
    with Cluster(workers=1) as c, psycopg.connect(c.dsn()) as link:
        c.run("CREATE TABLE t (n INT); CREATE TABLE archive (n INT); INSERT INTO t VALUES (1)")
        link.execute(copy)
        if not CONTROL:
            c.run(f"{copy}; TRUNCATE t")
        c.run("INSERT INTO t VALUES (2)")
        with suppress(psycopg.errors.SerializationFailure):
            link.execute("TRUNCATE t")
            link.commit()
        rows = c.run("TABLE t UNION ALL TABLE archive ORDER BY 1")
        return rows != [[1], [2]], f"the rows 1 and 2 were acknowledged, and the two tables have {rows}"


@bug
def archiving_requests_lose_rows():
    """The same for two clients that each send the copy and the TRUNCATE as one request, as the manual advises, beside a producer."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT); CREATE TABLE archive (n INT)")
        end, sent = time.time() + 15, 0

        def archive():
            while time.time() < end:
                c.sql("INSERT INTO archive SELECT * FROM t; TRUNCATE t")

        archivers = [spawn(archive) for _ in range(1 if CONTROL else 2)]
        while time.time() < end:
            sent += c.send("t", [{"n": sent}] * 500, f"producer=p&seq={sent + 1}")[0] == 200
        for archiver in archivers:
            archiver.join()
        counts = [count for [count] in c.run("SELECT count(*) FROM (TABLE t UNION ALL TABLE archive) x GROUP BY n")]
        lost, doubled = sent - len(counts), sum(count > 500 for count in counts)
        return lost + doubled > 0, f"of {sent} acknowledged batches, {lost} are lost and {doubled} are there twice"


@bug
def resumer_is_told_too_small_a_lag():
    """A subscriber resumes on a new gateway, from an epoch that the leader no longer lists, while a worker is paused. Her `progress`
    has the lag of the oldest epoch that the gateway knows, however much older her rows are."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
        held, since = next(c.subscribe({"views": "v"}))["epoch"], time.time()
        while time.time() < since + 90 or c.acknowledged < held + 3000:
            c.run("INSERT INTO t VALUES (1)")
        if not CONTROL:
            c.restart("g1")
        assert c.settles(30)
        c.pause("w1")
        message = next(c.subscribe({"views": "v", "after": held}))
        age, lag = time.time() - since, message["lag_ms"] / 1000
        return message["epoch"] == held and lag < age - 5, f"her rows are {age:.0f} s old, and a {message['type']} says {lag:.0f} s"


def write_back_after(change):
    """A REPEATABLE READ transaction reads a balance of 100, and after this change of another client's writes 101. Gives the rows."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn(), autocommit=True) as link:
        for table, balance in ("t", 100), ("next", 500):
            c.run(f"CREATE TABLE {table} (id INT PRIMARY KEY, balance INT); INSERT INTO {table} VALUES (1, {balance})")
        link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        [balance] = link.execute("SELECT balance FROM t WHERE id = 1").fetchone()
        c.run(change)
        with suppress(psycopg.errors.SerializationFailure):
            link.execute("INSERT INTO t VALUES (1, %s)", [balance + 1])
            link.execute("COMMIT")
        return c.run("TABLE t")


@bug
def snapshot_write_undoes_truncate():
    """A REPEATABLE READ transaction writes back a row that others have truncated since its snapshot, and commits without 40001."""
    rows = write_back_after("DELETE FROM t" if CONTROL else "TRUNCATE t")
    return rows != [], f"the emptied table has {rows}"


@bug
def snapshot_write_overwrites_swapped_table():
    """The same after another table has taken the name. That table's row, which the transaction has never seen, is lost."""
    rows = write_back_after("UPDATE t SET balance = 500" if CONTROL else "ALTER TABLE t RENAME TO old; ALTER TABLE next RENAME TO t")
    return rows != [[1, 500]], f"the balance was 500, and the table now has {rows}"


@bug
def renewed_column_changes_snapshot():
    """Others drop a column and add it again. A REPEATABLE READ transaction that has read its value then reads NULL, without 40001."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn(), autocommit=True) as link:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 7, 7)")
        link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        first, column = link.execute("SELECT a FROM t").fetchall(), "b" if CONTROL else "a"
        c.run(f"ALTER TABLE t DROP COLUMN {column}; ALTER TABLE t ADD COLUMN {column} INT")
        second = read_again(link, "SELECT a FROM t")
        return second not in (first, None), f"the transaction read {first}, and then {second}"


@bug
def resume_blames_a_running_view():
    """A forked view that reads another is stopped at `max_lag`. Its RESUME is refused for a while, because the view that it reads
    is said to be stopped. That one runs, and only the fork's copy of it was stopped."""
    fuse = "(SELECT max(length(translate(repeat('a', size), repeat('b', size), ''))) FROM fuse) f"
    counts = "SELECT k, count(*) FROM t GROUP BY k"
    with Cluster(workers=1) as c:
        c.run(f"CREATE TABLE t (k INT); CREATE TABLE fuse (id INT PRIMARY KEY, size INT) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW b AS {counts}")
        c.run(f"CREATE MATERIALIZED VIEW s AS SELECT * FROM {f'({counts})' if CONTROL else ''} b, {fuse}")
        c.run("INSERT INTO fuse VALUES (0, 900000)")
        assert c.stop_spinners("s")
        c.run("INSERT INTO fuse VALUES (0, 1)")
        status, reply = c.sql("ALTER MATERIALIZED VIEW s RESUME")
        return status == 400, f"RESUME got {status} {reply.get('error', {}).get('message', '')}"


if __name__ == "__main__":
    main()
