"""Runs DDL, forks and faults under a steady load. The memory and threads of every node that lives through it must level off,
and so must the store.

    python3 audit/cases/soak.py --bin B --minutes 60

It compares the medians of the run's last quarter and of the one before. Caches and old checkpoints take minutes to reach their
size, so a run of under 20 minutes may fail although nothing leaks.
"""

import argparse
import itertools
import os
import random
import signal
import statistics
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

from backlogs import SLOW, objects
from connectors_rig import Http
from rig import NO_ANSWER, Cluster, options, spawn, until

SAMPLE_SECONDS = 5
GROWTH_MAX = 1.1
NOISE = {"MiB": 3, "threads": 4, "files": 50}
TABLES = f"""
    CREATE TABLE notes (id INT PRIMARY KEY, kind INT, note TEXT);
    CREATE TABLE visits (note INT, page TEXT) WITH (retention = '30 seconds');
    CREATE TABLE jobs (id INT PRIMARY KEY, n INT);
    CREATE MATERIALIZED VIEW by_kind AS SELECT kind, count(*), max(note) FROM notes GROUP BY kind;
    CREATE MATERIALIZED VIEW aside WITH (pool = 'adhoc') AS SELECT count(*) FROM notes;
    CREATE MATERIALIZED VIEW costly AS SELECT id FROM jobs WHERE {SLOW}"""


class Soak:
    def __init__(self, cluster, hook, seed):
        self.cluster, self.hook, self.dice = cluster, hook, random.Random(seed)
        self.is_over, self.rounds, self.samples = threading.Event(), Counter(), defaultdict(list)
        self.failures = Counter()

    def repeat(self, step, pause):
        """A step may fail for a fault."""
        for number in itertools.count():
            if self.is_over.wait(pause):
                return
            try:
                step(number)
                self.rounds[step.__name__] += 1
            except (AssertionError, StopIteration, *NO_ANSWER) as error:
                self.failures[f"{step.__name__}: {error!r:.200}"] += 1

    def load(self, number):
        notes = [{"id": (50 * number + n) % 2000, "kind": n % 7, "note": os.urandom(100).hex()} for n in range(50)]
        assert self.cluster.send("notes", notes)[0] == 200
        assert self.cluster.send("visits", [{"note": note["id"], "page": note["note"]} for note in notes], via="g2")[0] == 200
        self.hook.posts.clear()

    def follow(self, _):
        for _ in itertools.islice(self.cluster.subscribe({"views": "by_kind,costly"}, via="g2"), 50):
            pass

    def define(self, number):
        run, name = self.cluster.run, f"passing{number}"
        for earlier in range(max(0, number - 3), number):
            run(f"DROP SINK IF EXISTS passing{earlier}")
            run(f"DROP TABLE IF EXISTS passing{earlier}_rows CASCADE")
        run(f"""CREATE TABLE {name}_rows (id INT PRIMARY KEY); INSERT INTO {name}_rows SELECT generate_series(1, 500);
            CREATE MATERIALIZED VIEW {name} AS SELECT id, kind + {number} AS kind, note FROM notes JOIN {name}_rows USING (id)""")
        if number % 4 == 0:
            run(f"CREATE SINK {name} FROM {name} WITH (webhook_url = '{self.hook.url}', snapshot = false, emit = 'inserts')")
        messages = self.cluster.subscribe({"views": name, "query.q": f"SELECT count(*) FROM {name} WHERE id < {number % 500}"})
        next(messages), next(messages)
        run(f"SELECT count(*) FROM {name} JOIN visits ON visits.note = id")

    def fork(self, _):
        self.cluster.run("DROP TABLE IF EXISTS moves CASCADE")
        self.cluster.run("CREATE TABLE moves (x BIGINT); CREATE MATERIALIZED VIEW pairs AS SELECT max(a.x * b.x) FROM moves a JOIN moves b ON a.x % 2 = b.x % 2")
        self.cluster.send("moves", [{"x": x} for x in range(60_000)])
        is_forked = until(lambda: "pairs" in self.cluster.forked(), 20)
        self.cluster.run("DROP TABLE moves CASCADE")
        assert is_forked

    def fork_and_merge(self, number):
        self.cluster.send("jobs", [{"id": id, "n": 20_000 + number % 2} for id in range(10)])
        assert until(lambda: "costly" in self.cluster.forked(), 10) and until(lambda: "costly" not in self.cluster.forked(), 90)

    def harm(self, _):
        """Only w3 and a1 are killed, since a new process would hide a leak."""
        name = self.dice.choice(list(self.cluster.nodes))
        strike, undo = (self.cluster.kill, self.cluster.start) if name in ("w3", "a1") else (self.cluster.pause, self.cluster.wake)
        strike(name)
        time.sleep(self.dice.uniform(1, 6))
        undo(name)

    def measure(self):
        now = {}
        for name in sorted(self.cluster.nodes.keys() - {"w3", "a1"}):
            assert self.cluster.alive(name), f"{name} has died: {self.cluster.log(name)[-2000:]}"
            fields = dict(line.split(":", 1) for line in Path(f"/proc/{self.cluster.nodes[name].pid}/status").read_text().splitlines())
            now[name, "MiB"], now[name, "threads"] = int(fields["RssAnon"].split()[0]) / 1024, int(fields["Threads"])
        for path, size in objects(self.cluster).items():
            for unit, amount in ("MiB", size / 2**20), ("files", 1):
                now[path.parent.name, unit] = now.get((path.parent.name, unit), 0) + amount
        for measure, value in now.items():
            self.samples[measure].append(value)

    def report(self):
        """Prints the median of each quarter, and says whether all have levelled off."""
        growing = []
        for (name, unit), values in self.samples.items():
            medians = [statistics.median(values[len(values) * n // 4:len(values) * (n + 1) // 4] or [0]) for n in range(4)]
            growing += [name] * (grows := medians[3] > GROWTH_MAX * medians[2] + NOISE[unit])
            print(f"{name:12} {unit:8}", *(f"{median:8.1f}" for median in medians), "GROWS" if grows else "")
        print(dict(self.rounds), f"The commonest failures: {self.failures.most_common(5)}", sep="\n", flush=True)
        return not growing


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--bin", required=True, type=os.path.abspath)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--keep", action="store_true", help="keep the store and the nodes' logs")
    parser.parse_args(namespace=options)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with Cluster(workers=3, gateways=2, coordinators=2) as cluster, Http() as hook:
        cluster.add("worker", "a1", "--pool", "adhoc")
        assert cluster.settles(60)
        cluster.run(TABLES)
        cluster.run(f"CREATE SINK lasting FROM by_kind WITH (webhook_url = '{hook.url}')")
        soak = Soak(cluster, hook, options.seed)
        pauses = {soak.load: 0.1, soak.follow: 0.1, soak.define: 1, soak.fork: 40, soak.fork_and_merge: 20, soak.harm: 15}
        threads = [spawn(lambda step=step, pause=pause: soak.repeat(step, pause)) for step, pause in pauses.items()]
        for sample in range(1, int(options.minutes * 60 / SAMPLE_SECONDS)):
            time.sleep(SAMPLE_SECONDS)
            soak.measure()
            if sample * SAMPLE_SECONDS % 300 == 0:
                soak.report()
        soak.is_over.set()
        for thread in threads:
            thread.join()
        is_level = soak.report()
        assert all(soak.rounds[step.__name__] for step in pauses), "some step never succeeded"
        assert cluster.settles(120), f"the cluster does not recover: {cluster.status()}"
    sys.exit(not is_level)


if __name__ == "__main__":
    main()
