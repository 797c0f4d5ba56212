"""What a sink's upserts and moved rows do to the user's data in PostgreSQL. CONTROL=1 leaves each trigger out."""

from connectors_rig import Postgres, have_sent, sinks
from rig import CONTROL, Cluster, bug, main, until

RANKS = "id INT PRIMARY KEY, rank INT UNIQUE"


def function(body):
    return f"CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {body}; END$$"


def swap_ranks(schema, fill, query):
    """Whether the query's answer changes when two rows take each other's ranks, and evidence."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run(schema)
        c.run("CREATE TABLE t (id INT PRIMARY KEY, rank INT); CREATE MATERIALIZED VIEW v AS TABLE t")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
        c.run("INSERT INTO t VALUES (1, 1), (2, 2)")
        assert have_sent(c)
        pg.run(fill)
        before = pg.run(query)
        c.run(f"UPDATE t SET rank = {30 if CONTROL else 3} - rank")
        assert until(lambda: have_sent(c, 1) or sinks(c)["s"]["problem"], 90)
        return pg.run(query) != before, f"the user had {before}, and has {pg.run(query)}"


@bug
def move_through_a_view_erases_users_column():
    """A row that is deleted and put back keeps only the columns that the destination's view shows."""
    schema = f"CREATE TABLE players ({RANKS}, note TEXT); CREATE VIEW v AS SELECT id, rank FROM players"
    return swap_ranks(schema, "UPDATE players SET note = 'mine'", "SELECT note FROM players")


@bug
def move_lets_insert_trigger_overwrite_users_column():
    """It does not have the user's columns as they were, if a `BEFORE INSERT` trigger gives new rows their first values."""
    schema = f"""CREATE TABLE v ({RANKS}, status TEXT); {function("new.status = 'new'; RETURN new")};
        CREATE TRIGGER f BEFORE INSERT ON v FOR EACH ROW EXECUTE FUNCTION f()"""
    return swap_ranks(schema, "UPDATE v SET status = 'reviewed'", "SELECT status FROM v")


@bug
def move_sets_off_deferred_deletion_trigger():
    """A deferred trigger runs at the commit, after the sink has counted what its moves have done to other tables."""
    schema = f"""CREATE TABLE v ({RANKS}); CREATE TABLE notes (id INT);
        {function("DELETE FROM public.notes WHERE id = old.id; RETURN NULL")};
        CREATE CONSTRAINT TRIGGER f AFTER DELETE ON v INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION f()"""
    return swap_ranks(schema, "INSERT INTO notes VALUES (1)", "TABLE notes")


@bug
def routing_trigger_doubles_updated_rows():
    """Where a trigger routes new rows to an inheriting table, as in PostgreSQL's manual, each update adds a row and keeps the old."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE v (id INT PRIMARY KEY, n INT); CREATE TABLE part () INHERITS (v)")
        pg.run(function("RETURN new" if CONTROL else "INSERT INTO public.part VALUES (new.*); RETURN NULL"))
        pg.run("CREATE TRIGGER f BEFORE INSERT ON v FOR EACH ROW EXECUTE FUNCTION f()")
        c.run("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW v AS TABLE t")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
        for n in 1, 2:
            c.run(f"INSERT INTO t VALUES (1, {n})")
            assert until(lambda: have_sent(c, 1) or sinks(c)["s"]["problem"], 90)
        return len(pg.run("TABLE v")) > 1, f"the table has {pg.run('TABLE v')}, and the sink is {sinks(c)['s']['state']}"


if __name__ == "__main__":
    main()
