"""A lending library: many facts that look up dimensions which are edited, and wide rows that do not fit in memory.

Only the scenarios of `scenarios/overlaps.py` send it rows. All come from one producer, so they are in one known order.
"""
import itertools

from record import View

COLUMNS = {
    "branches": {"branch": "INT", "borough": "TEXT", "fine": "INT"},
    "members": {"member": "INT", "branch": "INT", "grade": "INT"},
    "titles": {"title": "INT", "shelf": "INT", "pages": "INT", "blurb": "TEXT"},
    "loans": {"loan": "INT", "member": "INT", "branch": "INT", "title": "INT", "days": "INT"},
    "desk": {"desk": "INT", "today": "INT"},
}
KEYS = {"branches": 1, "members": 1, "titles": 1, "desk": 1}
BRANCHES, MEMBERS, TITLES = 12, 400, 80_000

QUERIES = {
    "fines": "SELECT borough, count(*) AS n, sum(days * fine) AS owed FROM loans JOIN branches USING (branch) GROUP BY 1",
    "graded": "SELECT grade, borough, count(*) AS n, max(days) AS longest FROM loans LEFT JOIN members USING (member) "
    "LEFT JOIN branches ON branches.branch = members.branch GROUP BY 1, 2",
    "overdue": "SELECT borough, count(*) AS n, count(DISTINCT days) AS kinds FROM loans JOIN branches USING (branch) "
    "WHERE loan > (SELECT today FROM desk) - 20000 GROUP BY 1",
    "strangers": "SELECT branch, count(*) AS n FROM loans WHERE NOT EXISTS "
    "(SELECT 1 FROM members WHERE members.member = loans.member AND grade > 0) GROUP BY 1",
    "read_most": "SELECT shelf % 5 AS aisle, sum(pages) AS pages, min(fine) AS fine FROM loans JOIN titles USING (title) "
    "JOIN branches USING (branch) GROUP BY 1",
}
# Long texts make a large state of few rows.
SHELVED = "SELECT title, shelf, pages, repeat(blurb, 40) AS blurb FROM titles"


def views():
    return {name: View(name, sql) for name, sql in QUERIES.items()}


def live_queries(shelved):
    """One of each kind that the documents name, over a view and over a keyed table."""
    queries = {
        "one_shelf": "SELECT title, pages, substr(blurb, 300, 20) AS words FROM shelved WHERE shelf = 7",
        "page_two": "SELECT title, pages FROM shelved ORDER BY pages DESC, title LIMIT 20 OFFSET 20",
        "shelf_page": "SELECT title, pages FROM shelved WHERE shelf IN (8, 9) ORDER BY pages, title LIMIT 5",
        "by_key": "SELECT title, length(blurb) AS n, pages FROM shelved WHERE title IN (5, 50, 500, 5000, 50000)",
        "summed": "SELECT pages % 3 AS g, count(*) AS n, max(title) AS last FROM shelved WHERE shelf < 40 GROUP BY 1",
        "thinnest": "SELECT title, blurb FROM titles ORDER BY pages, title LIMIT 10",
    }
    return [View(name, sql, reads=(shelved,), live=True) for name, sql in queries.items()]


def title(rng, number):
    return [number, rng.randrange(2000), rng.randrange(5000), rng.randbytes(8).hex()]


def lending(rng, loans_in_batch):
    """Batches of (table, rows, whether they are deletes), without end. The titles come first, and then change."""
    ids = itertools.count()

    def branch(number):
        return [number, rng.choice(["docks", "heath", "mills", None]), rng.randrange(1, 9)]

    def member(number):
        return [number, rng.randrange(BRANCHES + 1), rng.randrange(3)]

    def loan():
        return [next(ids), *(rng.randrange(n) for n in (MEMBERS + 9, BRANCHES + 1, TITLES, 30))]

    yield "branches", [branch(number) for number in range(BRANCHES)], False
    yield "members", [member(number) for number in range(MEMBERS)], False
    for first in range(0, TITLES, 8000):
        yield "titles", [title(rng, number) for number in range(first, first + 8000)], False
    while True:
        yield "loans", (loans := [loan() for _ in range(loans_in_batch)]), False
        yield "branches", [branch(number) for number in rng.sample(range(BRANCHES), 8)], False
        yield "titles", [title(rng, rng.randrange(TITLES)) for _ in range(5000)], False
        yield rng.choice([
            ("desk", [[1, loans[-1][0]]], False),
            ("members", [member(rng.randrange(MEMBERS)) for _ in range(200)], False),
            ("members", [[rng.randrange(MEMBERS)] for _ in range(10)], True),
            ("titles", [[rng.randrange(TITLES)] for _ in range(3000)], True),
        ])
