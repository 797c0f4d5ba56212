#!/usr/bin/env python3
"""Bugs that show only beside something else: a proxy, a broker's retention, a reader of the store, or machines that come and go."""

import http.server
import os
import random
import subprocess
import time
from pathlib import Path

import sources
from rig import CASES, Cluster, bug, main, options, spawn, until
from workers import Bystander, load


@bug
def ingest_gives_up_at_413(rows=400_000):  # Control: 1000.
    """`freshet ingest` does not send smaller batches after a 413. nginx takes 1 MiB by default."""
    with Cluster(workers=1) as cluster:

        class Proxy(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body, status, answer = self.rfile.read(int(self.headers.get("Content-Length", 0))), 413, b""
                if len(body) <= 1 << 20:
                    reply = cluster.open(self.command, self.path, body, self.headers.get("Content-Type", "text/plain"))
                    status, answer = reply.status, reply.read()
                self.send_response_only(status)
                self.end_headers()
                self.wfile.write(answer)

            do_GET = do_POST

        proxy, file = http.server.ThreadingHTTPServer((cluster.host, 0), Proxy), cluster.folder / "rows.csv"
        spawn(proxy.serve_forever)
        cluster.run("CREATE TABLE t (id INT)")
        file.write_text("id\n" + "".join(f"{n}\n" for n in range(rows)))
        command = [options.bin, "ingest", "--gateway", f"{cluster.host}:{proxy.server_port}", "t", file]
        done = subprocess.run(command, capture_output=True, text=True, timeout=60)
        return done.returncode != 0, f"it ended with {done.returncode}: {' '.join(done.stderr.split())[-120:]}"


@bug
def kafka_new_table_races_retention(expired=10):  # Control: 0.
    """A new table begins with the records that the topic's retention deletes next. If they go before its first fetch, it stops for good."""

    class Expiring(sources.Kafka):
        def answer(self, kind, body):
            if kind == self.FETCH:
                self.start = expired
            return super().answer(kind, body)

    with Expiring() as kafka, Cluster(workers=1) as cluster:
        for _ in range(2):
            kafka.produce([{"id": n} for n in range(10)])
        cluster.run(kafka.table("t (id INT)"))
        until(lambda: sources.count(cluster, "t") or sources.problems(cluster), 30)
        until(lambda: sources.count(cluster, "t"), 5)
        count = sources.count(cluster, "t")
        return not count, f"{count} records arrived; problems: {sources.problems(cluster)}"


@bug
def deleted_row_stays_in_store():
    """A deleted row's bytes stay in the store without a deadline. This looks after 5 s, and they are still there after ten minutes."""
    with Cluster(workers=1) as cluster:
        photo = bytes(random.choices(range(2, 255), k=20_000))  # No compression or escaping changes these.
        cluster.run(f"CREATE TABLE people (id INT PRIMARY KEY, photo BYTEA); INSERT INTO people VALUES (7, '\\x{photo.hex()}')")
        cluster.run("DELETE FROM people")
        time.sleep(5)
        holders = [file.parent.name for file in Path(cluster.store).glob("*/*") if file.is_file() and photo[1000:1016] in file.read_bytes()]
        return bool(holders), f"the row is in objects under {holders}"


@bug
def replaced_workers_delay_results(memory="32MiB"):  # Control: "1GiB".
    """P37. Workers whose state is on disk are replaced every 2 s by others with empty disks, and results take over 2 s."""
    with Cluster(workers=3, flags={"worker": ["--memory", memory]}) as cluster, Bystander(cluster) as bystander:

        def write(keys):
            return load(cluster, "t", "id,body", (f"{key},{os.urandom(100).hex()}" for key in keys))

        def edit():
            while not bystander.over:
                write(random.sample(range(400_000), 8000))
                time.sleep(0.2)

        cluster.run("CREATE TABLE t (id INT PRIMARY KEY, body TEXT); CREATE MATERIALIZED VIEW v AS SELECT count(DISTINCT body) FROM t")
        assert all(write(range(first, first + 20_000)) for first in range(0, 400_000, 20_000))
        cluster.run("SELECT * FROM v")
        spawn(edit)
        time.sleep(2)
        bystander.longest_wait()
        for number in range(1, 5):
            cluster.add("worker", f"w{number + 3}")
            cluster.kill(f"w{number}")
            time.sleep(2)
        waited = bystander.longest_wait()
        return waited > 2, f"results took up to {waited} s"


if __name__ == "__main__":
    for name in [name for name, case in CASES.items() if case.__module__ != __name__]:  # Those of the imported files.
        del CASES[name]
    main()
