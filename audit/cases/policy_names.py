"""What the names in a policy stand for. CONTROL=1 leaves each trigger out."""

import os
import subprocess

from admitted_rig import token
from rig import CONTROL, Cluster, bug, main, options

OWNED = "CREATE TABLE t (id INT PRIMARY KEY, owner TEXT); INSERT INTO t VALUES (1, 'ann'), (2, 'freshet')"


@bug
def current_role_is_not_the_token():
    """`current_role` is `freshet` for everyone, also in a policy. So each token sees the administrator's rows, and not its own."""
    me = "current_user" if CONTROL else "current_role"
    with Cluster(workers=1, token="root") as c:
        c.run(f"{OWNED}; CREATE POLICY own ON t USING (owner = {me})")
        rows = c.run("TABLE t", token=token(c, "ann", subscribe=["t"]))
        return rows != [[1, "ann"]], f"ann sees {rows}"


@bug
def policys_table_is_replaced_and_refilled():
    """The manual's way to replace a policy's table must work: the policy is rewritten, and then the new table is filled."""
    banned = "CREATE TABLE banned (owner TEXT PRIMARY KEY)"
    fill, condition = "INSERT INTO banned VALUES ('freshet')", "USING (owner NOT IN (SELECT owner FROM banned))"
    with Cluster(workers=1, token="root") as c:
        c.run(f"{OWNED}; {banned}; CREATE POLICY free ON t {condition}")
        status, _ = c.sql(f"DROP TABLE banned; {banned}; ALTER POLICY free ON t {condition}; {fill}")
        rows = c.run("TABLE t", token=token(c, "ann", subscribe=["t"]))
        return (status, rows) != (200, [[1, "ann"]]), f"the migration got {status}, and she sees {rows}"


def shows_hidden_row(setup, migration):
    with Cluster(workers=1, token="root") as c:
        c.run(setup)
        ann = token(c, "ann", subscribe=["note"])
        assert c.run("SELECT id FROM note", token=ann) == [[1]]
        status, _ = c.sql(migration)
        rows = c.run("SELECT id FROM note", token=ann)
        return rows != [[1]], f"the migration got {status}, and she sees {rows}"


@bug
def added_column_takes_policys_name():
    """A policy reads the whole row by its table's name. A new column of that name takes its place, and is NULL."""
    setup = """CREATE TABLE note (id INT PRIMARY KEY, level TEXT); INSERT INTO note VALUES (1, 'open'), (2, 'secret');
        CREATE POLICY open ON note USING (to_jsonb(note) ->> 'level' IS DISTINCT FROM 'secret')"""
    return shows_hidden_row(setup, f"ALTER TABLE note ADD COLUMN {'body' if CONTROL else 'note'} TEXT")


@bug
def whole_row_takes_dropped_columns_name():
    """A policy's column can be dropped if it is named as its table is. The policy then reads the whole row."""
    column = "body" if CONTROL else "note"
    setup = f"""CREATE TABLE note (id INT PRIMARY KEY, {column} TEXT); INSERT INTO note VALUES (1, 'done'), (2, NULL);
        CREATE POLICY written ON note USING ({column} IS NOT NULL)"""
    return shows_hidden_row(setup, f"ALTER TABLE note DROP COLUMN {column}")


@bug
def default_current_user_is_not_the_writer():
    """`DEFAULT current_user` stores `freshet`, while her statements see her name. So one that spares her own rows deletes them."""
    with Cluster(workers=1, token="root") as c:
        status, reply = c.sql("CREATE TABLE t (id INT PRIMARY KEY, owner TEXT DEFAULT current_user)")
        if status != 200:
            return "current_user" not in reply["error"]["message"], f"it is refused: {reply['error']['message']}"
        ann = token(c, "ann", subscribe=["t"], ingest=["t"])
        c.run(f"INSERT INTO t VALUES (1, {'current_user' if CONTROL else 'DEFAULT'})", token=ann)
        stored = c.run("TABLE t")
        c.run("DELETE FROM t WHERE owner <> current_user", token=ann)
        left = c.run("TABLE t")
        return left != stored, f"she stored {stored}, and {left} is left"


@bug
def system_catalog_has_two_names_for_its_user():
    """For a token, `pg_roles` has its name, while `regrole` and `pg_get_userbyid` know only `freshet`."""
    with Cluster(workers=1, token="root") as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY)")
        ann = "root" if CONTROL else token(c, "ann", subscribe=["t"])
        tests = ("relowner = current_user::regrole", "pg_get_userbyid(relowner) = current_user")
        found = [c.sql(f"SELECT relname FROM pg_class WHERE relname = 't' AND {test}", token=ann)[1] for test in tests]
        found = [reply["rows"] if "rows" in reply else reply["error"]["message"] for reply in found]
        return found != [[["t"]]] * 2, f"she finds {found}"


@bug
def stored_policy_over_json_stops_binding():
    """The last release took `json IN (SELECT json ..)` in a policy. After the upgrade it passes no rows, and all DDL fails."""
    kind, new = "JSONB" if CONTROL else "JSON", options.bin
    options.bin = os.environ["FRESHET_FORMAT_3"]
    try:
        with Cluster(workers=1, token="root") as c:
            c.run(f"""CREATE TABLE t (id INT PRIMARY KEY, k {kind}); CREATE TABLE m (id INT PRIMARY KEY, k {kind});
                INSERT INTO t VALUES (1, '1'); INSERT INTO m VALUES (1, '1'); CREATE POLICY p ON t USING (k IN (SELECT k FROM m))""")
            ann = token(c, "ann", subscribe=["t"])
            assert c.run("SELECT id FROM t", token=ann) == [[1]]
            for name in c.nodes:
                c.kill(name)
            options.bin = new
            subprocess.run([new, "upgrade", "--store", c.store], check=True, capture_output=True, env=c.environment, timeout=120)
            c.restart()
            assert c.settles(60)
            rows, (status, _) = c.run("SELECT id FROM t", token=ann), c.sql("CREATE TABLE other (id INT)")
            return (rows, status) != ([[1]], 200), f"she sees {rows}, and an unrelated CREATE TABLE gets {status}"
    finally:
        options.bin = new


if __name__ == "__main__":
    main()
