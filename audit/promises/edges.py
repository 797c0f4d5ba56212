"""More scenarios, at the cluster's edges: a PostgreSQL source, statements that contend, the client libraries, restarts and TLS.

They carry the load of `Run.begin` too, and judge their own tables themselves.
"""

import contextlib
import http.client
import itertools
import json
import os
import random
import socket
import ssl
import subprocess
import sys
from collections import Counter
from math import inf
from pathlib import Path
from time import sleep, time
from types import SimpleNamespace

import rig
import sources
from judge import Held
from record import Postgres
from rig import NO_ANSWER, until
from scenarios import blackout, harass, scenario

ROOT = Path(__file__).resolve().parents[2]
RATE = 5000
STALE = "cluster-00c0ffee00c0ffee/state-0000000000000042-0123456789abcdef"  # A cached file of a cluster that is gone.


def watch(run, promise, views, seen, **how):
    """Follows views on any gateway, and calls `seen` with the epoch and their rows after each message. Gives a list with her newest epoch."""
    newest = [0]

    def follow(rng):
        held = {}
        while not run.over:
            with contextlib.suppress(AssertionError, *NO_ANSWER):
                resume = {"after": newest[0]} if held else {}
                for message in run.cluster.subscribe({"views": ",".join(views), **resume}, via=rng.choice(run.cluster.named("g") or ["g1"]), timeout=4, **how):
                    if not run.check(f"P17 {promise}", message["type"] != "end", f"a subscription to {views} got {message}"):
                        return
                    if message["type"] == "snapshot":
                        held = {name: Held(view) for name, view in message["views"].items()}
                    for name, change in message["views"].items() if message["type"] == "delta" else ():
                        run.check("P16", held[name].apply(change), f"the delta of {name} at {message['epoch']} is not net")
                    if held:
                        run.check("P14", message["epoch"] >= newest[0], f"epoch {message['epoch']} after {newest[0]}")
                        seen(message["epoch"], {name: sorted(view.rows.elements()) for name, view in held.items()})
                        newest[0] = message["epoch"]
                    if rng.random() < 0.02:
                        break
            sleep(rng.uniform(0, 1))

    run.task(follow, random.Random(run.rng.random()))
    return newest


def tool(*words):
    return subprocess.run([rig.options.bin, *map(str, words)], capture_output=True, text=True, timeout=120)


def holders(folder, secret):
    """The files under a folder that hold this text."""
    return subprocess.run(["grep", "-rlsF", secret, folder], capture_output=True, text=True).stdout.split()


@scenario(gateways=3, relayed=True)
def followed(run, rng):
    """Two writers change tables in PostgreSQL, which crashes, as do the nodes. Each transaction also stores the sums that its tables then have."""
    cluster, password = run.cluster, os.urandom(12).hex()
    (secrets := cluster.folder / "secrets").mkdir()
    (secrets / "source").write_text(password)
    for name in cluster.named("g"):
        cluster.commands[name] += ["--secrets", str(secrets)]
        cluster.crash(name, seconds=0)
    run.settle()
    run.begin(RATE)
    sums = "SELECT count(*) AS n, CAST(coalesce(sum(id % 1009 * v + length(body)), 0) AS bigint) AS total FROM {}".format
    columns, proof = "id INT PRIMARY KEY, v BIGINT, body TEXT", "id INT PRIMARY KEY, tick INT, n BIGINT, total BIGINT"

    with sources.Postgres() as server:
        server.sql("CREATE ROLE freshet SUPERUSER LOGIN")
        server.sql("CREATE DATABASE freshet")
        connect = lambda: Postgres(SimpleNamespace(host="127.0.0.1", ports={"source": server.port - 1}, token=None), "source")
        there = lambda text: list(connect().rows(text))
        source = f"postgres_url = 'postgresql://freshet@127.0.0.1:{server.port}/freshet', postgres_password_secret = 'source'"
        follow = lambda name, columns: f"CREATE TABLE IF NOT EXISTS {name} ({columns}) WITH ({source}, postgres_table = '{name}');"
        with_sums = lambda name: follow(name, columns) + f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name}_sums AS {sums(name)};"
        tables, committed, faults_end = ["a0", "a1", "b0", "b1", "late0", "late1"], Counter(), time() + 70
        there(f"CREATE TABLE proofs ({proof})")
        for n, name in enumerate(tables):
            there(f"""CREATE TABLE {name} ({columns}); ALTER TABLE {name} ALTER body SET STORAGE EXTERNAL;
                      INSERT INTO {name} SELECT n, n, repeat('x', CASE WHEN n % 100 = 0 THEN 3000 ELSE 5 END) FROM generate_series(1, 10000) n;
                      INSERT INTO proofs SELECT {n}, 0, * FROM ({sums(name)}) sums""")

        def change(rng, name):
            low, fresh = rng.randrange(10_000), rng.randrange(10**5, 10**9)
            some = f"id BETWEEN {low} AND {low + rng.choice([0, 10, 300])}"
            refill = f"INSERT INTO {name} SELECT n, {low}, 'new' FROM generate_series({low}, {low + 400}) n ON CONFLICT (id) DO UPDATE SET v = {name}.v + 1"
            weights = {
                f"UPDATE {name} SET v = v + 1 WHERE {some}": 300,
                f"DELETE FROM {name} WHERE {some}": 100,
                refill: 100,
                f"DELETE FROM {name} WHERE {some}; {refill}; UPDATE {name} SET v = v + 3 WHERE {some}": 50,
                f"UPDATE {name} SET body = repeat('y', 3000 + id % 7) WHERE id = {low}; UPDATE {name} SET v = v + 1 WHERE id = {low}": 50,
                f"UPDATE {name} SET id = {fresh} WHERE id = {low} AND length(body) < 9": 50,
                f"SAVEPOINT s; DELETE FROM {name} WHERE {some}; ROLLBACK TO s": 50,
                f"UPDATE {name} SET v = v + 1": 10,
                f"TRUNCATE {name}; INSERT INTO {name} SELECT n, {low}, 'again' FROM generate_series(1, 10000) n": 2,
                f"ALTER TABLE {name} ALTER v TYPE BIGINT USING v + 1": 0.5,
            }
            prove = f"UPDATE proofs SET tick = tick + 1, (n, total) = ({sums(name)}) WHERE id = {tables.index(name)}"
            return f"{rng.choices(list(weights), weights.values())[0]}; {prove};"

        def write(rng, names):
            while time() < faults_end:
                with contextlib.suppress(Postgres.Refused, *NO_ANSWER):
                    link = connect()
                    while time() < faults_end:
                        list(link.rows(f"BEGIN; {''.join(change(rng, name) for name in names)} {(last := 'ROLLBACK' if rng.random() < 0.1 else 'COMMIT')}"))
                        committed[last] += 1
                        sleep(0.04)
                sleep(0.2)

        def judge(names):
            ticks, filled = {}, set()

            def seen(epoch, views):
                proofs = {tables[row[0]]: row[1:] for row in views["all_proofs"]}
                run.check("P12", len({proofs[name][0] for name in proofs if name[-1] == "0"}) <= 1, f"epoch {epoch} has a part of a transaction: {proofs}")
                for name in names:
                    (got,), (tick, *right) = views[f"{name}_sums"], proofs.get(name, (0, 0, 0))
                    filled.update([name] * bool(got[0]))
                    run.check("P12", list(got) == right or name not in filled and got == (0, 0), f"at epoch {epoch} and transaction {tick}, {name} has {got}, not {right}")
                    run.check("P12", tick >= ticks.get(name, 0), f"at epoch {epoch}, {name} went back from transaction {ticks.get(name)} to {tick}")
                    ticks[name] = tick
            return watch(run, "P12", ["all_proofs", *(f"{name}_sums" for name in names)], seen)

        writers = [run.task(write, random.Random(rng.random()), tables[side::2]) for side in (0, 1)]
        run.must(follow("proofs", proof) + "CREATE MATERIALIZED VIEW IF NOT EXISTS all_proofs AS SELECT * FROM proofs;" + "".join(map(with_sums, tables[:4])))
        readers = [judge(tables[:4]), judge(tables[:4])]
        for reply in (cluster.sql("DELETE FROM a0"), cluster.sql("TRUNCATE a0"), cluster.send("a0", [{"id": 1}])):
            run.check("P12", 400 <= reply[0] < 500, f"another write got {reply}")
        wait = harass(run, rng, 50, spare=cluster.named("g"), hands=1)
        for turn in range(10):
            name = rng.choice(cluster.named("g"))
            if turn in (2, 6):
                making = run.task(run.must, with_sums(tables[4 + turn // 6]), via=name)
                sleep(rng.uniform(0.1, 0.6))
                cluster.crash(*cluster.named("g"), seconds=0)
                making.join()
                readers.append(judge(tables[:5 + turn // 6]))
            elif turn in (4, 8):
                server.stop()
                server.start("data")
            else:
                rng.choice([cluster.crash, cluster.freeze])(*rng.sample(cluster.named("g"), 2), seconds=rng.choice([1, 6]))
            sleep(rng.uniform(1, 3))
        wait()
        run.settle()
        blackout(run)
        for thread in writers:
            thread.join()
        for name in ["proofs", *tables]:
            right = there(text := f"SELECT * FROM {name} ORDER BY id")
            run.check("P12 P40", until(lambda: cluster.sql(text)[1].get("rows") == right, 30), lambda: f"{name} has not caught up: {run.summary()}")
        last = run.must("SELECT count(*) FROM proofs")["epoch"]
        run.check("P12 P40", until(lambda: min(readers)[0] >= last, 30), f"the subscribers are at {readers} of {last}")
        run.note(f"in PostgreSQL: {dict(committed)}; {run.verdict.checked['P12']} checks")
        done = tool("backup", "--store", cluster.store, "--to", cluster.folder / "backup")
        run.check("P72", done.returncode == 0, done.stderr)
        run.check("P87", not (found := holders(cluster.store, password) + holders(cluster.folder / "backup", password)), f"the password is in {found}")


@scenario(gateways=3, relayed=True)
def contended(run, rng):
    """While nodes are harmed, clients append their statements' numbers to the same few rows, and update rows that others delete or send anew."""
    cluster, numbers, history, reads, deleted = run.cluster, itertools.count(1), [], [], set()
    run.begin(RATE)
    run.must("""CREATE TABLE cells (id INT PRIMARY KEY, trail TEXT) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW trails AS SELECT * FROM cells;
                CREATE TABLE doomed (id INT PRIMARY KEY, n INT); CREATE TABLE marks (id INT PRIMARY KEY, seq INT, n INT);
                CREATE MATERIALIZED VIEW all_marks AS SELECT id, seq FROM marks""")
    run.must("INSERT INTO cells SELECT n, '' FROM generate_series(0, 7) n; INSERT INTO doomed SELECT n, 0 FROM generate_series(0, 999) n")
    end, marks, marked = time() + 60, [], []

    def execute(rng, text):
        """Gives whether it was applied, or None if that is unknown."""
        via = rng.choice(cluster.named("g") or ["g1"])
        if rng.random() < 0.5:
            status = cluster.ask("POST", "/v1/sql", text.encode(), via=via, timeout=8)[0]
            sleep(0.2 * (status != 200))
            return None if status in (0, 503) else status == 200
        try:
            link = Postgres(cluster, via, timeout=8)
            with link.link, link.file:
                return not list(link.rows(text))
        except Postgres.Refused as refusal:
            return None if refusal.args[0] == "40003" else False
        except NO_ANSWER:
            sleep(0.2)

    def append(rng):
        while time() < end:
            n, (a, b), sent = next(numbers), rng.sample(range(8), 2), time()
            applied = execute(rng, rng.choice([
                f"UPDATE cells SET trail = trail || ' {n}' WHERE id IN ({a}, {b})",
                f"INSERT INTO cells VALUES ({a}, ' {n}'), ({b}, ' {n}') ON CONFLICT (id) DO UPDATE SET trail = cells.trail || excluded.trail",
                f"INSERT INTO cells SELECT id, trail || ' {n}' FROM cells WHERE id IN ({a}, {b})",
            ]))
            history.append((str(n), {a, b}, applied, sent, time()))

    def delete(rng):
        while time() < end:
            if execute(rng, f"DELETE FROM doomed WHERE id = {len(deleted)}"):
                deleted.add(len(deleted))

    def update(rng):
        while time() < end:
            execute(rng, rng.choice([f"UPDATE doomed SET n = n + 1 WHERE id <= {len(deleted) + 1}", "UPDATE marks SET n = n + 1"]))

    def mark(rng):
        while time() < end:
            seq = len(marks) + 1
            status, reply = cluster.send("marks", [{"id": 0, "seq": seq, "n": 0}], f"producer=marks&seq={seq}", via=rng.choice(cluster.named("g") or ["g1"]), timeout=8)
            marks.extend([reply["epoch"]] if status == 200 else [])
            sleep(0.3)

    reader = watch(run, "P10", ["trails", "all_marks"], lambda epoch, views: (reads.append(views["trails"]), marked.append((epoch, views["all_marks"]))))
    wait = harass(run, rng, 55)
    for thread in [run.task(client, random.Random(rng.random())) for client in [append] * 6 + [update] * 2 + [delete, mark]]:
        thread.join()
    wait()
    run.settle()
    run.must("UPDATE cells SET trail = trail")
    final = dict(run.must("SELECT * FROM cells")["rows"])
    trails, times = {key: trail.split() for key, trail in final.items()}, {n: (sent, answered if applied else inf) for n, _, applied, sent, answered in history}
    for n, keys, applied, _, _ in history:
        found, whole = sorted(key for key, trail in trails.items() for other in trail if other == n), sorted(keys)
        run.check("P9 P10", found in {True: [whole], False: [[]], None: [whole, []]}[applied], f"statement {n} for rows {whole}, applied: {applied}, is in rows {found}")
    for trail in trails.values():
        for first, second in itertools.pairwise(trail):
            run.check("P10", times[second][1] > times[first][0], f"statement {second} was answered before {first} was sent, and comes after it")
    for rows in reads:
        run.check("P10", all((final[key] + " ").startswith(trail + " ") for key, trail in rows), "a subscriber saw a statement that was undone later")
        run.check("P9", set(Counter(n for _, trail in rows for n in trail.split()).values()) <= {2}, "a subscriber saw half a statement")
    for epoch, rows in marked:
        right = sum(other <= epoch for other in marks)
        run.check("P10", (rows[0][1] if rows else 0) in (right, right + (right == len(marks))), f"at epoch {epoch} the row is {rows}, after batch {right}")
    back = deleted & {key for key, in run.must("SELECT id FROM doomed")["rows"]}
    run.check("P10", not back, f"rows {back} are back, though their DELETE was answered")
    outcomes = Counter(applied for _, _, applied, _, _ in history)
    run.note(f"appends by outcome: {dict(outcomes)}; {len(deleted)} deletes, {len(marks)} batches, {len(reads)} reads")
    assert outcomes[True] > 20 and deleted and marks and reader[0], "too little got through"


def numbered(run, table, name, acks, active):
    """Sends batches of five rows that hold their producer and seq, and records (sent, acknowledged, epoch) for each."""
    rng = random.Random(name)
    while active() and not run.over:
        seq, sent = len(acks) + 1, time()
        attempt = lambda: run.cluster.send(table, [{"who": name, "seq": seq}] * 5, f"producer={name}&seq={seq}", via=rng.choice(run.cluster.named("g") or ["g1"]))
        while (reply := attempt())[0] != 200 and not run.over:
            run.check("P3 P67", reply[0] in (0, 429, 503), f"batch {seq} of {name} got {reply}")
            sleep(0.2)
        acks.append((sent, time(), reply[1].get("epoch", inf)))


@scenario(gateways=3)
def emptied(run, rng):
    """Two tables are truncated and their view is replaced, again and again. Each request loses its gateway, the leader or a worker in the middle."""
    cluster, acks, messages, truncates, replacements = run.cluster, {f"{table}{n}": [] for table in "xy" for n in (1, 2)}, [], [], []
    spans = "MATERIALIZED VIEW spans AS SELECT who, min(seq) AS low, max(seq) AS high, count(*) AS n, {} AS version FROM (SELECT * FROM x UNION ALL SELECT * FROM y) both_ GROUP BY who".format
    run.begin(RATE)
    run.must(f"CREATE TABLE x (who TEXT, seq INT); CREATE TABLE y (who TEXT, seq INT); CREATE {spans(0)}; CREATE MATERIALIZED VIEW copied AS SELECT * FROM spans WHERE n > 0")
    end = time() + 60
    senders = [run.task(numbered, run, name[0], name, acks[name], lambda: time() < end + 5) for name in acks]
    readers = [watch(run, "P66 P67", ["spans", "copied"], lambda epoch, views: messages.append((epoch, time(), views))) for _ in range(3)]

    def request(text, record, via):
        record.append(entry := [time(), inf, inf])
        entry[2], entry[1] = run.must(text, via=via)["epoch"], time()

    while time() < end:
        via, is_truncate = rng.choice(cluster.named("g")), len(truncates) <= len(replacements)
        asking = run.task(request, *(("TRUNCATE x, y", truncates) if is_truncate else (f"CREATE OR REPLACE {spans(len(replacements) + 1)}", replacements)), via)
        sleep(rng.uniform(0, 0.4))
        victims = rng.sample([via, run.status().get("coordinator") or "c1", rng.choice(cluster.named("w"))], rng.choice([1, 2]))
        rng.choice([cluster.crash, cluster.crash, cluster.freeze])(*victims, seconds=rng.choice([0.1, 2]))
        asking.join()
        sleep(rng.uniform(1, 2))
    for thread in senders:
        thread.join()
    run.settle()
    run.check("P40", until(lambda: min(readers)[0] >= cluster.acknowledged - 20, 30), f"the subscribers are at {readers}")
    sleep(2)
    for epoch, at, views in list(messages):
        run.check("P66 P67", views["spans"] == views["copied"], f"at epoch {epoch}, a view and its reader differ: {views}")
        rows = {who: rest for who, *rest in views["spans"]}
        versions = range(sum(done <= epoch for _, _, done in replacements), sum(sent < at for sent, _, _ in replacements) + 1)
        run.check("P66", len(found := {row[3] for row in rows.values()}) <= 1 and found <= set(versions), f"epoch {epoch} has versions {found}, not one of {versions}")
        gone_before = max((sent for sent, _, done in truncates if done <= epoch), default=0)
        kept_after = max((answered for sent, answered, _ in truncates if sent < at), default=0)
        kept, removed = [inf], [0]
        for who, batches in acks.items():
            high = sum(batch[2] <= epoch for batch in batches)
            low, top, n, _ = rows.get(who, (high + 1, high, 0, 0))
            run.check("P1 P67", top == high and n == 5 * (high - low + 1), f"at epoch {epoch}, {who} has {rows.get(who)}, and {high} batches are acknowledged")
            run.check("P67", all(acked > gone_before for _, acked, _ in batches[low - 1:high]), f"at epoch {epoch}, {who} has batch {low} from before a TRUNCATE")
            run.check("P67", all(sent < kept_after for sent, _, _ in batches[:low - 1]), f"at epoch {epoch}, {who} lacks batch {low - 1} from after the last TRUNCATE")
            kept += [batch[2] for batch in batches[low - 1:high]]
            removed += [batch[2] for batch in batches[:low - 1]]
        run.check("P67", max(removed) < min(kept), f"at epoch {epoch}, a batch of epoch {max(removed)} is gone, and one of {min(kept)} is there")
    run.note(f"{len(truncates)} truncations, {len(replacements)} replacements, {len(messages)} messages")


# Each sends numbered batches for so many seconds, and prints every acknowledgement and all that its live collection holds.
PYTHON_CLIENT = """
import json, sys, threading, time, freshet
client, end = freshet.Client(sys.argv[1].split(",")), time.time() + float(sys.argv[2])
say = lambda *what: (sys.stdout.write(json.dumps(what) + "\\n"), sys.stdout.flush())
def send():
    producer, seq = client.producer(), 0
    while time.time() < end:
        say("ack", producer.send("sent", [{"who": "python", "seq": (seq := seq + 1)}] * 3)["epoch"])
    say("done")
threading.Thread(target=send).start()
for live in client.live(["totals", "bag"], queries={"last": freshet.Query("SELECT who, high FROM totals WHERE n > $1", 0)}):
    say("live", live.epoch, {name: [list(row.values()) for row in live.rows(name)] for name in ("totals", "bag", "last")})
"""
TYPESCRIPT_CLIENT = """
import { Client, sql } from "./freshet.mjs";
const client = new Client(process.argv[2].split(",")), end = Date.now() + 1000 * process.argv[3];
const say = (...what) => console.log(JSON.stringify(what));
(async (producer) => {
  for (let seq = 1; Date.now() < end; seq++) say("ack", (await producer.send("sent", Array(3).fill({ who: "typescript", seq }))).epoch);
  say("done");
})(client.producer());
for await (const live of client.live(["totals", "bag"], { queries: { last: sql`SELECT who, high FROM totals WHERE n > ${0}` } }))
  say("live", live.epoch, Object.fromEntries(["totals", "bag", "last"].map((name) => [name, live.rows(name).map(Object.values)])));
"""


@scenario(gateways=3, relayed=True)
def libraries(run, rng):
    """The Python and TypeScript clients send and subscribe, while gateways and other nodes are harmed, and through a blackout."""
    cluster, modules = run.cluster, ROOT / ".tools/node/node_modules"
    subprocess.run([modules / ".bin/tsc", "--typeRoots", modules / "@types", "--outDir", cluster.folder, "--noCheck"], cwd=ROOT / "clients/typescript", check=True)
    (cluster.folder / "freshet.js").rename(cluster.folder / "freshet.mjs")
    (cluster.folder / "client.mjs").write_text(TYPESCRIPT_CLIENT)
    run.begin(RATE)
    run.must("""CREATE TABLE sent (who TEXT, seq INT); CREATE MATERIALIZED VIEW totals AS SELECT who, count(*) AS n, max(seq) AS high FROM sent GROUP BY who;
                CREATE MATERIALIZED VIEW bag AS SELECT who, seq % 2 AS odd FROM sent JOIN totals USING (who) WHERE seq > high - 3""")
    gateways = ",".join(f"{cluster.host}:{cluster.ports[name]}" for name in cluster.named("g"))
    commands, said = {"python": [sys.executable, "-Bc", PYTHON_CLIENT], "typescript": ["node", cluster.folder / "client.mjs"]}, {}
    with contextlib.ExitStack() as stack:
        for who, command in commands.items():
            process = subprocess.Popen([*command, gateways, "60"], cwd=ROOT / "clients/python", stdout=subprocess.PIPE)
            stack.callback(process.kill)
            run.task(lambda into, lines: [into.append(json.loads(line)) for line in lines if line.endswith(b"\n")], said.setdefault(who, []), process.stdout)
        end, wait = time() + 45, harass(run, rng, 45, spare=cluster.named("g"), hands=1)
        while time() < end:
            sleep(rng.uniform(0.5, 2))
            rng.choice([cluster.crash, cluster.crash, cluster.freeze])(*rng.sample(cluster.named("g"), 2), seconds=rng.choice([0.2, 3]))
        wait()
        run.settle()
        blackout(run)
        run.check("P91", until(lambda: all(["done"] in lines for lines in said.values()), 60), "a producer did not finish")
        acks = {who: [line[1] for line in lines if line[0] == "ack"] for who, lines in said.items()}
        last = max(itertools.chain(*acks.values()))
        run.check("P91", until(lambda: all(lines[-1][0] == "live" and lines[-1][1] >= last for lines in said.values()), 30), "a subscriber did not catch up")
    for client, lines in said.items():
        lives = [line[1:] for line in lines if line[0] == "live"]
        run.check("P91", all(a[0] <= b[0] for a, b in itertools.pairwise(lives)), f"the epochs of {client} went back")
        for epoch, views in lives:
            highs = {who: high for who in sorted(acks) if (high := sum(other <= epoch for other in acks[who]))}
            right = {"totals": [[who, 3 * high, high] for who, high in highs.items()], "last": [list(pair) for pair in highs.items()],
                     "bag": sorted([who, seq % 2] for who, high in highs.items() for seq in range(max(1, high - 2), high + 1) for _ in range(3))}
            run.check("P91", {name: sorted(rows) for name, rows in views.items()} == right, f"at epoch {epoch}, {client} holds {views}, not {right}")
        run.note(f"{client}: {len(acks[client])} batches, {len(lives)} messages")


@scenario(gateways=3)
def rolling(run, rng):
    """Every node is replaced by the same build, as the guide to upgrading says, and then `freshet upgrade` runs. The new workers find old files in their caches."""
    cluster = run.cluster
    run.begin()
    run.also, run.prompt = " P77", run.read("by_port")
    sleep(5)
    start, leader = time(), run.status()["coordinator"]
    for name in [*cluster.named("w"), *sorted(cluster.named("c"), key=leader.__eq__), *cluster.named("g")]:
        if name[0] == "w":
            cache = cluster.folder / f"cache-{name}new"
            stale, others = cache / STALE, [cache / "notes.txt", cache / "photos" / Path(STALE).name]
            for file in [stale, *others]:
                file.parent.mkdir(parents=True, exist_ok=True)
                file.write_text("old")
            cluster.add("worker", f"{name}new")
            run.settle()
            run.check("P34", not stale.exists() and all(map(Path.exists, others)), lambda: f"the cache has {list(cache.rglob('*'))}")
        run.check("P42 P77", (code := cluster.leave(name)) == 0, f"{name} left with exit code {code}")
        if name[0] != "w":
            cluster.come_back(name)
        run.settle()
    run.fresh("P37 P77", "through the restarts", start, 2)
    done = tool("upgrade", "--store", cluster.store)
    run.check("P77", done.returncode == 0, f"upgrade said {done.stdout} {done.stderr}")
    sleep(3)


@scenario(token="a-secret-of-the-administrator")
def tls(run, rng):
    """A gateway with a certificate is written to and read from while nodes are harmed. Strangers try it, the nodes' ports and the store."""
    cluster, key, chain = run.cluster, run.cluster.folder / "key.pem", run.cluster.folder / "chain.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=test", "-addext", f"subjectAltName=IP:{cluster.host}",
                    "-keyout", key, "-out", chain], check=True, capture_output=True)
    run.begin(RATE)
    cluster.add("gateway", "t1", "--tls-cert", str(chain), "--tls-key", str(key), "--allow-origin", "https://ours.example")
    run.must("CREATE TABLE sent (seq INT)")
    trusting = ssl.create_default_context(cafile=chain)

    def ask(path, body, **headers):
        with contextlib.suppress(*NO_ANSWER):
            link = http.client.HTTPSConnection(cluster.host, cluster.ports["t1"], timeout=10, context=trusting)
            link.request("POST", path, body, {"Authorization": f"Bearer {cluster.token}", "Content-Type": "text/plain"} | headers)
            return (reply := link.getresponse()).status, json.load(reply)
        return 0, {}

    def psql(mode):
        command = ["psql", "-AtX", f"{cluster.dsn('t1')} sslmode={mode} sslrootcert={chain}", "-c", "SELECT 1"]
        return subprocess.run(command, capture_output=True, text=True, timeout=30).stdout.strip()

    def lets_in(name, certificate):
        """Whether a node keeps a connection open for a client that has no certificate, or a stranger's."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if certificate:
            context.load_cert_chain(chain, key)
        try:
            with context.wrap_socket(socket.create_connection((cluster.host, cluster.ports[name]), 5)) as link:
                return bool(link.recv(1))
        except OSError as error:
            return isinstance(error, TimeoutError)

    assert until(lambda: ask("/v1/sql", "SELECT 1")[0] == 200, 30), cluster.log("t1")
    run.check("P87", cluster.sql("SELECT 1", via="t1")[0] != 200, "a gateway with a certificate answers plain HTTP")
    run.check("P87", (got := [psql("verify-full"), psql("disable")]) == ["1", ""], f"psql got {got} with and without TLS")
    got = [ask("/v1/sql", "SELECT 1", Origin=f"https://{host}")[0] for host in ("ours.example", "theirs.example", "ours.example.theirs.example")]
    run.check("P87", got == [200, 403, 403], f"our origin and two others got {got}")
    for name, certificate in itertools.product(["c1", "c2", "w1"], [False, True]):
        run.check("P87", not lets_in(name, certificate), f"{name} lets a stranger in")
    seq, end, wait = 1, time() + 20, harass(run, rng, 20, spare=["t1"], hands=1)
    crashes = run.task(lambda: [(sleep(4), cluster.crash("t1", seconds=0.5)) for _ in range(3)])
    while time() < end or crashes.is_alive():
        while (ack := ask(f"/v1/tables/sent/rows?producer=tls&seq={seq}", f"seq\n{seq}\n", **{"Content-Type": "text/csv"}))[0] != 200:
            assert time() < end + 60, ack
            sleep(0.2)
        status, reply = ask(f"/v1/sql?min_epoch={ack[1]['epoch']}", "SELECT count(*), max(seq) FROM sent")
        run.check("P1 P87", status != 200 or reply["rows"] == [[seq, seq]], f"after {seq} batches over TLS: {reply}")
        seq += 1
    wait()
    run.settle()
    done = tool("backup", "--store", cluster.store, "--to", backup := cluster.folder / "backup")
    run.check("P72", done.returncode == 0, done.stderr)
    for folder in (cluster.store, backup):
        run.check("P87", not os.stat(folder).st_mode & 0o007, f"other users may enter {folder}")
        run.check("P87", not (found := holders(folder, cluster.token) + holders(folder, key.read_text().split("\n")[3])), f"a secret is in {found}")
