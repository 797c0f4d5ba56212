"""How a sink's writes to PostgreSQL differ from any other writer's. CONTROL=1 leaves each trigger out."""

from connectors_rig import Postgres, have_sent, sinks
from rig import CONTROL, Cluster, bug, main, until


def is_held(cluster):
    return not have_sent(cluster), f"the sink's problem is {sinks(cluster)['s']['problem']!r:.200}"


def send_one_row(cluster, postgres, more=""):
    cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE t")
    cluster.run(f"CREATE SINK s FROM v WITH ({postgres.options}{more})")
    cluster.run("INSERT INTO t VALUES (1)")


def add_trigger(postgres, statement):
    postgres.run(f"CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {statement}; RETURN new; END$$")
    postgres.run("CREATE TRIGGER f BEFORE INSERT ON v FOR EACH ROW EXECUTE FUNCTION f()")


@bug
def unqualified_name_in_trigger_stops_sink():
    """A sink's session has the search path `pg_catalog`, so an ordinary audit trigger does not find its table."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE v (id INT PRIMARY KEY); CREATE TABLE audit (id INT)")
        add_trigger(pg, f"INSERT INTO {'public.' if CONTROL else ''}audit VALUES (new.id)")
        pg.run("INSERT INTO v VALUES (0); DELETE FROM v")
        send_one_row(c, pg)
        return is_held(c)


@bug
def trigger_stamps_in_wrong_zone():
    """A sink's session is in UTC, so the user's triggers and defaults store local times and days that are hours off."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run(f"ALTER DATABASE postgres SET timezone = '{'UTC' if CONTROL else 'America/Chicago'}'")
        pg.run("CREATE TABLE v (id INT PRIMARY KEY, created TIMESTAMP DEFAULT now(), updated TIMESTAMP)")
        add_trigger(pg, "new.updated = now()")
        send_one_row(c, pg)
        assert have_sent(c)
        [hours] = pg.run("SELECT (extract(epoch FROM created - localtimestamp) / 3600)::int, "
                         "(extract(epoch FROM updated - localtimestamp) / 3600)::int FROM v")
        return hours != [0, 0], f"the default and the trigger are {hours} hours off"


@bug
def appending_sink_skips_rules():
    """A sink of inserts uses `COPY`, for which no rule runs."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE v (id INT); CREATE TABLE audit (id INT)")
        if CONTROL:
            add_trigger(pg, "INSERT INTO public.audit VALUES (new.id)")
        else:
            pg.run("CREATE RULE r AS ON INSERT TO v DO ALSO INSERT INTO audit VALUES (new.id)")
        send_one_row(c, pg, ", emit = 'inserts'")
        assert have_sent(c)
        return pg.run("TABLE audit") != [[1]], f"the table has {pg.run('TABLE v')}, and its audit {pg.run('TABLE audit')}"


@bug
def foreign_key_stops_appending_sink():
    """A sink of inserts copies a table's rows once they take 1 MiB, and so before those of a parent that is listed first."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run("CREATE TABLE o (id INT); CREATE TABLE l (of_order INT, note TEXT)")
        c.run("CREATE MATERIALIZED VIEW orders AS TABLE o; CREATE MATERIALIZED VIEW lines AS TABLE l")
        pg.run("CREATE TABLE orders (id INT PRIMARY KEY); CREATE TABLE lines (of_order INT REFERENCES orders, note TEXT)")
        c.run(f"CREATE SINK s FROM orders, lines WITH ({pg.options}, emit = 'inserts')")
        lines = f"SELECT 1, repeat('x', 100) || n FROM generate_series(1, {100 if CONTROL else 20_000}) n"
        c.run(f"INSERT INTO o VALUES (1); INSERT INTO l {lines}")
        return is_held(c)


@bug
def deep_document_stops_appending_sink():
    """A batch may have a document that is nested too deeply for PostgreSQL. No statement takes its event back."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run("CREATE TABLE t (j JSON); CREATE MATERIALIZED VIEW v AS TABLE t")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options}, emit = 'inserts')")
        depth = 30 if CONTROL else 100_000
        c.ask("POST", "/v1/tables/t/rows", b'{"j":' + b"[" * depth + b"]" * depth + b"}", "application/x-ndjson")
        c.run("INSERT INTO t VALUES ('1')")
        assert until(lambda: have_sent(c, 1) or sinks(c)["s"]["problem"], 60)
        problem = sinks(c)["s"]["problem"]
        pg.run("ALTER TABLE v ALTER j TYPE text")
        assert have_sent(c), "the remedy does not work"
        assert not problem or "nested too deeply" in problem, problem
        return bool(problem), f"the sink's problem was {problem!r:.200}"


if __name__ == "__main__":
    main()
