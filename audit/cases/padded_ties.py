"""Ties in a LIMIT that a view breaks otherwise than its query. CONTROL=1 leaves each trigger out."""

from rig import CONTROL, Cluster, bug, main


@bug
def hidden_padding_breaks_views_tie():
    """A view also reads the hidden column with a `bpchar`'s padding, which comes before a column that was added later."""
    with Cluster(workers=1) as c:
        c.run(f"CREATE TABLE t (id INT PRIMARY KEY, late INT, code BPCHAR{', n INT' * CONTROL})")
        c.run("ALTER TABLE t ADD COLUMN IF NOT EXISTS n INT")
        c.run("INSERT INTO t (id, late, code, n) VALUES (1, 0, 'a', 1), (2, 0, 'a ', 0)")
        page = "SELECT code, n FROM t ORDER BY late LIMIT 1"
        c.run(f"CREATE MATERIALIZED VIEW v AS {page}")
        view, selected = c.run("TABLE v"), c.run(page)
        return view != selected, f"the view has {view}, and its query gives {selected}"


if __name__ == "__main__":
    main()
