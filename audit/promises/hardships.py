"""More scenarios: a full store, nodes that are sick but alive, greedy clients, damaged topics, large epochs on small workers, and PostgreSQL's drivers.

They carry the load of `Run.begin` too.
"""

import asyncio
import contextlib
import itertools
import json
import os
import random
import resource
import shutil
import socket
import struct
import subprocess
import sys
import threading
from collections import Counter
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from time import sleep, time
from zoneinfo import ZoneInfo

import durability
import rig
import sources
from corners import any_gateway, harass_gateways
from edges import RATE, ROOT, tool, watch
from operations import stuck_thread
from record import Postgres
from rig import until
from scenarios import blackout, harass, make_token, refuses, scenario
from security import allow_many_files


def bottleneck(run):
    return run.status().get("bottleneck") or ""


@scenario(workers=3, memory=128, store_mib=160)
def full_store(run, rng):
    """Twice, a view fills the store's disk, nodes are harmed while it is full, and the view is dropped. The room must come back."""
    cluster, keys = run.cluster, itertools.count(0, 4000)
    free_mib = lambda: shutil.disk_usage(cluster.mount).free >> 20
    write = lambda: run.send("docs", "docs", [(key, key % 7, "x") for first in [next(keys)] for key in range(first, first + 4000)], give_up=True)
    run.begin(rate=500, retention="5 seconds")
    run.create("sizes")
    run.read("sizes", nap=2)
    for turn in range(2):
        wide = " || ".join(f"md5(id || '{turn} {n}')" for n in range(24))
        run.must(f"CREATE MATERIALIZED VIEW IF NOT EXISTS hog{turn} AS SELECT count(DISTINCT {wide}) FROM docs WHERE id >= {next(keys)}")
        is_full = threading.Event()
        filler = run.task(until, lambda: is_full.is_set() or write() and False, 90)  # Its last batch may be answered only once there is room.
        assert until(lambda: "store" in bottleneck(run) and free_mib() < 40, 90), f"{free_mib()} MiB are still free: {run.summary()}"
        is_full.set()
        run.note(f"refused with {free_mib()} MiB free: {bottleneck(run)}")
        harass(run, rng, 10, spare=["g1"], hands=1)()
        run.must(f"DROP MATERIALIZED VIEW IF EXISTS hog{turn}")
        start = time()
        sleep(rng.uniform(0, 10))
        cluster.crash(rng.choice(cluster.named("w")), run.status()["coordinator"], disk="empty")
        if not run.check("P28 P40", until(lambda: free_mib() > 60 and not filler.is_alive() and write(), 150), lambda: f"150 s after the DROP, {free_mib()} MiB are free: {run.summary()}"):
            return
        run.note(f"the room was back {time() - start:.0f} s after the DROP")
    blackout(run)
    run.also = " P2"
    sleep(3)


@scenario(gateways=3, memory=32)
def sick_nodes(run, rng):
    """One kind of thread of a worker is stuck, or a node can open or write no file. Then a worker must leave while the store is away."""
    cluster = run.cluster
    run.begin(RATE, width=400)
    for key in rng.sample(range(20, 2000), 4):
        run.read(way="select", one=f"SELECT * FROM trucks WHERE id = {key}")

    @contextlib.contextmanager
    def limited(process, kind):
        usual = resource.prlimit(process.pid, kind)
        resource.prlimit(process.pid, kind, (3, usual[1]))
        yield
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(process.pid, kind, usual)

    ailments = [("w", f"stuck thread {name}", stuck_thread, name) for name in ("engine", "lookups", "runs", "cache", "stash")]
    ailments += [(role, what, limited, kind) for role in "wc" for what, kind in [("no files", resource.RLIMIT_NOFILE), ("no writes", resource.RLIMIT_FSIZE)]]
    sleep(10)
    for role, what, ail, how in rng.sample(ailments, len(ailments)):
        name = rng.choice(cluster.named("w")) if role == "w" else run.status()["coordinator"]
        with cluster.harm(what, name), ail(cluster.nodes[name], how):
            start = time()
            sleep(5)
            answered = lambda: all(reader.held[-1][1] > start + 5 for reader in run.readers[-4:])
            goes_on = lambda: any(batch.sent > start + 5 and batch.epoch <= run.prompt.epoch for batch in run.batches[-200:])
            run.check("P40", until(lambda: goes_on() and answered(), 30), lambda: f"after 35 s of {what} on {name}, results go on: {goes_on()}, and lookups: {answered()}; {run.summary()}")
            run.note(f"{what} on {name}: results went on after {time() - start:.0f} s at the latest")
        run.settle()
    with cluster.harm("the store is away", *cluster.named("c")):
        os.rename(cluster.store, f"{cluster.store}-away")
        start, code = time(), cluster.leave("w2")
        run.check("P2", not any(batch.sent > start for batch in run.batches), "a batch was acknowledged while the store was away")
        os.rename(f"{cluster.store}-away", cluster.store)
    run.check("P42", code == 0, f"without the store, w2 left with exit code {code}")
    cluster.come_back("w2")
    run.settle()


@scenario(gateway=256, token="the-administrator")
def greedy_clients(run, rng):
    """Each limit on a request is passed. Then three tokens run slow queries and strangers hold sockets, beside a fourth token and the load."""
    cluster, limit_s = run.cluster, 4
    slow = "SELECT count(*) FROM styles WHERE btrim(repeat('a', 400000 + kind), repeat('é', 200000) || 'a') = ''"
    allow_many_files()
    cluster.environment["FRESHET_STATEMENT_TIMEOUT"] = f"{limit_s}s"
    cluster.crash(*cluster.named("g"), seconds=0)
    run.settle()
    run.begin(RATE)
    run.send("fleet", "styles", [(0, 0, 1)])
    modest, *greedy = (make_token(run, name, subscribe=["trucks", "styles", "by_port"], ingest=["pings"]) for name in ("modest", "greedy0", "greedy1", "greedy2"))

    done = tool("gateway", "--store", cluster.store, "--name", "open", "--listen", "0.0.0.0:0")
    run.check("P78", done.returncode and "--insecure" in done.stderr, f"a gateway off loopback and without a token: {done}")
    reply = cluster.open("POST", "/v1/tables/pings/rows", b"truck,port,kg,note\n1,1,1,never\n", "text/csv", headers={"Content-Length": "1000"}, token=modest)
    refuses(run, "P5 P86", (reply.status, json.load(reply)), 408)
    refuses(run, "P86", cluster.sql(slow, token=modest), 400, "query_canceled")
    stall = run.task(cluster.freeze, *cluster.named("w"), seconds=limit_s + 3)
    sleep(0.2)
    run.send("fleet", "trucks", [(0, 0, 1)])
    run.check("P86", (reply := cluster.sql("SELECT count(*) FROM by_port", token=modest))[0] == 200, f"a query that only waited for its epoch got {reply}")
    stall.join()
    run.settle()

    def outcome(link, text):
        try:
            return list(link.rows(text))
        except Postgres.Refused as refusal:
            return refusal.args

    def cancel(link):
        sleep(1)
        with socket.create_connection(link.link.getpeername()) as other:
            other.sendall(struct.pack("!ihh", 16, 1234, 5678) + link.key)

    link = Postgres(cluster, "g1", modest)
    for text in (slow, "SUBSCRIBE by_port"):
        run.task(cancel, link)
        run.check("P86", (got := outcome(link, text))[0] == "57014" and "timeout" not in got[1], f"a cancelled statement got {got}")
    for setting in ("no_such_setting = 1", "DateStyle = 'German'", "client_encoding = 'LATIN1'", "default_transaction_isolation = 'serializable'"):
        run.check("P52", outcome(link, f"SET {setting}"), f"SET {setting} was accepted")
    outcome(link, "SET default_transaction_read_only = on")
    run.check("P52", (got := outcome(link, "INSERT INTO pings VALUES (1, 1, 1, 'never')")) and got[0] == "25006", f"a read-only session's INSERT got {got}")

    def hog(token):
        while not run.over and (status := cluster.sql(slow, token=token, timeout=90)[0]) != 401:
            statuses[status] += 1
            sleep(0.1)

    statuses, start = Counter(), time()
    hogs = [run.task(hog, token) for token in greedy * 40]
    strangers = [socket.create_connection((cluster.host, cluster.ports["g1"]), source_address=("127.0.0.2", 0)) for _ in range(3000)]
    for stranger in strangers:
        with contextlib.suppress(OSError):
            stranger.send(b"G")
    crash = run.task(lambda: (sleep(8), cluster.crash(rng.choice(cluster.named("w")))))
    while time() < start + 25:
        run.check("P86", (reply := cluster.sql("SELECT count(*) FROM trucks", token=modest, timeout=20))[0] == 200, f"beside the greedy tokens, a short query got {reply}", timed=True)
        sleep(0.5)
    crash.join()
    run.fresh("P86", "beside the greedy tokens", start, 5)
    start = time()
    for n in range(len(greedy)):
        assert cluster.ask("DELETE", f"/v1/tokens/greedy{n}")[0] == 200
    until(lambda: not any(thread.is_alive() for thread in hogs), 30)
    run.check("P79 P86", time() < start + 5, f"the greedy tokens' statements ended {time() - start:.1f} s after their revocation began", timed=True)
    run.check("P35", set(statuses) <= {400, 429, 503}, f"the greedy tokens got {statuses}")
    run.note(f"the greedy tokens got {dict(statuses)}, and were shut out in {time() - start:.1f} s")


class Topic(sources.Kafka):
    """A broker whose topic can be changed between two requests, and made anew."""

    def __init__(self):
        self.lock, self.id, self.links = threading.Lock(), b"an id of 16 byte", []
        super().__init__()

    def finish_request(self, link, address):
        self.links.append(link)
        super().finish_request(link, address)

    def restart(self):
        while self.links:
            with contextlib.suppress(OSError):
                self.links.pop().shutdown(socket.SHUT_RDWR)

    def answer(self, kind, body):
        with self.lock:
            return super().answer(kind, body).replace(b"an id of 16 byte", self.id)


@scenario(gateways=3)
def broken_topics(run, rng):
    """While nodes are harmed, one topic drops unread records, one is made anew and one loses its end. A fourth has a deposed leader and must go on."""
    cluster, each, sent, last_sound = run.cluster, 20, Counter(), {}
    run.begin(RATE)
    with Topic() as dropped, Topic() as renewed, Topic() as truncated, sources.Member() as old, sources.Member() as new:
        old.brokers = new.brokers = [old.server_address, new.server_address]
        topics, reached = {"dropped": dropped, "renewed": renewed, "truncated": truncated, "sound": old}, Counter()
        run.must("".join(topic.table(f"{name} (n INT)") + f"CREATE MATERIALIZED VIEW of_{name} AS SELECT count(*) AS rows, count(DISTINCT n) AS once, coalesce(max(n), 0) AS last FROM {name};"
                         for name, topic in topics.items()))

        def seen(epoch, views):
            for name in topics:
                (count, once, last), = views[f"of_{name}"]
                run.check("P11", reached[name] <= count == once == last <= last_sound.get(name, last), f"at epoch {epoch}, {name} is {count, once, last}; the sound records end at {last_sound.get(name)}")
                reached[name] = count

        def produce(name):
            rows = [{"n": sent[name] + n + 1} for n in range(each)]
            sent[name] += each
            for broker in [topics[name]] if name != "sound" else [new] if new.leader else [new, old]:
                broker.produce(rows)

        def damage(name, topic):
            assert until(lambda: reached[name] == sent[name], 60), f"{name} was not read: {run.summary()}"
            with topic.lock:
                last_sound[name] = sent[name]
                if topic is dropped:
                    produce(name)
                    topic.start = topic.end
                elif topic is renewed:
                    topic.id, topic.batches, topic.end = b"another topic id", [], 0
                else:
                    topic.restart()  # A leader loses its end only if it restarts or is replaced.
                    topic.batches, topic.end = topic.batches[:-2], topic.end - 2 * each
                while topic.end <= last_sound[name] + each:  # It is longer than before when it is next asked.
                    produce(name)

        def feed(name, turning_point):
            for step in range(120):
                if step == turning_point and name == "sound":
                    new.leader, new.epoch = 1, 2
                elif step == turning_point:
                    damage(name, topics[name])
                produce(name)
                sleep(0.25)

        watch(run, "P11", [f"of_{name}" for name in topics], seen)
        feeds = [run.task(feed, name, rng.randrange(30, 80)) for name in topics]
        harass_gateways(run, rng, 30)
        for thread in feeds:
            thread.join()
        old.leader, old.epoch = 1, 2
        for restart in (lambda: None, lambda: blackout(run)):
            restart()
            produce("sound")
            named = lambda: {name for name in topics if f'"{name}"' in " ".join(run.status().get("problems", []))}
            run.check("P11", until(lambda: named() == set(last_sound) and reached["sound"] == sent["sound"], 45), lambda: f"{dict(reached)} of {dict(sent)} records; {run.summary()}")
        run.note(str(run.status()["problems"]))


@scenario(workers=3, memory=32, worker=["--threads", "4"], gateway=256)
def large_epochs(run, rng):
    """Single edits send 60 MB through a window and an ordered aggregate on workers of 32 MiB, which are harmed meanwhile. Some watched rows have megabytes."""
    cluster, joined = run.cluster, "FROM docs JOIN styles ON docs.kind = styles.kind"
    views = {
        "ranked": f"SELECT part, CAST(sum(place * id) AS bigint) AS n FROM (SELECT id, id % 50 AS part, row_number() OVER (PARTITION BY id % 50 ORDER BY repeat(body, size) || rev) AS place {joined} WHERE docs.kind = 0) r GROUP BY part",
        "longest": f"SELECT id % 3 AS part, substr(max(rev || repeat(body, size)), 1, 40) AS text {joined} WHERE docs.kind = 0 GROUP BY 1",
        "giants": "SELECT id, body FROM docs WHERE kind = 1",
    }
    run.begin(RATE)
    run.also, run.patience = " P32 P126", 60
    run.send("docs", "docs", [(key, 0, "x" + os.urandom(50).hex()) for key in range(30_000)])
    for name, text in views.items():
        run.change(f"CREATE MATERIALIZED VIEW {name} AS {text}", {name: text})
    readers = [run.read("ranked", "longest", "by_port"), run.read("giants", via="g1"), run.read("giants", way="pg"), run.read(way="fetch", nap=3, one="SELECT * FROM giants WHERE id = -1")]
    for rev, harm in enumerate([None, lambda name: cluster.crash(name, disk="empty"), cluster.freeze, lambda name: (cluster.leave(name), cluster.come_back(name))]):
        run.send("docs", "docs", [(-1 - rev % 2, 1, "x" + os.urandom(rng.randint(100_000, 1_500_000)).hex())])
        start, epoch = time(), run.send("styles", "styles", [(0, rev, 20 - rev)]).epoch
        if harm:
            run.gaps.append((start, float("inf")))  # The known issue `restart_shortens_resuming`.
            sleep(rng.uniform(0.2, 1.5))
            harm(rng.choice(cluster.named("w")))
        run.check("P40", until(lambda: all((reader.epoch or 0) >= epoch for reader in readers), 120), lambda: f"edit {rev} did not arrive: {run.summary()}")
        run.note(f"edit {rev} took {time() - start:.0f} s; peaks in MiB: {cluster.peaks}")
        run.settle()


@scenario(gateways=3)
def housekeeping(run, rng):
    """Late rows are counted through faults, and expire. A repeated backup copies only what is new. No coordinator starts on a store that ignores conditions."""
    cluster, start, sums = run.cluster, datetime(2025, 3, 1), {}
    run.begin(RATE)
    run.must("""CREATE TABLE timed (seq INT, at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 hour') WITH (retention = '4 seconds');
                CREATE MATERIALIZED VIEW punctual AS SELECT count(*) FROM timed; CREATE MATERIALIZED VIEW tardy AS SELECT count(*) FROM timed_late""")
    watch(run, "P8", ["punctual", "tardy"], lambda epoch, views: sums.update({epoch: (views["punctual"][0][0], views["tardy"][0][0])}))
    epochs, end, wait = [], time() + 25, harass(run, rng, 25)
    while time() < end:  # Each batch but the first has one row in time and three that are late.
        seq = len(epochs) + 1
        rows = [{"seq": seq, "at": str(start + timedelta(seconds=seq, days=-late))} for late in range(4 if epochs else 1)]
        status, reply = cluster.send("timed", rows, f"producer=timed&seq={seq}", via=any_gateway(run, rng), timeout=3)
        epochs += [reply["epoch"]] if status == 200 else []
        sleep(0.1)
        end = max(end, time() + 1) if status != 200 else end
    wait()
    run.settle()
    for epoch, got in list(sums.items()):
        count = sum(other <= epoch for other in epochs)
        run.check("P8", got == (count, 3 * max(0, count - 1)), f"at epoch {epoch}, {count} batches have left {got} rows in time and late")
    late = 3 * (len(epochs) - 1)
    counted = lambda: run.status()["late_rows"]
    run.check("P8", until(lambda: counted() == late, 10), lambda: f"the status counts {counted()} of {late} late rows")
    kept = lambda: run.must("SELECT count(*) FROM timed_late")["rows"]
    run.check("P8", until(lambda: kept() == [[0]], 60), lambda: f"a minute after the last batch, {kept()} late rows are kept")
    run.check("P8 P61", (got := run.must("TABLE tardy")["rows"]) == [[late]], f"after the expiry, a view of {late} late rows has {got}")

    backup, written = cluster.folder / "backup", []
    for _ in range(2):
        run.check("P72", (done := tool("backup", "--store", cluster.store, "--to", backup)).returncode == 0, done.stderr)
        written.append({path: path.stat().st_mtime_ns for path in backup.glob("*/*") if path.is_file()})
    both = written[0].keys() & written[1].keys()
    run.check("P73", both and not (again := [path for path in both if written[0][path] != written[1][path]]), lambda: f"of {len(both)} objects, {both and again} were copied again")

    class Careless(durability.BucketRequest):
        def put(self, *request):
            del self.headers["If-None-Match"]
            super().put(*request)

    bucket = durability.Bucket()
    bucket.RequestHandlerClass = Careless
    command = [rig.options.bin, "coordinator", "--store", "s3://bucket/careless", "--name", "careless", "--listen", f"{cluster.host}:10999"]
    done = subprocess.run(command, env=cluster.environment | bucket.environment, capture_output=True, text=True, timeout=60)
    run.check("P89", done.returncode and "conditional" in done.stderr, f"a coordinator on a store without conditional creates: {done}")


@scenario(gateways=3)
def drivers(run, rng):
    """psycopg and asyncpg write and read typed values in five time zones, and SQLAlchemy reads the system catalog beside DDL, while nodes are harmed."""
    import asyncpg
    import psycopg
    import sqlalchemy

    cluster, end, keys, outcomes = run.cluster, time() + 40, itertools.count(), Counter()
    zones = ["UTC", "Europe/Oslo", "America/St_Johns", "Asia/Kathmandu", "Australia/Lord_Howe"]
    answered, insert = set(), "INSERT INTO typed VALUES ({}, {}, {}, {}, {}, {})"
    run.begin(RATE)
    run.must("CREATE TABLE typed (id BIGINT PRIMARY KEY, at TIMESTAMPTZ, price NUMERIC(20, 4), span INTERVAL, blob BYTEA, tags TEXT[])")

    def row(key):
        at = datetime(2024, 1, 1, tzinfo=timezone.utc) + timedelta(minutes=key * 7919 % 600_000, microseconds=key)
        return key, at, Decimal(key * 104_729 - 10**7) / 10_000, timedelta(days=key % 9, microseconds=key), key.to_bytes(3), [f'"{key}",\\', None, "Å"]

    def judge(driver, zone, mine, got):
        """Each row is read with the time of day that it has in the session's zone."""
        right = [(*row(key), row(key)[1].astimezone(ZoneInfo(zone)).replace(tzinfo=None)) for key in mine]
        got = [(key, at.astimezone(timezone.utc), *rest) for key, at, *rest in got]
        run.check("P9 P90", got == right, lambda: f"{driver} in {zone} read {len(got)} of {len(right)} rows: {[pair for pair in zip(got, right) if pair[0] != pair[1]][:1]}")
        outcomes[driver] += 1

    def with_psycopg(rng, via, zone, mine):
        with psycopg.connect(cluster.dsn(via), autocommit=True, prepare_threshold=0, connect_timeout=10, options=f"-c TimeZone={zone}") as link:
            link.cursor().executemany(insert.format(*[rng.choice(["%t", "%b"])] * 6), [row(key) for key in mine[:3]])
            with link.cursor().copy("COPY typed FROM STDIN") as copy:
                for key, at, *rest in map(row, mine[3:]):
                    copy.write_row((key, at.astimezone(ZoneInfo(zone)), *rest))
            answered.update(mine)
            with link.transaction(), link.cursor("mine", binary=rng.random() < 0.5) as cursor:
                cursor.itersize = 7
                judge("psycopg", zone, mine, list(cursor.execute("SELECT *, at::timestamp FROM typed WHERE id = ANY(%s) ORDER BY id", [mine])))

    async def with_asyncpg(rng, via, zone, mine):
        link = await asyncpg.connect(host=cluster.host, port=cluster.ports[via] + 1, user="freshet", timeout=10)
        try:
            await link.execute(f"SET TimeZone = '{zone}'")
            await link.executemany(insert.format(*(f"${n}" for n in range(1, 7))), [row(key) for key in mine[:3]])
            await link.copy_records_to_table("typed", records=[row(key) for key in mine[3:]])
            answered.update(mine)
            async with link.transaction():
                judge("asyncpg", zone, mine, [got async for got in link.cursor("SELECT *, at::timestamp FROM typed WHERE id = ANY($1) ORDER BY id", mine, prefetch=7)])
        except asyncpg.InternalClientError as error:
            # asyncpg raises this between an idle connection's FATAL and its end, with PostgreSQL too.
            if not (cluster.harmed(via, time() - 1, time()) and "another operation (2)" in str(error)):
                raise
            raise ConnectionResetError() from error
        finally:
            link.terminate()

    def with_sqlalchemy(rng, via, zone, mine):
        name = f"made{mine[0]}"
        run.must(f"CREATE TABLE IF NOT EXISTS {name} (id INT PRIMARY KEY, price NUMERIC(9, 2))", via=via)
        engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: psycopg.connect(cluster.dsn(any_gateway(run, rng)), connect_timeout=10), poolclass=sqlalchemy.NullPool)
        got = [(column.name, str(column.type), column.primary_key) for column in sqlalchemy.Table(name, sqlalchemy.MetaData(), autoload_with=engine).columns]
        run.check("P50 P90", got == [("id", "INTEGER", True), ("price", "NUMERIC(9, 2)", False)], f"SQLAlchemy finds {got} in {name}")
        outcomes["sqlalchemy"] += 1
        sleep(1)

    def client(rng, session):
        while time() < end:
            via, start = any_gateway(run, rng), time()
            try:
                if waits := session(rng, via, rng.choice(zones), [next(keys) for _ in range(30)]):
                    asyncio.run(waits)
            except (psycopg.Error, asyncpg.PostgresError, asyncpg.InterfaceError, sqlalchemy.exc.SQLAlchemyError, OSError) as error:
                code = getattr(getattr(error, "orig", error), "sqlstate", None) or "08"
                outcomes[f"{type(error).__name__} {code}"] += 1
                run.check("P90", code[:2] in ("08", "40", "53", "57") and any(cluster.harmed(name, start, time()) for name in cluster.nodes), f"{session.__name__} got {error!r}")
                sleep(0.2)

    wait = harass(run, rng, 35, spare=["g1"])
    for thread in [run.task(client, random.Random(rng.random()), session) for session in [with_psycopg, with_asyncpg] * 2 + [with_sqlalchemy]]:
        thread.join()
    wait()
    run.settle()
    run.send("fleet", "trucks", [(0, 0, 1)])  # Later reads wait for its epoch.
    lost = answered - {key for key, in run.must("SELECT id FROM typed")["rows"]}
    run.check("P9", not lost, f"{len(lost)} answered rows are missing")
    run.note(str(dict(sorted(outcomes.items()))))
    assert all(outcomes[driver] for driver in ("psycopg", "asyncpg", "sqlalchemy")), "too little got through"
