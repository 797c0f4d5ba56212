"""Cursors and names that have come to mean something else. CONTROL=1 leaves each trigger out."""

import psycopg
from admitted_rig import Provider, apply, fetch, token
from rig import CONTROL, Cluster, bug, main, until


@bug
def jwt_without_subject_mixes_rows():
    """A JWT without a `sub` resumes with another port, which a colleague has too. She gets a delta, and keeps her old rows."""
    provider, query = Provider(), {"query.q": "TABLE t"}
    with Cluster(workers=1, token="root", flags=provider.flags) as c:
        c.run("""CREATE TABLE t (id INT PRIMARY KEY, port TEXT); INSERT INTO t VALUES (1, 'oslo'), (2, 'lima'); CREATE INDEX ON t (port);
            CREATE POLICY own ON t USING (port = current_setting('request.jwt.claims', true)::json ->> 'port')""")
        token(c, "staff", subscribe=["t"])
        old, new = (provider.sign(role="staff", port=port, **({"sub": "ann"} if CONTROL else {})) for port in ("oslo", "lima"))
        c.run("TABLE t")
        fetch(c, new, **query)
        [first] = fetch(c, old, **query)[1]
        c.run("INSERT INTO t VALUES (3, 'oslo'), (4, 'lima'); COMMIT; TABLE t")
        held = apply(first["views"]["q"]["rows"], fetch(c, new, after=first["epoch"], **query)[1], "q")
        return held != [[2, "lima"], [4, "lima"]], f"she holds {held}"


@bug
def cursor_of_a_cluster_of_the_same_age_gets_a_delta():
    """A subscriber comes with a number that is a little ahead, as those of a slightly younger cluster are. She gets a delta."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT); CREATE MATERIALIZED VIEW v AS TABLE t")
        stream = c.subscribe({"views": "v", "after": c.acknowledged + (10**9 if CONTROL else 200)})
        for _ in range(210):
            c.run("INSERT INTO t VALUES (1)")
        kind = next(message["type"] for message in stream if message["type"] != "progress")
        return kind != "snapshot", f"she got a {kind}"


@bug
def resumed_query_follows_namesake():
    """A live query resumes after its table was dropped, and gets the deltas of a namesake further along the `search_path`."""
    with Cluster(workers=1) as c, psycopg.connect(c.dsn(), autocommit=True) as link:
        c.run("CREATE SCHEMA dev; CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE dev.t (id INT PRIMARY KEY)")
        held = c.acknowledged
        c.run(f"{'TRUNCATE' if CONTROL else 'DROP TABLE'} dev.t; COMMIT; INSERT INTO t VALUES (1)")
        link.execute(f"SET search_path = dev, public; BEGIN; DECLARE f CURSOR FOR SUBSCRIBE (TABLE t) WITH (after = {held})")
        while not (kinds := [row[1] for row in link.execute("FETCH ALL f") if row[1] != "progress"]):
            pass
        return kinds[0] != "snapshot", f"she got {kinds}"


@bug
def plain_view_takes_renamed_views_name():
    """After a materialized view is renamed, a plain view takes its name unasked, without the rows that have expired."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT) WITH (retention = '1 second'); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
        c.run("INSERT INTO t VALUES (1); COMMIT; ALTER MATERIALIZED VIEW v RENAME TO old")
        assert until(lambda: not c.run("TABLE t"), 30)
        status, _ = c.sql(f"CREATE VIEW v AS {'TABLE old' if CONTROL else 'SELECT count(*) FROM t'}")
        return status == 200 and c.run("TABLE v") != [[1]], f"the status is {status}"


if __name__ == "__main__":
    main()
