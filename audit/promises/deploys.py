"""Scenarios for what a deploy uses: swaps of schemas, grants, constraints and named sources. They carry the load of `Run.begin` too."""

import contextlib
import itertools
import json
from collections import Counter
from math import inf
from time import sleep, time

import sources
from appearances import keep_reading, ways_to_read
from corners import any_gateway
from destinations import have_sent, parquet_rows, show_sinks
from edges import RATE
from egress import judge_parquet
from judge import TABLES, VIEWS, Held, Oracle
from record import Postgres, Version
from rig import NO_ANSWER, until
from scenarios import blackout, harass, make_token, refuses, scenario
from witness import Witness, deliver, repeat


def release(number):
    """The views of one release, each with the oracle's query. The last is the same in all, and so is a copy."""
    board = f"SELECT id, port, load FROM trucks WHERE id < 300 AND load > {400 + number % 7 * 30}"
    stamp = f"SELECT {number} AS number, count(*) AS n FROM trucks"
    return {"board": (board, board), "stamp": (stamp, stamp), "totals": (VIEWS["by_home"][0], VIEWS["by_home"][1].format(since=0))}


@scenario(workers=3, gateways=3, relayed=True)
def swapped_schemas(run, rng):
    """Release after release is built in one schema and swapped in, over pings that are kept for 2 s, while nodes are harmed. A sink follows a name."""
    cluster, files, swaps = run.cluster, run.cluster.folder / "files", [(0, 0)]
    names = [f"prod.{name}" for name in release(0)]

    def build(schema, number):
        views = (f"CREATE MATERIALIZED VIEW IF NOT EXISTS {schema}.{name} AS {text}" for name, (text, _) in release(number).items())
        run.must("; ".join([f"CREATE SCHEMA IF NOT EXISTS {schema}", *views]))

    def deploy(number):
        run.must("DROP SCHEMA IF EXISTS green CASCADE")
        build("green", number)
        # A swap that is sent twice undoes itself. Its gateway is never harmed, and has to find out what became of it.
        status, reply = cluster.sql("ALTER SCHEMA green SWAP WITH prod", timeout=120)
        assert status == 200, (reply, run.summary())
        swaps.append((reply["epoch"], number))
        run.versions.append(Version(0, reply["epoch"], run.versions[-1].definitions | {"prod.board": release(number)["board"][1]}))

    files.mkdir()
    run.must(f"CREATE TABLE pings ({TABLES['pings']}) WITH (retention = '2 seconds'); CREATE TABLE trucks ({TABLES['trucks']})")
    build("prod", 0)
    run.change(f"CREATE SINK files FROM prod.board WITH (parquet_path = '{files}', commit_interval = '2 seconds')", {"prod.board": release(0)["board"][1]})
    run.begin(RATE)
    witness = Witness(run, "P127 P128", names)
    sleep(4)
    stream = cluster.subscribe({"views": "prod.board,prod.totals"})
    next(stream)
    deploy(1)
    kinds = {message["type"] for message in itertools.takewhile(lambda message: message["epoch"] < swaps[-1][0] + 30, stream)}
    run.check("P127", kinds <= {"delta", "progress"}, f"a subscriber who stayed connected through a swap got {kinds}", timed=True)
    end, wait = time() + 45, harass(run, rng, 45, spare=["g1"])
    for number in itertools.takewhile(lambda _: time() < end, itertools.count(2)):
        deploy(number)
        run.must(f"CREATE OR REPLACE MATERIALIZED VIEW by_port AS {VIEWS['by_port'][0]}")
        sleep(rng.uniform(0, 3))
    wait()
    run.must("DROP SCHEMA IF EXISTS green CASCADE")
    blackout(run)
    refuses(run, "P107", cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW by_port AS {VIEWS['by_port'][0]} HAVING count(*) > 1"), 400)
    sleep(2)
    run.end_load()

    oracle = Oracle(run)

    def right(view, epoch):
        oracle.advance(epoch)
        return oracle.rows(release(max(number for since, number in swaps if since <= epoch))[view.removeprefix("prod.")][1])

    witness.judge(right)
    run.check("P112", have_sent(cluster), lambda: f"the sink does not catch up: {show_sinks(cluster)}")
    judge_parquet(run, "prod.board", parquet_rows(files))
    run.note(f"{len(swaps) - 1} swaps")


@scenario(workers=3, gateways=3, relayed=True, token="the-administrator")
def grants(run, rng):
    """A right is granted and revoked again and again, and the table that a policy looks up changes, while nodes are harmed."""
    cluster, forbidden, staff, seen = run.cluster, set(), [(0, set())], []
    run.begin(RATE)
    run.must("""CREATE SCHEMA ops; CREATE TABLE notices (k INT PRIMARY KEY, turn INT); CREATE MATERIALIZED VIEW ops.notice AS SELECT k, turn FROM notices;
                CREATE TABLE staff (port INT PRIMARY KEY, name TEXT); CREATE MATERIALIZED VIEW ops.fleet AS SELECT id, port FROM trucks WHERE id < 200;
                CREATE POLICY own ON ops.fleet USING (port IN (SELECT port FROM staff WHERE name = current_user))""")
    token = make_token(run, "ann")
    run.must("GRANT SELECT ON ALL TABLES IN SCHEMA ops TO ann")

    def move_staff(rng):
        ports = set(rng.sample(range(20), 3))
        staff.append((deliver(run, "staff", "staff", [{"port": port, "name": "ann" if port in ports else "bob"} for port in range(20)])["epoch"], ports))
        sleep(rng.uniform(0, 1))

    def follow_fleet(rng):
        with contextlib.suppress(AssertionError, *NO_ANSWER):
            for message in itertools.islice(cluster.subscribe({"views": "ops.fleet"}, via=any_gateway(run, rng), token=token, timeout=4), 60):
                if message["type"] == "snapshot":
                    held = Held(message["views"]["ops.fleet"])
                elif message["type"] == "delta":
                    run.check("P16", held.apply(message["views"]["ops.fleet"]), f"the delta at {message['epoch']} is not net")
                if run.check("P17 P129", message["type"] != "end", f"another view's REVOKE ended her subscription: {message}"):
                    seen.append((message["epoch"], Counter(held.rows)))

    def judge_notice(way, rows):
        run.check("P129", not forbidden & {turn for _, turn in rows}, f"a {way} showed {rows}, which was written after the REVOKE had been answered")

    readers = {f"{way} on {via}": read for via in ("g2", "g3") for way, read in ways_to_read(cluster, "ops.notice", via, token).items()}
    end_reading, end_fleet = keep_reading(run, readers, judge_notice), repeat(run, move_staff, follow_fleet, follow_fleet)
    end, wait = time() + 40, harass(run, rng, 40, spare=["g1"])
    for turn in itertools.takewhile(lambda _: time() < end, itertools.count(1)):
        stream = cluster.open("GET", "/v1/subscribe?views=ops.notice", token=token, timeout=60)
        run.check("P129", stream.status in (200, 503), f"after a GRANT she got {stream.status}")
        run.must("REVOKE SELECT ON ops.notice FROM ann")
        forbidden.add(turn)
        deliver(run, "notices", "notices", [{"k": 1, "turn": turn}])
        if stream.status == 200:
            *earlier, last = map(json.loads, itertools.islice(stream, 60))
            run.check("P129", last["type"] == "end" and f"[1, {turn}]" not in str(earlier), f"after a REVOKE her subscription got {earlier[-2:]} and {last}")
        sleep(rng.uniform(0.5, 2))
        deliver(run, "notices", "notices", [{"k": 1, "turn": 0}])
        forbidden.clear()
        run.must("GRANT SELECT ON ops.notice TO ann")
        sleep(rng.uniform(0.5, 2))
    wait()
    end_fleet()
    run.note(f"{turn} revocations, {end_reading()} answers between them, and {len(seen)} messages under the policy")
    run.end_load()
    oracle = Oracle(run)
    for epoch, got in sorted(seen, key=lambda sighting: sighting[0]):
        oracle.advance(epoch)
        ports = next(ports for since, ports in reversed(staff) if since <= epoch)
        right = Counter(row for row in oracle.rows("SELECT id, port FROM trucks WHERE id < 200") if row[1] in ports)
        run.check("P130", got == right, f"at epoch {epoch} she has the ports {ports}, and sees {len(got)} rows of {sorted({port for _, port in got})}")


@scenario(workers=3, gateways=3)
def constraints(run, rng):
    """Batches and statements write a table with defaults, a check and a generated column, while nodes are harmed. Some break the check.
    Three rivals insert the same keys into another."""
    cluster, numbers, outcomes, claims, claimants = run.cluster, itertools.count(0, 3), {}, [], itertools.count()
    run.begin(RATE)
    run.must("""CREATE TABLE parcels (id INT PRIMARY KEY, net_kg INT CHECK (net_kg > 0), grams INT GENERATED ALWAYS AS (net_kg * 1000) STORED,
                                      label UUID DEFAULT gen_random_uuid(), state TEXT DEFAULT 'new', note TEXT) WITH (on_conflict = 'replace');
                CREATE MATERIALIZED VIEW booked AS SELECT id, net_kg, grams, label, state, note FROM parcels;
                CREATE TABLE claims (load INT PRIMARY KEY, claimant INT)""")

    def parcels(rng):
        first, is_sound = next(numbers), rng.random() < 0.7
        outcomes[first] = "unknown" if is_sound else "refused"
        return first, is_sound, [(first, first + 1), (first + 1, first + 2), (first + 2, (first + 3) * is_sound)]

    def by_batch(rng):
        first, is_sound, rows = parcels(rng)
        rows = [{"ID": key, "netKg": kg, "note": "kept"} for key, kg in rows]
        if is_sound:
            deliver(run, "parcels", "parcels", rows)
            outcomes[first] = "stored"
        elif (reply := cluster.send("parcels", rows, via=any_gateway(run, rng), timeout=5))[0] not in (0, 429, 503):
            refuses(run, "P131", reply, 400, "bad_row")

    def by_statement(rng):
        first, is_sound, rows = parcels(rng)
        with contextlib.suppress(*NO_ANSWER):
            try:
                link = Postgres(cluster, any_gateway(run, rng), timeout=10)
                with link.link, link.file:
                    list(link.rows("INSERT INTO parcels (id, net_kg, note) VALUES " + ", ".join(f"({key}, {kg}, 'kept')" for key, kg in rows)))
                    outcomes[first] = "stored"
                    list(link.rows(f"INSERT INTO parcels (id, net_kg) VALUES ({first}, 1)"))
                    run.check("P104", False, "an INSERT that erases a column was answered")
            except Postgres.Refused as refusal:
                promise, code = ("P104", "23505") if is_sound else ("P131", "23514")
                run.check(promise, refusal.args[0] == code or refusal.args[0][:2] in ("40", "53", "57"), f"wanted {code}, got {refusal}")

    def claim(rng):
        load, claimant = len(claims) // 3, next(claimants)
        insert = f"INSERT INTO claims VALUES ({load}, {claimant})"
        status, reply = cluster.sql(rng.choice([insert, f"BEGIN; {insert}; COMMIT"]), via=any_gateway(run, rng), timeout=5)
        is_duplicate = status == 400 and reply["error"]["code"] == "unique_violation"
        run.check("P104", is_duplicate or status in (0, 200, 429, 503), f"a claim got {reply}")
        claims.append((load, claimant, "duplicate" if is_duplicate else status))

    witness, end = Witness(run, "P131", ["booked"]), repeat(run, by_batch, by_statement, claim, claim, claim, pause=0.25)
    harass(run, rng, 30)()
    blackout(run)
    end()
    last = run.must("SELECT * FROM parcels")
    labels = {}
    for epoch, views in [*witness.record(), (last["epoch"], {"booked": last["rows"]})]:
        wrong = [row for row in views["booked"] if list(row) != [row[0], row[0] + 1, (row[0] + 1) * 1000, labels.setdefault(row[0], row[3]), "new", "kept"]]
        sizes = Counter(row[0] - row[0] % 3 for row in views["booked"])
        torn = [first for first, size in sizes.items() if size != 3 or outcomes[first] == "refused"]
        run.check("P105 P131", not wrong and not torn, f"epoch {epoch} has the wrong rows {wrong[:2]}, and the partial or refused writes {torn[:3]}")
    lost = [first for first, outcome in outcomes.items() if outcome == "stored" and first not in sizes]
    run.check("P131", not lost and len(set(labels.values()) - {None}) == len(labels), f"the writes {lost[:3]} are lost, or two rows have one label")
    holders = dict(run.must("TABLE claims")["rows"])
    wrong = [(load, claimant, outcome) for load, claimant, outcome in claims
             if outcome == 200 and holders.get(load) != claimant or outcome == "duplicate" and holders.get(load, claimant) == claimant]
    run.check("P104", not wrong, f"the claims {wrong[:3]} disagree with the stored ones")
    run.note(str(dict(Counter(outcome for _, _, outcome in claims))))
    run.note(str(dict(Counter(outcomes.values()))))


@scenario(workers=3, gateways=3, relayed=True)
def moved_source(run, rng):
    """A schema of PostgreSQL is imported while money moves there. The source is given another user again and again, while nodes are harmed."""
    cluster = run.cluster
    run.begin(RATE)
    with sources.Postgres() as server, sources.Postgres() as stranger:
        url = "postgresql://reader{}@127.0.0.1:{}/postgres".format
        for each in (server, stranger):
            each.sql("""CREATE SCHEMA bank; CREATE TABLE bank.accounts (id INT PRIMARY KEY, balance INT); CREATE TABLE bank.payments (id SERIAL PRIMARY KEY, amount INT);
                INSERT INTO bank.accounts SELECT n, 0 FROM generate_series(1, 5000) n; CREATE PUBLICATION everything FOR TABLE bank.accounts, bank.payments;
                CREATE ROLE readers; GRANT USAGE ON SCHEMA bank TO readers; GRANT SELECT ON ALL TABLES IN SCHEMA bank TO readers;
                CREATE ROLE reader0 LOGIN REPLICATION IN ROLE readers""")

        def pay(rng):
            amount = rng.randint(1, 99)
            server.sql(f"UPDATE bank.accounts SET balance = balance + {amount} WHERE id = {rng.randint(1, 5000)}; INSERT INTO bank.payments (amount) VALUES ({amount})")

        end_payments = repeat(run, pay)
        run.must(f"CREATE SOURCE erp WITH (postgres_url = '{url(0, server.port)}', postgres_publication = 'everything'); CREATE SCHEMA bank")
        run.must("IMPORT FOREIGN SCHEMA bank FROM SERVER erp INTO bank")
        run.must("""CREATE MATERIALIZED VIEW balances AS SELECT count(*) AS n, sum(balance) AS total FROM bank.accounts;
                    CREATE MATERIALIZED VIEW paid AS SELECT count(*) AS n, coalesce(max(id), 0) AS last, coalesce(sum(amount), 0) AS total FROM bank.payments""")
        witness, end, wait = Witness(run, "P132", ["balances", "paid"]), time() + 35, harass(run, rng, 35, spare=["g1"])
        for turn in itertools.takewhile(lambda _: time() < end, itertools.count(1)):
            server.sql(f"CREATE ROLE reader{turn} LOGIN REPLICATION IN ROLE readers")
            run.must(f"ALTER SOURCE erp SET (postgres_url = '{url(turn, server.port)}')")
            server.sql(f"ALTER ROLE reader{turn - 1} NOLOGIN; SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'reader{turn - 1}'")
            sleep(rng.uniform(1, 5))
        wait()
        blackout(run)
        refuses(run, "P132", cluster.sql(f"ALTER SOURCE erp SET (postgres_url = '{url(0, stranger.port)}')"), 400)
        end_payments()
        for text in ("SELECT * FROM bank.accounts ORDER BY id", "SELECT * FROM bank.payments ORDER BY id"):
            there = [list(map(int, line.split("|"))) for line in server.sql(text).splitlines()]
            run.check("P132", until(lambda text=text, there=there: cluster.sql(text)[1].get("rows") == there, 60), lambda: f"a table differs: {run.summary()}")
        newest = -inf
        for epoch, views in witness.record():
            for count, last, total in views.get("paid", []):
                is_whole = newest <= count == last and views.get("balances", [(5000, total)]) == [(5000, total)]
                run.check("P12 P132", is_whole, f"epoch {epoch} has {views}, after {newest} payments")
                newest = count
        run.note(f"{turn} moves, and {newest} payments")
