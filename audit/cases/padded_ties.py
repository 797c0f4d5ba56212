"""Ties in a LIMIT that a view breaks otherwise than its query. CONTROL=1 leaves each trigger out."""

from urllib.parse import urlencode

from rig import CONTROL, Cluster, bug, main


@bug
def hidden_padding_breaks_views_tie():
    """A view also reads the hidden column with a `bpchar`'s padding, which comes before a column that is added or joined later."""
    with Cluster(workers=1) as c:
        c.run(f"CREATE TABLE t (id INT PRIMARY KEY, late INT, code BPCHAR NOT NULL{', n INT' * CONTROL})")
        c.run("ALTER TABLE t ADD COLUMN IF NOT EXISTS n INT; CREATE TABLE u (id INT PRIMARY KEY, m INT)")
        c.run("INSERT INTO t (id, late, code, n) VALUES (1, 0, 'a', 1), (2, 0, 'a ', 0); INSERT INTO u VALUES (1, 1), (2, 0)")
        pages = [
            "SELECT code, n FROM t ORDER BY late LIMIT 1",
            "SELECT n, code FROM t WHERE late = 0 ORDER BY late LIMIT 1 OFFSET 1",
            "SELECT n FROM t ORDER BY code LIMIT 1",
            "SELECT DISTINCT ON (late) code, n FROM t ORDER BY late",
            "SELECT code, n, row_number() OVER (ORDER BY late) FROM t",
            *["SELECT code, m FROM t JOIN u USING (id) ORDER BY late LIMIT 1"] * (not CONTROL),
        ]
        differences = []
        for number, page in enumerate(pages):
            c.run(f"CREATE MATERIALIZED VIEW v{number} AS {page}")
            view, answers = sorted(c.run(f"TABLE v{number}")), [c.run(page)]
            if number < 4:
                answers.append(c.ask("GET", "/v1/fetch?" + urlencode({"query.q": page}))[1]["messages"][0]["views"]["q"]["rows"])
            differences += [f"{page} gives {rows}, and its view has {view}" for rows in answers if sorted(rows) != view]
        return bool(differences), "; ".join(differences)


if __name__ == "__main__":
    main()
