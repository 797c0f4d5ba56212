"""Writes that go by a transaction's `now()`. CONTROL=1 leaves each trigger out."""

import time
from contextlib import suppress

import psycopg
from rig import CONTROL, PATIENCE, Cluster, bug, main, until

UNIQUE_READINGS = "CREATE TABLE t (sensor INT, at TIMESTAMPTZ DEFAULT now(), n INT, PRIMARY KEY (sensor, at))"
READINGS = f"{UNIQUE_READINGS} WITH (on_conflict = 'replace')"
COPY = "INSERT INTO done SELECT id FROM jobs WHERE due <= now() AND NOT sent"
RIPE = "due <= now()" if CONTROL else "id IN (SELECT id FROM ripe)"


def move_due_jobs(statements):
    """Repeats a request that moves the due jobs, and follows the hint of a refusal. Nobody else writes."""
    with Cluster(workers=1) as c:
        c.run("""CREATE TABLE jobs (id INT PRIMARY KEY, due TIMESTAMPTZ, made TIMESTAMPTZ, sent BOOLEAN);
            CREATE TABLE done (id INT PRIMARY KEY); CREATE TABLE runs (n BIGINT);
            CREATE MATERIALIZED VIEW ripe AS SELECT * FROM jobs WHERE due <= now()""")
        c.run("INSERT INTO jobs SELECT id, now() + id * INTERVAL '10 ms', now(), false FROM generate_series(1, 300) AS s(id)")
        move = f"{statements}; SELECT count(*) FROM jobs WHERE NOT sent"
        if "REPEATABLE READ" in c.sql(move)[1].get("error", {}).get("hint", ""):
            move = f"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; {move}"
        assert until(lambda: c.run(move) == [[0]], 60)
        [[done]] = c.run("SELECT count(*) FROM done")
        return done < 300, f"{300 - done} of 300 jobs have no copy"


@bug
def view_marks_what_now_has_not_copied():
    """Jobs are copied by `now()`, and an UPDATE marks those that a view of the due jobs has. Only a DELETE is refused."""
    return move_due_jobs(f"{COPY}; UPDATE jobs SET sent = true WHERE {RIPE}")


@bug
def other_condition_on_now_deletes_uncopied():
    """A DELETE by the view is no longer refused if it has any other condition on `now()`."""
    return move_due_jobs(f"{COPY}; DELETE FROM jobs WHERE {RIPE} AND made > now() - INTERVAL '1 day'")


@bug
def second_copy_hides_the_first():
    """A count from the view is logged after the copy. Only the last copy's time is kept, so the DELETE is not refused."""
    return move_due_jobs(f"{COPY}; INSERT INTO runs SELECT count(*) FROM ripe; DELETE FROM jobs WHERE {RIPE}")


def load(rows):
    """Inserts these rows three times in one transaction, 0.6 s apart. A refusal loses nothing."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn(), autocommit=True) as link:
        link.execute(READINGS)
        confirmed = 0
        with suppress(psycopg.errors.UniqueViolation), link.transaction():
            for _ in range(3):
                link.execute(f"INSERT INTO t {rows.replace('now()', 'statement_timestamp()') if CONTROL else rows}")
                time.sleep(0.6)
            confirmed = 3
        [kept] = link.execute("SELECT count(*) FROM t").fetchone()
        return kept != confirmed, f"the table has {kept} of {confirmed} confirmed rows"


@bug
def milliseconds_in_key_replace_rows():
    """A key has `now()` cut to milliseconds. That counts as a day, so a transaction's inserts replace each other in silence."""
    return load("VALUES (1, date_trunc('milliseconds', now()), 0)")


@bug
def series_from_now_replaces_rows():
    """The time reaches the key through `generate_series`, so a transaction's inserts replace each other in silence."""
    return load("SELECT 1, at, 0 FROM generate_series(now(), now(), INTERVAL '1 hour') AS s(at)")


@bug
def fetched_now_in_key_replaces_rows():
    """A client asks for `now()` and passes it back as the key. Its transaction's inserts replace each other in silence."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn(), autocommit=True) as link:
        link.execute(UNIQUE_READINGS)
        confirmed = 0
        with suppress(psycopg.errors.UniqueViolation), link.transaction():
            for _ in range(3):
                at = link.execute("SELECT statement_timestamp()" if CONTROL else "SELECT now()").fetchone()
                link.execute("INSERT INTO t VALUES (1, %s, 0)", at)
                time.sleep(0.6)
            confirmed = 3
        [kept] = link.execute("SELECT count(*) FROM t").fetchone()
        return kept != confirmed, f"the table has {kept} of {confirmed} confirmed rows"


@bug
def undone_copy_forbids_delete():
    """A copy by `now()` is rolled back to a savepoint. A DELETE by a view over `now()` is still refused because of it."""
    with Cluster(workers=1) as c:
        c.run("""CREATE TABLE jobs (id INT PRIMARY KEY, due TIMESTAMPTZ, sent BOOLEAN); CREATE TABLE done (id INT);
            CREATE MATERIALIZED VIEW ripe AS SELECT * FROM jobs WHERE due <= now()""")
        undone = "SELECT 1" if CONTROL else COPY
        status, reply = c.sql(f"BEGIN; SAVEPOINT s; {undone}; ROLLBACK TO s; DELETE FROM jobs WHERE id IN (SELECT id FROM ripe); COMMIT")
        return status != 200, f"the status is {status}: {reply}"


@bug
def stamped_insert_waits_for_workers():
    """An INSERT that replaces a whole row needs no worker. With the time in its key it gets no answer while the worker is down.
    Only one whose keys all have the very microsecond may wait for the worker."""
    with Cluster(workers=1) as c:
        c.run(f"{READINGS}; CREATE TABLE rounded (at TIMESTAMPTZ(3) DEFAULT now() PRIMARY KEY) WITH (on_conflict = 'replace')")
        c.kill("w1")
        timed = ["t VALUES (1, date_trunc('second', now()), 1)", "t VALUES (2, DEFAULT, 2), (3, '2020-01-01', 3)", "rounded VALUES (DEFAULT)"]
        for rows in ["t VALUES (1, '2020-01-01', 1), (2, '2020-01-01', 2), (3, '2020-01-01', 3)"] if CONTROL else timed:
            status, reply = c.sql(f"INSERT INTO {rows}", timeout=20)
            if status != 200:
                return True, f"the status of {rows} is {status}: {reply}"
        c.start("w1")
        assert c.settles(PATIENCE), "the worker did not come back"
        c.run("INSERT INTO t VALUES (4, DEFAULT, 4)", timeout=PATIENCE)
        kept = c.run("SELECT n FROM t ORDER BY n", timeout=PATIENCE)
        return kept != [[1], [2], [3], [4]], f"the table has {kept}"


@bug
def stamped_row_forbids_replacing_another():
    """One INSERT corrects an old reading and adds one at `now()`. It is refused for leaving out a column that it gives."""
    with Cluster(workers=1) as c:
        c.run(f"{READINGS}; INSERT INTO t VALUES (1, '2020-01-01', 1)")
        at = "'2021-01-01'" if CONTROL else "now()"
        status, reply = c.sql(f"INSERT INTO t VALUES (1, '2020-01-01', 2), (1, {at}, 3)")
        return status != 200, f"the status is {status}: {reply}"


@bug
def month_in_key_is_refused():
    """A request writes this month's row twice. The key is rounded to a span, but by `to_char`, and so it fails with 23505."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE totals (month TEXT PRIMARY KEY, n INT) WITH (on_conflict = 'replace')")
        month = f"to_char({'current_date' if CONTROL else 'now()'}, 'YYYY-MM')"
        status, reply = c.sql(f"INSERT INTO totals VALUES ({month}, 1); INSERT INTO totals VALUES ({month}, 2)")
        return status != 200, f"the status is {status}: {reply}"


if __name__ == "__main__":
    main()
