"""Plays one scenario on a cluster of its own, judges the record, and prints the verdict as JSON."""
import asyncio
import collections
import faulthandler
import json
import pickle
import random
import resource
import sys
import time
import traceback
from pathlib import Path

from clients import Clients
from cluster import Cluster
from judge import Judge
from record import Record
from scenarios import SCENARIOS
from traffic import Traffic

# No scenario needs nearly this long, unless the cluster is stuck.
FAULTS_S = 150
# Playing and judging together. Beyond it the audit itself is stuck, and says where.
VERDICT_S = 900


async def play(name, binary, seed, folder, record):
    faults, setup = SCENARIOS[name]
    rng = random.Random(f"{seed} {name}")
    cluster = Cluster(binary, folder, record, random.Random(rng.random()), **setup)
    clients = Clients(cluster.gateways, record, random.Random(rng.random()))
    traffic = Traffic(clients, f"{seed} {name}")
    try:
        await cluster.open()
        async with asyncio.timeout(FAULTS_S):
            await traffic.start()
            await asyncio.sleep(4)
            await faults(cluster, traffic, rng)
        await traffic.finish()
    except TimeoutError:
        record.breach("liveness", f"the scenario was stuck:\n{traceback.format_exc(limit=3)[:900]}")
    except Exception:
        record.breach("clients", traceback.format_exc())
    finally:
        for task in traffic.senders + traffic.readers:
            if task.done() and not task.cancelled() and task.exception():
                record.breach("clients", repr(task.exception()))
            task.cancel()
        cluster.close()
        await clients.http.close()


def main(name, binary, seed, folder):
    faulthandler.dump_traceback_later(VERDICT_S, exit=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)  # For `crowd`.
    folder, record = Path(folder), Record()
    offset = time.time() - time.monotonic()
    asyncio.run(play(name, binary, seed, folder, record))
    # A virtual machine that was suspended finds its clock ahead. That may explain a breach, and excuses none.
    jump = abs(time.time() - time.monotonic() - offset)
    (folder / "timeline.txt").write_text("\n".join(record.timeline) + "\n")
    (folder / "record.pickle").write_bytes(pickle.dumps(record))
    Judge(record, folder).run()
    summary = (
        f"{len(record.batches)} batches, {record.counts['answers compared']} answers compared, "
        f"longest stall {record.longest_stall():.1f} s"
    )
    summary += f"; this machine's clock jumped by {jump:.0f} s" if jump >= 0.5 else ""
    breaches = [f"{promise}: {text}" for promise, text in record.breaches[:8]]
    if breaches:
        breaches.append(str(dict(collections.Counter(promise for promise, _ in record.breaches))))
    json.dump({"summary": summary, "breaches": breaches, "counts": record.counts}, sys.stdout)


if __name__ == "__main__":
    main(*sys.argv[1:])
