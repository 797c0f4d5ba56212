"""Tables that format 3 followed through several publications, which an import must leave on their own slots. CONTROL=1 leaves each trigger out."""

from connectors_rig import Postgres
from handovers import old_cluster
from rig import CONTROL, bug, main, until
from sources_rig import follow, problems

COLUMNS = "id INT PRIMARY KEY, n INT"
GIVEN = "" if CONTROL else ", postgres_publication = 'given'"


def misses_updates(postgres, c, upgrade):
    """Whether `a` or `b`, which get an update before the upgrade, miss one after it."""
    def arrives(n):
        postgres.run(f"UPDATE a SET n = {n}; UPDATE b SET n = {n}")
        return until(lambda: c.sql("SELECT a.n, b.n FROM a, b")[1].get("rows") == [[n, n]], 30)

    assert arrives(1) and arrives(2), problems(c)
    c.run("CREATE MATERIALIZED VIEW v AS SELECT a.n a, b.n b FROM a JOIN b USING (id)")
    upgrade("a", "b")
    missed = next((n for n in (3, 4, 5) if not arrives(n)), None)
    return bool(missed), f"missed {missed}; a screen gets {next(c.subscribe({'views': 'v'}))}, and the problems are {problems(c)}"


@bug
def merged_publication_hides_partition():
    """`a` is a partition, and the publication of `b` also has its root. One stream then names a's changes after that root."""
    with Postgres() as postgres, old_cluster() as (c, upgrade):
        postgres.run(f"""CREATE TABLE root ({COLUMNS}) PARTITION BY RANGE (id); CREATE TABLE a PARTITION OF root DEFAULT;
            CREATE TABLE b ({COLUMNS}); INSERT INTO a VALUES (1, 0); INSERT INTO b VALUES (1, 0);
            CREATE PUBLICATION given FOR TABLE b, root WITH (publish_via_partition_root)""")
        c.run(follow(postgres, "a", COLUMNS))
        c.run(follow(postgres, "b", COLUMNS, GIVEN))
        return misses_updates(postgres, c, upgrade)


@bug
def merged_column_lists_stop_stream():
    """The publication of `b` also has some columns of `a`. PostgreSQL refuses a stream with two lists for one table."""
    with Postgres() as postgres, old_cluster() as (c, upgrade):
        postgres.run(f"""CREATE TABLE a ({COLUMNS}); CREATE TABLE b ({COLUMNS}); INSERT INTO a VALUES (1, 0); INSERT INTO b VALUES (1, 0);
            CREATE PUBLICATION given FOR TABLE b, a (id)""")
        c.run(follow(postgres, "a", COLUMNS))
        c.run(follow(postgres, "b", COLUMNS, GIVEN))
        return misses_updates(postgres, c, upgrade)


@bug
def merged_slot_takes_other_user():
    """Each publication was read by a user of its own. After the upgrade the older table's user reads both, and may not."""
    with Postgres() as postgres, old_cluster() as (c, upgrade):
        postgres.run(f"""CREATE TABLE a ({COLUMNS}); CREATE TABLE b ({COLUMNS}); INSERT INTO a VALUES (1, 0); INSERT INTO b VALUES (1, 0);
            CREATE PUBLICATION given FOR TABLE b; CREATE USER reader REPLICATION; GRANT SELECT ON b TO reader""")
        c.run(follow(postgres, "b", COLUMNS, GIVEN).replace("postgres@", "postgres@" if CONTROL else "reader@"))
        c.run(follow(postgres, "a", COLUMNS))
        return misses_updates(postgres, c, upgrade)


if __name__ == "__main__":
    main()
