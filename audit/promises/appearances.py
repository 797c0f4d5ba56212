"""Rows that must not pass for something else: old ones for fresh, late ones for applied, and hidden ones for visible.

The scenarios carry the load of `Run.begin` too.
"""

import bisect
import contextlib
import itertools
import os
import random
import signal
import subprocess
from collections import Counter
from datetime import UTC, datetime
from time import sleep, time
from urllib.parse import urlencode

import rig
import sources
from corners import any_gateway
from edges import RATE
from record import Cluster, Postgres
from rig import NO_ANSWER, until
from scenarios import harass, make_token, open_pool, scenario

DAY = 86_400
UNREPORTED_SOURCE_LAG = 2  # A source that was at its end within so many seconds has a lag of 0.


def first_snapshot(cluster, parameters, **how):
    """It is made after this call has begun. `None` if none comes at once."""
    messages = cluster.ask("GET", f"/v1/fetch?wait_ms=500&{urlencode(parameters)}", timeout=3, **how)[1].get("messages", [])
    return next((message for message in messages if message["type"] == "snapshot"), None)


def ways_to_read(cluster, view, via="g1", token=None):
    """Functions that give a view's rows, or raise. Its first column must be a `k` that is always 1."""

    def over_postgres(text):
        link = Postgres(cluster, via, token, timeout=3)
        with link.link, link.file:
            rows = link.rows(text)
            if text.startswith("SELECT"):
                return list(rows)
            snapshot = []
            for _, kind, _, *row in itertools.dropwhile(lambda row: row[1] != "snapshot", rows):
                if kind == "progress":
                    return snapshot
                snapshot += [row] * (kind == "insert")
            raise Postgres.Refused("the subscription ended before its snapshot was whole")

    def subscribed():
        return next(message for message in cluster.subscribe({"views": view}, via=via, token=token, timeout=3) if message["type"] != "progress")["views"][view]["rows"]

    lookup = f"SELECT * FROM {view} WHERE k = 1"
    return {
        "query": lambda: cluster.ask("POST", "/v1/sql", f"SELECT * FROM {view}".encode(), via=via, token=token, timeout=3)[1]["rows"],
        "lookup": lambda: over_postgres(lookup),
        "SUBSCRIBE": lambda: over_postgres(f"SUBSCRIBE {view}"),
        "subscription": subscribed,
        "poll": lambda: (first_snapshot(cluster, {"views": view}, via=via, token=token) or {})["views"][view]["rows"],
        "live query": lambda: (first_snapshot(cluster, {"query.q": lookup}, via=via, token=token) or {})["views"]["q"]["rows"],
    }


def keep_reading(run, readers, seen):
    """Reads in each way again and again, and calls `seen` with its name and each answer. Gives a function that ends this, and counts the answers."""
    answers, ended = Counter(), []

    def read(name, reader):
        while not ended:
            with contextlib.suppress(Postgres.Refused, AssertionError, KeyError, StopIteration, *NO_ANSWER):
                seen(name, reader())
                answers[name] += 1
            sleep(0.05)

    def end():
        until(lambda: len(answers) == len(readers), 60)
        ended.append(True)
        for thread in threads:
            thread.join()
        run.check("P40", len(answers) == len(readers), f"these never got an answer: {set(readers) - set(answers)}")
        return answers.total()

    threads = [run.task(read, *item) for item in readers.items()]
    return end


@scenario(workers=3, relayed=True)
def stalled_source(run, rng):
    """PostgreSQL's sender is paused and its server crashes, and nodes are harmed. No message may be older than its lags say."""
    cluster, commits, end, lags = run.cluster, [], time() + 60, []
    run.begin(RATE)
    with sources.Postgres() as server:
        server.sql("CREATE TABLE ticks (id INT PRIMARY KEY, v TEXT)")
        run.must(server.follow("ticks") + "CREATE MATERIALIZED VIEW newest AS SELECT coalesce(max(id), 0) AS id FROM ticks")

        def write():
            for tick in itertools.takewhile(lambda _: time() < end, itertools.count(1)):
                with contextlib.suppress(AssertionError):
                    server.sql(f"INSERT INTO ticks VALUES ({tick})")
                    commits.append((time(), tick))
                sleep(0.2)

        def poll(via):
            while time() < end:
                asked = time()
                if message := first_snapshot(cluster, {"views": "newest"}, via=via):
                    lags.append(message["source_lag_ms"])
                    age = max(message["lag_ms"] / 1000, message["source_lag_ms"] / 1000, UNREPORTED_SOURCE_LAG)
                    due = commits[: bisect.bisect(commits, (asked - age,))]
                    ((tick,),) = message["views"]["newest"]["rows"]
                    run.check("P98", not due or tick >= due[-1][1], lambda: f"{via} gave {message}, without tick {due[-1][1]} of {asked - due[-1][0]:.1f} s before")  # noqa: B023
                sleep(0.1)

        threads = [run.task(write), *(run.task(poll, via) for via in cluster.named("g"))]
        sleep(5)
        sender = int(server.sql("SELECT active_pid FROM pg_replication_slots WHERE NOT temporary"))
        wait = harass(run, rng, 45)
        with contextlib.suppress(ProcessLookupError):
            os.kill(sender, signal.SIGSTOP)
            sleep(10)
            os.kill(sender, signal.SIGCONT)
        sleep(10)
        server.stop()
        sleep(10)
        server.start("data")
        wait()
        for thread in threads:
            thread.join()
        run.check("P98", until(lambda: (first_snapshot(cluster, {"views": "newest"}) or {}).get("source_lag_ms") == 0, 30), "an idle source lags")
        run.note(f"{len(lags)} snapshots, of which {sum(lag > 0 for lag in lags)} had a source's lag")


@scenario(workers=3, gateways=3)
def late_rows(run, rng):
    """Senders mix timely rows with late ones, and one's clock is a day ahead, while nodes are harmed."""
    cluster, numbers, sent, end = run.cluster, itertools.count(), {"timely": set(), "late": set()}, time() + 40
    run.begin(RATE)
    run.must("CREATE TABLE scans (id INT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '10 minutes'); CREATE MATERIALIZED VIEW applied AS SELECT id FROM scans")
    run.must("INSERT INTO scans VALUES (-1, now())")
    sent["timely"].add(-1)

    def send(rng, name, offsets):
        for seq in itertools.takewhile(lambda _: time() < end, itertools.count(1)):
            chosen = {next(numbers): rng.choice(offsets) for _ in range(10)}
            rows = [{"id": number, "at": datetime.fromtimestamp(time() + offset, UTC).isoformat()} for number, offset in chosen.items()]
            while (reply := cluster.send("scans", rows, f"producer={name}&seq={seq}", via=any_gateway(run, rng), timeout=10))[0] != 200:
                assert reply[0] in (0, 429, 503) and time() < end + 60, reply
                sleep(0.2)
            late = {number for number, offset in chosen.items() if offset < 0}
            sent["late"] |= late
            sent["timely"] |= set(chosen) - late
            run.check("P100", reply[1]["duplicate"] or reply[1].get("late_rows", 0) == len(late), f"a batch with {len(late)} late rows got {reply}")
            sleep(0.1)

    senders = {"right": [0], "mixed": [0, 0, -DAY], "ahead": [DAY]}
    threads = [run.task(send, random.Random(rng.random()), *sender) for sender in senders.items()]
    harass(run, rng, 40)()
    for thread in threads:
        thread.join()
    run.settle()
    for kind, name in [("timely", "applied"), ("late", "scans_late")]:
        got = sorted(number for (number,) in run.must(f"SELECT id FROM {name}")["rows"])
        run.check("P8 P99", got == sorted(sent[kind]), f"{name} has {len(got)} rows, and {len(sent[kind])} were {kind}")
    status = cluster.status()
    run.check("P100", status["late_rows"] == len(sent["late"]) and "scans" in str(status["problems"]), f"after {len(sent['late'])} late rows, the status has {status['late_rows']} and {status['problems']}")


@scenario(gateways=3, token="the-administrator")
def rebuilt_views(run, rng):
    """A protected view is dropped and made again, swapped by renames and replaced, each step in a request of its own, while nodes are harmed."""
    cluster, end, query = run.cluster, time() + 45, "SELECT 1 AS k, id, port FROM trucks WHERE id < 100"
    policy = "CREATE POLICY own ON mine USING (port = 3)"
    run.begin(RATE)
    run.must(f"CREATE MATERIALIZED VIEW mine AS {query}; {policy}")
    token, shown = make_token(run, "desk", subscribe=["mine*"]), Counter()
    tidy = ["DROP MATERIALIZED VIEW IF EXISTS mine__next, mine__old, other"]
    scripts = [
        ["DROP MATERIALIZED VIEW IF EXISTS mine", f"CREATE MATERIALIZED VIEW mine AS {query}"],
        [f"CREATE MATERIALIZED VIEW mine__next AS {query}", "ALTER MATERIALIZED VIEW mine RENAME TO mine__old", "ALTER MATERIALIZED VIEW mine__next RENAME TO mine"],
        [f"CREATE MATERIALIZED VIEW other AS {query}", "DROP MATERIALIZED VIEW IF EXISTS mine", "ALTER MATERIALIZED VIEW other RENAME TO mine"],
        [f"CREATE OR REPLACE MATERIALIZED VIEW mine AS {query} AND load > 0"],
        ["DROP POLICY own ON mine"],
    ]

    def seen(name, rows):
        shown[bool(rows)] += 1
        run.check("P97", all(port == 3 for _, _, port in rows), f"a {name} showed {rows[:5]}")

    readers = {f"{way} on {via}": read for via in ("g1", "g2") for way, read in ways_to_read(cluster, "mine", via, token).items()}
    end_reading, wait = keep_reading(run, readers, seen), harass(run, rng, 45, spare=["g1"])
    for script in itertools.takewhile(lambda _: time() < end, itertools.cycle(scripts)):
        for text in [*tidy, *script, policy]:
            cluster.sql(text, via=any_gateway(run, rng), timeout=10)
            sleep(rng.uniform(0, 0.5))
    wait()
    run.must(f"CREATE MATERIALIZED VIEW IF NOT EXISTS mine AS {query}")
    run.note(f"{end_reading()} answers, of which {shown[False]} were empty")
    assert shown[True] and shown[False], "the readers never met the view both with a policy and without"


@scenario(workers=3)
def replayed_backup(run, rng):
    """A backup is taken while one pool is far behind. Its restored cluster is read in every way from the start, and gets workers pool by pool."""
    cluster, backup, store = run.cluster, run.cluster.folder / "backup", run.cluster.folder / "restored"
    views = {"total": "default", "aside": "side", "twice": "default,side"}
    open_pool(run)
    run.begin(RATE)
    for name, pool in views.items():
        run.must(f"CREATE MATERIALIZED VIEW {name} WITH (pool = '{pool}') AS SELECT 1 AS k, count(*) AS n FROM pings GROUP BY 1")
    pause = run.task(cluster.freeze, "s1", "s2", seconds=12)
    sleep(8)
    least = sum(len(batch.rows) for batch in list(run.batches) if batch.table == "pings")
    for words in [("backup", "--store", cluster.store, "--to", backup), ("restore", "--from", backup, "--store", store)]:
        subprocess.run([rig.options.bin, *words], check=True, capture_output=True)
    pause.join()

    restored = Cluster(workers=0, store=str(store))
    with contextlib.ExitStack() as stack:
        stack.push(restored)
        restored.add("gateway", "g1")
        restored.add("coordinator", "c1")
        readers = {f"{way} of {view}": read for view in views for way, read in ways_to_read(restored, view).items()}
        end_reading = keep_reading(run, readers, lambda name, rows: run.check("P102", rows and rows[0][1] >= least, f"a {name} gave {rows}, and the backup has {least} or more"))
        sleep(3)
        run.check("P102", restored.ask("GET", "/readyz")[0] == 503, "a gateway is ready before any worker has run")
        restored.add("worker", "w1")
        sleep(5)
        restored.add("worker", "s1", "--pool", "side")
        sleep(rng.uniform(0, 1))
        restored.restart("c1", "g1")
        run.note(f"{end_reading()} answers")
