"""The history of a stopped table, where something else has written a version. CONTROL=1 leaves each stop out."""

from migrations import await_checkpoint
from rig import CONTROL, WIDE_COLUMNS, Cluster, bug, cramped, main, until
from stopped_history import SCHEMA, load


def resume(c):
    c.run("ALTER TABLE fees RESUME", timeout=90)
    c.run("ALTER MATERIALIZED VIEW bill RESUME", timeout=90)


@bug
def renewed_row_expires_in_stopped_table():
    """A held batch has renewed a row. The stopped table expires it all the same, and its history keeps that gap."""
    with Cluster(workers=1, flags={} if CONTROL else {"worker": cramped()}) as c:
        c.run(SCHEMA.replace(") WITH (", ", ends TIMESTAMPTZ) WITH (ttl_expiration_expression = $$ends$$, "))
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
        c.run(f"CREATE TABLE fees ({WIDE_COLUMNS}); CREATE TABLE trips (id BIGINT, at TIMESTAMPTZ); INSERT INTO fees VALUES (-1, 50, 1, 1), (7, 100, 1, 1)")
        await_checkpoint(c)
        load(c)
        c.run("ALTER TABLE fees SET (history = '1 day')")
        c.run("INSERT INTO trips VALUES (-1, now()), (7, now()), (8, now())")
        c.run("ALTER TABLE fees RESUME", timeout=90)
        c.run("INSERT INTO trips VALUES (-1, now())")
        bill = c.run("SELECT t.id, n FROM trips t JOIN fees FOR SYSTEM_TIME AS OF t.at f ON f.id = t.id ORDER BY 1")
        return bill != [[-1, 50], [-1, 50], [7, 1], [8, 1]], f"the trips after the ALTER are billed {bill}"


if __name__ == "__main__":
    main()
