"""A scenario in which a fork skips epochs beside watermarks, `now()`, `TRUNCATE`, policies and swaps."""

import itertools
from collections import Counter
from random import Random
from time import sleep, time
from typing import Any

from corners import any_gateway
from record import Run
from rig import until
from scenarios import harass, scenario
from witness import Witness, deliver, repeat

FUSE = "SELECT max(length(translate(repeat('a', size), repeat('b', size), ''))) AS burnt FROM fuse"
DELAY = 5
TABLES = f"""CREATE SCHEMA prod; CREATE SCHEMA green; CREATE TABLE fuse (id INT PRIMARY KEY, size INT);
    CREATE TABLE ticks (port INT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '{DELAY} seconds') WITH (timestamp_unit = 'seconds');
    CREATE TABLE jobs (id INT PRIMARY KEY, due TIMESTAMPTZ); CREATE TABLE drafts (n INT);
    CREATE TABLE staff (id INT PRIMARY KEY, port INT); CREATE TABLE counter (n INT PRIMARY KEY) WITH (on_conflict = 'replace')"""


class Model:
    """Writes the tables, and knows what each view must have at each epoch. Each list is of what happened at which epoch."""

    def __init__(self, run: Run) -> None:
        self.run, self.newest = run, 1_700_000_000
        self.ticks: list[tuple[int, int, int]] = []
        self.ports: list[tuple[int, int]] = []
        self.drafts: list[int] = []
        self.truncations: list[int] = [0]
        self.swaps: list[int] = []

    def write(self, rng: Random) -> None:
        """Each batch has an epoch of its own, so the earlier ones decide which of its ticks are late."""
        rows = [(rng.randrange(4), self.newest + ahead) for ahead in [1, *rng.choices(range(-2 * DELAY, 2), k=5)]]
        epoch = deliver(self.run, "ticks", "ticks", [{"port": port, "at": at} for port, at in rows])["epoch"]
        self.ticks += [(epoch, port, at) for port, at in rows if not self.ticks or at >= self.newest - DELAY]
        self.newest += 1
        self.drafts.append(deliver(self.run, "drafts", "drafts", [{"n": 1}])["epoch"])
        self.ports.append((deliver(self.run, "staff", "staff", [{"id": 0, "port": rows[0][0]}])["epoch"], rows[0][0]))

    def right(self, view: str, epoch: int) -> list[tuple[Any, ...]]:
        ticks = [(port, at) for written, port, at in self.ticks if written <= epoch]
        if view == "windows":
            return list(Counter(at // 60 * 60 for _, at in ticks).items())
        if view == "mine":
            hers = [port for written, port in self.ports if written <= epoch][-1:]
            return list(Counter(port for port, _ in ticks if port in hers).items())
        if view == "drafted":
            since = max(truncated for truncated in self.truncations if truncated <= epoch)
            return [(sum(since <= written <= epoch for written in self.drafts),)]
        if view == "prod.release":
            return [(sum(swapped <= epoch for swapped in self.swaps) % 2, len(ticks))]
        assert view == "punctual"
        return [(0,)]


def create_views(run: Run) -> None:
    start = int(time())
    queries = {
        "windows": "SELECT extract(epoch FROM window_start)::bigint, count(*) FROM TUMBLE(ticks, at, INTERVAL '1 minute') GROUP BY window_start",
        "mine": "SELECT port, count(*) FROM ticks GROUP BY port",
        "drafted": "SELECT count(*) FROM drafts",
        "prod.release": "SELECT 0 AS number, count(*) FROM ticks",
        "green.release": "SELECT 1 AS number, count(*) FROM ticks",
        # It is by how many the due jobs differ from those that its own time calls for.
        "punctual": f"SELECT count(*) - floor((extract(epoch FROM now()) - {start}) * 10)::bigint AS off FROM jobs WHERE due <= now()",
        "counted": "SELECT max(n) FROM counter",
    }
    run.must(f"""{TABLES}; INSERT INTO fuse VALUES (0, 1);
        INSERT INTO jobs SELECT n, to_timestamp({start}) + n * INTERVAL '100 ms' FROM generate_series(1, 36000) n""")
    fused = (f"CREATE MATERIALIZED VIEW {name} AS SELECT v.* FROM ({query}) v, ({FUSE}) f WHERE burnt >= 0" for name, query in queries.items())
    run.must(f"{'; '.join(fused)}; CREATE POLICY own ON mine USING (port IN (SELECT port FROM staff))")


@scenario(workers=3, gateways=3, relayed=True)
def skipping_forks(run: Run, rng: Random) -> None:
    """Views are kept so costly that their fork skips epochs, while nodes are harmed, a table is truncated and schemas are swapped.
    They have a watermark, `now()` or a policy. Each answered statement must be seen by the next query, on any gateway."""
    cluster, model, numbers = run.cluster, Model(run), itertools.count(1)
    run.begin(rate=1000)
    create_views(run)
    token = cluster.ask("POST", "/v1/tokens", b'{"name": "ann", "subscribe": ["mine"]}', "application/json")[1]["token"]
    witnesses = [
        Witness(run, "P8 P43 P67 P124 P127", ["windows", "punctual", "drafted", "prod.release"]),
        Witness(run, "P124", ["mine"], token=token),
    ]

    def burn(rng: Random) -> None:
        deliver(run, "fuse", "fuse", [{"id": key, "size": rng.randrange(30_000, 31_000)} for key in range(1 if cluster.forked() else 4)])

    def read_own_statement(rng: Random) -> None:
        run.must(f"INSERT INTO counter VALUES ({(n := next(numbers))})", via=any_gateway(run, rng))
        status, reply = cluster.ask("POST", "/v1/sql", b"TABLE counted", via=any_gateway(run, rng), timeout=20)
        if status not in (0, 429, 503):
            run.check("P160", reply.get("rows") == [[n]], f"after the insert of {n} was answered, a query got {reply}")

    def has_skipped() -> bool:
        """Only then does one who resumes from a recent acknowledgement get a snapshot."""
        reply = cluster.ask("GET", f"/v1/fetch?views=windows&wait_ms=10000&after={cluster.acknowledged}")[1]
        return "windows" in cluster.forked() and any(message["type"] == "snapshot" for message in reply.get("messages", []))

    end = repeat(run, model.write, read_own_statement)
    changes = [("TRUNCATE drafts", model.truncations), ("ALTER SCHEMA green SWAP WITH prod", model.swaps)]
    for statement, epochs in rng.sample(changes * 2, 4):
        end_burning = repeat(run, burn, pause=0.5)
        assert until(has_skipped, 120), f"no fork has skipped an epoch: {run.summary()}"
        # Neither statement is safe to repeat.
        status, reply = cluster.sql(statement, timeout=240)
        assert status == 200, (statement, reply)
        epochs.append(reply["epoch"])
        harass(run, rng, 10, hands=1)()
        end_burning()
        run.settle()
        sleep(3)
    end()
    for witness in witnesses:
        witness.judge(model.right)
