"""Rows that `now()` stamps, rows that refer to a sink's, and keys of an upgraded topic. CONTROL=1 leaves each trigger out."""

import json
import time
from contextlib import suppress

import psycopg
from admitted_rig import Provider, apply, fetch, token
from connectors_rig import Broker, Postgres, have_sent, sinks
from handovers import old_cluster
from rig import CONTROL, Cluster, bug, main, until


@bug
def default_now_hides_claimed_rows():
    """A request stamps a row with `now()`, and reads it back by `now()`. It finds nothing if another column has `DEFAULT now()`."""
    default = "" if CONTROL else "DEFAULT now()"
    with Cluster(workers=1) as c:
        c.run(f"CREATE TABLE jobs (id INT PRIMARY KEY, claimed TIMESTAMPTZ, created TIMESTAMPTZ {default})")
        c.run("INSERT INTO jobs (id) SELECT generate_series(0, 19)")
        claim = "UPDATE jobs SET claimed = now() WHERE id = {}; SELECT id FROM jobs WHERE claimed = now()"
        found = sum([job] in c.run(claim.format(job)) for job in range(20))
        return found < 10, f"{found} of 20 requests found the job that they had claimed"


@bug
def repeatable_read_inserts_share_a_key():
    """Under REPEATABLE READ, all inserts of a transaction get one `DEFAULT now()`, and so replace each other in silence.
    A refusal loses nothing."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn(), autocommit=True) as link:
        link.execute("CREATE TABLE t (sensor INT, at TIMESTAMPTZ DEFAULT now(), n INT, PRIMARY KEY (sensor, at)) WITH (on_conflict = 'replace')")
        link.execute("BEGIN" if CONTROL else "BEGIN ISOLATION LEVEL REPEATABLE READ")
        confirmed = 0
        with suppress(psycopg.errors.UniqueViolation):
            confirmed = sum(link.execute(f"INSERT INTO t VALUES (1, DEFAULT, {n})").rowcount for n in range(20))
        link.execute("COMMIT")
        [kept] = link.execute("SELECT count(*) FROM t").fetchone()
        return kept != confirmed, f"the table has {kept} of {confirmed} confirmed rows"


@bug
def cascade_through_a_tree_deletes_users_rows():
    """A sink's table refers to itself. A node gets another parent and its old one goes, which deletes the user's note on a row
    further down. The sink follows each foreign key only once, so it waits only for a note on the node itself."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, parent INT); CREATE MATERIALIZED VIEW v AS TABLE t")
        c.run("INSERT INTO t VALUES (1, NULL), (2, 1), (3, 2), (4, 3)")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options})")
        assert have_sent(c)
        pg.run(f"""ALTER TABLE v ADD FOREIGN KEY (parent) REFERENCES v (id) ON DELETE CASCADE;
            CREATE TABLE notes (id INT REFERENCES v (id) ON DELETE CASCADE); INSERT INTO notes VALUES ({3 if CONTROL else 4})""")
        c.run("UPDATE t SET parent = 1 WHERE id = 3; DELETE FROM t WHERE id = 2")
        have_sent(c, 5)
        notes, ids = pg.run("TABLE notes"), pg.run("SELECT id FROM v ORDER BY 1")
        return not notes, f"the notes are {notes}, the table has {ids}, and the sink is {sinks(c)['s']['state']}"


@bug
def row_security_of_referring_table_stops_sink():
    """The sink's user has every right that the manual lists. An empty table that refers to the sink's has row security, and so
    the sink can delete no row at all."""
    with Postgres() as pg, Cluster(workers=1) as c:
        pg.run("CREATE ROLE sink LOGIN; GRANT CREATE ON SCHEMA public TO sink")
        c.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE t; INSERT INTO t VALUES (1), (2)")
        c.run(f"CREATE SINK s FROM v WITH ({pg.options.replace('postgres@', 'sink@')})")
        assert have_sent(c)
        pg.run("CREATE TABLE notes (id INT REFERENCES v (id) ON DELETE CASCADE); GRANT SELECT ON notes TO sink")
        if not CONTROL:
            pg.run("ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY everyone ON notes USING (true)")
        c.run("DELETE FROM t WHERE id = 2")
        return not have_sent(c, 8), f"the table has {pg.run('TABLE v')}: {sinks(c)['s']['problem']}"


def move_due_jobs(stamped):
    """Each request copies the due rows and deletes them, with the same condition on `now()`. Nobody else writes."""
    with Cluster(workers=1) as c:
        for table in ("jobs", "done"):
            default = "DEFAULT now()" if table == stamped and not CONTROL else ""
            c.run(f"CREATE TABLE {table} (id INT PRIMARY KEY, due TIMESTAMPTZ, created TIMESTAMPTZ {default})")
        c.run("INSERT INTO jobs (id, due) SELECT id, now() + id * INTERVAL '10 ms' FROM generate_series(1, 500) AS s(id)")
        move = "INSERT INTO done (id) SELECT id FROM jobs WHERE due <= now(); DELETE FROM jobs WHERE due <= now(); SELECT count(*) FROM jobs"
        assert until(lambda: c.run(move) == [[0]], 60)
        [[done]] = c.run("SELECT count(*) FROM done")
        return done < 400, f"{500 - done} of 500 jobs were deleted without a copy"


@bug
def default_now_deletes_unarchived_rows():
    """A `DEFAULT now()` in a table gives its DELETE a later time than the copy before it had, so rows go without a copy."""
    return move_due_jobs("jobs")


@bug
def default_now_of_archive_loses_rows():
    """After a copy into a table with `DEFAULT now()`, the request's DELETE waits for a later time, so rows go without a copy."""
    return move_due_jobs("done")


@bug
def spared_rows_stop_snapshot():
    """Two rows that others refer to have swapped a unique value. A snapshot now updates them in place, and fails for ever."""
    with Postgres() as pg, Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW v AS TABLE t; INSERT INTO t VALUES (1, 1), (2, 2)")
        create = f"CREATE SINK s FROM v WITH ({pg.options})"
        c.run(create)
        assert have_sent(c)
        pg.run("ALTER TABLE v ADD UNIQUE (n); CREATE TABLE notes (id INT REFERENCES v (id) DEFERRABLE INITIALLY DEFERRED)")
        if not CONTROL:
            pg.run("INSERT INTO notes VALUES (1), (2)")
        for statement in ("DROP SINK s", "UPDATE t SET n = 3 - n", create):
            c.run(statement)
        return not have_sent(c, 8), str(sinks(c)["s"]["problem"]).splitlines()[0]


@bug
def select_over_claims_mixes_rows():
    """A SELECT reads her claims itself. She follows it with a JWT for another port, which her other tab uses, and gets a delta."""
    provider, query = Provider(), {"query.q": "SELECT * FROM t WHERE port = current_setting('request.jwt.claims', true)::json ->> 'port'"}
    with Cluster(workers=1, token="root", flags=provider.flags) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, port TEXT); INSERT INTO t VALUES (1, 'oslo'), (2, 'lima')")
        token(c, "staff", subscribe=["t"])
        old, new = (provider.sign(role="staff", sub="ann", port=port) for port in ("oslo", "lima"))
        c.run("TABLE t")
        if not CONTROL:
            fetch(c, new, **query)
        first = c.sql(query["query.q"], token=old)[1]
        c.run("INSERT INTO t VALUES (3, 'oslo'), (4, 'lima')")
        right = sorted(c.run(query["query.q"], token=new))
        later = fetch(c, new, after=first["epoch"], **query)[1]
        held = apply(first["rows"], later, "q")
        return held != right, f"she got {[it['type'] for it in later]} and holds {held}; her SELECT gives {right}"


@bug
def upgraded_table_learns_from_skipped_records():
    """A table began at `latest`, after a record with another kind of key. The upgrade learns from that record, which the table
    never read. From then on every tombstone goes to the errors, and its row stays."""
    with Broker() as broker, old_cluster() as (c, upgrade):
        broker.create("t")
        broker.produce("t", [("test", '{"id": 99}')])
        c.run(f"CREATE TABLE t (id INT PRIMARY KEY) WITH ({broker.options('t')}, kafka_start = 'latest')")
        time.sleep(2)
        broker.produce("t", [*((str(id), json.dumps({"id": id})) for id in (1, 2, 3)), ("3", None)])
        assert until(lambda: sorted(c.run("TABLE t")) == [[1], [2]], 20)
        upgrade()
        broker.produce("t", [("1", None), ("4", '{"id": 4}')])
        assert until(lambda: [4] in c.run("TABLE t") or "kafka_key_format" in str(c.status()["problems"]), 20)
        if [4] not in c.run("TABLE t"):
            # Format 3 did not keep where the table began, so it can only wait and ask.
            c.run("ALTER TABLE t SET (kafka_key_format = 'text')")
            assert until(lambda: [4] in c.run("TABLE t"), 20)
        rows = sorted(c.run("TABLE t"))
        return rows != [[2], [4]], f"the table has {rows}, and the errors {c.run('TABLE t_errors')}"


if __name__ == "__main__":
    main()
