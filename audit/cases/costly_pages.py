"""Small pages with many ties, which the gateway once held in a small window. CONTROL=1 leaves each trigger out."""

from rig import CONTROL, PATIENCE, Cluster, bug, main


@bug
def page_that_shows_a_float_is_too_costly():
    """A page of ten rows should hold "the rows up to the end of the page, and half as many again". It holds all that tie."""
    with Cluster(workers=1, flags={"gateway": ["--memory", "256MiB"]}) as c:
        c.run(f"CREATE TABLE t (id INT PRIMARY KEY, price {'INT' if CONTROL else 'FLOAT8'}, name TEXT, priority INT)")
        for first in range(0, 300_000, 10_000):
            c.run(f"INSERT INTO t SELECT n, n, repeat(md5(n::text), 6), 1 FROM generate_series({first}, {first + 9_999}) n", timeout=90)
        c.run("SELECT 1 FROM t WHERE id = 0", timeout=90)
        pages = ["SELECT price, name FROM t ORDER BY priority LIMIT 10", "SELECT price, name FROM t LIMIT 10"]
        firsts = [next(c.subscribe({"query.q": page}, timeout=PATIENCE)) for page in pages]
        return any(len(first.get("views", {}).get("q", {}).get("rows", [])) != 10 for first in firsts), str(firsts)[:330]


@bug
def index_has_small_page_refused():
    """A page of ten rows is served by a scan. With an index on its condition, all matching rows go to the gateway, which refuses."""
    with Cluster(workers=1, flags={"gateway": ["--memory", "256MiB"]}) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY, desk INT, name TEXT)")
        for first in range(0, 450_000, 10_000):
            c.run(f"INSERT INTO t SELECT n, 7, repeat(md5(n::text), 6) FROM generate_series({first}, {first + 9_999}) n", timeout=90)
        page = "SELECT * FROM t WHERE desk = 7 ORDER BY id LIMIT 10"
        rows = c.run(page, timeout=90)
        c.run("SELECT 1" if CONTROL else "CREATE INDEX ON t (desk)", timeout=90)
        status, reply = c.sql(page, timeout=90)
        return reply.get("rows") != rows, f"it had {len(rows)} rows, and then got {status}: {reply.get('error')}"


if __name__ == "__main__":
    main()
