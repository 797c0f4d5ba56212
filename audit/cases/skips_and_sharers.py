"""Sinks beside triggers that skip or touch rows, and a kernel on a full disk. CONTROL=1 leaves each trigger out."""

import time

from connectors_rig import Postgres, have_sent, sinks
from rig import CONTROL, Cluster, bug, cramped, main, until
from workers import cluster_of, load, noise, stops

ORDERS = """CREATE TABLE o (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); CREATE TABLE l (id INT PRIMARY KEY, o INT);
    CREATE MATERIALIZED VIEW orders AS TABLE o; CREATE MATERIALIZED VIEW lines AS TABLE l;
    INSERT INTO o VALUES (1, 1), (2, 2); INSERT INTO l VALUES (1, 1), (2, 2)"""


@bug
def soft_delete_hides_cascade():
    """A trigger marks a row instead of deleting it. The sink counts it as deleted, and so misses that a cascade has deleted
    a row that another view still has. It commits, and reports no problem."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run(ORDERS)
        c.run("CREATE TABLE u (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW users AS TABLE u; INSERT INTO u VALUES (1)")
        c.run(f"CREATE SINK s FROM orders, lines, users WITH ({pg.options})")
        assert have_sent(c)
        pg.run("""ALTER TABLE lines ADD FOREIGN KEY (o) REFERENCES orders (id) ON DELETE CASCADE; ALTER TABLE users ADD gone BOOL;
            CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN UPDATE public.users SET gone = true WHERE id = old.id; RETURN NULL; END'""")
        if not CONTROL:
            pg.run("CREATE TRIGGER mark BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION mark()")
        c.run("DELETE FROM o WHERE id = 1; DELETE FROM u")
        have_sent(c, 5)
        lines = pg.run("SELECT id FROM lines ORDER BY 1")
        return lines != [[1], [2]], f"the view has the lines 1 and 2, and the table {lines}; the sink is {sinks(c)['s']['state']}"


@bug
def soft_delete_hides_truncate():
    """Rows that a trigger has kept leave the sink's checksum, and do not enter it when they return to the view. The sink then
    takes an emptied table for its own."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run(ORDERS)
        c.run(f"CREATE SINK s FROM orders WITH ({pg.options})")
        assert have_sent(c)
        if not CONTROL:
            pg.run("""CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
                CREATE TRIGGER keep BEFORE DELETE ON orders FOR EACH ROW EXECUTE FUNCTION keep()""")
        for statement in ("DELETE FROM o", "INSERT INTO o VALUES (1, 1), (2, 2)"):
            c.run(statement)
            assert have_sent(c)
        pg.run("TRUNCATE orders")
        c.run("INSERT INTO o VALUES (3, 3)")
        return have_sent(c, 5), f"the table has {len(pg.run('TABLE orders'))} of 3 rows; the sink is {sinks(c)['s']['state']}"


@bug
def tables_apart_break_foreign_key():
    """A line's trigger stamps its order, so the sink changes its tables one after the other, in the order of their list. It
    then inserts a line before its new order, and waits for good, although the views satisfy the key."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run(ORDERS)
        c.run(f"CREATE SINK s FROM lines, orders WITH ({pg.options})")
        assert have_sent(c)
        pg.run("""ALTER TABLE lines ADD FOREIGN KEY (o) REFERENCES orders (id); ALTER TABLE orders ADD touched TIMESTAMPTZ;
            CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN UPDATE public.orders SET touched = now() WHERE id IN (new.o, old.o); RETURN coalesce(new, old); END'""")
        if not CONTROL:
            pg.run("CREATE TRIGGER touch BEFORE INSERT OR DELETE ON lines FOR EACH ROW EXECUTE FUNCTION touch()")
        c.run("INSERT INTO o VALUES (2, 5), (3, 3); INSERT INTO l VALUES (3, 3), (4, 2)")
        return not have_sent(c, 10), f"the sink's problem: {sinks(c)['s']['problem']!r}"


@bug
def tables_apart_let_cascade_wipe_users_column():
    """An order's trigger stamps its lines, so the sink changes its tables one after the other. A line moves away from an order
    that goes. The cascade deletes it, and the sink puts it back without the user's note, which no checksum covers."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run(ORDERS)
        c.run(f"CREATE SINK s FROM orders, lines WITH ({pg.options})")
        assert have_sent(c)
        pg.run("""ALTER TABLE lines ADD touched TIMESTAMPTZ, ADD note TEXT, ADD FOREIGN KEY (o) REFERENCES orders (id) ON DELETE CASCADE;
            UPDATE lines SET note = 'mine';
            CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN UPDATE public.lines SET touched = now() WHERE o = new.id; RETURN new; END'""")
        if not CONTROL:
            pg.run("CREATE TRIGGER touch BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION touch()")
        c.run("DELETE FROM o WHERE id = 1; INSERT INTO o VALUES (2, 7), (3, 3); UPDATE l SET o = 3")
        have_sent(c, 5)
        notes = pg.run("SELECT note FROM lines ORDER BY id")
        return notes != [["mine"], ["mine"]], f"the notes: {notes}; the sink is {sinks(c)['s']['state']}"


@bug
def unwanted_facts_stop_view_over_retention():
    """P57. Over a retention, a kernel also stores the facts that no view wants. They fill the disk, and get a view stopped
    that wants a single fact."""
    retention = "" if CONTROL else "WITH (retention = '1 hour')"
    with cluster_of(1, *cramped()) as c:
        query = """SELECT count(*), max(a.body || b.name || c.name) FROM a JOIN b ON b.id = a.b JOIN c ON c.id = a.c
            WHERE a.at > (SELECT at FROM clock)"""
        c.run(f"""CREATE TABLE a (at INT, b INT, c INT, body TEXT) {retention};
            CREATE TABLE clock (id INT PRIMARY KEY, at INT);
            CREATE TABLE b (id INT PRIMARY KEY, name TEXT); CREATE TABLE c (id INT PRIMARY KEY, name TEXT)""")
        c.run(f"CREATE MATERIALIZED VIEW small AS {query} AND length(a.body) < 10")
        c.run("INSERT INTO a VALUES (1, 1, 1, 'short'); INSERT INTO clock VALUES (1, 0)")
        batches, deadline = 0, time.time() + 60
        while not stops(c) and batches < 100 and time.time() < deadline:
            batches += load(c, "a", "at,b,c,body", (f"1,{n},{n},{noise(200)}" for n in range(2, 5000)), patience=3)
        return until(lambda: "small" in stops(c), 10), f"after {batches} batches, stopped: {stops(c)}"


if __name__ == "__main__":
    main()
