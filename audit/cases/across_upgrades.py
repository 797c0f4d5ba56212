"""What crosses an upgrade: a stopped table's batches, and a subscriber's rows. CONTROL=1 has the new release from the start."""

import time

from handovers import Refused, old_cluster
from rig import CONTROL, WIDE_COLUMNS, bug, cramped, main, until, wide_batch


def bills_wrongly(is_trip_earlier):
    with old_cluster(flags={"worker": cramped(), "gateway": ["--memory", "8GiB"]}) as (c, upgrade):
        # The second release is stopped by many wide rows, and today's only by one very wide row.
        pad = "" if CONTROL else "GENERATED ALWAYS AS (repeat('x', x)) STORED"
        c.run(f"""CREATE TABLE fees ({WIDE_COLUMNS} {pad}) WITH (history = '1 day'); CREATE TABLE trips (id BIGINT, at TIMESTAMPTZ);
            CREATE MATERIALIZED VIEW bill AS SELECT f.n FROM trips t JOIN fees FOR SYSTEM_TIME AS OF t.at f ON f.id = t.id;
            INSERT INTO fees VALUES (7, 100, 1, 1)""")
        batch = wide_batch() if CONTROL else b"id,n,x\n" + b"0,1,30000\n" * 4096 + b"7,1,1\n"
        assert c.ask("POST", "/v1/tables/fees/rows", batch, "text/csv", timeout=90)[0] == 200
        assert until(lambda: "fees" in c.status().get("stopped_views", []), 60), "the table was not stopped"
        c.give_disk("w1")
        at = f"'{c.run('SELECT now()')[0][0]}'" if is_trip_earlier else "now()"
        c.run("INSERT INTO trips VALUES (8, now())")
        try:
            upgrade(*["fees"] * (not is_trip_earlier))
        except Refused as refusal:
            return not (is_trip_earlier and '"fees"' in str(refusal)), str(refusal)
        c.run(f"INSERT INTO trips VALUES (7, {at})")
        c.run("ALTER TABLE fees RESUME", timeout=90)
        c.run("ALTER MATERIALIZED VIEW bill RESUME", timeout=90)
        bill = c.run("SELECT n FROM bill")
        return bill != [[1]], f"a trip after the fee was acknowledged as 1 is billed {bill}, and the problems are {c.status()['problems']}"


@bug
def upgraded_held_batch_enters_history_late():
    """P1, P59. The batches that a stopped table holds have no dates in format 3, so their versions begin at `RESUME`."""
    return bills_wrongly(is_trip_earlier=False)


@bug
def trip_before_upgrade_misses_held_fee():
    """P1, P59. The import can only date those batches at the upgrade, so an earlier time gets the version before them."""
    return bills_wrongly(is_trip_earlier=True)


@bug
def upgrade_respells_subscribers_keys():
    """P1, P16. The first release wrote a `timestamptz` without its `Z`. Who resumes across the upgrade gets deltas with other keys."""
    with old_cluster("FRESHET_PREVIOUS") as (c, upgrade):
        c.run("""CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ);
            CREATE MATERIALIZED VIEW v AS SELECT date_trunc('hour', at), count(*) FROM t GROUP BY 1""")
        c.run("INSERT INTO t VALUES (1, '2020-01-01Z'), (2, '2020-01-02Z')")
        held = {}

        def follow(**after):
            for message in c.subscribe({"views": "v"} | after):
                if message["type"] == "snapshot":
                    held.clear()
                view = message.get("views", {}).get("v", {})
                for (hour,) in view.get("delete", []):
                    held.pop(hour, None)
                held.update(view.get("rows", []) + view.get("put", []))
                if message["epoch"] >= c.acknowledged:
                    return message["epoch"]

        time.sleep(7)  # For a checkpoint.
        epoch = follow()
        upgrade()
        c.run("INSERT INTO t VALUES (2, '2020-01-01Z')")
        follow(after=epoch)
        rows = dict(c.run("TABLE v"))
        return held != rows, f"the subscriber holds {held}, and the view has {rows}"


if __name__ == "__main__":
    main()
