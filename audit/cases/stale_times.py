"""What the guards on a transaction's one now() miss, or refuse without need. CONTROL=1 leaves each trigger out."""

from contextlib import suppress

import psycopg
from rig import CONTROL, Cluster, bug, main, until
from stored_times import NOW, loses_rows

TABLE = "CREATE TABLE t (at TIMESTAMPTZ PRIMARY KEY, n INT)"


def move_offers(*copies):
    """Copies the offers that still hold, and deletes them by `now()`. A refusal loses nothing."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn(), autocommit=True) as link:
        c.run("""CREATE TABLE offers (id INT PRIMARY KEY, ends TIMESTAMPTZ); CREATE TABLE moved (id INT PRIMARY KEY, note TEXT);
            CREATE TABLE runs (n BIGINT); CREATE MATERIALIZED VIEW valid AS SELECT * FROM offers WHERE ends > now()""")
        c.run("INSERT INTO offers SELECT id, now() + id * INTERVAL '40 ms' FROM generate_series(1, 500) AS s(id)")
        with suppress(psycopg.errors.ObjectNotInPrerequisiteState, psycopg.errors.SerializationFailure), link.transaction():
            [first] = link.execute("SELECT count(*) FROM valid").fetchone()
            assert until(lambda: c.run("SELECT count(*) FROM valid")[0][0] < first - 25, 60)
            for copy in copies:
                link.execute(copy)
            link.execute("DELETE FROM offers WHERE ends > now()")
        [kept] = link.execute("SELECT count(*) FROM (SELECT id FROM offers UNION SELECT id FROM moved) AS ids").fetchone()
        return kept < 500, f"{500 - kept} of 500 offers were deleted without a copy"


SOON = "id < 100" if CONTROL else "ends < now() + INTERVAL '1 hour'"


@bug
def case_on_now_hides_copy_by_view():
    """A copy through a view over `now()` has a CASE on `now()`. It counts as one by `now()` alone, so the DELETE is let through."""
    return move_offers(f"INSERT INTO moved SELECT id, CASE WHEN {SOON} THEN 'urgent' END FROM valid")


@bug
def count_by_now_hides_copy_by_view():
    """A count by `now()` is logged after a copy through a view, and makes the transaction forget that copy."""
    return move_offers("INSERT INTO moved SELECT id, '' FROM valid", f"INSERT INTO runs SELECT count(*) FILTER (WHERE {SOON}) FROM offers")


@bug
def condition_on_now_hides_copy_by_view():
    """As above, with a condition on `now()` that every row of the view meets."""
    return move_offers(f"INSERT INTO moved SELECT id, '' FROM valid WHERE {SOON}")


@bug
def unused_default_forbids_upsert_by_uuid():
    """A row with a UUID is saved and read three times. The third fails with 23505, though no statement uses `now()`."""
    with Cluster(workers=1) as c:
        c.run(f"CREATE TABLE t (id UUID PRIMARY KEY, made TIMESTAMPTZ {'' if CONTROL else 'DEFAULT now()'}) WITH (on_conflict = 'replace')")
        status, reply = c.sql("INSERT INTO t VALUES ('550e8400-e29b-41d4-a716-446655440000', '2020-01-01'); SELECT * FROM t;" * 3)
        return status != 200, f"the status is {status}: {reply}"


def move_jobs(copy, change):
    """Copies the due jobs, and changes them once more are due. A refusal loses nothing."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn(), autocommit=True) as link:
        c.run("""CREATE TABLE jobs (id INT PRIMARY KEY, due TIMESTAMPTZ, sent BOOLEAN); CREATE TABLE done (id INT PRIMARY KEY);
            CREATE TABLE runs (at TIMESTAMPTZ); CREATE MATERIALIZED VIEW ripe AS SELECT * FROM jobs WHERE due <= now()""")
        c.run("INSERT INTO jobs SELECT id, now() + id * INTERVAL '40 ms', false FROM generate_series(1, 500) AS s(id)")
        with suppress(psycopg.errors.ObjectNotInPrerequisiteState, psycopg.errors.SerializationFailure), link.transaction():
            link.execute(copy)
            [copied] = link.execute("SELECT count(*) FROM done").fetchone()
            assert until(lambda: c.run("SELECT count(*) FROM ripe")[0][0] > copied + 25, 60)
            link.execute(change)
        [kept] = link.execute("SELECT count(*) FROM (SELECT id FROM jobs WHERE NOT sent UNION SELECT id FROM done) AS ids").fetchone()
        return kept < 500, f"{500 - kept} of 500 jobs were deleted or marked without a copy"


@bug
def stored_cutoff_hides_copy_by_now():
    """A run stores its `now()` and copies the jobs that were due by then. A DELETE by a view of the due jobs is let through."""
    cutoff = "now()" if CONTROL else "(SELECT max(at) FROM runs)"
    return move_jobs(f"INSERT INTO runs VALUES (now()); INSERT INTO done SELECT id FROM jobs WHERE due <= {cutoff}",
                     "DELETE FROM jobs WHERE id IN (SELECT id FROM ripe)")


@bug
def upsert_marks_what_now_has_not_copied():
    """Jobs are copied by `now()`, and ON CONFLICT DO UPDATE marks those that a view has. The same UPDATE is refused."""
    upsert = "INSERT INTO jobs SELECT * FROM ripe ON CONFLICT (id) DO UPDATE SET sent = true"
    update = "UPDATE jobs SET sent = true WHERE id IN (SELECT id FROM ripe)"
    return move_jobs("INSERT INTO done SELECT id FROM jobs WHERE due <= now()", update if CONTROL else upsert)


@bug
def added_key_hides_stale_now():
    """A loader stamps a staging table, gives it a key and copies it, three times. Each copy replaces the one before in silence."""
    def write(link, n):
        link.execute(f"CREATE TABLE s{n} (at TIMESTAMPTZ, n INT); INSERT INTO s{n} VALUES (now(), {n})")
        link.execute("SELECT 1" if CONTROL else f"ALTER TABLE s{n} ADD PRIMARY KEY (n)")
        link.execute(f"INSERT INTO t SELECT * FROM s{n}")

    return loses_rows(TABLE, write)


@bug
def series_until_now_replaces_rows():
    """The key is the last second of a series that ends at `now()`. Each insert replaces the one before in silence."""
    series = f"generate_series(date_trunc('hour', now()), {NOW}, INTERVAL '1 second') AS s(at)"
    return loses_rows(TABLE, lambda link, n: link.execute(f"INSERT INTO t SELECT max(at), {n} FROM {series}"))


if __name__ == "__main__":
    main()
