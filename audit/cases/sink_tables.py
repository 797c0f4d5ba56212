"""Tables and views of PostgreSQL that do not keep what a sink writes to them. CONTROL=1 leaves each trigger out."""

import os

from connectors_rig import Postgres, have_sent, sinks
from rig import CONTROL, Cluster, bug, main, until


def problem_after(cluster, statement):
    """Runs a statement, and waits until the sink has sent it or says why it does not."""
    cluster.run(statement)
    assert until(lambda: have_sent(cluster, 1) or sinks(cluster)["s"]["problem"], 60), sinks(cluster)
    return sinks(cluster)["s"]["problem"] or ""


def start_sink(cluster, postgres, columns, query="TABLE t"):
    cluster.run(f"CREATE TABLE t ({columns}); CREATE MATERIALIZED VIEW v AS {query}")
    cluster.run(f"CREATE SINK s FROM v WITH ({postgres.options})")


@bug
def column_added_again_stays_null():
    """A column that is dropped and added again has lost its values, although the table has the same files and types.
    The sink goes on once they are back."""
    with Postgres() as pg, Cluster(workers=1) as c:
        start_sink(c, pg, "id INT PRIMARY KEY, n INT")
        assert not problem_after(c, "INSERT INTO t VALUES (1, 7)")
        pg.run("ALTER TABLE v ADD note TEXT" if CONTROL else "ALTER TABLE v DROP n, ADD n INT")
        problem = problem_after(c, "INSERT INTO t VALUES (2, 8)")
        if not problem and (rows := pg.run("SELECT id, n FROM v ORDER BY id")) != [[1, 7], [2, 8]]:
            return True, f"the sink has no problem, and its table has {rows}"
        pg.run("UPDATE v SET n = 7 WHERE id = 1")
        assert have_sent(c, 60) and pg.run("SELECT id, n FROM v ORDER BY id") == [[1, 7], [2, 8]]
        return False, f"the sink's problem was {problem!r:.200}"


def keeps_deleted_row(query):
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE stored (id INT UNIQUE, n INT); CREATE VIEW v AS SELECT * FROM stored WHERE n > 0")
        start_sink(c, pg, "id INT PRIMARY KEY, n INT", query)
        assert not problem_after(c, "INSERT INTO t VALUES (1, 1), (2, 1)")
        problem = problem_after(c, f"UPDATE t SET n = {2 if CONTROL else -1} WHERE id = 1")
        c.run("DELETE FROM t WHERE id = 1")
        assert have_sent(c, 60)
        rows = pg.run("TABLE stored")
        return rows != [[2, 1]], f"the table behind the view has {rows}, and the sink's problem was {problem!r:.200}"


@bug
def filtered_view_keeps_deleted_row():
    """A sink writes a row through a view that then hides it. Its deletion finds nothing, so the row stays for good."""
    return keeps_deleted_row("TABLE t")


@bug
def filtered_view_keeps_deleted_null_key():
    """So it is with a key that no index matches."""
    return keeps_deleted_row("SELECT nullif(id, 1) AS id, max(n) AS n FROM t GROUP BY 1")


def waits_at_long_key(definition):
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run(f"CREATE TABLE v ({definition})")
        start_sink(c, pg, "url TEXT PRIMARY KEY, n INT")
        url = os.urandom(30 if CONTROL else 3000).hex()
        for statement in f"INSERT INTO t VALUES ('{url}', 1), ('a', 2)", "UPDATE t SET n = n + 2", "DELETE FROM t WHERE n = 3":
            if problem := problem_after(c, statement):
                return True, f"the sink's problem is {problem!r:.200}"
            assert pg.run("SELECT url, n FROM v ORDER BY n") == c.run("TABLE v ORDER BY n")
        return False, "the table follows its view"


@bug
def long_key_stops_sink_at_primary_key():
    """The user has made the table, with the view's key as its primary key."""
    return waits_at_long_key("url TEXT PRIMARY KEY, n INT, written TIMESTAMPTZ NOT NULL DEFAULT now()")


@bug
def long_key_stops_sink_beside_users_key():
    """The table's index can't hold the key, and a table that inherits from it would escape the user's second key."""
    return waits_at_long_key("url TEXT UNIQUE, n INT UNIQUE")


if __name__ == "__main__":
    main()
