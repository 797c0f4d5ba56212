"""A transaction's one now(), where it reaches a key or a copy by a detour. CONTROL=1 leaves each trigger out."""

import time
from contextlib import suppress

import psycopg
from rig import CONTROL, Cluster, bug, main

NOW = "statement_timestamp()" if CONTROL else "now()"


def loses_rows(setup, write):
    """Writes three rows to `t` in one transaction. PostgreSQL refuses the second with 23505."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn("g1"), autocommit=True) as link:
        link.execute(setup)
        confirmed = 0
        with suppress(psycopg.errors.UniqueViolation):
            with link.transaction():
                for n in range(3):
                    write(link, n)
                    time.sleep(1.3)
            confirmed = 3
        [kept] = link.execute("SELECT count(*) FROM t").fetchone()
        return kept != confirmed, f"the table has {kept} of {confirmed} confirmed rows"


def loses_history(zone, kind):
    def write(link, n):
        link.execute(f"UPDATE accounts SET n = {n}, at = {NOW}")
        link.execute("INSERT INTO t SELECT * FROM accounts")

    return loses_rows(f"""SET timezone = '{zone}'; CREATE TABLE t (id INT, at {kind}, n INT, PRIMARY KEY (id, at));
        CREATE TABLE accounts (id INT PRIMARY KEY, at {kind}, n INT); INSERT INTO accounts (id) VALUES (1)""", write)


@bug
def stored_local_now_replaces_history():
    """A row is stamped with `now()` and copied to its history three times. In a `timestamp` outside UTC, one version is left."""
    return loses_history("Europe/Oslo", "TIMESTAMP")


@bug
def stored_rounded_now_replaces_history():
    """A row is stamped with `now()` and copied to its history three times. In a `timestamptz(3)`, one version is left."""
    return loses_history("UTC", "TIMESTAMPTZ(3)")


@bug
def fetched_milliseconds_replace_rows():
    """A client sends `now()` back in milliseconds, as JavaScript's `Date` has it. Each insert replaces the one before in silence."""
    def write(link, n):
        [now] = link.execute(f"SELECT {NOW}").fetchone()
        link.execute("INSERT INTO t VALUES (%s, %s)", [now.isoformat(timespec="milliseconds"), n])

    return loses_rows("CREATE TABLE t (at TIMESTAMPTZ PRIMARY KEY, n INT)", write)


@bug
def second_of_day_replaces_rows():
    """A client makes a short key from `now()`, which does not look like a time. Each insert replaces the one before in silence."""
    def write(link, n):
        [now] = link.execute(f"SELECT {NOW}").fetchone()
        link.execute("INSERT INTO t VALUES (%s, %s)", [now.hour * 3600 + now.minute * 60 + now.second, n])

    return loses_rows("CREATE TABLE t (second INT PRIMARY KEY, n INT)", write)


@bug
def fetched_now_in_copy_replaces_rows():
    """A loader stamps each COPY with the very `now()` that it has fetched. Each replaces the one before in silence."""
    def write(link, n):
        [now] = link.execute(f"SELECT {NOW}").fetchone()
        with link.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write_row([now, n])

    return loses_rows("CREATE TABLE t (at TIMESTAMPTZ PRIMARY KEY, n INT)", write)


@bug
def now_deletes_what_view_has_not_copied():
    """A transaction copies a view of the offers that still hold, and deletes them by its own, earlier `now()`. Some go uncopied."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn("g1"), autocommit=True) as link:
        c.run("""CREATE TABLE offers (id INT PRIMARY KEY, ends TIMESTAMPTZ); CREATE TABLE moved (id INT PRIMARY KEY);
            CREATE MATERIALIZED VIEW valid AS SELECT * FROM offers WHERE ends > now()""")
        c.run("INSERT INTO offers SELECT id, now() + id * INTERVAL '20 ms' FROM generate_series(1, 500) AS s(id)")
        with suppress(psycopg.errors.ObjectNotInPrerequisiteState, psycopg.errors.SerializationFailure), link.transaction():
            link.execute("SELECT count(*) FROM offers")
            time.sleep(2)
            link.execute(f"INSERT INTO moved SELECT id FROM {'offers WHERE ends > now()' if CONTROL else 'valid'}")
            link.execute("DELETE FROM offers WHERE ends > now()")
        [kept] = link.execute("SELECT count(*) FROM (SELECT id FROM offers UNION SELECT id FROM moved) AS ids").fetchone()
        return kept < 500, f"{500 - kept} of 500 offers were deleted without a copy"


if __name__ == "__main__":
    main()
