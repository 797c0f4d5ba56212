"""Checks of sinks whose destinations hold others' rows, or change under them. Usage: sink_destinations.py BINARY CHECK"""

import hashlib
import json
import os
import shutil
import subprocess
import sys

import confluent_kafka.admin
import pyarrow.parquet
from sinks import (
    Broker,
    Postgres,
    Registry,
    cluster_with,
    comes_to,
    create_all_types,
    equal,
    postgres_options,
    refused,
    rig,
    send,
    show_sinks,
    until,
)


def others_rows():
    """Each table is written by a sink that is then dropped, and is then changed by its owner."""
    spoiling = {
        "recreated": "DROP TABLE {0}; CREATE TABLE {0} (id INT PRIMARY KEY, n INT); INSERT INTO {0} VALUES (1, 5), (3, NULL)",
        "refilled": "TRUNCATE {0}; INSERT INTO {0} VALUES (1, 7), (3, 7)",
        "added_to": "INSERT INTO {0} VALUES (9, 9)",
        "exchanged": "UPDATE {0} SET id = 9 WHERE id = 3",
        "annotated": "ALTER TABLE {0} ADD note TEXT; UPDATE {0} SET note = 'mine'",
    }
    harmless = {"untouched": "", "altered": "ALTER TABLE {0} ADD note TEXT, ALTER n TYPE BIGINT", "emptied": "TRUNCATE {0}"}
    beside = {"appended": ", emit = 'inserts'", "continued": ", snapshot = false"}
    with Postgres() as server, cluster_with(workers=1) as cluster:
        def create(name, more=""):
            return f"CREATE SINK {name} FROM {name} WITH ({postgres_options(server)}{more});"

        names = [*spoiling, *harmless, *beside]
        server.sql("".join(f"CREATE TABLE {name} (id INT PRIMARY KEY, n INT); INSERT INTO {name} VALUES (9, 9);" for name in beside))
        cluster.run("".join(f"CREATE MATERIALIZED VIEW {name} AS TABLE t;" for name in names))
        send(cluster, "".join(create(name, beside.get(name, "")) for name in names), "INSERT INTO t VALUES (1, 1), (2, 2), (3, NULL)")
        send(cluster, "UPDATE t SET n = 5 WHERE id = 1; DELETE FROM t WHERE id = 2")
        refused(cluster, create("untouched").replace("SINK untouched", "SINK again").replace("127.0.0.1", "localhost"), "42710")
        cluster.run("".join(f"DROP SINK {name};" for name in names))
        cluster.run("DELETE FROM t WHERE id = 3")
        server.sql(";".join(change.format(name) for name, change in (spoiling | harmless).items()))
        for name in [*spoiling, *beside]:
            refused(cluster, create(name), "55000", "would delete")
        send(cluster, "".join(map(create, harmless)))
        equal({server.sql(f"SELECT id, n FROM {name}") for name in harmless}, {"1|5"})


def rewrite_of_others_rows():
    with Postgres() as server, cluster_with(workers=1) as cluster:
        send(cluster, f"CREATE SINK s FROM v WITH ({postgres_options(server)})", "INSERT INTO t VALUES (1, 1)")
        cluster.run("ALTER SINK s PAUSE; ALTER SINK s SET (max_backlog = '1 second')")
        assert until(lambda: cluster.run("UPDATE t SET n = n + 1; SHOW SINKS")[0][3] == "stopped", 90)
        cluster.run("UPDATE t SET n = 2")
        cluster.run("ALTER SINK s SET (max_backlog = '1 day')")
        server.sql("INSERT INTO v VALUES (9, 9)")
        refused(cluster, "ALTER SINK s RESUME", "55000", "would delete")

        # The row comes after the statement has looked at the table.
        server.sql("DELETE FROM v WHERE id = 9")
        cluster.run("ALTER SINK s RESUME; ALTER SINK s PAUSE")
        server.sql("INSERT INTO v VALUES (9, 9)")
        cluster.run("ALTER SINK s RESUME")
        comes_to(cluster, "s", "waiting", "would delete")
        equal(server.sql("DELETE FROM v WHERE id = 9 RETURNING n"), "9")
        send(cluster)
        equal(server.sql("TABLE v"), "1|2")


def changed_tables():
    spoiling = {
        "recreated": "DROP TABLE {0}; CREATE TABLE {0} (id INT PRIMARY KEY, n INT)",
        "appended": "DROP TABLE {0}; CREATE TABLE {0} (id INT, n INT)",
        "truncated": "TRUNCATE {0}",
        "parted": "TRUNCATE part",
        "unlogged_later": "ALTER TABLE {0} SET UNLOGGED",
    }
    harmless = {
        "rewritten": "ALTER TABLE {0} ALTER n TYPE BIGINT",
        "copied": "ALTER TABLE {0} RENAME TO old; CREATE TABLE {0} (LIKE old INCLUDING ALL); INSERT INTO {0} TABLE old",
    }
    with Postgres() as server, cluster_with(workers=1) as cluster:
        def create(name):
            return f"""CREATE MATERIALIZED VIEW {name} AS TABLE t;
                CREATE SINK {name} FROM {name} WITH ({postgres_options(server)}, emit = '{"inserts" if name == "appended" else "changes"}');"""

        server.sql("""CREATE TABLE parted (id INT PRIMARY KEY, n INT) PARTITION BY RANGE (id);
            CREATE UNLOGGED TABLE part PARTITION OF parted DEFAULT""")
        refused(cluster, create("parted"), "55000", "public.part is unlogged")
        server.sql("ALTER TABLE part SET LOGGED")
        send(cluster, "INSERT INTO t VALUES (1, 1)", "".join(map(create, spoiling | harmless)))
        for name, change in (spoiling | harmless).items():
            server.sql(change.format(name))
        for name in spoiling:
            comes_to(cluster, name, "waiting", "is unlogged" if name == "unlogged_later" else "replaced or emptied")

        server.sql("".join(f"INSERT INTO {name} VALUES (1, 1);" for name in spoiling if name != "unlogged_later"))
        server.sql("ALTER TABLE unlogged_later SET LOGGED")
        server.sql("UPDATE freshet_sinks SET receipt = receipt::jsonb - 'destination' WHERE table_name = 'appended'")
        send(cluster, "INSERT INTO t VALUES (2, 2)")
        equal({server.sql(f"TABLE {name} ORDER BY 1") for name in spoiling | harmless}, {"1|1\n2|2"})


def referred_rows():
    """The notes refer to one table of the sink, and that refers to its other."""
    with Postgres() as server, cluster_with(workers=1) as cluster:
        create = f"CREATE SINK s FROM v, w WITH ({postgres_options(server)})"
        send(cluster, "CREATE MATERIALIZED VIEW w AS TABLE t; INSERT INTO t SELECT generate_series(1, 5)", create)
        server.sql("""ALTER TABLE w ADD FOREIGN KEY (id) REFERENCES v (id) ON DELETE CASCADE;
            CREATE TABLE notes ("Of" INT REFERENCES w (id) ON DELETE CASCADE); INSERT INTO notes VALUES (1), (2);
            CREATE TABLE marks (id INT REFERENCES v (id) ON DELETE SET NULL); INSERT INTO marks VALUES (3)""")
        send(cluster, "DROP SINK s", "DELETE FROM t WHERE id = 5; UPDATE t SET n = 7", create)
        send(cluster, "DELETE FROM t WHERE id = 4")
        equal(server.sql("TABLE notes ORDER BY 1; TABLE marks; TABLE w ORDER BY 1").split(), ["1", "2", "3", "1|7", "2|7", "3|7"])
        for id, statements in {1: ["DELETE FROM t WHERE id = 1"], 2: ["DROP SINK s", "DELETE FROM t", create]}.items():
            for statement in statements:
                cluster.run(statement)
            comes_to(cluster, "s", "waiting", "would delete rows of public.notes")
            equal(server.sql(f'DELETE FROM notes WHERE "Of" = {id} RETURNING *'), str(id))
            send(cluster)
        equal(server.sql("TABLE v UNION ALL TABLE w"), "")


def tree_of_rows():
    """The table refers to itself. The sink's user may not read the notes, which are partitioned and have row security."""
    with Postgres() as server, cluster_with(workers=1) as cluster:
        server.sql("CREATE ROLE sink LOGIN; GRANT CREATE ON SCHEMA public TO sink")
        create = f"CREATE SINK s FROM v WITH ({postgres_options(server).replace('postgres@', 'sink@')})"
        send(cluster, "INSERT INTO t SELECT id, nullif(id - 1, 0) FROM generate_series(1, 6) AS s(id)", create)
        server.sql("""ALTER TABLE v ADD FOREIGN KEY (n) REFERENCES v (id) ON DELETE CASCADE;
            CREATE TABLE notes (id INT REFERENCES v (id) ON DELETE CASCADE) PARTITION BY RANGE (id);
            CREATE TABLE all_notes PARTITION OF notes DEFAULT; ALTER TABLE notes ENABLE ROW LEVEL SECURITY; INSERT INTO notes VALUES (6)""")
        send(cluster, "UPDATE t SET n = 1 WHERE id = 3; DELETE FROM t WHERE id = 2")
        send(cluster, "DROP SINK s", "INSERT INTO t VALUES (4, 7), (7, 1); DELETE FROM t WHERE id = 3", create)
        cluster.run("DELETE FROM t WHERE id > 1")
        comes_to(cluster, "s", "waiting", "would delete rows of public.all_notes")
        equal(server.sql("TABLE v ORDER BY 1; DELETE FROM notes RETURNING id").split(), ["1|", "4|7", "5|4", "6|5", "7|1", "6"])
        send(cluster)
        server.sql("ALTER ROLE sink SET track_counts = off; SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'sink'")
        cluster.run("DELETE FROM t")
        comes_to(cluster, "s", "waiting", "track_counts")


def tables_that_refer_to_each_other():
    actions = {"cascading": "ON DELETE CASCADE ON UPDATE CASCADE", "nulling": "ON DELETE SET NULL ON UPDATE SET NULL", "plain": ""}
    with Postgres() as server, cluster_with(workers=1) as cluster:
        def are_children(rows):
            equal({server.sql(f"TABLE {name}.children ORDER BY 1") for name in actions}, {rows})

        cluster.run("CREATE TABLE u (id INT PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW children AS TABLE u")
        send(cluster, *(f"CREATE SINK {name} FROM children, v WITH ({postgres_options(server, name)})" for name in actions))
        for name, action in actions.items():
            server.sql(f"ALTER TABLE {name}.v ADD UNIQUE (n); ALTER TABLE {name}.children ADD FOREIGN KEY (n) REFERENCES {name}.v (n) {action}")
        send(cluster, "INSERT INTO t VALUES (1, 10), (2, 20), (3, 30); INSERT INTO u TABLE t")
        send(cluster, "".join(f"DELETE FROM {table} WHERE id = 3; UPDATE {table} SET n = n + 1;" for table in "tu"))
        cluster.run("DELETE FROM t WHERE id = 2")
        for name in actions:
            comes_to(cluster, name, "waiting", "foreign key")
        are_children("1|11\n2|21")
        send(cluster, "UPDATE u SET n = 11")
        are_children("1|11\n2|11")


def exchanged_unique_values():
    with Postgres() as server, cluster_with(workers=1) as cluster:
        create, swap = f"CREATE SINK s FROM v WITH ({postgres_options(server)})", "UPDATE t SET n = 3 - n WHERE id < 3"
        server.sql("""CREATE TABLE v (id INT PRIMARY KEY, n INT UNIQUE, number INT GENERATED ALWAYS AS IDENTITY,
            twice INT GENERATED ALWAYS AS (2 * n) STORED, remark TEXT); CREATE UNIQUE INDEX ON v ((-n))""")
        send(cluster, "INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)", create)
        server.sql("""CREATE TABLE notes (id INT REFERENCES v); INSERT INTO notes VALUES (1), (2);
            CREATE TABLE marks (id INT REFERENCES v ON DELETE SET NULL); INSERT INTO marks VALUES (3)""")
        numbers = server.sql("SELECT number FROM v ORDER BY id")
        send(cluster, swap)
        send(cluster, "DROP SINK s", swap, create)
        server.sql("UPDATE v SET remark = 'mine' WHERE id = 1")
        send(cluster, swap)
        equal(server.sql("SELECT twice, remark FROM v ORDER BY id").split(), ["4|mine", "2|", "6|"])
        equal(server.sql("SELECT number FROM v ORDER BY id"), numbers)
        server.sql("INSERT INTO marks VALUES (1)")
        cluster.run(swap)
        comes_to(cluster, "s", "waiting", "DEFERRABLE")
        server.sql("DROP INDEX v_expr_idx; ALTER TABLE v DROP CONSTRAINT v_n_key, ADD UNIQUE (n) DEFERRABLE")
        send(cluster)
        equal(server.sql("SELECT n FROM v ORDER BY id; TABLE marks ORDER BY 1").split(), ["1", "2", "3", "1", "3"])


def snapshot_beside_a_trigger():
    """The user's trigger does what a cascade would. The second view lacks a column."""
    with Postgres() as server, cluster_with(workers=1) as cluster:
        create = f"CREATE SINK s FROM v WITH ({postgres_options(server)})"
        send(cluster, "INSERT INTO t VALUES (1, 1), (2, 2)", create)
        server.sql("""CREATE TABLE notes AS SELECT id FROM v; CREATE FUNCTION forget() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN DELETE FROM public.notes WHERE id = old.id; RETURN old; END';
            CREATE TRIGGER forget AFTER DELETE ON v FOR EACH ROW EXECUTE FUNCTION forget()""")
        send(cluster, "DROP MATERIALIZED VIEW v CASCADE", "CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE id < 2", create)
        equal(server.sql("TABLE v; TABLE notes").split(), ["1|", "1"])


def altered_values():
    spoiling = ["r TYPE FLOAT8 USING r + 1e-12", "n TYPE TEXT USING n + 1", "n TYPE TEXT USING 'none'", "n TYPE INT USING 3 - n", "odd TYPE TEXT"]
    spoiling += ["at TYPE TEXT", "id TYPE TEXT USING id::numeric(12, 2)"]
    harmless = ["r TYPE FLOAT8", "id TYPE TEXT, ALTER n TYPE NUMERIC(12, 2)", "odd TYPE TEXT USING left(odd::text, 1), ALTER ns TYPE NUMERIC(12, 2)[]"]
    query = "SELECT id, n = 1 AS odd, min(n) AS n, 0.1::real AS r, ARRAY[id] AS ns, to_timestamp(id) AS at FROM t GROUP BY 1, 2"
    with Postgres() as server, cluster_with(workers=1) as cluster:
        names = {change: f"s{at}" for at, change in enumerate(spoiling + harmless)}
        create = {name: f"CREATE SINK {name} FROM w WITH ({postgres_options(server, name)});" for name in names.values()}
        cluster.run("DROP TABLE t CASCADE; CREATE TABLE t (id INT, n INT); INSERT INTO t VALUES (1, 1), (2, 2)")
        send(cluster, f"CREATE MATERIALIZED VIEW w AS {query}", "".join(create.values()))
        server.sql("SET TimeZone = 'Asia/Tokyo';" + "".join(f"ALTER TABLE {name}.w ALTER {change};" for change, name in names.items()))
        for change in spoiling:
            comes_to(cluster, names[change], "waiting", "does not hold what was sent")
            cluster.run(f"DROP SINK {names[change]}")
        send(cluster, "INSERT INTO t VALUES (3, 3)")
        for change in harmless:
            cluster.run(f"DROP SINK {names[change]}")
            cluster.run(create[names[change]])
        send(cluster)


def unindexed_keys():
    """One view can have only one row, and the other has NULL in its key. The user has rows of her own, and remarks on the sink's."""
    with Postgres() as server, cluster_with(workers=1) as cluster:
        server.sql("".join(f"CREATE TABLE {name} (id INT UNIQUE, n INT UNIQUE, remark TEXT); INSERT INTO {name} VALUES (9, 9);" for name in ("one", "nulled")))
        send(cluster, f"""CREATE MATERIALIZED VIEW one AS SELECT id, n FROM t WHERE id = 1;
            CREATE MATERIALIZED VIEW nulled AS SELECT nullif(id, 1) AS id, min(n) AS n FROM t GROUP BY 1;
            CREATE SINK s FROM one, nulled WITH ({postgres_options(server)}, snapshot = false)""", "INSERT INTO t VALUES (1, 1), (2, 2)")
        server.sql("UPDATE one SET remark = 'mine' WHERE n = 1; UPDATE nulled SET remark = 'mine' WHERE n = 1")
        for statement, rows in {
            "UPDATE t SET n = 3 WHERE id = 1": "1|3|mine 9|9| 2|2| 9|9| |3|mine",
            "UPDATE t SET n = 5 - n": "1|2|mine 9|9| 2|3| 9|9| |2|mine",
            "DELETE FROM t": "9|9| 9|9|",
        }.items():
            send(cluster, statement)
            equal(server.sql("TABLE one ORDER BY 1; TABLE nulled ORDER BY 1").split(), rows.split())


def lookalike_rows():
    with Postgres() as server, cluster_with(workers=1) as cluster:
        server.sql("CREATE TABLE w (n INT UNIQUE, total BIGINT, remark TEXT); INSERT INTO w VALUES (NULL, 7, 'mine'), (NULL, NULL, 'mine')")
        cluster.run("CREATE MATERIALIZED VIEW w AS SELECT n, sum(id) AS total FROM t GROUP BY n")
        send(cluster, f"CREATE SINK s FROM w WITH ({postgres_options(server)}, snapshot = false)", "INSERT INTO t VALUES (1, NULL)")
        send(cluster, "INSERT INTO t VALUES (6, NULL), (5, 5)")
        server.sql("CREATE TABLE archive () INHERITS (w); INSERT INTO archive VALUES (5, 4, 'mine')")
        for condition, remedy in {"n = 5": "ALTER TABLE archive NO INHERIT w", "n IS NULL": "UPDATE w SET total = 8 WHERE remark = 'mine'"}.items():
            cluster.run(f"DELETE FROM t WHERE {condition}")
            comes_to(cluster, "s", "waiting", "several rows")
            server.sql(remedy)
            send(cluster)
        equal(server.sql("TABLE w; TABLE archive").split(), ["|8|mine", "|8|mine", "5|4|mine"])


def triggers_on_own_tables():
    """A line's trigger stamps its order, and another trigger skips the updates that change nothing."""
    with Postgres() as server, cluster_with(workers=1) as cluster:
        create = f"CREATE SINK s FROM lines, v WITH ({postgres_options(server)})"
        cluster.run("CREATE TABLE u (id INT PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW lines AS TABLE u")
        send(cluster, "INSERT INTO t VALUES (1, 1), (2, 2)", create)
        server.sql("""ALTER TABLE v ADD touched BOOL; ALTER TABLE lines ADD FOREIGN KEY (n) REFERENCES v (id) ON DELETE SET NULL;
            CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN UPDATE public.v SET touched = new IS NULL WHERE id IN (new.n, old.n); RETURN coalesce(new, old); END';
            CREATE TRIGGER touch BEFORE INSERT OR DELETE ON lines FOR EACH ROW EXECUTE FUNCTION touch();
            CREATE TRIGGER skip BEFORE UPDATE ON v FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()""")
        for _ in range(2):
            send(cluster, "DROP SINK s", create)
        send(cluster, "INSERT INTO u TABLE t")
        send(cluster, "DELETE FROM u WHERE id = 1; DELETE FROM t WHERE id = 1")
        cluster.run("DELETE FROM t")
        comes_to(cluster, "s", "waiting", "that its view still has")
        equal(server.sql("TABLE v; TABLE lines").split(), ["2|2|f", "2|2"])


def altered_unindexed_rows():
    """The table's rows come to differ from what the view had: by a trigger, and by a write between two sinks."""
    with Postgres() as server, cluster_with(workers=1) as cluster:
        create = f"CREATE SINK s FROM nulled, total WITH ({postgres_options(server)}, snapshot = {{}})"
        cluster.run(r"""CREATE MATERIALIZED VIEW nulled AS SELECT n, count(*), 'a"\' AS note FROM t GROUP BY n;
            CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t; INSERT INTO t VALUES (1)""")
        send(cluster, create.format("true"))
        server.sql("""CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.note = now(); RETURN new; END';
            CREATE TRIGGER stamp BEFORE UPDATE ON nulled FOR EACH ROW EXECUTE FUNCTION stamp(); INSERT INTO nulled VALUES (NULL, 0)""")
        send(cluster, "INSERT INTO t VALUES (2)")
        server.sql("DELETE FROM nulled WHERE count = 0")
        send(cluster, "INSERT INTO t VALUES (3)")
        send(cluster, "DROP SINK s", "INSERT INTO t VALUES (4)", create.format("false"), "INSERT INTO t VALUES (5)")
        equal(server.sql("SELECT count FROM nulled; TABLE total").split(), ["5", "5"])


def narrowed_column():
    with Postgres() as server, cluster_with(workers=1) as cluster:
        cluster.run("CREATE MATERIALIZED VIEW w AS SELECT id, (n / 4.0)::numeric(9, 2) AS n FROM t")
        send(cluster, *(f"CREATE SINK {it} FROM w WITH ({postgres_options(server, it)}, emit = '{it}')" for it in ("inserts", "changes")))
        server.sql("ALTER TABLE inserts.w ALTER n TYPE NUMERIC(9); ALTER TABLE changes.w ALTER n TYPE NUMERIC(9)")
        cluster.run("INSERT INTO t VALUES (1, 5)")
        for name in ("inserts", "changes"):
            comes_to(cluster, name, "waiting", "can't hold every")
        server.sql("ALTER TABLE inserts.w ALTER n TYPE NUMERIC; ALTER TABLE changes.w ALTER n TYPE NUMERIC")
        send(cluster)
        equal(server.sql("TABLE inserts.w; TABLE changes.w").split(), ["1|1.25"] * 2)


def unstorable_values():
    """Keys with a NUL, and long ones that do and do not compress, go through every kind of change and a second snapshot."""
    with Postgres() as server, cluster_with(workers=1) as cluster:
        def is_equal_after(*statements):
            send(cluster, *statements)
            rows = "SELECT md5({}) || '|' || coalesce(g, -1) || '|' || total FROM {}w"
            as_stored = "".join(f"WHEN md5(line) = '{hashlib.md5(line.encode()).hexdigest()}' THEN '{it}' " for line, it in stored.items())
            equal(sorted(server.sql(rows.format("line", "changes.")).split()), sorted(it for [it] in cluster.run(rows.format(f"CASE {as_stored} ELSE line END", ""))))

        stored = {"a\0": "a\ufffd\ufdd0", "a\ufffd": "a\ufffd", "a\ufffd\ufdd0": "a\ufffd\ufdd0\ufdd0", "\ufdd0": "\ufdd0"}
        lines = [*stored, os.urandom(3000).hex(), os.urandom(1250).hex(), os.urandom(30_000).hex(), "z" * 9000]
        create = f"CREATE SINK {{0}} FROM w WITH ({postgres_options(server, '{0}')}, emit = '{{0}}')"
        cluster.run("""CREATE TABLE log (id INT PRIMARY KEY, line TEXT, g INT, n INT);
            CREATE MATERIALIZED VIEW w AS SELECT line, g, sum(n) AS total FROM log GROUP BY 1, 2""")
        is_equal_after(create.format("inserts"), create.format("changes"), f"INSERT INTO log VALUES (99, '{lines[5]}', 1, 1)")
        rows = [{"id": id, "line": lines[id // 2], "g": id % 2 or None, "n": id} for id in range(2 * len(lines))]
        equal(cluster.send("log", rows)[0], 200)
        is_equal_after()
        is_equal_after("UPDATE log SET n = n + 1")
        is_equal_after("DROP SINK changes", "UPDATE log SET n = 7; DELETE FROM log WHERE id = 9", create.format("changes"))
        is_equal_after("DELETE FROM log")
        equal(server.sql(r"SELECT count(*), count(*) FILTER (WHERE line = U&'a\FFFD\FDD0') FROM inserts.w"), "16|2")

        # The row would escape this constraint.
        server.sql("ALTER TABLE changes.w ADD UNIQUE (total)")
        equal(cluster.send("log", rows[9:10])[0], 200)
        comes_to(cluster, "changes", "waiting", "too long")
        is_equal_after("UPDATE log SET line = left(line, 600)")


def keys_beside_triggers():
    """A line's trigger stamps its order, so each table has its own statements. The referring table is listed first."""
    with Postgres() as server, cluster_with(workers=1) as cluster:
        create = f"CREATE SINK s FROM lines, v WITH ({postgres_options(server)})"
        send(cluster, "CREATE TABLE u (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW lines AS TABLE u", create)
        server.sql("""ALTER TABLE v ADD touched BOOL, ADD UNIQUE (n); ALTER TABLE lines ADD FOREIGN KEY (n) REFERENCES v (id);
            CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN UPDATE public.v SET touched = NULL WHERE id IN (new.n, old.n); RETURN coalesce(new, old); END';
            CREATE TRIGGER touch BEFORE INSERT OR DELETE ON lines FOR EACH ROW EXECUTE FUNCTION touch()""")
        for statements in [
            ["INSERT INTO t VALUES (1, 1)"],
            ["INSERT INTO t VALUES (1, 11), (2, 2), (3, 3); INSERT INTO u VALUES (1, 1), (2, 2), (3, 3)"],
            # A line moves from an order that goes to a new one, which takes the unique value of another that goes.
            ["DELETE FROM t WHERE id > 1; DELETE FROM u WHERE id = 3; INSERT INTO t VALUES (1, 12), (4, 3); INSERT INTO u VALUES (2, 4), (5, 1)"],
            ["DROP SINK s", "DELETE FROM t WHERE id = 4; INSERT INTO t VALUES (6, 6); INSERT INTO u VALUES (2, 6)", create],
        ]:
            send(cluster, *statements)
            for view in ("v", "lines"):
                query = f"SELECT id, n FROM {view} ORDER BY id"
                equal(server.sql(query).split(), [f"{id}|{n}" for id, n in cluster.run(query)])


def occupied_row():
    """Each view can have only one row, and its table's key gives that row's place to one of the user's."""
    with Postgres() as server, cluster_with(workers=1) as cluster:
        server.sql("""CREATE TABLE one (id INT PRIMARY KEY, n INT, remark TEXT); INSERT INTO one VALUES (1, 0, 'mine'), (9, 9, 'mine');
            CREATE TABLE total (single BOOL PRIMARY KEY DEFAULT true, count BIGINT); INSERT INTO total VALUES (true, 77)""")
        send(cluster, "INSERT INTO t VALUES (1, 1)", f"""CREATE MATERIALIZED VIEW one AS SELECT id, n FROM t WHERE id = 1;
            CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t;
            CREATE SINK s FROM one, total WITH ({postgres_options(server)}, snapshot = false)""")
        for statement, rows in {
            "INSERT INTO t VALUES (1, 2), (2, 2)": "1|2|mine 9|9|mine t|2",
            "DELETE FROM t": "9|9|mine t|0",
            "INSERT INTO t VALUES (1, 9)": "1|9| 9|9|mine t|1",
        }.items():
            send(cluster, statement)
            equal(server.sql("TABLE one ORDER BY 1; TABLE total").split(), rows.split())


def other_settings():
    """The sink writes under the database's settings, and must still know its rows afterwards."""
    with Postgres() as server, cluster_with(workers=1) as cluster:
        settings = ["TimeZone = 'America/Chicago'", "DateStyle = 'German'", "IntervalStyle = 'sql_standard'", "bytea_output = 'escape'"]
        server.sql(";".join(f"ALTER ROLE ALL SET {it}" for it in settings))
        create_all_types(cluster)
        create = f"CREATE SINK s FROM all_types, one WITH ({postgres_options(server)})"
        send(cluster, "CREATE MATERIALIZED VIEW one AS SELECT * FROM typed WHERE id = 1", create)
        send(cluster, "UPDATE typed SET c1 = 7")
        equal(server.sql("SELECT c1 FROM one"), "7")
        send(cluster, "DROP SINK s", create)


def receipt_without_contents():
    """Such are those of format 3. Only a table that holds nothing but its view's rows counts as the sink's again."""
    changes = {"untouched": "", "added_to": "INSERT INTO {0} VALUES (9, 9)", "annotated": "ALTER TABLE {0} ADD note TEXT DEFAULT 'mine'"}
    with Postgres() as server, cluster_with(workers=1) as cluster:
        create = f"CREATE SINK {{0}} FROM {{0}} WITH ({postgres_options(server)})"
        send(cluster, "INSERT INTO t VALUES (1, 1), (2, NULL)", *(f"CREATE MATERIALIZED VIEW {it} AS TABLE t; {create.format(it)}" for it in changes))
        server.sql(";".join(change.format(name) for name, change in changes.items()))
        server.sql("UPDATE freshet_sinks SET receipt = receipt::jsonb - 'destination'")

        def are_compared():
            send(cluster, "UPDATE t SET n = n + 1")
            return server.sql("SELECT DISTINCT receipt::jsonb #> '{destination,awaits_proof}' FROM freshet_sinks") == "false"

        assert until(are_compared, 90)
        cluster.run("".join(f"DROP SINK {it};" for it in changes) + "DELETE FROM t WHERE id = 1")
        for name in ("added_to", "annotated"):
            refused(cluster, create.format(name), "55000", "would delete")
        send(cluster, create.format("untouched"))
        equal(server.sql("TABLE untouched"), "2|")


def ruled_tables():
    with Postgres() as server, cluster_with(workers=1) as cluster:
        create = f"CREATE SINK s FROM v, total WITH ({postgres_options(server)})"
        send(cluster, "CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM t; INSERT INTO t VALUES (1, 10), (2, 20)", create)
        server.sql("""CREATE TABLE log (n INT); CREATE RULE log AS ON DELETE TO v DO ALSO INSERT INTO log VALUES (old.id);
            CREATE RULE log AS ON INSERT TO total DO ALSO INSERT INTO log VALUES (new.n)""")
        send(cluster, "DELETE FROM t WHERE id = 1")
        equal(server.sql("TABLE log ORDER BY 1").split(), ["1", "20"])
        send(cluster, "DROP SINK s", "UPDATE t SET n = 5", create)
        equal(server.sql("TABLE v; TABLE total").split(), ["2|5", "5"])


def table_behind_a_view():
    with Postgres() as server, cluster_with(workers=1) as cluster:
        create = f"CREATE SINK s FROM v WITH ({postgres_options(server)})"
        server.sql("CREATE UNLOGGED TABLE base (id INT PRIMARY KEY, n INT); CREATE VIEW middle AS TABLE base; CREATE VIEW v AS TABLE middle")
        refused(cluster, create, "55000", "public.base is unlogged")
        server.sql("ALTER TABLE base SET LOGGED")
        send(cluster, "INSERT INTO t VALUES (1, 1)", create)
        server.sql("TRUNCATE base")
        comes_to(cluster, "s", "waiting", "replaced or emptied")
        send(cluster, "DROP SINK s", create)
        equal(server.sql("TABLE base"), "1|1")


def retyped_columns():
    with Postgres() as server, cluster_with(workers=1) as cluster:
        create = f"CREATE SINK s FROM w WITH ({postgres_options(server)})"
        send(cluster, "CREATE MATERIALIZED VIEW w AS SELECT id, n, 0.1::real AS r FROM t; INSERT INTO t VALUES (10, 0)", create)
        server.sql("ALTER TABLE w ALTER id TYPE NUMERIC(14, 4), ALTER n TYPE NUMERIC(12, 2)")
        send(cluster, "INSERT INTO t VALUES (2, 2)")
        send(cluster, "DROP SINK s", create)
        server.sql("ALTER TABLE w ALTER r TYPE FLOAT8")
        send(cluster, "INSERT INTO t VALUES (3, 3)")
        server.sql("VACUUM FULL w")
        send(cluster, "INSERT INTO t VALUES (4, 4)")
        equal(server.sql("SELECT count(*) FROM w WHERE r = 0.1::real"), "4")
        server.sql("ALTER TABLE w ALTER n TYPE BIGINT USING 0")
        comes_to(cluster, "s", "waiting", "does not hold what was sent")


def restored_dump():
    with Postgres() as old, Postgres() as new, cluster_with(workers=1) as cluster:
        sinks = f"""CREATE SINK s FROM v WITH ({postgres_options(old)});
            CREATE SINK log FROM v WITH ({postgres_options(old, 'log')}, emit = 'inserts')"""
        send(cluster, "INSERT INTO t VALUES (1, 1)", sinks)
        (new.folder / "dump").write_text(old.program("pg_dump", *old.client))
        new.program("psql", *new.client, "-f", "dump")
        moves = f"ALTER SINK s SET ({postgres_options(new)}); ALTER SINK log SET ({postgres_options(new, 'log')})"
        old.stop()
        send(cluster, moves, "INSERT INTO t VALUES (2, 2)")
        send(cluster, f"DROP SINK s; CREATE SINK next FROM v WITH ({postgres_options(new)})")
        equal(new.sql("TABLE v ORDER BY 1; TABLE log.v ORDER BY 1").split(), ["1|1", "2|2"] * 2)


def spelled_keys():
    spellings = {"NUMERIC": ("1.5", "1.50"), "NUMERIC[]": ("{1}", "{1.0}")}
    with Postgres() as server, cluster_with(workers=1) as cluster:
        for at, (name, (first, _)) in enumerate(spellings.items()):
            server.sql(f"CREATE TABLE v{at} (k TEXT UNIQUE, n BIGINT)")
            cluster.run(f"""CREATE TABLE t{at} (n INT, k {name} PRIMARY KEY); INSERT INTO t{at} VALUES (1, '{first}');
                CREATE MATERIALIZED VIEW v{at} AS TABLE t{at}""")
        send(cluster, f"CREATE SINK s FROM v0, v1 WITH ({postgres_options(server)})")
        send(cluster, *(f"DELETE FROM t{at}; INSERT INTO t{at} VALUES (2, '{second}')" for at, (_, second) in enumerate(spellings.values())))
        for at in range(len(spellings)):
            equal([server.sql(f"SELECT k FROM v{at}").splitlines()], cluster.run(f"SELECT k::text FROM v{at}"))


def wider_types():
    with Postgres() as server, cluster_with(workers=1) as cluster:
        cluster.run("CREATE TABLE typed (r REAL, rs REAL[], doc JSON); CREATE MATERIALIZED VIEW w AS TABLE typed")
        create = f"CREATE SINK s FROM w WITH ({postgres_options(server)}, emit = 'inserts')"
        for columns in ("rs REAL[], doc JSONB", "rs FLOAT8[], doc JSON"):
            server.sql(f"CREATE TABLE w (r REAL, {columns})")
            refused(cluster, create, "42804")
            server.sql("DROP TABLE w")
        server.sql("CREATE TABLE w (r FLOAT8, rs REAL[], doc JSON)")
        send(cluster, create, "INSERT INTO typed (r) VALUES (0.1)")
        equal(server.sql("SELECT r = 0.1::real FROM w"), "t")


def created_at_once():
    with Postgres() as server, cluster_with(workers=1) as cluster:
        server.sql("""CREATE FUNCTION slowly() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.3); END';
            CREATE EVENT TRIGGER slowly ON ddl_command_end EXECUTE FUNCTION slowly()""")
        cluster.run("CREATE MATERIALIZED VIEW w AS TABLE t")
        cluster.run(f"CREATE SINK v FROM v WITH ({postgres_options(server, 'new')})")
        has_begun = "SELECT to_regclass('new.v') IS NOT NULL OR EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')"
        assert until(lambda: server.sql(has_begun) == "t", 90)
        cluster.run(f"CREATE SINK w FROM w WITH ({postgres_options(server, 'new')})")
        send(cluster, "INSERT INTO t VALUES (1, 1)")
        equal(server.sql("TABLE new.v; TABLE new.w").split(), ["1|1"] * 2)


def caseless_keys():
    with Postgres() as server, cluster_with(workers=1) as cluster:
        server.sql("CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)")
        cluster.run("CREATE TABLE names (k TEXT PRIMARY KEY, note TEXT); CREATE MATERIALIZED VIEW logins AS TABLE names")
        create = f"CREATE SINK s FROM logins WITH ({postgres_options(server)})"
        for rest in ("k TEXT COLLATE caseless UNIQUE)", "k TEXT); CREATE UNIQUE INDEX ON logins (k COLLATE caseless)"):
            server.sql(f"CREATE TABLE logins (note TEXT, {rest}")
            refused(cluster, create, "42804", "collation")
            server.sql("DROP TABLE logins")
        server.sql("CREATE TABLE logins (note TEXT COLLATE caseless, k TEXT UNIQUE)")
        send(cluster, create)


def store_goes_back():
    with Postgres() as server, Broker() as broker, cluster_with(workers=1) as cluster:
        def while_stopped(action):
            for name in cluster.nodes:
                cluster.kill(name)
            for part in ("store", "cache"):
                action(cluster.folder / part, cluster.folder / "older" / part)
            cluster.restart()
            assert cluster.settles(60)

        (lake := cluster.folder / "lake").mkdir()
        keyed = f"CREATE SINK pg FROM v WITH ({postgres_options(server)}); CREATE SINK kafka FROM v WITH ({broker.options('v')})"
        send(cluster, "INSERT INTO t VALUES (1, 1)", keyed, f"CREATE SINK lake FROM v WITH (parquet_path = '{lake}', commit_interval = '1 second')")
        while_stopped(shutil.copytree)
        send(cluster, "INSERT INTO t VALUES (2, 2)")
        while_stopped(lambda present, older: (shutil.rmtree(present), older.rename(present)))
        for name in ("pg", "kafka", "lake"):
            comes_to(cluster, name, "waiting", "older copy of its store")
        send(cluster, f"DROP SINK pg; DROP SINK kafka; DROP SINK lake; {keyed}", "INSERT INTO t VALUES (3, 3)")
        equal(server.sql("SELECT id FROM v ORDER BY id").split(), ["1", "3"])
        held = {key: value for _, key, value in broker.records("v")}
        equal(sorted(json.loads(key)["id"] for key, value in held.items() if value), [1, 3])


def original_resumes_late():
    with Postgres() as server, cluster_with(workers=1) as original:
        original.run(f"CREATE SINK s FROM v WITH ({postgres_options(server)}); ALTER SINK s PAUSE")
        original.run("INSERT INTO t VALUES (1, 1)")
        assert until(lambda: show_sinks(original)["s"]["backlog_bytes"], 90)
        backup, store = original.folder / "backup", original.folder / "restored"
        for command in (["backup", "--store", original.store, "--to", backup], ["restore", "--from", backup, "--store", store]):
            subprocess.run([rig.options.bin, *command], check=True, capture_output=True)
        with rig.Cluster(workers=1, store=str(store)) as restored:
            send(restored, "ALTER SINK s RESUME")
            original.run("ALTER SINK s RESUME")
            comes_to(original, "s", "waiting", "has taken the destination over")
            send(restored, "UPDATE t SET n = 2")
            equal(server.sql("TABLE v"), "1|2")


def admin_of(broker):
    return confluent_kafka.admin.AdminClient({"bootstrap.servers": broker.address})


def create_topics(broker, partitions, *names):
    admin = admin_of(broker)
    for created in admin.create_topics([confluent_kafka.admin.NewTopic(name, partitions, 1) for name in names]).values():
        created.result(30)


def produce(broker, topic, key, value, **more):
    producer = confluent_kafka.Producer({"bootstrap.servers": broker.address})
    producer.produce(topic, key=key, value=value, **more)
    equal(producer.flush(30), 0)


def partitions_of_keys(broker, topic):
    """The key and the partition of each record."""
    return {(record.key(), record.partition()) for record in broker.messages(topic)}


def recreated_topic():
    with Broker() as broker, cluster_with(workers=1) as cluster:
        names = ["upsert", "debezium"]
        create = "".join(f"CREATE SINK {name} FROM v WITH ({broker.options(name)}, envelope = '{name}');" for name in names)
        send(cluster, "INSERT INTO t VALUES (1, 1)", create)
        admin = admin_of(broker)
        for deleted in admin.delete_topics(names).values():
            deleted.result(30)
        create_topics(broker, 3, *names)
        for name in names:
            comes_to(cluster, name, "waiting", "has been replaced")
        send(cluster, f"DROP SINK upsert; DROP SINK debezium; {create}")
        equal({key for name in names for _, key, _ in broker.records(name)}, {b'{"id":1}'})


def rewritten_topic():
    with Broker() as broker, cluster_with(workers=1) as cluster:
        create = f"CREATE SINK s FROM v WITH ({broker.options('v')})"
        other = f"CREATE SINK other FROM v WITH ({broker.options('v').replace('127.0.0.1', 'localhost')})"
        refused(cluster, f"{create}; {other}".replace("'v'", "'missing'"), "42710")
        create_topics(broker, 5, "v", "java")
        send(cluster, "INSERT INTO t SELECT generate_series(1, 30)", create)
        refused(cluster, other, "42710")
        placed = partitions_of_keys(broker, "v")
        producer = confluent_kafka.Producer({"bootstrap.servers": broker.address, "partitioner": "murmur2"})
        for key, _ in placed:
            producer.produce("java", key=key)
        equal((producer.flush(30), partitions_of_keys(broker, "java")), (0, placed))

        # One key is a stranger's. Another is an earlier sink's, from a time when the topic had other partitions.
        produce(broker, "v", b'{"id":99}', b"mine")
        produce(broker, "v", b'{"id":1}', b"old", partition=(dict(placed)[b'{"id":1}'] + 1) % 5, headers={"freshet-id": "earlier"})
        send(cluster, "ALTER SINK s PAUSE", "DROP SINK s", "DELETE FROM t WHERE id > 20", create)
        deleted = {json.loads(key)["id"] for _, key, value in broker.records("v") if value is None}
        equal(deleted, {1, *range(21, 31)})
        compacted = {(record.key(), record.partition()): record.value() for record in broker.messages("v")}
        equal(sorted(json.loads(key)["id"] for (key, _), value in compacted.items() if value), [*range(1, 21), 99])


def respelled_topic():
    """The keys of the second sink mean those of the first, in other bytes."""
    with Broker() as broker, cluster_with(workers=1) as cluster:
        create_topics(broker, 1, "w")
        cluster.run("INSERT INTO t SELECT id, id FROM generate_series(1, 5) AS s(id)")
        for rows, key in ((5, "n, id * 1.0 AS k"), (4, "id * 1.0 AS k, n"), (3, "id * 1.00 AS k, n")):
            view = f"CREATE MATERIALIZED VIEW w AS SELECT {key}, count(*) FROM t WHERE id <= {rows} GROUP BY 1, 2"
            send(cluster, "DROP MATERIALIZED VIEW IF EXISTS w CASCADE", view, f"CREATE SINK s FROM w WITH ({broker.options('w')})")
            for meaning in (bytes, lambda key: float(json.loads(key)["k"])):
                equal(sum(map(bool, {meaning(key): value for _, key, value in broker.records("w")}.values())), rows)


def reordered_key():
    with Broker() as broker, Registry() as registry, cluster_with(workers=1) as cluster:
        def create(key):
            view = f"DROP MATERIALIZED VIEW IF EXISTS w CASCADE; CREATE MATERIALIZED VIEW w AS SELECT {key}, count(*) FROM t GROUP BY 1, 2"
            return f"""DROP SINK IF EXISTS json; DROP SINK IF EXISTS avro; {view}; CREATE SINK json FROM w WITH ({broker.options('json')});
                CREATE SINK avro FROM w WITH ({broker.options('avro')}, format = 'avro', schema_registry = '{registry.url}')"""

        create_topics(broker, 5, "json", "avro")
        send(cluster, "INSERT INTO t SELECT id, id FROM generate_series(1, 20) AS s(id)", create("n / 5 AS a, n % 5 AS b"))
        send(cluster, create("n % 5 AS b, (n / 5)::bigint AS a"))
        equal([len({(key[5:], partition) for key, partition in partitions_of_keys(broker, topic)}) for topic in ("json", "avro")], [20, 20])
        refused(cluster, create("n % 5 AS b, n / 5 * 1.0 AS a"), "42804", "other partitions")


def respelled_key():
    with Broker() as broker, cluster_with(workers=1) as cluster:
        create_topics(broker, 5, "w")
        send(cluster, f"""CREATE TABLE u (k NUMERIC PRIMARY KEY); CREATE MATERIALIZED VIEW w AS TABLE u;
            CREATE SINK s FROM w WITH ({broker.options('w')})""")
        send(cluster, *(f"DELETE FROM u; INSERT INTO u SELECT (id || '.{digits}')::numeric FROM generate_series(1, 20) AS s(id)" for digits in (5, 50)))
        placed = partitions_of_keys(broker, "w")
        equal((len(placed), len({(float(json.loads(key)["k"]), partition) for key, partition in placed})), (40, 20))


def more_partitions():
    """Tansu can't add partitions, so the receipts are made to say that the topics had only one."""
    with Broker() as broker, cluster_with(workers=1) as cluster:
        create = {name: f"CREATE SINK {name} FROM v WITH ({broker.options(name)}, envelope = '{name}');" for name in ("upsert", "debezium")}
        create_topics(broker, 4, *create)
        send(cluster, "".join(create.values()))
        for name in create:
            _, key, receipt = broker.records(f"freshet_sinks.{name}")[-1]
            produce(broker, f"freshet_sinks.{name}", key, receipt.replace(b'"partitions":4', b'"partitions":1'))
            cluster.run(f"ALTER SINK {name} SET (max_backlog = '1 day')")  # It connects again.
        comes_to(cluster, "upsert", "waiting", "has gained partitions")
        send(cluster, f"DROP SINK upsert; {create['upsert']}")
        send(cluster, "INSERT INTO t SELECT generate_series(1, 30)")
        equal({partition for name in create for _, partition in partitions_of_keys(broker, name)}, {0})


def other_registry():
    with Broker() as broker, Registry() as old, Registry() as new, cluster_with(workers=1) as cluster:
        def create(name, registry):
            return f"CREATE SINK {name} FROM v WITH ({broker.options(name)}, envelope = '{name}', format = 'avro', schema_registry = '{registry.url}');"

        names, new.schemas = ["upsert", "debezium"], list(range(40))
        create_topics(broker, 5, *names)
        send(cluster, "INSERT INTO t SELECT generate_series(1, 30)", "".join(create(name, old) for name in names))
        cluster.run("".join(f"ALTER SINK {name} SET (schema_registry = '{new.url}');" for name in names))
        comes_to(cluster, "upsert", "waiting", "another id")
        send(cluster, "DROP SINK upsert;" + create("upsert", new), "UPDATE t SET n = 1")
        for name in names:
            placed = partitions_of_keys(broker, name)
            equal((len(placed), len({(key[5:], partition) for key, partition in placed})), (60, 30))
        # One reader goes by the bytes of the keys, as compaction does, and the other by what they say.
        for start in (0, 5):
            equal(sum(map(bool, {key[start:]: value for _, key, value in broker.records("upsert")}.values())), 30)


def killed_in_a_file():
    with cluster_with(workers=1) as cluster:
        (folder := cluster.folder / "lake").mkdir()
        cluster.run("CREATE TABLE notes (note TEXT); CREATE MATERIALIZED VIEW all_notes AS TABLE notes")
        equal(cluster.send("notes", [{"note": os.urandom(4000).hex()} for _ in range(1000)])[0], 200)
        cluster.run(f"CREATE SINK s FROM all_notes WITH (parquet_path = '{folder}', commit_interval = '1 second')")
        while not (first := os.listdir(folder)):
            assert cluster.alive("g1")
        cluster.restart("g1")
        assert all(name.startswith(".") or name.endswith(".parquet") for name in first), first
        assert cluster.settles(60)
        send(cluster)
        equal(([file.suffix for file in folder.iterdir()], pyarrow.parquet.read_table(folder).num_rows), ([".parquet"], 1000))


rig.options.bin = sys.argv[1]
globals()[sys.argv[2]]()
