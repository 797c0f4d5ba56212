"""Writes that read the time, rights to views over protected tables, histories under a name, and resuming with other claims."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from admitted_rig import Provider, apply, fetch, token
from rig import CONTROL, Cluster, bug, main, until

OWN_PORT = "port = current_setting('request.jwt.claims', true)::json ->> 'port'"
PORTS = """CREATE TABLE t (id INT PRIMARY KEY, port TEXT); CREATE MATERIALIZED VIEW v AS TABLE t;
    INSERT INTO t VALUES (1, 'oslo'), (2, 'lima')"""
COUNT = "SELECT count(*) AS n FROM pings"


@bug
def default_now_overwrites_other_inserts():
    """Four sessions insert readings whose key has DEFAULT now(). Those within one epoch get the same time, and replace each other."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE readings (sensor INT, at TIMESTAMPTZ DEFAULT now(), n INT, PRIMARY KEY (sensor, at)) WITH (on_conflict = 'replace')")

        def insert(session):
            with psycopg.connect(cluster.dsn(), autocommit=True) as link:
                for n in range(20):
                    time.sleep(0.003 * session)
                    link.execute(f"INSERT INTO readings VALUES (1, DEFAULT, {100 * session + n})")

        with ThreadPoolExecutor(1 if CONTROL else 4) as threads:
            list(threads.map(insert, range(4)))
        [[count]] = cluster.run("SELECT count(*) FROM readings")
        return count < 78, f"80 inserts were confirmed, and the table has {count} rows"


@bug
def reload_opens_withheld_view():
    """A table is reloaded with its row security off, within one transaction. A `*` then reads all rows through a view that it could not."""
    with Cluster(workers=1, token="root") as cluster:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY, owner TEXT); CREATE POLICY own ON t USING (owner = current_user)")
        ann = token(cluster, "ann", subscribe=["*"])
        cluster.run("CREATE MATERIALIZED VIEW report AS SELECT id AS load, owner AS who FROM t")
        assert cluster.sql("TABLE report", token=ann)[0] == 403
        cluster.run(f"""ALTER TABLE t DISABLE ROW LEVEL SECURITY; {'DELETE FROM' if CONTROL else 'TRUNCATE'} t;
            INSERT INTO t VALUES (1, 'bob'); ALTER TABLE t ENABLE ROW LEVEL SECURITY""")
        status, reply = cluster.sql("TABLE report", token=ann)
        return status == 200, f"she sees {cluster.run('TABLE t', token=ann)} of the table, and gets {status} {reply.get('rows')} of the view"


def withheld_view(cluster):
    """Ann reads by `*`, and has been granted a view over a table whose policy hides Bob's rows from her."""
    cluster.run("CREATE TABLE t (id INT PRIMARY KEY, owner TEXT); CREATE POLICY own ON t USING (owner = current_user)")
    ann = token(cluster, "ann", subscribe=["t" if CONTROL else "*"])
    cluster.run("CREATE MATERIALIZED VIEW report AS SELECT id AS load, owner AS who FROM t; GRANT SELECT ON report TO ann")
    return ann


@bug
def stream_outlasts_grant_of_withheld_view():
    """A rename takes a view out of a GRANT, and no pattern reaches it. Her SELECT gets 403, but her open stream gets the new rows."""
    with Cluster(workers=1, token="root") as cluster:
        ann = withheld_view(cluster)
        stream = cluster.subscribe({"views": "report"}, token=ann)
        assert next(stream)["type"] == "snapshot"
        cluster.run("ALTER MATERIALIZED VIEW report RENAME TO private")
        time.sleep(2)
        cluster.run("INSERT INTO t VALUES (1, 'bob')")
        status = cluster.sql("TABLE private", token=ann)[0]
        news = next(message for message in stream if message["type"] in ("snapshot", "delta", "end"))
        return status == 403 and news["type"] != "end", f"her SELECT got {status}, and her stream {news['type']} {news.get('views')}"


@bug
def grant_of_withheld_view_cannot_be_revoked():
    """REVOKE is refused because of a pattern that does not reach the view. So the GRANT goes on showing her all rows."""
    with Cluster(workers=1, token="root") as cluster:
        ann = withheld_view(cluster)
        cluster.run("INSERT INTO t VALUES (1, 'bob')")
        revoked, read = cluster.sql("REVOKE SELECT ON report FROM ann"), cluster.sql("TABLE report", token=ann)
        return read[0] == 200, f"REVOKE got {revoked[0]} {revoked[1].get('error', {}).get('message')}, and she reads {read[1].get('rows')}"


def loses_history(old, new, *requests):
    with Cluster(workers=1) as cluster:
        cluster.run(f"CREATE TABLE pings (n INT) WITH (retention = '1 second'); CREATE SCHEMA prod; CREATE SCHEMA green; {old}")
        cluster.run("INSERT INTO pings VALUES (1), (1), (1)")
        assert until(lambda: cluster.run(COUNT) == [[0]], 30) and cluster.run("TABLE prod.total") == [[3]]
        cluster.run(new)
        statuses = [cluster.sql(request)[0] for request in requests]
        rows = cluster.sql("TABLE prod.total")[1].get("rows")
        return rows == [[0]], f"the requests got {statuses}, and prod.total went from [[3]] to {rows}"


@bug
def two_schema_renames_discard_history():
    """Two renames of schemas, each in its own request, give a view's name to one without its history. One request is refused."""
    renames = ["ALTER SCHEMA prod RENAME TO old", "ALTER SCHEMA green RENAME TO prod"]
    return loses_history(f"CREATE MATERIALIZED VIEW prod.total AS {COUNT}", f"CREATE MATERIALIZED VIEW green.total AS {COUNT} WHERE n > 0",
                         *([";".join(renames)] if CONTROL else renames))


@bug
def two_renames_of_plain_views_discard_history():
    """The same for a plain view in front of the materialized one."""
    renames = ["ALTER VIEW prod.total RENAME TO old", "ALTER VIEW prod.next RENAME TO total"]
    return loses_history(f"CREATE MATERIALIZED VIEW v1 AS {COUNT}; CREATE VIEW prod.total AS TABLE v1",
                         f"CREATE MATERIALIZED VIEW v2 AS {COUNT} WHERE n > 0; CREATE VIEW prod.next AS TABLE v2",
                         *([";".join(renames)] if CONTROL else renames))


@bug
def swap_to_plain_view_discards_history():
    """A name has its history from a view that it reads. A swap gives the name to a plain view over the table, and is not refused."""
    return loses_history(f"CREATE MATERIALIZED VIEW prod.counted AS {COUNT}; CREATE MATERIALIZED VIEW prod.total AS TABLE prod.counted",
                         f"CREATE {'MATERIALIZED' if CONTROL else ''} VIEW green.total AS {COUNT}", "ALTER SCHEMA prod SWAP WITH green")


@bug
def live_query_over_claims_mixes_rows():
    """A live query reads the JWT's claims itself. She resumes with a JWT for another port, gets a delta, and keeps the old port's rows."""
    provider, query = Provider(), {"query.q": f"SELECT * FROM v WHERE {OWN_PORT}"}
    with Cluster(workers=1, token="root", flags=provider.flags) as cluster:
        cluster.run(PORTS)
        token(cluster, "staff", subscribe=["v"])
        old, new = (provider.sign(role="staff", sub="ann", port=port) for port in ("oslo", "oslo" if CONTROL else "lima"))
        cluster.run("TABLE v")
        first = fetch(cluster, old, **query)[1]
        cluster.run("INSERT INTO t VALUES (3, 'oslo'), (4, 'lima')")
        right = sorted(cluster.run(query["query.q"], token=new))
        later = fetch(cluster, new, after=first[-1]["epoch"], **query)[1]
        held = apply([], first + later, "q")
        return held != right, f"she got {[it['type'] for it in later]} and holds {held}; her SELECT gives {right}"


def select_then_follow(port, has_other_tab):
    """She reads with a JWT for Oslo, and follows from that epoch with one for this port."""
    provider = Provider()
    with Cluster(workers=1, token="root", flags=provider.flags) as cluster:
        cluster.run(f"{PORTS}; CREATE POLICY own ON v USING ({OWN_PORT})")
        token(cluster, "staff", subscribe=["v"])
        old, new = (provider.sign(role="staff", sub="ann", port=each) for each in ("oslo", port))
        if has_other_tab:
            fetch(cluster, new, views="v")
        first = cluster.sql("TABLE v", token=old)[1]
        cluster.run("INSERT INTO t VALUES (3, 'oslo'), (4, 'lima')")
        right = sorted(cluster.run("TABLE v", token=new))
        later = fetch(cluster, new, views="v", after=first["epoch"])[1]
        return [it["type"] for it in later], apply(first["rows"], later, "v"), right


@bug
def resume_from_select_mixes_rows():
    """She follows from a SELECT's epoch with a renewed JWT for another port, which her other tab has already used. She gets a delta."""
    kinds, held, right = select_then_follow("lima", has_other_tab=not CONTROL)
    return held != right, f"she got {kinds} and holds {held}; her SELECT gives {right}"


@bug
def resume_from_select_gets_snapshot():
    """She follows from a SELECT's epoch with the very same claims, and gets a snapshot. The release before gave a delta."""
    kinds, _, _ = select_then_follow("oslo", has_other_tab=CONTROL)
    return "snapshot" in kinds, f"she got {kinds}"


if __name__ == "__main__":
    main()
