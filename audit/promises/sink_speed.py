"""Measures a sink's throughput, and what it does to a screen's freshness. Usage: sink_speed.py BINARY ROWS_A_SECOND {none,postgres,kafka,parquet}.."""

import json
import os
import random
import sys
from pathlib import Path
from time import sleep, time

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parent.parent / "cases"))

import rig  # noqa: E402
from destinations import Broker, have_sent, postgres_options, show_sinks  # noqa: E402
from sources import Postgres  # noqa: E402

KEYS, SECONDS, BATCHES_A_SECOND = 500_000, 25, 20


def cpu_seconds(pid):
    """Of a process and its running children."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK") + sum(map(cpu_seconds, children))


def measure(kind, rate):
    """No key comes twice within several epochs, so every row is a changed row of the view."""
    keys, size = random.sample(range(KEYS), KEYS), rate // BATCHES_A_SECOND
    bodies = ["truck,kg\n" + "".join(f"{key},{key % 997}\n" for key in keys[at:at + size]) for at in range(0, KEYS, size)]
    with Postgres() as postgres, Broker() as broker, rig.Cluster(workers=2) as cluster:
        cluster.run(f"""CREATE TABLE pings (truck INT, kg INT);
            CREATE MATERIALIZED VIEW by_truck AS SELECT truck, 'truck number ' || truck AS name, count(*) AS n, sum(kg) AS kg FROM pings GROUP BY truck;
            CREATE MATERIALIZED VIEW screen AS SELECT kg % 20 AS class, count(*) FROM pings GROUP BY 1;
            INSERT INTO pings SELECT n, 0 FROM generate_series(0, {KEYS - 1}) n""")
        options = {"postgres": postgres_options(postgres), "kafka": broker.options("t"), "parquet": f"parquet_path = '{cluster.folder}', commit_interval = '5 s'"}
        began, sent, seen = time(), [], []
        if kind != "none":
            cluster.run(f"CREATE SINK s FROM by_truck WITH ({options[kind]})")
            assert have_sent(cluster), show_sinks(cluster)
        snapshot = time() - began

        def watch():
            try:
                for message in cluster.subscribe({"views": "screen"}):
                    seen.append((message["epoch"], time()))
            except rig.NO_ANSWER:
                pass

        def send(number):
            due = time()
            reply = cluster.ask("POST", "/v1/tables/pings/rows", bodies[number % len(bodies)].encode(), "text/csv")[1]
            sent.append((reply["epoch"], due))

        def cpu():
            processes = cluster.nodes | {"postgres": postgres.server, "tansu": broker.server}
            return {name: cpu_seconds(process.pid) for name, process in processes.items()}

        rig.spawn(watch)
        sleep(2)
        began, before, senders = time(), cpu(), []
        for number in range(SECONDS * BATCHES_A_SECOND):
            sleep(max(0, began + (number + random.random()) / BATCHES_A_SECOND - time()))
            senders.append(rig.spawn(lambda number=number: send(number)))
        for sender in senders:
            sender.join()
        assert len(sent) == len(senders) and rig.until(lambda: seen[-1][0] >= cluster.acknowledged, 60)
        lag = show_sinks(cluster).get("s", {}).get("lag_ms")
        assert kind == "none" or have_sent(cluster), show_sinks(cluster)
        cores = {name: round((seconds - before[name]) / SECONDS, 2) for name, seconds in cpu().items()}
        if kind == "postgres":
            total = "SELECT sum(n * truck + kg)::text FROM by_truck"
            assert cluster.run(total) == [[postgres.sql(total)]]
        delays = sorted(next(at for held, at in seen if held >= epoch) - due for epoch, due in sent)
        p50, p99 = (round(1000 * delays[len(delays) * percent // 100]) for percent in (50, 99))
        print(f"{kind}: snapshot {snapshot:.1f} s, screen p50 {p50} ms, p99 {p99} ms, sink's lag at the end {lag} ms, cores {json.dumps(cores)}", flush=True)


rig.options.bin = os.path.abspath(sys.argv[1])
for kind in sys.argv[3:]:
    measure(kind, int(sys.argv[2]))
