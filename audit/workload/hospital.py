"""A hospital: keys of text and of two columns, floats, dates, long joins, and a table that several producers write.

Floats are multiples of a quarter, so that their sums are exact in any order.
"""
import itertools

from record import View

from .electricity import moment

COLUMNS = {
    "wards": {"ward": "INT", "wing": "TEXT", "storey": "INT"},
    "beds": {"ward": "INT", "bed": "INT", "patient": "TEXT"},
    "patients": {"patient": "TEXT", "birthday": "DATE", "insurer": "TEXT", "weight": "FLOAT8", "urgent": "BOOLEAN"},
    "drugs": {"drug": "INT", "family": "TEXT", "price": "NUMERIC(8,2)"},
    "doses": {"dose": "BIGINT", "patient": "TEXT", "drug": "INT", "mg": "FLOAT8", "note": "TEXT"},
    "pulses": {"pulse": "BIGINT", "patient": "TEXT", "taken": "TIMESTAMP", "bpm": "INT"},
    "rota": {"shift": "INT", "nurse": "INT", "stamp": "BIGINT"},
    "scans": {"scan": "INT", "drug": "INT", "image": "TEXT"},
}
KEYS = {"wards": 1, "beds": 2, "patients": 1, "drugs": 1, "rota": 1, "scans": 1}
WATERMARKED = ("pulses",)
NOTES = [None, "", "as usual", 'said "no", twice', "two\nlines", "back\\slash", "ünï 💊"]


def shapes(rng):
    """Queries, each alone or with the same in DuckDB's dialect."""
    k, m = rng.randrange(2, 7), rng.randrange(1, 60)
    return [
        [f"SELECT wing, family, count(*) AS n, sum(mg) AS mg, sum(price) AS cost FROM doses JOIN drugs USING (drug) "
         f"JOIN beds USING (patient) JOIN wards USING (ward) WHERE mg > {m} GROUP BY 1, 2"],
        [f"SELECT insurer, storey, max(price) AS top, count(DISTINCT drug) AS kinds, sum(mg * {k}) AS mg FROM doses "
         f"JOIN patients USING (patient) JOIN drugs USING (drug) JOIN beds USING (patient) JOIN wards USING (ward) "
         f"GROUP BY 1, 2"],
        [f"SELECT insurer, family, grouping(insurer, family) AS level, sum(price * {k}) AS cost, "
         f"count(*) FILTER (WHERE urgent) AS n FROM doses LEFT JOIN patients USING (patient) "
         f"LEFT JOIN drugs USING (drug) GROUP BY ROLLUP (insurer, family)"],
        [f"SELECT extract(year FROM birthday)::INT / {k} AS age, sum(mg * weight) AS s FROM doses "
         f"JOIN patients USING (patient) JOIN drugs USING (drug) WHERE family <> 'salts' GROUP BY 1",
         f"SELECT extract(year FROM birthday) // {k}, sum(mg * weight) FROM doses "
         f"JOIN patients USING (patient) JOIN drugs USING (drug) WHERE family <> 'salts' GROUP BY 1"],
        [f"SELECT patient FROM beds WHERE bed % {k} = 0 EXCEPT ALL SELECT patient FROM patients WHERE urgent"],
        [f"SELECT patient FROM beds INTERSECT SELECT patient FROM doses WHERE mg > {m + 30}"],
        [f"SELECT patient, birthday FROM patients WHERE patient NOT IN (SELECT patient FROM beds WHERE ward = {k})"],
        [f"SELECT DISTINCT ON (patient) patient, taken, bpm FROM pulses WHERE bpm > {m + 80} AND taken IS NOT NULL "
         f"ORDER BY patient, taken DESC, pulse"],
        [f"SELECT drug % {k} AS g, sum((SELECT count(*) FROM drugs o WHERE o.price < d.price)) AS n FROM drugs d "
         f"GROUP BY 1"],
        [f"SELECT ward, string_agg(patient, '|' ORDER BY bed) AS names, bool_or(urgent) AS urgent FROM beds "
         f"LEFT JOIN patients USING (patient) WHERE bed < {m} GROUP BY ward"],
        [f"SELECT note, percentile_disc(0.5) WITHIN GROUP (ORDER BY mg) AS middle, min(patient) AS first FROM doses "
         f"WHERE drug % {k} = 0 GROUP BY note"],
        [f"SELECT drug, sum(price) OVER (PARTITION BY family ORDER BY price, drug ROWS {k} PRECEDING) AS s FROM drugs"],
        [f"SELECT * FROM (SELECT insurer, patient, row_number() OVER (PARTITION BY insurer "
         f"ORDER BY weight DESC, patient) AS place FROM patients) ranks WHERE place <= {k}"],
        [f"SELECT wing, count(bed) AS n, count(w.ward) AS known FROM wards w FULL JOIN beds b "
         f"ON b.ward = w.ward AND bed % {k} > 0 GROUP BY wing"],
        [f"SELECT w.ward, top.patient FROM wards w, LATERAL (SELECT patient FROM beds JOIN patients USING (patient) "
         f"WHERE beds.ward = w.ward ORDER BY weight, patient LIMIT {k}) top"],
        [f"SELECT drug, sum(mg) AS mg FROM doses GROUP BY drug "
         f"HAVING sum(mg) * {25 + k} > (SELECT sum(mg) FROM doses)"],
        [f"SELECT count(*) AS n, sum(a.bpm - b.bpm) AS s FROM pulses a JOIN pulses b ON a.patient = b.patient "
         f"AND b.taken > a.taken AND b.taken <= a.taken + INTERVAL '{k} seconds'"],
        [f"SELECT count(*) AS n, sum((SELECT bpm FROM pulses o WHERE o.patient = p.patient AND o.taken < p.taken "
         f"ORDER BY o.taken DESC, o.pulse LIMIT 1)) AS s FROM pulses p WHERE bpm > {m + 110}"],
        [f"SELECT window_start, count(*) AS n, max(bpm) AS peak "
         f"FROM HOP(pulses, taken, INTERVAL '5 seconds', INTERVAL '{5 * k} seconds') GROUP BY 1",
         f"SELECT time_bucket(INTERVAL 5 SECONDS, taken) - to_seconds(5 * i), count(*), max(bpm) "
         f"FROM pulses, range({k}) hops(i) WHERE taken IS NOT NULL GROUP BY 1"],
        [f"SELECT count(*) AS visits, max(n) AS longest FROM (SELECT count(*) AS n FROM "
         f"SESSION(pulses, taken, INTERVAL '{k} seconds', patient) GROUP BY patient, window_start) visits",
         f"SELECT count(*), max(n) FROM (SELECT count(*) AS n FROM (SELECT patient, count_if(fresh) OVER w AS visit "
         f"FROM (SELECT *, coalesce(taken - lag(taken) OVER w2 > INTERVAL {k} SECONDS, true) AS fresh FROM pulses "
         f"WHERE taken IS NOT NULL WINDOW w2 AS (PARTITION BY patient ORDER BY taken, pulse)) "
         f"WINDOW w AS (PARTITION BY patient ORDER BY taken, pulse)) GROUP BY patient, visit)"],
    ]


def view(name, sql, in_duckdb=None):
    return View(name, sql, in_duckdb=in_duckdb)


def standing_views(rng):
    """`shifts` shows which of an epoch's writes to a key came last, and `load_of_nurses` must agree with it."""
    views = [view(f"chart{number}", *shape) for number, shape in enumerate(rng.sample(shapes(rng), 8))]
    views += [
        view("shifts", "SELECT * FROM rota"),
        view("load_of_nurses", "SELECT nurse, count(*) AS n, sum(stamp) AS stamps FROM rota GROUP BY nurse"),
    ]
    return {each.name: each for each in views}


def later_view(name, rng, _):
    return view(name, *rng.choice(shapes(rng)))


def patient(rng):
    """One patient has a fifth of everything."""
    return "p0" if rng.random() < 0.2 else f"p{rng.randrange(120)}"


def quarters(rng):
    return rng.randrange(400) / 4


def care(rng):
    """Batches of (table, rows, whether they are deletes), without end."""
    ids = itertools.count()
    while True:
        doses = [[next(ids), patient(rng), rng.randrange(32), quarters(rng), rng.choice(NOTES)] for _ in range(30)]
        pulses = [[next(ids), patient(rng), moment(rng), rng.randrange(40, 180)] for _ in range(30)]
        yield rng.choice([("doses", doses, False), ("pulses", pulses, False)])


def admissions(rng):
    rows = {
        "wards": lambda: [rng.randrange(10), rng.choice(["east", "west", None]), rng.randrange(3)],
        "beds": lambda: [rng.randrange(12), rng.randrange(12), None if rng.random() < 0.05 else patient(rng)],
        "patients": lambda: [
            patient(rng), f"{rng.randrange(1990, 2010)}-02-28", rng.choice(["state", "guild", "none", None]),
            quarters(rng), rng.choice([True, False, None]),
        ],
        "drugs": lambda: [rng.randrange(30), rng.choice(["salts", "herbs", "oils"]), f"{quarters(rng):.2f}"],
    }
    for table, row in rows.items():
        yield table, [row() for _ in range(150)], False
    while True:
        table, row = rng.choice(list(rows.items()))
        if rng.random() < 0.3:
            yield table, [row()[: KEYS[table]] for _ in range(3)], True
        else:
            yield table, [row() for _ in range(10)], False


def swaps(rng):
    """Several producers write these same few keys. No two rows have the same stamp."""
    while True:
        yield "rota", [[rng.randrange(8), rng.randrange(4), rng.getrandbits(48)] for _ in range(5)], False


def imaging(rng):
    """Wide rows that replace each other, so that checkpoints are large and are soon rewritten."""
    while True:
        rows = [[rng.randrange(200_000), rng.randrange(32), rng.randbytes(90).hex()] for _ in range(5000)]
        yield "scans", rows, False
        yield "scans", [[rng.randrange(200_000)] for _ in range(1000)], True
