"""The history of a stopped table, where something else has written a version. CONTROL=1 leaves each stop out."""

from migrations import await_checkpoint
from rig import CONTROL, WIDE_COLUMNS, Cluster, bug, cramped, main, until, wide_batch
from stopped_history import SCHEMA, load

EXPIRING = SCHEMA.replace(") WITH (", ", ends TIMESTAMPTZ) WITH (ttl_expiration_expression = $$ends$$, ")
END_EXPIRY = "ALTER TABLE fees SET (ttl_expiration_expression = NULL)"


def resume(c):
    c.run("ALTER TABLE fees RESUME", timeout=90)
    c.run("ALTER MATERIALIZED VIEW bill RESUME", timeout=90)


@bug
def renewed_row_expires_in_stopped_table():
    """A held batch has renewed a row. The stopped table expires it all the same, and its history keeps that gap."""
    with Cluster(workers=1, flags={} if CONTROL else {"worker": cramped()}) as c:
        c.run(EXPIRING)
        c.run("INSERT INTO fees (id, n, x, y, ends) VALUES (7, 100, 1, 1, now() + INTERVAL '25 seconds')")
        [[ends]] = c.run("SELECT ends::text FROM fees")
        await_checkpoint(c)
        load(c)
        assert until(lambda: c.run(f"SELECT now() > '{ends}'::timestamptz + INTERVAL '3 seconds'") == [[True]], 60)
        c.run("INSERT INTO trips VALUES (7, now())")
        resume(c)
        bill = c.run("TABLE bill")
        return bill != [[1]], f"the fee is {c.run('SELECT n, ends FROM fees WHERE id = 7')}, and a later trip is billed {bill}"


@bug
def history_set_on_stopped_table():
    """A table gets its history while it is stopped. That begins with a row which a held batch had long replaced."""
    with Cluster(workers=1, flags={} if CONTROL else {"worker": cramped()}) as c:
        c.run(f"CREATE TABLE fees ({WIDE_COLUMNS}) WITH (on_conflict = 'replace'); CREATE TABLE trips (id BIGINT, at TIMESTAMPTZ); INSERT INTO fees VALUES (-1, 50, 1, 1), (7, 100, 1, 1)")
        await_checkpoint(c)
        load(c)
        c.run("ALTER TABLE fees SET (history = '1 day')")
        c.run("INSERT INTO trips VALUES (-1, now()), (7, now()), (8, now())")
        c.run("ALTER TABLE fees RESUME", timeout=90)
        c.run("INSERT INTO trips VALUES (-1, now())")
        bill = c.run("SELECT t.id, n FROM trips t JOIN fees FOR SYSTEM_TIME AS OF t.at f ON f.id = t.id ORDER BY 1")
        return bill != [[-1, 50], [-1, 50], [7, 1], [8, 1]], f"the trips after the ALTER are billed {bill}"


@bug
def held_rows_expire_late():
    """One pool has stopped a table, whose rows come due between its batches and after them. The other has the right bill."""
    def outlive(*keys):
        rows = f"FROM (VALUES {', '.join(f'({key})' for key in keys)}) v (id)"
        c.run(f"INSERT INTO fees (id, n, ends) SELECT id, -id, now() + INTERVAL '3 seconds' {rows};"
              f"INSERT INTO trips SELECT id, now() + INTERVAL '2.9 seconds' {rows}")
        assert until(lambda: c.run("TABLE mortal") == [], 60)
        c.run(f"INSERT INTO trips SELECT id, now() {rows}")

    with Cluster(workers=1) as c:
        c.add("worker", "a1", "--pool", "a", *([] if CONTROL else cramped()))
        assert c.settles(60)
        query = "SELECT t.at, f.n FROM trips t JOIN fees FOR SYSTEM_TIME AS OF t.at f ON f.id = t.id"
        c.run(f"{EXPIRING}; CREATE MATERIALIZED VIEW here AS {query}; CREATE MATERIALIZED VIEW there WITH (pool = 'a') AS {query}")
        c.run("CREATE MATERIALIZED VIEW mortal AS SELECT id FROM fees WHERE id < 0")
        assert c.ask("POST", "/v1/tables/fees/rows", wide_batch(), "text/csv", timeout=90)[0] == 200
        assert CONTROL or until(lambda: "stopping a table" in c.log("c1"), 90)
        outlive(-1, -2)
        outlive(-2, -3)
        c.give_disk("a1")
        c.restart("a1")
        assert c.settles(60)
        c.run("ALTER TABLE fees RESUME", timeout=90)
        c.run("ALTER MATERIALIZED VIEW there RESUME", timeout=90)
        here, there = (c.run(f"TABLE {view} ORDER BY 1, 2") for view in ("here", "there"))
        return here != there, f"the pool that went on has {here}, and the other {there}"


@bug
def new_expiry_spares_held_row():
    """A stopped table's expiry is ended, so a held row that was written past its time is seen."""
    with Cluster(workers=1, flags={} if CONTROL else {"worker": cramped()}) as c:
        c.run(EXPIRING)
        assert c.ask("POST", "/v1/tables/fees/rows", overdue_batch(), "text/csv", timeout=90)[0] == 200
        assert CONTROL or until(lambda: "fees" in c.status().get("stopped_views", []), 60)
        c.sql(END_EXPIRY)
        return finds_overdue_row(c)


@bug
def expiry_ends_just_before_stop():
    """The same, but the statement comes between the batch and the stop, where it can't be refused."""
    with Cluster(workers=1, flags={} if CONTROL else {"worker": cramped()}) as c:
        c.run(EXPIRING)
        c.pause("w1")
        assert c.ask("POST", "/v1/tables/fees/rows", overdue_batch(), "text/csv", timeout=90)[0] == 200
        c.sql(END_EXPIRY)
        c.wake("w1")
        assert CONTROL or until(lambda: "fees" in c.status().get("stopped_views", []), 60)
        return finds_overdue_row(c)


def overdue_batch():
    return f"id,pad,ends\n1,{'x' * 28_000_000},\n2,,2000-01-01 00:00:00Z\n".encode()


def finds_overdue_row(c):
    c.give_disk("w1")
    c.restart("w1")
    assert c.settles(60)
    c.run("ALTER TABLE fees RESUME", timeout=90)
    c.run(END_EXPIRY)
    keys = c.run("SELECT id FROM fees ORDER BY id")
    return keys != [[1]], f"the table has the keys {keys}"


if __name__ == "__main__":
    main()
