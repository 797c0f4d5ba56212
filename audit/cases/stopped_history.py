"""A stopped table with a history. CONTROL=1 leaves each trigger out."""

from rig import CONTROL, WIDE_COLUMNS, Cluster, bug, cramped, main, wide_batch

SCHEMA = f"""CREATE TABLE fees ({WIDE_COLUMNS}) WITH (on_conflict = 'replace', history = '1 day'); CREATE TABLE trips (id BIGINT, at TIMESTAMPTZ);
    CREATE MATERIALIZED VIEW bill AS SELECT f.n FROM trips t JOIN fees FOR SYSTEM_TIME AS OF t.at f ON f.id = t.id"""


def load(c):
    """Has wide_batch() acknowledged. It stops the table, except in a control."""
    if CONTROL:
        assert c.ask("POST", "/v1/tables/fees/rows", wide_batch(), "text/csv", timeout=90)[0] == 200
    else:
        assert c.stop_table("fees")


@bug
def held_batch_enters_history_late():
    """A batch that a stopped table holds gets its versions at `RESUME`, so the events in between keep a superseded price."""
    with Cluster(workers=1, flags={} if CONTROL else {"worker": cramped()}) as c:
        c.run(f"{SCHEMA}; INSERT INTO fees VALUES (7, 100, 1, 1)")
        load(c)
        c.run("INSERT INTO trips VALUES (7, now())")
        c.run("ALTER TABLE fees RESUME", timeout=90)
        c.run("ALTER MATERIALIZED VIEW bill RESUME", timeout=90)
        bill = c.run("SELECT n FROM bill")
        return bill != [[1]], f"a trip after the fee was acknowledged as 1 is billed {bill}"


@bug
def resume_takes_back_shown_matches():
    """The versions since the last checkpoint get the time of `RESUME` too, so a view loses matches that it had shown."""
    with Cluster(workers=1, flags={"worker": [] if CONTROL else cramped(), "coordinator": ["--checkpoint-interval", "5s"]}) as c:
        c.run(SCHEMA)
        for fee in range(10):
            c.run(f"INSERT INTO fees VALUES (-1, {fee}, 1, 1)")
            c.run("INSERT INTO trips VALUES (-1, now())")
        before = c.run("SELECT n FROM bill ORDER BY n")
        load(c)
        c.run("ALTER TABLE fees RESUME", timeout=90)
        c.run("ALTER MATERIALIZED VIEW bill RESUME", timeout=90)
        after = c.run("SELECT n FROM bill ORDER BY n")
        return before != after, f"the bill had {before}, and has {after}"


if __name__ == "__main__":
    main()
