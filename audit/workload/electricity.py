"""A small electricity company: its tables, its queries, and the batches that its producers send.

Each keyed table has one producer, so the acknowledgements alone decide what it holds at every epoch.
"""
import itertools
from datetime import datetime, timedelta, timezone

from record import View

ACCOUNTS = 20_000

COLUMNS = {
    "meters": {"meter": "INT", "district": "TEXT", "tariff": "INT"},
    "accounts": {"account": "INT", "meter": "INT", "balance": "NUMERIC(10,2)"},
    "fuses": {"fuse": "INT", "amps": "INT"},
    "readings": {"reading": "BIGINT", "meter": "INT", "taken": "TIMESTAMP", "kwh": "INT"},
    "alarms": {"alarm": "BIGINT", "meter": "INT", "taken": "TIMESTAMP"},
    "payments": {"batch": "INT", "cents": "INT"},
    "sparks": {"spark": "INT", "pole": "INT"},
}
KEYS = {"meters": 1, "accounts": 1, "fuses": 1}
WATERMARKED = ("readings", "alarms")


def standing_views():
    """The views that are made before any data, by name."""
    queries = {
        "usage": "SELECT district, tariff, count(*) AS n, sum(kwh) AS kwh, max(kwh) AS peak "
        "FROM readings JOIN meters USING (meter) GROUP BY district, tariff",
        "sites": "SELECT meter, district, tariff FROM meters WHERE tariff < 4",
        "mix": "SELECT district, tariff FROM meters",
        "ledger": "SELECT meter, count(*) AS n, sum(balance) AS owed, min(balance) AS low FROM accounts GROUP BY meter",
        "debtors": "SELECT account, balance FROM accounts ORDER BY balance, account LIMIT 5",
        "tripped": "SELECT a.meter % 7 AS ring, count(*) AS n, count(r.reading) AS matched, sum(kwh) AS kwh "
        "FROM alarms a LEFT JOIN readings r ON r.meter = a.meter "
        "AND r.taken BETWEEN a.taken - INTERVAL '2 seconds' AND a.taken + INTERVAL '1 second' GROUP BY 1",
        "quiet": "SELECT meter FROM meters m WHERE NOT EXISTS "
        "(SELECT 1 FROM readings r WHERE r.meter = m.meter AND kwh > 960)",
        "totals": "SELECT count(*) AS n, sum(reading) AS ids, count(DISTINCT kwh) AS levels FROM readings",
        "stragglers": "SELECT count(*) AS n, sum(reading) AS ids FROM readings_late",
        "takings": "SELECT count(*) AS n, sum(cents) AS cents FROM payments",
        "clock": "SELECT CAST(now() AS TIMESTAMP) AS t",
        "recent": "SELECT meter % 5 AS ring, count(*) AS n FROM readings "
        "WHERE taken > now() - INTERVAL '4 seconds' AND taken <= now() GROUP BY 1",
        "panel": "SELECT fuse, amps FROM fuses",
    }
    views = {name: View(name, sql) for name, sql in queries.items()}
    ranked = "SELECT district, tariff, rank() OVER (PARTITION BY district ORDER BY n DESC) AS place FROM usage"
    views["ranked"] = View("ranked", ranked, reads=(views["usage"],))
    return views


def later_view(name, rng, views):
    """A view to be made after its data. Some are copies of one that stands; the others differ in their constants."""
    k, m = rng.randrange(3, 11), rng.randrange(1, 400)
    sql, *reads = rng.choice([
        [f"SELECT (account + {m}) % {k} AS g, count(*) AS n, sum(balance) AS s FROM accounts GROUP BY 1"],
        [f"SELECT district, count(*) AS n, max(balance) AS top FROM accounts JOIN meters USING (meter) "
         f"WHERE account % {k} = 1 GROUP BY district"],
        [f"SELECT district, count(DISTINCT kwh % {m}) AS n, count(*) AS c FROM readings FULL JOIN meters USING (meter) "
         f"GROUP BY district"],
        [f"SELECT count(*) AS n, sum(kwh) AS s FROM alarms a JOIN readings r ON r.meter = a.meter "
         f"AND r.taken BETWEEN a.taken - INTERVAL '{k} seconds' AND a.taken"],
        [f"SELECT meter % {k} AS g, count(*) AS n FROM readings_late GROUP BY 1"],
        [f"SELECT max(step) AS most, sum(abs(step)) AS s FROM (SELECT kwh - lag(kwh) OVER (PARTITION BY meter "
         f"ORDER BY taken, reading) AS step FROM readings WHERE meter % {k} = 0 AND taken IS NOT NULL) steps"],
        [f"SELECT count(*) AS n, max(kwh) AS peak FROM readings WHERE taken > now() - INTERVAL '{k} seconds'"],
        [f"SELECT meter % {k} AS g, count(*) AS n, sum(kwh) AS s FROM readings WHERE kwh > {m} GROUP BY 1"],
        [f"SELECT account, balance FROM accounts WHERE meter = {k} ORDER BY balance DESC, account LIMIT 3"],
        [views[rng.choice(["usage", "tripped", "quiet", "ledger", "debtors"])].sql],
        [f"SELECT min(batch) AS oldest, count(*) AS n, sum(cents + {m}) AS s FROM payments"],
        [f"SELECT district, sum(n + {m}) AS n, max(peak) AS peak FROM usage GROUP BY district", "usage"],
        [f"SELECT district, sum(owed) AS owed FROM ledger JOIN mix ON ledger.meter % {k} = tariff GROUP BY 1",
         "ledger", "mix"],
        [f"SELECT meter, owed FROM ledger WHERE owed > (SELECT max(owed) - {m * 20} FROM ledger)", "ledger"],
    ])
    return View(name, sql, reads=tuple(views[read] for read in reads))


def moment(rng):
    """Mostly on time; sometimes near the watermark, behind it, NULL, or too far ahead to move it."""
    behind = rng.choices([rng.random(), rng.uniform(4, 8), 60, -40 * 86400, None], [80, 14, 3, 1, 2])[0]
    if behind is None:
        return None
    time = datetime.now(timezone.utc).replace(tzinfo=None) - timedelta(seconds=behind)
    # Tenths of a second, so that some rows fall exactly on the watermark and on the bounds of joins.
    return time.replace(microsecond=time.microsecond // 100_000 * 100_000).isoformat()


def meter(rng):
    return 0 if rng.random() < 0.1 else rng.randrange(70)


def account(rng, number):
    return [number, meter(rng), f"{rng.randrange(-50_000, 50_000) / 100:.2f}"]


def events(rng):
    """Batches of (table, rows, whether they are deletes), without end."""
    ids = itertools.count()
    while True:
        if rng.random() < 0.75:
            yield "readings", [[next(ids), meter(rng), moment(rng), rng.randrange(1000)] for _ in range(40)], False
        else:
            yield "alarms", [[next(ids), meter(rng), moment(rng)] for _ in range(12)], False


def changes(rng):
    yield "accounts", [account(rng, number) for number in range(ACCOUNTS)], False
    districts = ["north", "south", "old town", None]
    while True:
        yield rng.choice([
            ("meters", [[rng.randrange(60), rng.choice(districts), rng.randrange(6)] for _ in range(12)], False),
            ("meters", [[rng.randrange(60)] for _ in range(3)], True),
            ("accounts", [account(rng, rng.randrange(ACCOUNTS)) for _ in range(150)], False),
            ("accounts", [[rng.randrange(ACCOUNTS)] for _ in range(60)], True),
        ])


def ballast(rng):
    """Enough rows that a view made later takes several epochs to build."""
    for start in range(ACCOUNTS, ACCOUNTS + 200_000, 20_000):
        numbers = range(start, start + 20_000)
        yield "accounts", [account(rng, number) for number in numbers], False
        yield "readings", [[-number, meter(rng), None, rng.randrange(900)] for number in numbers], False


def payments(rng):
    for batch in itertools.count():
        yield "payments", [[batch, rng.randrange(10_000)] for _ in range(10)], False
