"""More scenarios: the formats of rows, very large transactions and snapshots, REPEATABLE READ and cursors, and migrations.

They carry the load of `Run.begin` too, and judge their own tables themselves.
"""

import contextlib
import itertools
import json
import random
import struct
import subprocess
import threading
from collections import Counter
from datetime import datetime, timedelta
from time import sleep, time

import rig
import sources
from edges import RATE, ROOT, watch
from record import Postgres
from rig import NO_ANSWER, until
from scenarios import blackout, harass, scenario
from sources import counted, zigzag

COLUMNS = "n INT, price NUMERIC(12, 2), at TIMESTAMP, weight DOUBLE PRECISION, note TEXT"
# Each line of its input has a path and rows, which it writes in the format that the path names.
WRITE_FILES = """
import decimal, json, sys, pyarrow as pa, pyarrow.csv, pyarrow.parquet
for n, (path, rows) in enumerate(map(json.loads, sys.stdin)):
    ns, cents, micros, weights, notes = zip(*rows)
    table = pa.table({"n": ns, "price": pa.array([decimal.Decimal(c) / 100 for c in cents], pa.decimal128(12, 2)),
                      "at": pa.array(micros, pa.timestamp("us")), "weight": weights, "note": pa.array(notes, pa.string())})
    if path.endswith("parquet"):
        pa.parquet.write_table(table, path, row_group_size=7000, compression=["snappy", "zstd", "gzip", "none"][n % 4], use_deprecated_int96_timestamps=n % 3 == 0)
    elif path.endswith("csv"):
        pa.csv.write_csv(table, path)
    else:
        with pa.ipc.new_stream(path, table.schema) as stream:
            stream.write(table)
"""


def sample(n):
    """The nth row that every format carries, with its price in cents and its time in microseconds."""
    return n, n * 7919 % 200_003 - 100_000, (n * 7919 % 4001 - 1000) * 10**12 + n, n / 7, [None, "", 'a "b",\nc', "Ålesund ⚓", f" {n} "][n % 5]


def shown(n):
    """That row as JSON has it."""
    _, cents, micros, weight, note = sample(n)
    return [n, f"{cents / 100:.2f}", (datetime(1970, 1, 1) + timedelta(microseconds=micros)).isoformat(timespec="microseconds"), weight, note]


def is_sample(row):
    return [*row[:2], datetime.fromisoformat(row[2]).isoformat(timespec="microseconds"), *row[3:]] == shown(row[0])


def any_gateway(run, rng):
    return rng.choice(run.cluster.named("g") or ["g1"])


def harass_gateways(run, rng, seconds):
    """Harms two gateways at a time for so long, and other nodes meanwhile."""
    cluster, end = run.cluster, time() + seconds
    wait = harass(run, rng, seconds, spare=cluster.named("g"), hands=1)
    while time() < end:
        sleep(rng.uniform(2, 4))
        rng.choice([cluster.crash, cluster.crash, cluster.freeze])(*rng.sample(cluster.named("g"), 2), seconds=rng.choice([0.2, 3]))
    wait()
    run.settle()


@scenario(gateways=3, relayed=True)
def formats(run, rng):
    """The same rows come as NDJSON, CSV, Arrow, Parquet, Avro and Debezium's events, and by a `freshet ingest` that is killed again and again."""
    cluster, each, batches, loaded, keys = run.cluster, 50, 100, 1_000_000, 40
    kinds = {"csv": "text/csv", "arrow": "application/vnd.apache.arrow.stream", "parquet": "application/vnd.apache.parquet", "ndjson": "application/x-ndjson"}
    (lake := cluster.folder / "lake").mkdir()
    files = [(cluster.folder / f"{seq}.{kind}", seq * each, each) for seq in range(batches) for kind in list(kinds)[:3]]
    files += [(lake / f"{first:07}.parquet", first, 20_000) for first in range(0, loaded, 20_000)]
    lines = "\n".join(json.dumps([str(path), [sample(first + n + 1) for n in range(count)]]) for path, first, count in files)
    subprocess.run([ROOT / "workloads/python", "-c", WRITE_FILES], input=lines, text=True, check=True)

    fields = {"n": "int", "price": {"type": "bytes", "logicalType": "decimal", "precision": 12, "scale": 2},
              "at": {"type": "long", "logicalType": "timestamp-micros"}, "weight": "double", "note": ["null", "string"]}
    envelope = sources.record("change", op="string", before=["null", sources.record("key", id="int")], after=["null", sources.record("row", id="int", **fields)])
    connect = [{"field": "id", "type": "int32"}, {"field": "at", "type": "int64", "name": "io.debezium.time.MicroTimestamp"}]

    def encoded(n, kept=False):
        _, cents, micros, weight, note = sample(n)
        note = "__debezium_unavailable_value" if kept else note
        return zigzag(n) + counted(cents.to_bytes(4, signed=True)) + zigzag(micros) + struct.pack("<d", weight) + (b"\0" if note is None else b"\2" + counted(note.encode()))

    # Event n deletes a key, writes it, or writes all of it but the note. `states` has what the table holds after each, and which events those are.
    events, table, states = {"avro": [], "changes": [], "avro_changes": []}, {}, {(): [0]}
    for n in range(1, each * batches + 1):
        key, (_, price, _, weight, note) = rng.randrange(keys), shown(n)
        op, kept = ("d", False) if rng.random() < 0.2 else ("u", rng.random() < 0.3) if key in table else ("c", False)
        after = {"id": key, "n": n, "price": price, "at": sample(n)[2], "weight": weight, "note": "__debezium_unavailable_value" if kept else note}
        payload = {"op": op, "before": {"id": key}} if op == "d" else {"op": op, "after": after}
        events["changes"].append({"schema": {"type": "struct", "fields": [{"field": "after", "type": "struct", "fields": connect}]}, "payload": payload})
        events["avro_changes"].append(sources.avro(3, counted(op.encode()), b"\2" + zigzag(key) + b"\0" if op == "d" else b"\0\2" + zigzag(key) + encoded(n, kept)))
        events["avro"].append(sources.avro(1, encoded(n)) if n % 3 else sources.avro(2, zigzag(-n), encoded(n)))
        table[key] = key, n, price, weight, table[key][4] if kept else note
        if op == "d":
            del table[key]
        states.setdefault(tuple(sorted(table.values())), []).append(n)

    with contextlib.ExitStack() as stack:
        registry = stack.enter_context(sources.Registry(sources.record("row", **fields), sources.record("row", added="int", **fields), envelope))
        brokers, appended, debezium = {name: stack.enter_context(sources.Kafka()) for name in events}, [*kinds, "avro", "lake"], ", envelope = 'debezium'"
        run.begin(RATE)
        run.must("".join(f"CREATE TABLE by_{name} ({COLUMNS});" for name in [*kinds, "lake"]) + brokers["avro"].table(f"by_avro ({COLUMNS})", registry.option)
                 + brokers["changes"].table(f"by_changes (id INT PRIMARY KEY, {COLUMNS})", debezium)
                 + brokers["avro_changes"].table(f"by_avro_changes (id INT PRIMARY KEY, {COLUMNS})", debezium + registry.option)
                 + "".join(f"CREATE MATERIALIZED VIEW of_{name} AS SELECT count(*) AS rows, count(DISTINCT n) AS once, coalesce(max(n), 0) AS last FROM by_{name};" for name in appended)
                 + "".join(f"CREATE MATERIALIZED VIEW of_{name} AS SELECT id, n, price, weight, note FROM by_{name};" for name in events if name != "avro"))
        reached, kills, calm = Counter(), [], threading.Event()

        def seen(epoch, views):
            for name, rows in views.items():
                if name.endswith("changes"):
                    at = min((n for n in states.get(tuple(rows), []) if n >= reached[name]), default=None)
                    run.check("P11 P13", at is not None, f"at epoch {epoch}, {name} is not what any event from {reached[name]} on leaves: {rows[:3]}")
                else:
                    (count, once, at), = rows
                    run.check("P13", count == once >= reached[name] and (name == "of_lake" or count == at), f"at epoch {epoch}, {name} is {rows}, after {reached[name]} rows")
                    at = count
                reached[name] = at or reached[name]

        def send(rng, kind):
            for seq in range(batches):
                rows = "\n".join(json.dumps(dict(zip(fields, shown(seq * each + n + 1)))) for n in range(each))
                body = rows.encode() if kind == "ndjson" else (cluster.folder / f"{seq}.{kind}").read_bytes()
                while (reply := cluster.ask("POST", f"/v1/tables/by_{kind}/rows?producer={kind}&seq={seq + 1}", body, kinds[kind], via=any_gateway(run, rng), timeout=2))[0] != 200:
                    assert reply[0] in (0, 429, 503) and not run.over, (kind, reply)
                    sleep(0.1)
                sleep(0.25)

        def produce(rng):
            for first in range(0, each * batches, each):
                for name, broker in brokers.items():
                    broker.produce([*events[name][first:first + each], b"neither Avro nor JSON"], compressed=rng.random() < 0.5)
                registry.is_away = first < 5 * each or rng.random() < 0.1 and first + each < each * batches
                sleep(0.4)

        def load(rng):
            gateways = ",".join(f"{cluster.host}:{cluster.ports[name]}" for name in ("g1", "g2", "g3"))
            command = [rig.options.bin, "ingest", "by_lake", lake, "--producer", "lake", "-g", gateways]
            while time() < end:  # A run may also fail by itself, if no gateway answers as it starts.
                before, process = reached["of_lake"], subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                until(lambda: reached["of_lake"] > before or process.poll() is not None, 10)
                process.kill()
                process.wait()
                sleep(rng.uniform(2, 5))
                kills.append(reached["of_lake"])
            calm.wait()
            done = subprocess.run(command, capture_output=True, text=True, timeout=120)
            run.check("P13", done.returncode == 0, f"freshet ingest said {done.stderr[-300:]}")

        end, reader = time() + 40, watch(run, "P13", [f"of_{name}" for name in {*appended, *events}], seen)
        tasks = [run.task(task, random.Random(rng.random()), *more) for task, *more in [(produce,), (load,), *((send, kind) for kind in kinds)]]
        harass_gateways(run, rng, 38)
        blackout(run)
        calm.set()
        for thread in tasks:
            thread.join()
        run.send("fleet", "trucks", [(0, 0, 1)])  # Later reads wait for its epoch.
        for name in events:
            errors = lambda: cluster.sql(f"SELECT count(*) FROM by_{name}_errors")[1].get("rows")
            run.check("P11", until(lambda: errors() == [[batches]], 30), lambda: f"by_{name}_errors has {errors()} of {batches} bad records: {run.summary()}")
        for name in appended:
            rows, count = run.must(f"SELECT * FROM by_{name} WHERE n <= 5000 OR n % 97 = 0")["rows"], loaded if name == "lake" else each * batches
            run.check("P13", not (wrong := [row for row in rows if not is_sample(row)]), f"by_{name} has {wrong[:2]}, not {[shown(row[0]) for row in wrong[:2]]}")
            run.check("P13", (got := run.must(f"SELECT * FROM of_{name}")["rows"]) == [[count] * 3], f"of {count} rows, by_{name} has {got}")
        for name in ("changes", "avro_changes"):
            rows = run.must(f"SELECT id, n, price, weight, note, at FROM by_{name} ORDER BY id")["rows"]
            run.check("P13", [tuple(row[:5]) for row in rows] == sorted(table.values()), f"by_{name} ends with {rows[:3]}")
            run.check("P13", all(datetime.fromisoformat(row[5]) == datetime.fromisoformat(shown(row[1])[2]) for row in rows), f"by_{name} has wrong times: {rows[:3]}")
        last = cluster.acknowledged
        run.check("P40", until(lambda: reader[0] >= last, 30), f"the subscriber is at {reader} of {last}")
        run.note(f"{run.verdict.checked['P13']} checks; the load was killed at {kills} rows")
        assert any(0 < rows < loaded for rows in kills), "the load was never killed half way"


@scenario(gateways=3, gateway=256)
def large_transactions(run, rng):
    """PostgreSQL commits 200 MB, and rewrites them, while the gateways and other nodes crash. Then it commits more than all workers' memory."""
    cluster, right, sums = run.cluster, {0: (0, 0)}, "SELECT count(*) AS n, CAST(coalesce(sum(v + length(body)), 0) AS bigint) AS total FROM big"
    columns = "id INT PRIMARY KEY, v INT, body TEXT"
    fill = "INSERT INTO big SELECT n, n, repeat(md5(n::text), 30) FROM generate_series({}, {}) n".format
    run.begin(RATE)
    run.patience = 60
    with sources.Postgres() as server:
        server.sql(f"CREATE TABLE big ({columns}); CREATE TABLE ticks (id INT PRIMARY KEY, tick INT); INSERT INTO ticks VALUES (0, 0), (1, 0)")
        run.must(server.follow("big", columns) + server.follow("ticks", "id INT PRIMARY KEY, tick INT")
                 + f"CREATE MATERIALIZED VIEW big_sums AS {sums}; CREATE MATERIALIZED VIEW all_ticks AS SELECT tick FROM ticks")
        assert until(lambda: cluster.sql("SELECT * FROM all_ticks")[1].get("rows"), 30), run.summary()
        held = []
        watch(run, "P12", ["big_sums", "all_ticks"], lambda epoch, views: held.append((epoch, *views["big_sums"], *(tick for tick, in views["all_ticks"]))))
        for tick, (text, victims) in enumerate([
            (fill(1, 200_000), cluster.named("g")),
            ("UPDATE big SET v = v + 1; DELETE FROM big WHERE id % 10 = 0", [run.status()["coordinator"], "w1"]),
            (fill(200_001, 1_400_000), []),
        ], 1):
            said = server.sql(f"UPDATE ticks SET tick = {tick} WHERE id = 0; {text}; UPDATE ticks SET tick = {tick} WHERE id = 1; {sums}")
            right[tick], start = tuple(map(int, said.split("|"))), time()
            if victims:
                sleep(rng.uniform(0.5, 1.5))
                cluster.crash(*victims, seconds=0.2)
            until(lambda: held[-1][2] == tick or run.status().get("stops"), 120)
            run.note(f"transaction {tick} took {time() - start:.0f} s, and others waited {(run.delays(start, time() - 1) or [0])[-1]:.1f} s; peaks in MiB: {cluster.peaks}")
            if not run.check("P12", held[-1][2] == tick, lambda: f"transaction {tick} did not arrive: {run.summary()}"):
                break
        for epoch, got, first, last in list(held):
            run.check("P12", first == last and got == right[first], f"epoch {epoch} has {got}, between the marks of transactions {first} and {last}")


@scenario(gateways=3, relayed=True)
def snapshots(run, rng):
    """While nodes are harmed, REPEATABLE READ transactions read in many ways and add to a counter, and cursors are read slowly."""
    cluster, size, slices, end, outcomes = run.cluster, 20_000, 20, time() + 55, Counter()
    run.begin(RATE)
    run.must(f"""CREATE TABLE stock (id INT PRIMARY KEY, seq INT, pad TEXT); CREATE TABLE brief (n INT, at TIMESTAMP) WITH (retention = '2 seconds');
                 CREATE TABLE own (id INT PRIMARY KEY); CREATE TABLE counter (id INT PRIMARY KEY, n INT);
                 CREATE MATERIALIZED VIEW sliced AS SELECT id % {slices} AS slice, min(seq) AS low, max(seq) AS high FROM stock GROUP BY 1;
                 CREATE MATERIALIZED VIEW lately AS SELECT n FROM brief WHERE at > now() - INTERVAL '3 seconds'""")
    run.must(f"INSERT INTO stock SELECT n, 0, repeat(md5(n::text), 12) FROM generate_series(0, {size - 1}) n; INSERT INTO counter VALUES (0, 0)")
    for via in cluster.named("g"):  # A new connection may read an epoch from before these rows, until its gateway has shown them.
        cluster.run("SELECT * FROM sliced, counter", via=via)
    seq_of = lambda key, newest: max(0, newest - (newest - key) % slices)  # Batch s rewrites the slice s % slices.
    numbers = itertools.count()

    def has_each_been_done():
        return all(outcomes[f"{kind.__name__} done"] for kind in clients)

    def goes_on():
        """The faults may rightly have ended every cursor, and one takes longer than they leave of the time."""
        return time() < end or time() < end + 30 and not has_each_been_done()

    def write(rng):
        for seq in itertools.takewhile(lambda _: goes_on(), itertools.count(1)):
            rows = [{"id": key, "seq": seq, "pad": f"{seq:0384}"} for key in range(seq % slices, size, slices)]
            while cluster.send("stock", rows, f"producer=stock&seq={seq}", via=any_gateway(run, rng), timeout=3)[0] != 200 and not run.over:
                sleep(0.1)
            cluster.sql(f"INSERT INTO brief VALUES ({seq}, now())", via=any_gateway(run, rng), timeout=1)
            sleep(rng.choice([0, 0, 0.2, 2]))

    def fetched(ask, rng, name, count):
        rows = []
        while more := ask(f"FETCH {count} FROM {name}"):
            rows += more
            sleep(rng.uniform(0, 0.5))
        return sorted(row[:2] for row in rows)

    def repeatable(ask, rng):
        ask("BEGIN ISOLATION LEVEL REPEATABLE READ")
        (newest,), = ask(rng.choice(["SELECT max(high) FROM sliced", "SELECT max(seq) FROM stock"]))
        seqs, first = [seq_of(key, newest) for key in range(size)], {}
        for _ in range(6):
            key, way = rng.randrange(size), rng.choice(["key", "view", "scan", "cursor", "expiring", "expiring", "clock", "clock", "own"])
            if way == "key":
                got, right = ask("SELECT seq FROM stock WHERE id = $1", key), [[seqs[key]]]
            elif way == "view":
                got, right = ask("SELECT * FROM sliced ORDER BY 1"), [[n, seqs[n], seqs[n]] for n in range(slices)]
            elif way == "scan":
                got, right = ask("SELECT count(*), sum(seq) FROM stock JOIN sliced ON seq = high AND slice = id % 20"), [[size, sum(seqs)]]
            elif way == "cursor":
                ask("DECLARE part CURSOR FOR SELECT * FROM stock")
                got, right = fetched(ask, rng, "part", 5000), list(map(list, enumerate(seqs)))
                ask("CLOSE part")
            elif way == "own":
                ask(f"INSERT INTO own VALUES ({(mine := next(numbers))})")
                got, right = ask(f"SELECT seq FROM own, stock WHERE own.id = {mine} AND stock.id = {key}"), [[seqs[key]]]
            else:
                got = ask(f"SELECT n FROM {'brief' if way == 'expiring' else 'lately'} ORDER BY n")
                right = first.setdefault(way, got)
                run.check("P90", all(n <= newest for n, in got), f"a snapshot at batch {newest} has {got} by way of {way}")
            run.check("P23 P90", got == right, f"a snapshot at batch {newest} has {len(got)} rows {str(got)[:150]} by way of {way}, not {len(right)}: {str(right)[:150]}")
            outcomes[way] += 1
            sleep(rng.uniform(0, 1))
        ask("COMMIT")

    def cursor(ask, rng):
        ask("BEGIN; DECLARE whole CURSOR FOR SELECT * FROM stock")
        rows = fetched(ask, rng, "whole", 1500)
        newest = max((seq for _, seq in rows), default=0)
        run.check("P23 P90", rows == [[key, seq_of(key, newest)] for key in range(size)], f"a cursor gave {len(rows)} rows of the batches {Counter(seq for _, seq in rows)}")
        ask("COMMIT")

    def feed(ask, rng):
        ask("BEGIN; DECLARE feed CURSOR FOR SUBSCRIBE sliced")
        held, stop = Counter(), time() + 10
        while time() < stop:
            rows = ask(f"FETCH {rng.choice([3, 100])} FROM feed")
            assert rows, "a subscription's cursor ended"
            for epoch, kind, _, *row in rows:
                if kind == "progress":
                    newest = max(high for _, _, high in +held)
                    run.check("P22 P90", sorted(held.elements()) == [(n, *[seq_of(n, newest)] * 2) for n in range(slices)], f"a cursor holds {+held} at epoch {epoch}")
                elif kind == "snapshot":
                    held.clear()
                else:
                    held[tuple(row)] += 1 if kind == "insert" else -1

    def increment(ask, rng):
        ask("BEGIN ISOLATION LEVEL REPEATABLE READ")
        (n,), = ask("SELECT n FROM counter WHERE id = 0")
        sleep(rng.uniform(0, 0.3))
        outcomes["unsure"] += 1
        try:
            ask(f"UPDATE counter SET n = {n + 1} WHERE id = 0")
            ask("COMMIT")
        except Postgres.Refused as refusal:
            outcomes["unsure"] -= refusal.args[0] == "40001"
            raise
        outcomes["unsure"] -= 1
        written.append(n + 1)

    def client(rng, transaction):
        while goes_on():
            try:
                link = Postgres(cluster, any_gateway(run, rng), timeout=15)
                with link.link, link.file:
                    transaction(lambda *query: list(link.rows(*query)), rng)
                outcomes[transaction.__name__ + " done"] += 1
            except Postgres.Refused as refusal:
                outcomes[f"{transaction.__name__} {refusal.args[0]}"] += 1
                run.check("P90", refusal.args[0][:2] in ("40", "57", "53", "08"), f"{transaction.__name__} got {refusal.args}")
                sleep(0.1)
            except NO_ANSWER:
                sleep(0.2)

    written, wait = [], harass(run, rng, 45)
    clients = [repeatable] * 5 + [cursor] * 2 + [feed] + [increment] * 3
    for thread in [run.task(write, random.Random(rng.random())), *(run.task(client, random.Random(rng.random()), kind) for kind in clients)]:
        thread.join()
    wait()
    run.settle()
    run.must("UPDATE counter SET n = n")
    (total,), = run.must("SELECT n FROM counter")["rows"]
    run.check("P10 P90", len(set(written)) == len(written) <= total <= len(written) + outcomes["unsure"], f"the counter is {total}, after the answered values {written}")
    run.note(str(dict(sorted(outcomes.items()))))
    assert has_each_been_done(), "too little got through"


@scenario(gateways=3)
def migrations(run, rng):
    """Scripts move rows to a new table, and fail or lose their client, the leader or a worker. A producer's table comes and goes while gateways freeze."""
    cluster, end, outcomes, taken = run.cluster, time() + 45, Counter(), []
    run.begin(RATE)
    run.must("CREATE TABLE inbox (n INT)")
    names = lambda: {table["name"] for table in run.catalog()["tables"]}

    def migrate(rng, n):
        run.must(f"CREATE TABLE IF NOT EXISTS old{n} (id INT PRIMARY KEY, v REAL) WITH (on_conflict = 'replace')")
        run.must(f"INSERT INTO old{n} SELECT id, 0.1 FROM generate_series(1, 100) id")
        fails, empties, hangs_up = (rng.random() < 0.5 for _ in range(3))
        script = (f"CREATE TABLE new{n} (id INT PRIMARY KEY, v REAL); INSERT INTO new{n} SELECT * FROM old{n};" + f"DELETE FROM old{n};" * empties
                  + f"SELECT 1 / (count(*) - 100) FROM new{n};" * fails + f"DROP TABLE old{n}")
        status, reply = cluster.sql(script, timeout=rng.uniform(0.02, 0.3) if hangs_up else 60)
        outcomes[status] += 1
        return n, status, fails, empties, reply

    def migrator(rng):
        for n in itertools.takewhile(lambda _: time() < end, itertools.count()):
            scripts.append(migrate(rng, n))

    def rename(rng):
        while time() < end:
            for old, new in ("inbox", "outbox"), ("outbox", "inbox"):
                run.must(f"ALTER TABLE IF EXISTS {old} RENAME TO {new}")
                sleep(rng.uniform(0.2, 1.5))

    def produce(rng):
        """A refusal frees the seq, so the next rows take it. Attempts that got no answer stay open."""
        for n in itertools.takewhile(lambda _: time() < end, itertools.count()):
            while (reply := cluster.send("inbox", [{"n": n}], f"producer=inbox&seq={len(taken) + 1}", via=rng.choice(["g2", "g3"]), timeout=0.7))[0] in (0, 429, 503):
                sleep(0.1)
            run.check("P5", reply[0] in (200, 404), f"a batch got {reply}")
            taken.extend([n] * (reply[0] == 200))
            sleep(0.05)

    scripts, wait = [], harass(run, rng, 40, spare=cluster.named("g"), hands=1)
    tasks = [run.task(task, random.Random(rng.random())) for task in (migrator, rename, produce)]
    while time() < end:
        cluster.freeze(rng.choice(["g2", "g3"]), seconds=rng.uniform(1, 3))
        sleep(0.3)
    for thread in tasks:
        thread.join()
    wait()
    run.settle()
    sleep(2)
    there = names()
    for n, status, fails, empties, reply in scripts:
        got = tuple(run.must(f"SELECT count(*) FROM {name} WHERE v = real '0.1'")["rows"][0][0] if name in there else None for name in (f"old{n}", f"new{n}"))
        undone, done = [(100, None)], [(None, 100)] * (not fails)
        right = {200: done, 400: undone, 409: undone}.get(status, undone + done)
        run.check("P9 P50", got in right, f"script {n}, which fails: {fails}, got {status} {reply} and left {got} rows in its old and new tables")
    got = [n for n, in run.must("SELECT n FROM inbox ORDER BY n")["rows"]]
    run.check("P3 P5", got == taken, f"acknowledged and missing: {set(taken) - set(got)}; refused and there: {set(got) - set(taken)}")
    run.note(f"scripts by status: {dict(outcomes)}; {len(taken)} batches")


@scenario(gateways=2, gateway=64, memory=512)
def large_snapshots(run, rng):
    """Subscribers take snapshots of a view that is larger than their gateway, while it is edited, a small worker joins and others crash."""
    cluster, count, end, outcomes = run.cluster, 100_000, time() + 40, Counter()
    run.begin(RATE)
    run.must("CREATE TABLE pages (id INT PRIMARY KEY, rev INT) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW book AS SELECT id, rev, repeat(md5(id::text), 25) AS text FROM pages")
    for first in range(0, count, 10_000):
        run.must(f"INSERT INTO pages SELECT n, 0 FROM generate_series({first}, {first + 9999}) n")
    revs, heard = [], []

    def edit(rng):
        while time() < end:
            rev = len(revs) + 1
            status, reply = cluster.send("pages", [{"id": key, "rev": rev} for key in range(0, count, 1000)], f"producer=pages&seq={rev}", via=any_gateway(run, rng))
            revs.extend([reply["epoch"]] if status == 200 else [])
            sleep(0.3)

    def read(rng):
        while time() < end:
            try:
                held = {}
                for message in itertools.islice(cluster.subscribe({"views": "book"}, via=any_gateway(run, rng), timeout=30), 8):
                    run.check("P17", message["type"] != "end", lambda: f"a subscriber got {message}")
                    change = message.get("views", {}).get("book", {})
                    held = {} if "rows" in change else held
                    held |= {key: rev for key, rev, _ in change.get("rows", []) + change.get("put", [])}
                    outcomes[message["type"]] += 1
                    if held:
                        run.check("P15", len(change.get("rows", held)) == len(held) == count, f"epoch {message['epoch']} has {len(held)} rows")
                        heard.append((message["epoch"], {held.get(key) for key in range(0, count, 1000)}))
            except AssertionError as refusal:
                run.check("P17", refusal.args[0][0] == 503, f"a subscriber was refused: {refusal}")
            except NO_ANSWER:
                outcomes["cut"] += 1
            sleep(rng.uniform(0.5, 2))

    tasks = [run.task(task, random.Random(rng.random())) for task in (edit, read, read)]
    sleep(5)
    cluster.flags["worker"] = ["--memory", "64MiB"]
    cluster.add("worker", "w5")
    harass(run, rng, 28, spare=["w5"], hands=1)()
    for thread in tasks:
        thread.join()
    for epoch, found in heard:
        right = sum(other <= epoch for other in revs)
        run.check("P1 P15", found in ({right}, {right + (right == len(revs))}), f"epoch {epoch} has the revisions {found}, not {right}")
    run.note(f"{dict(outcomes)}; peaks in MiB: {cluster.peaks}")
    assert outcomes["snapshot"] > 2, "too little got through"
