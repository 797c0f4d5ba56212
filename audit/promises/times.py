"""Scenarios for event time, a keyed table's history, and rows that expire. They carry the load of `Run.begin` too."""

import bisect
import itertools
from collections import Counter, defaultdict
from datetime import datetime, timedelta
from functools import lru_cache
from math import inf
from time import sleep

from corners import any_gateway
from edges import RATE
from scenarios import blackout, harass, open_pool, scenario
from witness import Witness, deliver, repeat

ORIGIN = datetime(2025, 3, 1)
DELAY, WINDOW, GAP, REACH, RECENT = 30, 60, 12, 5, 90  # In seconds of event time.
TUMBLED = f"FROM TUMBLE(scans, at, INTERVAL '{WINDOW} seconds')"
OF_EVENTS = {
    "windows": f"SELECT window_start, count(*) AS n, count(DISTINCT gate) AS gates, max(kg) AS kg {TUMBLED} GROUP BY 1",
    "closed": f"SELECT window_start, count(*) AS n, count(DISTINCT gate) AS gates, max(kg) AS kg {TUMBLED} GROUP BY 1 EMIT ON WINDOW CLOSE",
    "heaviest": f"SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY window_start ORDER BY kg DESC, id DESC) AS place {TUMBLED}) r WHERE place <= 2",
    "unique_scans": "SELECT count(*) AS n FROM (SELECT DISTINCT gate, at FROM scans) d",
    "sessions": f"""SELECT n, count(*) AS times FROM (SELECT count(*) AS n
        FROM SESSION(scans, at, INTERVAL '{GAP} seconds', gate) GROUP BY gate, window_end) s GROUP BY n""",
    "pairs": f"SELECT a.gate, count(*) AS n FROM scans a JOIN scans b ON a.gate = b.gate AND b.at BETWEEN a.at AND a.at + INTERVAL '{REACH} seconds' GROUP BY 1",
    "pauses": """SELECT a.gate, CAST(sum(extract(epoch FROM a.at - b.at)) AS bigint) AS seconds
        FROM scans a ASOF JOIN scans b ON a.gate = b.gate AND a.at > b.at GROUP BY 1""",
    "lately": f"SELECT gate, count(*) AS n FROM scans WHERE at > (SELECT max(at) FROM scans) - INTERVAL '{RECENT} seconds' GROUP BY 1",
    "tardy": "SELECT count(*) AS n FROM scans_late",
}


def shown(second):
    return (ORIGIN + timedelta(seconds=second)).isoformat()


def answers_of(scans, late_rows, watermark):
    """The rows of each view of OF_EVENTS, for scans that are (id, gate, second, kg)."""
    by_window, by_gate = defaultdict(list), defaultdict(list)
    for number, gate, second, kg in scans:
        by_window[second - second % WINDOW].append((kg, number, gate))
        bisect.insort(by_gate[gate], second)
    windows = {start: (shown(start), len(rows), len({row[2] for row in rows}), max(rows)[0]) for start, rows in by_window.items()}
    sessions, pairs, pauses, newest = Counter(), Counter(), Counter(), max((scan[2] for scan in scans), default=0)
    for gate, seconds in by_gate.items():
        cuts = [0, *(n for n in range(1, len(seconds)) if seconds[n] - seconds[n - 1] > GAP), len(seconds)]
        sessions.update(end - start for start, end in itertools.pairwise(cuts))
        for second in seconds:
            first = bisect.bisect_left(seconds, second)
            pairs[gate] += bisect.bisect_right(seconds, second + REACH) - first
            if first:
                pauses[gate] += second - seconds[first - 1]
    return {
        "windows": list(windows.values()),
        "closed": [row for start, row in windows.items() if start + WINDOW <= watermark],
        "heaviest": [(number,) for rows in by_window.values() for _, number, _ in sorted(rows)[-2:]],
        "unique_scans": [(len({scan[1:3] for scan in scans}),)],
        "sessions": list(sessions.items()),
        "pairs": list(pairs.items()),
        "pauses": list(pauses.items()),
        "lately": list(Counter(gate for _, gate, second, _ in scans if second > newest - RECENT).items()),
        "tardy": [(late_rows,)],
    }


@scenario(workers=3, gateways=3, memory=48, relayed=True)
def event_time(run, rng):
    """Views forget behind a watermark, while events come out of order and late, and nodes are harmed. Their copies are backfilled in another pool."""
    numbers, clock, batches = itertools.count(), itertools.count(100, 2), []
    open_pool(run, workers=1)
    run.begin(RATE, more=[("aside", "side", "heavy")])
    run.must(f"CREATE TABLE scans (id INT, gate INT, at TIMESTAMP, kg INT, WATERMARK FOR at AS at - INTERVAL '{DELAY} seconds')")

    def create(suffix, pool):
        run.must("; ".join(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name}{suffix} WITH (pool = '{pool}') AS {text}" for name, text in OF_EVENTS.items()))
        return Witness(run, "P133 P134", [name + suffix for name in OF_EVENTS])

    def send(rng, producer):
        now = next(clock)
        scans = [(next(numbers), int(30 * rng.random() ** 3), now - int(1.5 * DELAY * rng.random() ** 3), rng.randrange(50)) for _ in range(8)]
        reply = deliver(run, producer, "scans", [{"id": number, "gate": gate, "at": shown(second), "kg": kg} for number, gate, second, kg in scans])
        batches.append((reply["epoch"], scans, reply.get("late_rows", 0)))

    witnesses = [create("", "default")]
    end, wait = repeat(run, lambda rng: send(rng, "north"), lambda rng: send(rng, "south"), pause=0.15), harass(run, rng, 40, spare=["g1", "s1"])
    sleep(20)
    witnesses.append(create("2", "side"))
    wait()
    blackout(run)
    sleep(4)
    end()

    applied, epochs, states = [], [], [(0, 0, -inf)]  # After each of those epochs: how many scans are timely and late, and the next watermark.
    for epoch, of_epoch in itertools.groupby(sorted(batches), lambda batch: batch[0]):
        for _, scans, late_rows in of_epoch:
            timely = [scan for scan in scans if scan[2] >= states[-1][2]]
            run.check("P100", late_rows == len(scans) - len(timely), f"epoch {epoch} reported {late_rows} late rows of {len(scans) - len(timely)}")
            applied += timely
        epochs.append(epoch)
        states.append((len(applied), sum(len(scans) for sealed, scans, _ in batches if sealed <= epoch) - len(applied), max(scan[2] for scan in applied) - DELAY))
    answers = lru_cache(1)(lambda timely, late, watermark: answers_of(applied[:timely], late, watermark))

    def right(view, epoch):
        (timely, late, _), (_, _, watermark) = states[bisect.bisect_right(epochs, epoch)], states[bisect.bisect_left(epochs, epoch)]
        return answers(timely, late, watermark)[view.rstrip("2")]

    for witness in witnesses:
        witness.judge(right)
    assert len(applied) < 8 * len(batches), "no row was late"


@scenario(workers=3, gateways=3, relayed=True)
def history(run, rng):
    """Fees change all the time, and trips look them up as of earlier moments, while nodes are harmed. Then the history is cut to nothing."""
    ports, fees, moments, trips = range(10), {}, [], []
    takings = """CREATE MATERIALIZED VIEW IF NOT EXISTS {} AS SELECT t.port, count(*) AS n, CAST(sum(fee) AS bigint) AS fees
        FROM trips t JOIN fees FOR SYSTEM_TIME AS OF t.at f ON f.port = t.port GROUP BY 1"""
    run.begin(RATE)
    run.must("CREATE TABLE fees (port INT PRIMARY KEY, fee INT) WITH (history = '1 hour'); CREATE TABLE trips (port INT, at TIMESTAMPTZ)")
    run.must(takings.format("takings"))

    def change_fees(rng):
        """Only this writes fees, so they are as it left them at the time that its next query has."""
        chosen = {port: rng.randrange(1000) for port in rng.sample(ports, 3)}
        if rng.random() < 0.2:
            deliver(run, "fees", "fees", [{"port": port} for port in chosen], "&op=delete")
            for port in chosen:
                fees.pop(port, None)
        else:
            deliver(run, "fees", "fees", [{"port": port, "fee": fee} for port, fee in chosen.items()])
            fees.update(chosen)
        moments.append((run.must("SELECT now(), count(*) FROM fees")["rows"][0][0], dict(fees)))

    def travel(rng):
        chosen = [(rng.choice(ports), *rng.choice([moments[-1], rng.choice(moments)])) for _ in range(10)]
        epoch = deliver(run, "trips", "trips", [{"port": port, "at": at} for port, at, _ in chosen])["epoch"]
        trips.extend((epoch, port, then[port]) for port, _, then in chosen if port in then)

    def right(_, epoch):
        paid = defaultdict(list)
        for _, port, fee in itertools.takewhile(lambda trip: trip[0] <= epoch, trips):
            paid[port].append(fee)
        return [(port, len(each), sum(each)) for port, each in paid.items()]

    change_fees(rng)
    witnesses = [Witness(run, "P135", ["takings"])]
    end_changes, end_trips, wait = repeat(run, change_fees), repeat(run, travel), harass(run, rng, 30, spare=["g1"])
    sleep(15)
    run.must(takings.format("backfilled").replace("GROUP BY", "WHERE t.port >= 0 GROUP BY"))
    witnesses.append(Witness(run, "P135", ["backfilled"]))
    wait()
    end_trips()
    for at, then in rng.choices(moments, k=20):
        got = dict(run.must(f"SELECT port, fee FROM fees FOR SYSTEM_TIME AS OF TIMESTAMPTZ '{at}' f")["rows"])
        run.check("P135", got == then, f"as of {at} the fees are {got}, not {then}")
    run.must("ALTER TABLE fees SET (history = '0 seconds')")
    harass(run, rng, 10, spare=["g1"])()
    blackout(run)
    end_changes()
    for witness in witnesses:
        witness.judge(right)


@scenario(workers=3, gateways=3, relayed=True)
def expiry(run, rng):
    """Keyed rows are written with times of expiry that have passed, are near or are NULL, and are written again, while nodes are harmed."""
    writes, times = [], {}
    run.begin(RATE)
    run.must("""CREATE TABLE leases (id INT PRIMARY KEY, turn INT, ends TIMESTAMP) WITH (ttl_expiration_expression = $$ends + INTERVAL '1 second'$$);
                CREATE MATERIALIZED VIEW leased AS SELECT id, turn FROM leases""")

    def write(rng):
        ends = lambda: datetime.utcnow() + timedelta(seconds=rng.uniform(-2, 6)) if rng.random() < 0.9 else None  # noqa: E731
        rows = [(key, len(writes), ends()) for key in rng.sample(range(400), 10)]
        epoch = deliver(run, "leases", "leases", [{"id": key, "turn": turn, "ends": at and at.isoformat()} for key, turn, at in rows])["epoch"]
        writes.append((epoch, rows))

    def ask(rng):
        text = "SELECT now()::timestamp, id, turn FROM (SELECT 1) one LEFT JOIN leases ON true"
        status, reply = run.cluster.sql(text, via=any_gateway(run, rng), timeout=5)
        if status == 200:
            times[reply["epoch"]] = datetime.fromisoformat(reply["rows"][0][0])
            witness.seen.append((reply["epoch"], {"leases": [(key, turn) for _, key, turn in reply["rows"] if key is not None]}))

    def unexpired(epoch, now):
        latest = {key: (turn, at) for written, rows in writes if written <= epoch for key, turn, at in rows}
        return {(key, turn) for key, (turn, at) in latest.items() if at is None or at + timedelta(seconds=1) >= now}

    witness = Witness(run, "P136", ["leased"])
    end = repeat(run, write, ask, ask)
    harass(run, rng, 35)()
    blackout(run)
    sleep(3)
    end()
    record, known = witness.record(), [(0, datetime.min), *sorted(times.items()), (inf, datetime.max)]
    for epoch, views in record:
        # An epoch that no query has met has a time between those of its neighbours.
        earliest, latest = known[bisect.bisect_right(known, (epoch, datetime.max)) - 1][1], known[bisect.bisect_left(known, (epoch,))][1]
        ((name, rows),) = views.items()
        extra, missing = Counter(rows) - Counter(unexpired(epoch, earliest)), unexpired(epoch, latest) - set(rows)
        run.check("P136", not extra and not missing, f"at epoch {epoch}, {name} has {list(extra)[:3]} too many, and lacks {list(missing)[:3]}")
    run.note(f"{len(record)} answers, and the times of {len(times)} epochs")
