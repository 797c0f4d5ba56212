#!/usr/bin/env python3
"""Reads of every kind while large epochs run in steps, and what may happen in the middle of one.

Each write changes all rows of a view that is larger than the workers' memory. Each answer names its epoch, and must be exactly
what the writes up to that epoch give.
"""

import json
import subprocess
import threading
from collections import Counter
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from rig import NO_ANSWER, PATIENCE, Cluster, bug, main, options, spawn, until

MOVES = 120_000
WORKER = {"worker": ["--memory", "32MiB", "--view-cpu-limit", "1h"]}
SCHEMA = """
    CREATE TABLE ports (id INT PRIMARY KEY, edit INT, name TEXT) WITH (on_conflict = 'replace');
    CREATE TABLE moves (id INT PRIMARY KEY, port INT, batch INT, truck INT);
    CREATE TABLE pings (port INT, n INT) WITH (retention = '1 second');
    CREATE MATERIALIZED VIEW named AS SELECT m.id, truck, edit, batch, name FROM moves m JOIN ports p ON p.id = port;
    CREATE INDEX by_truck ON named (truck);
    CREATE MATERIALIZED VIEW counted AS SELECT edit, batch, count(*) AS n FROM named GROUP BY 1, 2;
    CREATE MATERIALIZED VIEW pinged AS SELECT edit, count(*) AS n FROM pings JOIN ports ON id = port GROUP BY 1;
    CREATE MATERIALIZED VIEW spare AS SELECT truck, max(edit) FROM named GROUP BY 1;
    INSERT INTO ports VALUES (1, 0, rpad('Oslo', 200)); INSERT INTO pings SELECT 1, generate_series(1, 1000)"""
# Each gives one row: the edit, the batch, and this count.
READS = {
    "SELECT * FROM counted": MOVES,
    "SELECT edit, batch, count(*) FROM named WHERE id % 100 = 0 GROUP BY 1, 2": MOVES // 100,
    "SELECT edit, batch, count(*) FROM named WHERE truck IN (1, 22, 333, 4444) GROUP BY 1, 2": 40,
    "SELECT edit, batch, count(*) FROM moves, ports WHERE moves.id IN (1, 50000, 119999) AND ports.id = 1 GROUP BY 1, 2": 3,
    "SELECT edit, batch, count(*) FROM moves, ports GROUP BY 1, 2": MOVES,
    "SELECT p.edit, batch, p.n FROM pinged p, counted": 1000,
}
LIVE = "SELECT edit, batch, count(*) FROM named WHERE truck = 7 GROUP BY 1, 2"


class Scene:
    """Writes to a cluster, and records all that its readers get."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.is_over = cluster, threading.Event()
        self.edit, self.batch = 0, -1
        self.writes: list[tuple[int, int, int]] = []  # Each one's epoch, edit and batch.
        self.answers: list[tuple[str, int, list[Any], int]] = []  # Who got it, its epoch, its rows, and the right count.
        self.refusals: Counter[str] = Counter()
        cluster.run(SCHEMA, timeout=120)
        self.rewrite_moves()
        self.catch_up()

    def rewrite_moves(self) -> None:
        self.batch += 1
        body = "id,port,batch,truck\n" + "".join(f"{n},1,{self.batch},{n // 10}\n" for n in range(MOVES))
        assert until(lambda: self.cluster.ask("POST", "/v1/tables/moves/rows", body.encode(), "text/csv", timeout=120)[0] == 200, 60)
        self.writes.append((self.cluster.acknowledged, self.edit, self.batch))

    def edit_port(self) -> None:
        self.edit += 1
        assert until(lambda: self.cluster.send("ports", [{"id": 1, "edit": self.edit, "name": "Lima" * 50}], timeout=120)[0] == 200, 60)
        self.writes.append((self.cluster.acknowledged, self.edit, self.batch))

    def catch_up(self, view: str = "counted", cluster: Cluster | None = None) -> None:
        cluster = cluster or self.cluster
        assert until(lambda: cluster.sql(f"SELECT * FROM {view}")[0] == 200, PATIENCE), f"{view} stands still: {cluster.status()}"
        self.answers.append((view, self.writes[-1][0], cluster.run(f"SELECT * FROM {view}"), MOVES))

    def query(self, text: str) -> None:
        status, reply = self.cluster.ask("POST", "/v1/sql", text.encode())
        if status == 200:
            self.answers.append((text, reply["epoch"], reply["rows"], READS[text]))
        else:
            self.refusals[reply.get("error", {}).get("code", "no answer")] += 1

    def snapshot(self) -> None:
        reply = self.cluster.open("GET", "/v1/subscribe?views=named", timeout=100)
        if reply.status == 200 and (message := json.loads(reply.readline()))["type"] == "snapshot":
            counts = Counter((row[2], row[3]) for row in message["views"]["named"]["rows"])
            self.answers.append(("snapshot", message["epoch"], [[*pair, n] for pair, n in counts.items()], MOVES))
        reply.close()
        self.is_over.wait(3)

    def watch(self, parameters: dict[str, str], count: int) -> None:
        for message in self.cluster.subscribe(parameters, timeout=100):
            for change in message.get("views", {}).values():
                self.answers.append((f"screen of {count}", message["epoch"], change.get("rows") or change.get("put"), count))

    def start_sink(self) -> None:
        answers = self.answers

        class Hook(BaseHTTPRequestHandler):
            def log_message(self, *_: Any) -> None:
                pass

            def do_POST(self) -> None:
                data = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]
                answers.append(("sink", data["epoch"], [list(data["after"].values())], MOVES))
                self.send_response_only(204)
                self.end_headers()

        server = ThreadingHTTPServer(("127.0.0.1", 0), Hook)
        spawn(server.serve_forever)
        self.cluster.run(f"CREATE SINK hook FROM counted WITH (webhook_url = 'http://127.0.0.1:{server.server_port}', emit = 'inserts')")

    def repeat(self, read: Callable[..., None], *arguments: Any) -> None:
        def again_and_again() -> None:
            while not self.is_over.wait(0.5):
                try:
                    read(*arguments)
                except (AssertionError, *NO_ANSWER):
                    self.refusals["stream"] += 1

        spawn(again_and_again)

    def verdict(self) -> tuple[bool, str]:
        def sent() -> int:
            return len({str(rows) for reader, _, rows, _ in self.answers if reader == "sink"})

        is_all_sent = until(lambda: sent() >= len(self.writes), 60)
        self.is_over.set()
        wrong = [
            (reader, epoch, rows)
            for reader, epoch, rows, count in self.answers
            if rows != [[*max(write for write in self.writes if write[0] <= epoch)[1:], count]]
        ]
        readers = Counter(answer[0] for answer in self.answers)
        assert {*READS, "snapshot", "screen of 10", f"screen of {MOVES}"} <= set(readers), (readers, self.refusals)
        evidence = f"{len(wrong)} of {len(self.answers)} answers are wrong {wrong[:3]}; the sink sent {sent()} of {len(self.writes)}"
        return bool(wrong) or not is_all_sent, f"{evidence}; refused: {dict(self.refusals)}"


def through(*events: Callable[[Scene], object]) -> tuple[bool, str]:
    """Has each event happen some steps into a large epoch of its own. Those are edits and batches by turns."""
    with Cluster(workers=2, flags=WORKER, environment={"FRESHET_LOG": "info,freshet_worker::pipeline=debug"}) as cluster:
        scene = Scene(cluster)
        scene.start_sink()
        for text in READS:
            scene.repeat(scene.query, text)
        scene.repeat(scene.snapshot)
        scene.repeat(scene.watch, {"views": "counted"}, MOVES)
        scene.repeat(scene.watch, {"query.q": LIVE}, 10)
        for number, event in enumerate(events):
            steps = cluster.log("w1").count("step=")
            (scene.edit_port, scene.rewrite_moves)[number % 2]()
            assert until(lambda steps=steps: cluster.log("w1").count("step=") >= steps + 2, PATIENCE), "the epoch has too few steps"
            event(scene)
            scene.catch_up()
        return scene.verdict()


@bug
def read_sees_part_of_epoch() -> tuple[bool, str]:
    """A read sees the steps of an unfinished epoch that a checkpoint has saved."""
    return through(lambda _: None, lambda _: None)


@bug
def fault_between_steps_changes_answer() -> tuple[bool, str]:
    """A crash, a move or a restart in the middle of a large epoch changes an answer."""
    return through(
        lambda scene: scene.cluster.add("worker", "w3", "--threads", "2"),
        lambda scene: scene.cluster.kill("w2"),
        lambda scene: scene.cluster.restart("c1", "g1", "w1", "w3"),
        lambda scene: scene.cluster.nodes["w3"].terminate(),
    )


@bug
def statement_between_steps_changes_answer() -> tuple[bool, str]:
    """So does a change of the catalog."""

    def create_and_drop(scene: Scene) -> None:
        scene.cluster.run("DROP MATERIALIZED VIEW spare", timeout=PATIENCE)
        scene.cluster.run("CREATE MATERIALIZED VIEW again AS SELECT edit, batch, count(id) FROM named GROUP BY 1, 2", timeout=PATIENCE)
        scene.catch_up("again")

    def alter(scene: Scene) -> None:
        scene.cluster.run("ALTER TABLE moves ADD COLUMN note TEXT; ALTER TABLE pings SET (retention = '2 seconds')", timeout=PATIENCE)
        scene.cluster.restart("w2")
        scene.catch_up("again")

    return through(create_and_drop, alter)


@bug
def copy_between_steps_changes_answer() -> tuple[bool, str]:
    """A backup or a new pool that begins in the middle of a large epoch has other rows than its original."""

    def back_up(scene: Scene) -> None:
        backup, restored = (str(scene.cluster.folder / name) for name in ("backup", "restored"))
        subprocess.run([options.bin, "backup", "--store", scene.cluster.store, "--to", backup], check=True)
        subprocess.run([options.bin, "restore", "--from", backup, "--store", restored], check=True)
        scene.catch_up()
        with Cluster(workers=1, store=restored) as copy:
            copy.acknowledged = scene.writes[-1][0]
            scene.catch_up(cluster=copy)
            scene.answers += [(text, scene.writes[-1][0], copy.run(text), count) for text, count in READS.items()]

    def add_pool(scene: Scene) -> None:
        scene.cluster.add("worker", "s1", "--pool", "side")
        assert scene.cluster.settles(PATIENCE)
        query = "SELECT edit, batch, count(*) FROM moves JOIN ports p ON p.id = port GROUP BY 1, 2"
        scene.cluster.run(f"CREATE MATERIALIZED VIEW aside WITH (pool = 'side') AS {query}", timeout=PATIENCE)
        scene.catch_up("aside")

    return through(back_up, add_pool, lambda scene: scene.catch_up("aside"))


if __name__ == "__main__":
    main()
