"""A scenario that judges each kind of destination by what screens have shown, while its views fail, stop and are replaced."""

import contextlib
import itertools
import json
import subprocess
from collections import Counter
from pathlib import Path
from time import sleep

import sources
from destinations import (
    Broker,
    Receiver,
    have_sent,
    parquet_rows,
    postgres_options,
    show_sinks,
)
from egress import SECRETS, first_of_each, of_envelopes, restored_copy, with_secrets
from rig import spawn, until
from scenarios import blackout, harass
from screens import Screen, named_epochs

# A row with n = 0 fails, and one with a large n is costly and no alert.
ALERTS = "SELECT id, n FROM public.signs WHERE length(translate(repeat('a', n), repeat('b', n), '')) = 1 / n"
SOUND = "SELECT id, n FROM public.signs WHERE n = 1"
SPIN = "INSERT INTO signs SELECT generate_series(-400, -100), 300000"
MEND = "DELETE FROM signs WHERE id < 0"
OF_EVENTS = ("hook", "changes", "files", "adds")
# No alert depends on the row that fails, so an error alone excuses none.
EXCUSES = "(?:stopped|being built|in error or stopped)"


class Alerts:
    """Lets one alert after another come and go, shows them on screens, and accepts the epochs that sinks name. Every fifth stays until the next."""

    def __init__(self, cluster, first_id, postgres):
        self.postgres, self.tables = postgres, {}
        self.cluster, self.ids, self.lives, self.is_open = cluster, itertools.count(first_id), {}, True
        self.named = {sink: set() for sink in OF_EVENTS}
        self.screens = {view: Screen(cluster, f"prod.{view}", via) for view, via in [("alerts", "g1"), ("sound", "g2")]}

    @contextlib.contextmanager
    def flowing(self):
        with self.screens["alerts"], self.screens["sound"]:
            threads = [spawn(self.write), spawn(self.read_tables)]
            try:
                yield
            finally:
                self.is_open = False
                for thread in threads:
                    thread.join()

    def write(self):
        while self.is_open:
            id = next(self.ids)
            gone = id if id % 5 else id - 5
            replies = [self.cluster.sql(text, timeout=20) for text in (f"INSERT INTO signs VALUES ({id}, 1)", f"DELETE FROM signs WHERE id = {gone}")]
            if replies[0][0] == 200:
                self.lives[id] = replies[0][1]["epoch"]
            sleep(0.05)

    def read_tables(self):
        rows = ", ".join(f"(SELECT coalesce(json_agg(ARRAY[id, n]), '[]') FROM {view})" for view in self.screens)
        while self.is_open:
            epoch, *tables = json.loads(self.postgres.sql(f"SELECT json_build_array((SELECT max(epoch) FROM freshet_sinks), {rows})"))
            self.tables[epoch] = [Counter(map(tuple, rows)) for rows in tables]
            sleep(0.3)

    def accept(self):
        """Whether all sinks have caught up. Each is told to go on once its gaps are on record."""
        have_caught_up = have_sent(self.cluster, within=3)
        for sink, named in self.named.items():
            waits = "events may be missing" in str(show_sinks(self.cluster).get(sink))
            named.update(named_epochs(self.cluster, sink, EXCUSES))
            if waits:
                self.cluster.sql(f"ALTER SINK {sink} RESUME")
        return have_caught_up

    def judge_epochs(self, run, sink, changes):
        misses = self.screens["alerts"].misses(changes, self.cluster.acknowledged)
        run.check("P112 P173", not misses, lambda: f"{sink} differs from the screen at {len(misses)} epochs: {misses[0]}")

    def judge_tables(self, run, changes):
        """A screen may have skipped a table's epoch. Both views have the same rows, to which these judged changes add up."""
        compared = 0
        for epoch, tables in self.tables.items():
            sent = Counter()
            for at, row, count in changes:
                sent[row] += count * (at <= epoch)
            for screen, held in zip(self.screens.values(), tables, strict=True):
                is_right = held == sent == screen.shown.get(epoch, sent)
                run.check("P114", is_right, f"at epoch {epoch}, PostgreSQL has {held} of {screen.view}, and not {+sent}")
                compared += epoch in screen.shown
        run.note(f"PostgreSQL was read at {len(self.tables)} epochs, and {compared} of its tables were on a screen then")

    def judge_changes(self, run, sink, changes):
        self.judge_epochs(run, sink, changes)
        self.judge_inserts(run, sink, "alerts", [row[0] for _, row, count in changes if count > 0])

    def judge_inserts(self, run, sink, view, ids):
        shown = {row[0] for rows in dict(self.screens[view].shown).values() for row in rows}
        named = [range(first, last + 1) for name, first, last in self.named[sink] if name == f"prod.{view}"]
        due = shown | {id for id, epoch in self.lives.items() if not any(epoch in epochs for epochs in named)}
        run.check("P125 P173", due <= set(ids), lambda: f"{sink} lacks {[(id, self.lives.get(id)) for id in due - set(ids)]} of {view}, and names {named}")
        run.check("P113", len(ids) == len(set(ids)), f"{sink} has an alert twice")
        run.note(f"{sink} has {len(ids)} alerts of {view}, of which screens showed {len(shown)}, and names {len(named)} gaps")


def of_upserts(records):
    """The changes that Kafka's records make, each of which has its epoch in its id."""
    held, changes = {}, []
    for id, key, value in sorted(set(records), key=lambda record: record[0]):
        before, held[key] = held.get(key), value and tuple(json.loads(value).values())
        changes += [(int(id.split("-")[2], 16), row, count) for row, count in [(before, -1), (held[key], 1)] if row]
    return changes


def trouble(run, rng, alerts):
    cluster = run.cluster

    def spin():
        run.must(SPIN)
        assert until(lambda: any(fork["lag_ms"] > 2000 for fork in run.status().get("forks", [])), 90), run.summary()

    def error():
        run.must("INSERT INTO signs VALUES (-1, 0)")
        harass(run, rng, 6, hands=1)()
        run.must(MEND)

    def fork():
        run.must("INSERT INTO signs SELECT generate_series(-12, -1), 30000")
        harass(run, rng, 10, hands=1)()
        run.must(MEND)
        assert until(lambda: run.status().get("forks") == [], 240), run.summary()

    def stop():
        spin()
        assert cluster.stop_spinners("prod.alerts")
        blackout(run)
        run.must(MEND)
        run.must("ALTER MATERIALIZED VIEW prod.alerts RESUME")

    def resume_in_fork():
        spin()
        harass(run, rng, 6, hands=1)()
        run.must(MEND)
        assert until(lambda: run.must("ALTER MATERIALIZED VIEW prod.alerts RESUME") and run.status().get("forks") == [], 120)

    def replace_spinner():
        spin()
        run.must(MEND)
        run.must(f"CREATE OR REPLACE MATERIALIZED VIEW prod.alerts AS {ALERTS} AND id <> 0")
        run.must("ALTER POOL default SET (max_lag = '5 seconds')")
        until(alerts.accept, 120)
        run.must("ALTER POOL default SET (max_lag = '1 hour')")

    def create_again():
        run.must(f"DROP MATERIALIZED VIEW prod.alerts; CREATE MATERIALIZED VIEW prod.alerts AS {ALERTS}")

    def swap():
        run.must(f"CREATE SCHEMA green; CREATE MATERIALIZED VIEW green.alerts AS {ALERTS} AND n < 1e9; CREATE MATERIALIZED VIEW green.sound AS {SOUND}")
        run.must("ALTER SCHEMA green SWAP WITH prod; DROP SCHEMA green CASCADE")

    for step in rng.sample([error, fork, stop, resume_in_fork, replace_spinner, create_again, swap], 7):
        run.settle()
        sleep(2)
        step()
        run.check("P112", until(alerts.accept, 180), lambda step=step: f"after {step.__name__}, the sinks are {show_sinks(cluster)}")


@with_secrets
def shown_alerts(run, rng):
    """Alerts come and go through an error, a fork, stops, replacements, a swap, faults and a restore. Each destination is compared with screens."""
    cluster, files = run.cluster, run.cluster.folder / "files"
    with Receiver() as receiver, Broker() as broker, sources.Postgres() as postgres:
        files.mkdir()
        Path(SECRETS.name, "hook").write_text(receiver.secret)
        subprocess.run(["tansu", "topic", "create", "changes", "--partitions=1", f"--broker=tcp://{broker.address}"], check=True)
        run.begin(rate=1000)
        run.may_stop.add("prod.alerts")
        run.must(f"""CREATE TABLE signs (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); CREATE SCHEMA prod;
            CREATE MATERIALIZED VIEW prod.alerts AS {ALERTS}; CREATE MATERIALIZED VIEW prod.sound AS {SOUND};
            CREATE SINK hook FROM prod.alerts WITH ({receiver.options('hook')});
            CREATE SINK changes FROM prod.alerts WITH ({broker.options('changes')}, envelope = 'debezium');
            CREATE SINK upserts FROM prod.alerts WITH ({broker.options('upserts')});
            CREATE SINK files FROM prod.alerts WITH (parquet_path = '{files}', commit_interval = '1 second');
            CREATE SINK tables FROM prod.alerts, prod.sound WITH ({postgres_options(postgres)});
            CREATE SINK adds FROM prod.alerts, prod.sound WITH ({postgres_options(postgres, 'adds')}, emit = 'inserts')""")

        def play(cluster, ids, meanwhile):
            alerts = Alerts(cluster, ids.start, postgres)
            assert have_sent(cluster), show_sinks(cluster)
            with alerts.flowing():
                meanwhile(alerts)
            assert cluster.settles(90)
            cluster.run(f"INSERT INTO signs VALUES ({ids[-1]}, 1)")
            run.check("P112", until(alerts.accept, 180), lambda: f"the sinks do not catch up: {show_sinks(cluster)}")
            of_run = lambda items: [item for item in items if (item[1]["after"] or item[1]["before"])["id"] in ids]  # noqa: E731
            hooks = first_of_each(run, "the webhook", of_run((id, event["data"]) for id, event in receiver.accepted("hook")), may_repeat=True)
            alerts.judge_changes(run, "hook", of_envelopes((it["epoch"], it) for _, it in hooks))
            records = first_of_each(run, "Kafka", of_run((id, json.loads(it)) for id, _, it in broker.records("changes")), may_repeat=True)
            alerts.judge_changes(run, "changes", of_envelopes((it["source"]["epoch"], it) for _, it in records))
            filed = [(it["_epoch"], (it["id"], it["n"]), it["_diff"]) for it in parquet_rows(files) if it["id"] in ids]
            alerts.judge_changes(run, "files", filed)
            alerts.judge_tables(run, filed)
            alerts.judge_epochs(run, "upserts", of_upserts(it for it in broker.records("upserts") if it[0] and json.loads(it[1])["id"] in ids))
            for view in ("alerts", "sound"):
                added, held = (list(map(int, postgres.sql(f"SELECT id FROM {schema}.{view}").split())) for schema in ("adds", "public"))
                alerts.judge_inserts(run, "adds", view, [id for id in added if id in ids])
                right = Counter(id for id, _ in cluster.run(f"TABLE prod.{view}"))
                run.check("P112", Counter(held) == right, f"PostgreSQL has {held} of {view}")
            upserted = Counter(json.loads(value)["id"] for value in {key: value for _, key, value in broker.records("upserts")}.values() if value)
            run.check("P112", upserted == right, f"Kafka has {upserted}")
            cluster.run("DELETE FROM signs")

        play(cluster, range(1, 10**6), lambda alerts: trouble(run, rng, alerts))
        with restored_copy(cluster, run.finish) as copy:
            copy.run("ALTER SINK tables RESUME; ALTER SINK upserts RESUME;" + "".join(f"ALTER SINK {it} RESUME FROM NOW;" for it in OF_EVENTS))
            play(copy, range(10**6, 2 * 10**6), lambda _: (sleep(3), copy.crash("w1", "g2"), sleep(5)))
