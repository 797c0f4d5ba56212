"""Harmless tables at which a sink to PostgreSQL waits, and what it misses behind a view. CONTROL=1 leaves each trigger out."""

from connectors_rig import Postgres, have_sent
from rig import CONTROL, Cluster, bug, main
from sink_tables import problem_after, start_sink


def follows_view(definition, migration="SELECT"):
    """The sink's problem, and its rows, after an insertion, the migration and a deletion."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run(definition)
        start_sink(c, pg, "id INT PRIMARY KEY, n INT")
        problem = problem_after(c, "INSERT INTO t VALUES (1, 7), (2, 8)")
        pg.run(migration)
        problem = problem or problem_after(c, "DELETE FROM t WHERE id = 2")
        return problem, pg.run("SELECT id, n FROM v WHERE id < 100 ORDER BY id")


def verdict(stands, problem, rows):
    return stands, f"the table has {rows}, and the sink's problem is {problem!r:.200}"


@bug
def view_in_local_time_stops_sink():
    """The view shows every row to every session of its database. The sink looks in UTC, and takes its rows for hidden."""
    problem, rows = follows_view(f"""ALTER DATABASE postgres SET timezone = '{'UTC' if CONTROL else 'Europe/Berlin'}';
        CREATE TABLE stored (id INT UNIQUE, n INT, valid_from TIMESTAMP DEFAULT now());
        CREATE VIEW v AS SELECT id, n FROM stored WHERE valid_from <= now()""")
    return verdict(rows != [[1, 7]], problem, rows)


@bug
def users_replaced_column_stops_sink():
    """The user has a row of her own in the table, and replaces a column of her own, which the sink never writes."""
    change = "ADD remark JSONB" if CONTROL else "DROP note, ADD note JSONB"
    problem, rows = follows_view("CREATE TABLE v (id INT UNIQUE, n INT, note TEXT)", f"INSERT INTO v VALUES (100); ALTER TABLE v {change}")
    return verdict(rows != [[1, 7]], problem, rows)


@bug
def column_replaced_behind_view_stays_null():
    """The column is replaced in the table behind a view, whose own columns keep their numbers."""
    view = "CREATE OR REPLACE VIEW v AS SELECT id, n FROM stored"
    copy = "UPDATE stored SET n = old;" * CONTROL
    migration = f"ALTER TABLE stored RENAME n TO old; ALTER TABLE stored ADD n INT; {copy} {view}; ALTER TABLE stored DROP old"
    problem, rows = follows_view(f"CREATE TABLE stored (id INT UNIQUE, n INT); {view}", migration)
    return verdict(not problem and rows != [[1, 7]], problem, rows)


@bug
def column_replaced_behind_two_views_stays_null():
    """The views rename and reorder the columns, and show one of the user's, which she may replace beside her own row."""
    inner = """CREATE OR REPLACE VIEW w AS SELECT note, amount AS "a {b", id, (SELECT max(id) FROM stored) FROM stored"""
    with Postgres() as pg, Cluster(workers=1) as c:
        def replace(column):
            pg.run(f"ALTER TABLE stored RENAME {column} TO old; ALTER TABLE stored ADD {column} INT; {inner}; ALTER TABLE stored DROP old")

        pg.run(f"""CREATE TABLE stored (id INT UNIQUE, amount INT, note INT); {inner};
            CREATE VIEW v AS SELECT id, "a {{b" AS n, note FROM w""")
        start_sink(c, pg, "id INT PRIMARY KEY, n INT")
        assert not problem_after(c, "INSERT INTO t VALUES (1, 7)")
        pg.run("INSERT INTO stored VALUES (100)")
        replace("note")
        assert not problem_after(c, "INSERT INTO t VALUES (2, 8)")
        pg.run("DELETE FROM stored WHERE id = 100")
        replace("note" if CONTROL else "amount")
        if not problem_after(c, "INSERT INTO t VALUES (3, 9)"):
            rows = pg.run("SELECT n FROM v ORDER BY id")
            return verdict(rows != [[7], [8], [9]], "", rows)
        pg.run("UPDATE v SET n = id + 6")
        assert have_sent(c, 60) and pg.run("SELECT n FROM v ORDER BY id") == [[7], [8], [9]]
        return False, "the sink has waited until the values were back"


@bug
def hidden_null_key_deletes_users_row():
    """The user's row with NULL in its key passes for the sink's, which the view hides. The sink later deletes hers, and leaves its own."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE stored (id INT UNIQUE, n INT); CREATE VIEW v AS SELECT * FROM stored WHERE n > 0")
        start_sink(c, pg, "id INT PRIMARY KEY, n INT", "SELECT nullif(id, 1) AS id, max(n) AS n FROM t GROUP BY 1")
        assert not problem_after(c, "INSERT INTO t VALUES (1, 1)")
        pg.run("INSERT INTO stored VALUES (NULL, 50)")
        problem = problem_after(c, f"UPDATE t SET n = {2 if CONTROL else -1}")
        c.run("DELETE FROM t")
        assert have_sent(c, 60)
        rows = pg.run("TABLE stored")
        return verdict(rows != [[None, 50]], problem, rows)


@bug
def hidden_only_row_deletes_users_row():
    """As that, for a view that can have only one row. The sink goes on beside hers while its own is shown."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("""CREATE TABLE stored (n BIGINT, note TEXT); CREATE VIEW v AS SELECT * FROM stored WHERE n > 0;
            CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note = NEW.n; RETURN NEW; END';
            CREATE TRIGGER mark BEFORE INSERT OR UPDATE ON stored FOR EACH ROW EXECUTE FUNCTION mark()""")
        start_sink(c, pg, "id INT PRIMARY KEY, n INT", "SELECT sum(n) AS n FROM t HAVING count(*) > 0")
        assert not problem_after(c, "INSERT INTO t VALUES (1, 1)")
        pg.run("INSERT INTO stored VALUES (50)")
        for change in "UPDATE t SET n = 2", "DELETE FROM t", "INSERT INTO t VALUES (1, 3)", "DELETE FROM t":
            assert not problem_after(c, change)
        problem = problem_after(c, f"INSERT INTO t VALUES (1, {2 if CONTROL else -1})")
        c.run("DELETE FROM t")
        assert have_sent(c, 60)
        rows = pg.run("SELECT n FROM stored")
        return verdict(rows != [[50]], problem, rows)


if __name__ == "__main__":
    main()
