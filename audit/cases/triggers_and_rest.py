"""Sinks beside users' triggers, changed types and a resting cluster. CONTROL=1 leaves each trigger out."""

import os
import subprocess
import time

from connectors_rig import Http, Postgres, have_sent, sinks
from rig import CONTROL, Cluster, bug, main, options, until


@bug
def widened_numeric_doubles_rows():
    """A row with NULL in its key, or a view's only row, is found by the text of its values. After `NUMERIC(18, 4)` is widened to
    `NUMERIC`, the table has 1.5000 where the sink looks for 1.50. So a deleted row stays for good, and an updated one is doubled."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE total (amount NUMERIC(18, 4)); CREATE TABLE regions (region TEXT UNIQUE, amount NUMERIC(18, 4))")
        c.run("CREATE TABLE t (id INT PRIMARY KEY, region TEXT, amount NUMERIC(10, 2)); INSERT INTO t VALUES (1, NULL, 1.5)")
        c.run("CREATE MATERIALIZED VIEW total AS SELECT max(amount)::NUMERIC(10, 2) AS amount FROM t")
        c.run("CREATE MATERIALIZED VIEW regions AS SELECT region, max(amount)::NUMERIC(10, 2) AS amount FROM t GROUP BY region")
        c.run(f"CREATE SINK s FROM total, regions WITH ({pg.options})")
        assert have_sent(c)
        for table in ("total", "regions"):
            pg.run(f"ALTER TABLE {table} ALTER amount TYPE {'NUMERIC(30, 4)' if CONTROL else 'NUMERIC'}")
        c.run("UPDATE t SET region = 'eu', amount = 2")
        assert have_sent(c), sinks(c)
        total, regions = pg.run("SELECT amount::text FROM total"), pg.run("SELECT region, amount::text FROM regions")
        return len(total) + len(regions) != 2, f"the tables have {total} and {regions}, and the sink is {sinks(c)['s']['state']}"


def send_orders(setup, *writes):
    """Whether a sink of orders and their lines is held up by these writes, and evidence."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE orders (id INT PRIMARY KEY, touched TIMESTAMPTZ); CREATE TABLE lines (id INT PRIMARY KEY, of_order INT)")
        pg.run("""CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            UPDATE public.orders SET touched = now() WHERE id IN (new.of_order, old.of_order); RETURN coalesce(new, old); END $$""")
        pg.run(setup)
        c.run("CREATE TABLE o (id INT PRIMARY KEY); CREATE TABLE l (id INT PRIMARY KEY, of_order INT)")
        c.run("CREATE MATERIALIZED VIEW orders AS TABLE o; CREATE MATERIALIZED VIEW lines AS TABLE l")
        c.run(f"CREATE SINK s FROM lines, orders WITH ({pg.options})")
        for write in writes:
            assert have_sent(c), sinks(c)
            c.run(write)
        return not have_sent(c, 12), f"the sink's problem is {sinks(c)['s']['problem']!r:.200}"


@bug
def trigger_passes_for_foreign_key():
    """A user's trigger stamps her own column of an order when it gets a line. If the key between the two tables has any action, the
    sink takes that update for the key's, and waits for good at the first line, although nothing was deleted or changed."""
    action = "" if CONTROL else "ON DELETE RESTRICT ON UPDATE CASCADE"
    setup = f"""ALTER TABLE lines ADD FOREIGN KEY (of_order) REFERENCES orders {action};
        CREATE TRIGGER touch AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION touch()"""
    return send_orders(setup, "INSERT INTO o VALUES (1)", "INSERT INTO l VALUES (1, 1)")


@bug
def resting_sink_misses_truncate():
    """A sink looks at its tables only after a checkpoint, and a resting cluster makes none. So a table that is emptied then is not
    noticed within seconds: the sink stays `running`, with no problem."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); CREATE MATERIALIZED VIEW v AS TABLE t")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
        assert have_sent(c)
        time.sleep(0 if CONTROL else 75)
        pg.run("TRUNCATE v")
        has_noticed = until(lambda: "emptied" in str(c.status().get("problems")), 40)
        return not has_noticed, f"the cluster is {c.status()['state']}, and the sink is {sinks(c)['s']['state']}"


@bug
def wide_view_has_no_sink():
    """The staging table now has each column twice, and PostgreSQL allows 1,600. So a view of 800 columns can't have a keyed sink."""
    columns = ", ".join(f"c{n} INT" for n in range(700 if CONTROL else 800))
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run(f"CREATE TABLE t (id INT PRIMARY KEY, {columns}); CREATE MATERIALIZED VIEW v AS TABLE t")
        status, reply = c.sql(f"CREATE SINK s FROM v WITH ({pg.options})")
        return status != 200, f"{reply!r:.200}"


@bug
def sound_row_beside_failed_one_is_passed_over():
    """A sound row that comes in one epoch with a failed row of its group counts as failed. So its alert is left out, and the sink
    goes on where it must wait for `RESUME`."""
    with Http() as receiver, Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, g INT, n INT)")
        c.run("CREATE MATERIALIZED VIEW v AS SELECT g, count(*) FROM t WHERE 12 / n > 1 GROUP BY g")
        c.run(f"CREATE SINK s FROM v WITH (webhook_url = '{receiver.url}', emit = 'inserts')")
        assert have_sent(c)
        for rows in ["(1, 7, 0)", "(2, 7, 1)"] if CONTROL else ["(1, 7, 0), (2, 7, 1)"]:
            c.run(f"INSERT INTO t VALUES {rows}")
        c.run("DELETE FROM t WHERE id = 2")
        c.run("DELETE FROM t WHERE id = 1")
        return have_sent(c, 8) and not receiver.posts, f"{len(receiver.posts)} alerts have arrived, and the sink is {sinks(c)['s']}"


@bug
def stamping_trigger_piles_up_rows():
    """The user's table has the usual trigger that stamps `updated_at`, and the view has that column too. A row with NULL in its key
    is then never found again. Each change adds a copy, and a deletion removes none."""
    region = "'eu'" if CONTROL else "NULL"
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("""CREATE TABLE v (region TEXT UNIQUE, n BIGINT, updated_at TIMESTAMPTZ);
            CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.updated_at = now(); RETURN new; END $$;
            CREATE TRIGGER stamp BEFORE UPDATE ON v FOR EACH ROW EXECUTE FUNCTION stamp()""")
        c.run("CREATE TABLE t (region TEXT, at TIMESTAMPTZ)")
        c.run("CREATE MATERIALIZED VIEW v AS SELECT region, count(*) AS n, max(at) AS updated_at FROM t GROUP BY region")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
        for _ in range(5):
            c.run(f"INSERT INTO t VALUES ({region}, now())")
            assert have_sent(c), sinks(c)
        rows = pg.run("SELECT region, n FROM v ORDER BY n")
        return len(rows) != 1, f"the table has {rows}, and the sink is {sinks(c)['s']['state']}"


@bug
def users_row_stops_one_row_view():
    """A sink with `snapshot = false` overwrites the row that has a changed key. But if the view can have only that key, it inserts
    a second row, which the primary key refuses for good."""
    regions = "IN ('eu', 'uk')" if CONTROL else "= 'eu'"
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE totals (region TEXT PRIMARY KEY, n BIGINT); INSERT INTO totals VALUES ('eu', 0)")
        c.run("CREATE TABLE sales (region TEXT, n INT)")
        c.run(f"CREATE MATERIALIZED VIEW totals AS SELECT region, sum(n) AS n FROM sales WHERE region {regions} GROUP BY region")
        c.run(f"CREATE SINK s FROM totals WITH ({pg.options}, snapshot = false)")
        c.run("INSERT INTO sales VALUES ('eu', 5)")
        return not have_sent(c, 12), f"the sink's problem is {sinks(c)['s']['problem']!r:.200}"


@bug
def before_trigger_stops_single_statement():
    """One statement now changes all tables. A `BEFORE` trigger on lines that stamps their order then collides with that statement's
    own change of the order, and the sink waits for good."""
    setup = f"CREATE TRIGGER touch {'AFTER' if CONTROL else 'BEFORE'} INSERT OR DELETE ON lines FOR EACH ROW EXECUTE FUNCTION touch()"
    return send_orders(setup, "INSERT INTO o VALUES (1); INSERT INTO l VALUES (1, 1)", "DELETE FROM l; DELETE FROM o")


@bug
def skipped_updates_hide_truncate():
    """A snapshot now updates the rows that stay. PostgreSQL's own `suppress_redundant_updates_trigger` skips those updates, so the
    rows leave the checksum and never come back. It is then that of an empty table, and a `TRUNCATE` goes unnoticed."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE v (id INT PRIMARY KEY)")
        if not CONTROL:
            pg.run("CREATE TRIGGER z BEFORE UPDATE ON v FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()")
        c.run("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE MATERIALIZED VIEW v AS TABLE t")
        for _ in range(2):
            c.run("DROP SINK IF EXISTS s")
            c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
            assert have_sent(c), sinks(c)
        pg.run("TRUNCATE v")
        c.run("INSERT INTO t VALUES (3)")
        return have_sent(c, 8), f"the table has {pg.run('TABLE v')}, and the sink is {sinks(c)['s']['state']}"


@bug
def moved_rows_set_off_deletion_trigger():
    """Two rows exchange their ranks, so they are deleted and put back. The user's trigger on deletions then clears the references
    in her own table. Only a foreign key's updates are counted there, so the sink does not wait."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run(f"""CREATE TABLE v (id INT PRIMARY KEY, rank INT {"" if CONTROL else "UNIQUE"});
            CREATE TABLE notes (of_row INT REFERENCES v);
            CREATE FUNCTION detach() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                UPDATE public.notes SET of_row = NULL WHERE of_row = old.id; RETURN old; END $$;
            CREATE TRIGGER detach BEFORE DELETE ON v FOR EACH ROW EXECUTE FUNCTION detach()""")
        c.run("CREATE TABLE t (id INT PRIMARY KEY, rank INT); INSERT INTO t VALUES (1, 1), (2, 2)")
        c.run(f"CREATE MATERIALIZED VIEW v AS TABLE t; CREATE SINK s FROM v WITH ({pg.options})")
        assert have_sent(c), sinks(c)
        pg.run("INSERT INTO notes VALUES (1)")
        c.run("UPDATE t SET rank = 3 - rank")
        have_sent(c, 8)
        notes = pg.run("TABLE notes")
        return notes != [[1]], f"the notes are {notes}, and the sink is {sinks(c)['s']['state']}"


@bug
def second_spinner_holds_replaced_views_sink():
    """A sink's view reads a view that spins, and is replaced by one that does not. The fork is given up only if it has no views left,
    so the sink sends nothing until `max_lag`, where the manual says a minute."""
    costly = "SELECT id, n FROM t WHERE length(translate(repeat('a', n), repeat('b', n), '')) = n"
    with Http() as receiver, Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace')")
        if not CONTROL:
            c.run(f"CREATE MATERIALIZED VIEW costly AS {costly}")
        c.run(f"CREATE MATERIALIZED VIEW alerts AS {costly if CONTROL else 'TABLE costly'}")
        c.run(f"CREATE SINK s FROM alerts WITH (webhook_url = '{receiver.url}')")
        assert have_sent(c)
        c.ask("POST", "/v1/sql", b"INSERT INTO t SELECT generate_series(100, 900), 300000")
        assert until(lambda: "alerts" in c.forked(), 90)
        c.run("CREATE OR REPLACE MATERIALIZED VIEW alerts AS SELECT id, n FROM t WHERE id < 100", timeout=90)
        c.run("INSERT INTO t VALUES (1, 1)")
        assert c.run("TABLE alerts") == [[1, 1]]
        return not until(lambda: receiver.posts, 150), f"the sink's problem is {sinks(c)['s']['problem']!r:.200}"


def fail_and_mend(query):
    """One row fails for one epoch, and gets its value back. Gives the events that a webhook gets of that, and the cluster's state."""
    with Http() as receiver, Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); INSERT INTO t VALUES (6, 1), (11, 99)")
        c.run("CREATE TABLE d (id INT PRIMARY KEY, m INT); INSERT INTO d VALUES (0, 0), (3, 3)")
        c.run(f"CREATE MATERIALIZED VIEW v AS {query}")
        c.run(f"CREATE SINK s FROM v WITH (webhook_url = '{receiver.url}', snapshot = false)")
        for n in (1 if CONTROL else 0, 1):
            c.sql(f"INSERT INTO t VALUES (6, {n})")
        have_sent(c, 12)
        events = [(post["type"], post["data"]["after"] or post["data"]["before"]) for _, post in receiver.posts]
        return events, f"the sink's problem is {sinks(c)['s']['problem']!r:.200}, and the worker {'runs' if c.alive('w1') else 'is dead'}"


@bug
def failed_join_key_sends_false_delete():
    """A row fails in a join's key. Its key is not put in doubt, so the sink sends a deletion and an insertion of a row that never
    left the view, and names no epoch."""
    events, state = fail_and_mend("SELECT t.id, m FROM t JOIN d ON d.id = 3 / n")
    return bool(events), f"the webhook got {events}, {state}"


@bug
def failed_scalar_subquery_sends_false_deletes():
    """A row fails in a scalar subquery. The sink sends a deletion of every row of the view, and inserts them again afterwards."""
    events, state = fail_and_mend("SELECT id FROM t WHERE id * 3 > (SELECT sum(12 / n) FROM t)")
    return bool(events), f"the webhook got {events}, {state}"


@bug
def upgrade_doubles_row_with_real():
    """The binary in FRESHET_FORMAT_3 wrote a `real` to a `float8` as 0.1, and the sink now looks for 0.10000000149011612. So the row
    of a total stays for good after the upgrade, beside the new one."""
    new, options.bin = options.bin, options.bin if CONTROL else os.environ["FRESHET_FORMAT_3"]
    try:
        with Postgres() as pg, Cluster(workers=1) as c:
            pg.run("CREATE TABLE v (x FLOAT8)")
            c.run("CREATE TABLE t (x REAL); INSERT INTO t VALUES (0.1); CREATE MATERIALIZED VIEW v AS SELECT max(x) AS x FROM t")
            c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
            assert have_sent(c)
            for name in c.nodes:
                c.kill(name)
            options.bin = new
            subprocess.run([new, "upgrade", "--store", c.store], env=c.environment, check=True, capture_output=True, timeout=60)
            c.restart()
            assert c.settles(60)
            c.run("INSERT INTO t VALUES (2)")
            assert have_sent(c), sinks(c)
            rows = pg.run("TABLE v")
            return rows != [[2]], f"the table has {rows}"
    finally:
        options.bin = new


if __name__ == "__main__":
    main()
