"""What the statements of a sink to PostgreSQL do to rows that they should leave as they are. CONTROL=1 leaves each trigger out."""

import os

from connectors_rig import Postgres, have_sent, sinks
from rig import CONTROL, Cluster, bug, main, until
from sink_sessions import is_held


@bug
def one_row_view_deletes_users_row():
    """If a trigger has altered the single row of a view, the one other row of its table is taken for its old place."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("""CREATE TABLE v (site TEXT PRIMARY KEY, total NUMERIC);
            CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.total = round(new.total, 2); RETURN new; END'""")
        if not CONTROL:
            pg.run("CREATE TRIGGER f BEFORE INSERT OR UPDATE ON v FOR EACH ROW EXECUTE FUNCTION f()")
        c.run("CREATE TABLE t (n NUMERIC); CREATE MATERIALIZED VIEW v AS SELECT 'web' AS site, sum(n) AS total FROM t")
        c.run("INSERT INTO t VALUES (1.5)")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
        assert have_sent(c)
        pg.run("INSERT INTO v VALUES ('shop', 70)")
        c.run("INSERT INTO t VALUES (1)")
        until(lambda: sinks(c)["s"]["problem"] or pg.run("SELECT 1 FROM v WHERE total = 2.5"), 60)
        rows = pg.run("SELECT site, total::text FROM v")
        return "shop" not in dict(rows), f"the table has {rows}, and the sink's problem is {sinks(c)['s']['problem']!r:.120}"


@bug
def appended_rows_lose_their_order():
    """A short row fills a hole in an earlier page of the staging table, and so gets its serial number before older events."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE v (arrival BIGSERIAL PRIMARY KEY, step INT, note TEXT)")
        c.run("CREATE TABLE t (step INT, note TEXT); CREATE MATERIALIZED VIEW v AS TABLE t")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options}, emit = 'inserts')")
        assert have_sent(c)
        c.run("ALTER SINK s PAUSE")
        for step in range(200):
            c.run(f"INSERT INTO t VALUES ({step}, repeat('x', {500 if CONTROL else step * 617 % 1500}))")
        c.run("ALTER SINK s RESUME")
        assert have_sent(c)
        steps = [step for [step] in pg.run("SELECT step FROM v ORDER BY arrival")]
        early = [(step, later) for step, later in zip(steps, steps[1:], strict=False) if step > later]
        return steps != list(range(200)), f"of {len(steps)} epochs, these came in the wrong order: {early}"


@bug
def long_key_stops_users_replication():
    """A publication of all tables takes in the table of long keys. The user's subscriber lacks that, and applies nothing more."""
    with Postgres() as pg, Postgres() as replica, Cluster(workers=1) as c:
        c.run("CREATE TABLE t (url TEXT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE t")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
        assert have_sent(c)
        pg.run("CREATE TABLE payments (id INT); CREATE PUBLICATION p FOR ALL TABLES")
        replica.run("""CREATE TABLE payments (id INT); CREATE TABLE v (url TEXT UNIQUE);
            CREATE TABLE freshet_sinks (table_name TEXT PRIMARY KEY, sink TEXT, epoch BIGINT, receipt TEXT)""")
        replica.run(f"CREATE SUBSCRIPTION p CONNECTION '{pg.url}' PUBLICATION p")
        assert until(lambda: replica.run("SELECT DISTINCT srsubstate FROM pg_subscription_rel") == [["r"]], 60)
        c.run(f"INSERT INTO t VALUES ('{os.urandom(30 if CONTROL else 3000).hex()}')")
        assert until(lambda: sinks(c)["s"]["problem"] or pg.run("TABLE v"), 60)
        pg.run("INSERT INTO payments VALUES (1)")
        arrives = until(lambda: replica.run("TABLE payments"), 60)
        [[errors]] = replica.run("SELECT apply_error_count FROM pg_stat_subscription_stats")
        return not arrives, f"her subscriber has failed {errors} times, and the sink's problem is {sinks(c)['s']['problem']!r:.80}"


@bug
def deferred_key_stops_tables_apart():
    """An order that a line refers to is deleted last even if that key is deferred, so no new order can take its unique value."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("""CREATE TABLE orders (id INT PRIMARY KEY, code INT UNIQUE, touched BOOL);
            CREATE TABLE lines (id INT PRIMARY KEY, of_order INT REFERENCES orders INITIALLY DEFERRED);
            CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN UPDATE public.orders SET touched = true WHERE id = new.of_order; RETURN new; END';
            CREATE TRIGGER f BEFORE INSERT ON lines FOR EACH ROW EXECUTE FUNCTION f()""")
        c.run("CREATE TABLE o (id INT PRIMARY KEY, code INT) WITH (on_conflict = 'replace'); CREATE TABLE l (id INT PRIMARY KEY, of_order INT) WITH (on_conflict = 'replace')")
        c.run("CREATE MATERIALIZED VIEW orders AS TABLE o; CREATE MATERIALIZED VIEW lines AS TABLE l")
        c.run(f"CREATE SINK s FROM lines, orders WITH ({pg.options})")
        c.run("INSERT INTO o VALUES (1, 1), (2, 2); INSERT INTO l VALUES (1, 2)")
        assert have_sent(c)
        orders = f"DELETE FROM o WHERE id = 2; INSERT INTO o VALUES (1, 11), (3, {3 if CONTROL else 2})"
        c.run(f"{orders}; INSERT INTO l VALUES (1, 3), (2, 1)")
        return is_held(c)


@bug
def deep_document_stops_source():
    """The limit on the depth of a `json` also holds for one that PostgreSQL itself has stored in a followed table."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE t (id INT PRIMARY KEY, j JSON); INSERT INTO t VALUES (0, '0')")
        c.run(f"CREATE TABLE t (id INT PRIMARY KEY, j JSON) WITH ({pg.options}, postgres_table = 't')")
        assert until(lambda: c.sql("SELECT id FROM t")[1].get("rows") == [[0]], 60)
        depth = 5000 if CONTROL else 5001
        pg.run(f"INSERT INTO t VALUES (1, (repeat('[', {depth}) || repeat(']', {depth}))::json)")
        pg.run("INSERT INTO t VALUES (2, '2')")
        follows = until(lambda: c.sql("SELECT count(*) FROM t")[1].get("rows") == [[3]], 30)
        return not follows, f"the table has {c.sql('SELECT id FROM t')[1]}, and the problems are {c.status().get('problems')!r:.400}"


@bug
def one_row_view_eats_users_rows():
    """The single row of a view takes over each row whose key it passes through, and deletes it or takes her columns along."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE TABLE v (day INT PRIMARY KEY, remark TEXT); INSERT INTO v VALUES (1, 'one'), (2, 'two')")
        c.run("CREATE TABLE t (day INT); CREATE MATERIALIZED VIEW v AS SELECT max(day) AS day FROM t")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options}, snapshot = false)")
        for day in (4, 5, 6) if CONTROL else (1, 2, 3):
            c.run(f"INSERT INTO t VALUES ({day})")
            assert until(lambda: have_sent(c, 1) or sinks(c)["s"]["problem"], 60)
        assert have_sent(c)
        hers = pg.run("SELECT * FROM v WHERE remark IS NOT NULL ORDER BY day")
        return hers != [[1, "one"], [2, "two"]], f"the table has {pg.run('TABLE v')}"


@bug
def long_key_escapes_later_trigger():
    """A row among the long keys is still updated there after its table has got a trigger, which does not run for it."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run("CREATE TABLE t (url TEXT PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW v AS TABLE t")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
        c.run(f"INSERT INTO t VALUES ('{os.urandom(30 if CONTROL else 3000).hex()}', 1)")
        assert have_sent(c)
        pg.run("""CREATE TABLE audit (n INT);
            CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (new.n); RETURN new; END';
            CREATE TRIGGER f AFTER UPDATE ON v FOR EACH ROW EXECUTE FUNCTION f()""")
        c.run("UPDATE t SET n = 2")
        assert until(lambda: have_sent(c, 1) or sinks(c)["s"]["problem"], 60)
        rows, audit = pg.run("SELECT n FROM v"), pg.run("TABLE audit")
        return rows == [[2]] and not audit, f"the table has {rows}, and its audit {audit}"


if __name__ == "__main__":
    main()
