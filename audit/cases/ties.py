"""Ties in a LIMIT, which a lookup and a live query break otherwise than a scan and a view. CONTROL=1 leaves no ties."""

from admitted_rig import apply, fetch
from rig import CONTROL, Cluster, bug, main

SETUP = """CREATE TABLE t (id INT PRIMARY KEY, desk INT, late INT, name TEXT);
    INSERT INTO t VALUES (1, 7, 5, 'zoe'), (2, 7, 5, 'max'), (3, 7, 5, 'ann')"""
PAGE = f"SELECT name FROM t WHERE desk = 7 ORDER BY late{', id' if CONTROL else ''} LIMIT 2"


@bug
def index_changes_tied_page():
    """An index changes the row that a SELECT gives."""
    with Cluster(workers=1) as c:
        c.run(SETUP)
        before = c.run(PAGE)
        c.run("CREATE INDEX ON t (desk)")
        after = c.run(PAGE)
        return before != after, f"it gave {before}, and with the index {after}"


@bug
def followed_select_keeps_tied_row():
    """A client follows a SELECT on from its epoch. The deltas are those of another page, so it keeps a deleted row."""
    with Cluster(workers=1) as c:
        c.run(SETUP)
        first = c.sql(PAGE)[1]
        c.run("DELETE FROM t WHERE name = 'ann'; INSERT INTO t VALUES (4, 7, 9, 'bob'); COMMIT; TABLE t")
        held = apply(first["rows"], fetch(c, after=first["epoch"], **{"query.q": PAGE})[1], "q")
        return held != sorted(c.run(PAGE)), f"she holds {held}, and a SELECT gives {c.run(PAGE)}"


@bug
def pages_of_some_columns_differ():
    """With more ties than a window holds, a view, a scan, a lookup and a live query give different pages."""
    shown = ["name", "id, name", "price", "name, price", "late + id", "1", "*"]
    orders = ["ORDER BY id"] if CONTROL else ["", "ORDER BY late", "ORDER BY late DESC, price", "ORDER BY late % 2"]
    pages = [f"SELECT {columns} FROM t WHERE desk = 7 {order} LIMIT 3 OFFSET 1" for columns in shown for order in orders]
    live = {f"query.v{at}": page for at, page in enumerate(pages)}
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, desk INT, late INT, price FLOAT8, name TEXT)")
        c.run("INSERT INTO t SELECT n, 7, n % 2, -(n % 5), nullif(md5((n % 40)::text), md5('3')) FROM generate_series(1, 200) n")
        c.run(";".join(f"CREATE MATERIALIZED VIEW v{at} AS {page}" for at, page in enumerate(pages)))
        differing = set()
        for change in ["SELECT 1", "CREATE INDEX ON t (desk)", "DELETE FROM t WHERE id < 60 OR name < '5'"]:
            c.run(f"{change}; COMMIT; TABLE t")
            snapshot = next(c.subscribe(live))
            for at, page in enumerate(pages):
                ways = c.run(f"TABLE v{at}"), c.run(page), snapshot["views"][f"v{at}"]["rows"]
                differing |= {page} if len({str(sorted(rows, key=str)) for rows in ways}) > 1 else set()
        return bool(differing), f"{len(differing)} of {len(pages)} pages differ: {sorted(differing)[:2]}"


if __name__ == "__main__":
    main()
