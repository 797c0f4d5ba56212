"""What a policy reads beside its row. CONTROL=1 leaves each trigger out."""

from admitted_rig import token
from rig import CONTROL, Cluster, bug, main

BANS = """CREATE TABLE t (id INT PRIMARY KEY, port TEXT); CREATE TABLE banned (id INT PRIMARY KEY, port TEXT, is_off BOOL);
    INSERT INTO t VALUES (1, 'oslo'), (2, 'lima'); INSERT INTO banned VALUES (1, 'lima', true);
    CREATE POLICY free ON t USING (port NOT IN (SELECT port FROM banned WHERE is_off))"""


def shows_hidden_row(migration):
    with Cluster(workers=1, token="root") as c:
        c.run(BANS)
        reader = token(c, "reader", subscribe=["t"])
        assert c.run("TABLE t", token=reader) == [[1, "oslo"]]
        status, _ = c.sql(migration)
        rows = c.run("TABLE t", token=reader)
        return len(rows) > 1, f"the migration got {status}, and she sees {rows}"


@bug
def policys_table_is_dropped_and_made_again():
    """A table that a policy reads can't be dropped, unless the request makes a namesake. The policy then reads that."""
    again = "CREATE TABLE banned (id INT PRIMARY KEY, port TEXT, is_off BOOL)"
    return shows_hidden_row(f"DROP TABLE banned; {'' if CONTROL else again}")


@bug
def policys_column_is_dropped_and_added_again():
    """The same goes for a column, which is then NULL in every row."""
    return shows_hidden_row(f"ALTER TABLE banned DROP COLUMN is_off{'' if CONTROL else ', ADD COLUMN is_off BOOL'}")


@bug
def current_user_is_not_the_token():
    """Only in a policy is `current_user` the token's name. So a statement that spares her own rows deletes them."""
    me = "'ann'" if CONTROL else "current_user"
    with Cluster(workers=1, token="root") as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, owner TEXT); INSERT INTO t VALUES (1, 'ann'); CREATE POLICY own ON t USING (owner = current_user)")
        ann = token(c, "ann", subscribe=["t"], ingest=["t"])
        hers = c.run(f"SELECT id FROM t WHERE owner = {me}", token=ann)
        status, _ = c.sql(f"INSERT INTO t VALUES (2, {me})", token=ann)
        c.run(f"DELETE FROM t WHERE owner <> {me}", token=ann)
        left = c.run("SELECT count(*) FROM t")
        return (hers, status, left) != ([[1]], 200, [[2]]), f"she finds {hers}, her INSERT gets {status}, and {left} rows are left"


@bug
def policy_reads_dropped_column():
    """The whole row in a policy still has the dropped columns, and so has that in a check."""
    with Cluster(workers=1, token="root") as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, port TEXT)")
        if not CONTROL:
            c.run("ALTER TABLE t ADD COLUMN old TEXT; COMMIT; ALTER TABLE t DROP COLUMN old")
        c.run("INSERT INTO t VALUES (1, 'oslo'); CREATE POLICY complete ON t USING (t IS NOT NULL)")
        rows = c.run("TABLE t", token=token(c, "reader", subscribe=["t"]))
        c.run("ALTER TABLE t ADD CHECK (t IS NOT NULL) NOT VALID")
        status, _ = c.sql("INSERT INTO t VALUES (2, 'lima')")
        return (rows, status) != ([[1, "oslo"]], 200), f"she sees {rows}, and a complete row gets {status}"


@bug
def row_security_off_is_ignored():
    """`SET row_security = off`, which pg_dump sends so as to fail and not to lose rows, is taken for harmless."""
    with Cluster(workers=1, token="root") as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
        if not CONTROL:
            c.run("CREATE POLICY few ON t USING (id = 1)")
        status, reply = c.sql("SET row_security = off; TABLE t", token=token(c, "reader", subscribe=["t"]))
        return status == 200 and len(reply["rows"]) < 2, f"she gets {status} and {reply.get('rows')}"


@bug
def policys_subquery_is_compared_as_a_list():
    """A policy compares with its subquery's values as with constants, whose types give way. It passes rows that its condition does not."""
    with Cluster(workers=1, token="root") as c:
        c.run(f"""CREATE TABLE t (id INT PRIMARY KEY, code CHAR(3), port VARCHAR(5)); INSERT INTO t VALUES (1, 'a', 'lima{"" if CONTROL else " "}');
            CREATE TABLE m (code TEXT PRIMARY KEY, port CHAR(5)); INSERT INTO m VALUES ('a{"" if CONTROL else "  "}', 'lima');
            CREATE POLICY p ON t USING (false)""")
        reader, wrong = token(c, "reader", subscribe=["t"]), []
        for condition in ("code IN (SELECT code FROM m)", "port NOT IN (SELECT port FROM m)"):
            c.run(f"ALTER POLICY p ON t USING ({condition})")
            wrong += [condition] * (c.run("TABLE t", token=reader) != c.run(f"SELECT * FROM t WHERE {condition}"))
        return bool(wrong), f"she sees other rows than these conditions give: {wrong}"


if __name__ == "__main__":
    main()
