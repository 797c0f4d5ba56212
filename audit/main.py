"""Runs scenarios side by side, each in a process and on a cluster of its own, and prints what held."""
import argparse
import asyncio
import collections
import pickle
import random
import shutil
import sys
import tempfile
import traceback
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from clients import Clients
from cluster import Cluster
from judge import Judge
from record import Record
from scenarios import SCENARIOS
from traffic import Traffic

# No scenario needs nearly this long, unless the cluster is stuck.
FAULTS_S = 150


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


def audit(name, binary, seed, keep):
    """Gives the scenario's report and counts. A failed one leaves its record, logs and store behind."""
    folder, record = Path(tempfile.mkdtemp(prefix=f"audit-{name}-{seed}-")), Record()
    asyncio.run(play(name, binary, seed, folder, record))
    (folder / "timeline.txt").write_text("\n".join(record.timeline) + "\n")
    (folder / "record.pickle").write_bytes(pickle.dumps(record))
    Judge(record, folder).run()
    lines = [
        f"{'FAIL' if record.breaches else 'ok  '} {name}: {len(record.batches)} batches, "
        f"{record.counts['answers compared']} answers compared, longest stall {record.longest_stall():.1f} s"
    ]
    if record.breaches:
        lines += [f"    {promise}: {text}" for promise, text in record.breaches[:8]]
        lines.append(f"    {dict(collections.Counter(promise for promise, _ in record.breaches))}; see {folder}")
    elif not keep:
        shutil.rmtree(folder)
    return "\n".join(lines), record.counts + collections.Counter(failed=bool(record.breaches))


def main():
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    parser.add_argument("--bin", type=Path, default=Path(__file__).parent.parent / "target/release/freshet")
    parser.add_argument("--seed", type=int, default=1, help="decides the data and the faults, but not the timing")
    parser.add_argument("--jobs", type=int, default=len(SCENARIOS), help="how many scenarios run at once")
    parser.add_argument("--keep", action="store_true", help="keep the files of scenarios that pass, too")
    parser.add_argument("scenarios", nargs="*", help=f"default: all of {', '.join(SCENARIOS)}")
    options = parser.parse_args()
    totals = collections.Counter()
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        names = options.scenarios or SCENARIOS
        runs = [pool.submit(audit, name, options.bin.resolve(), options.seed, options.keep) for name in names]
        for run in as_completed(runs):
            report, counts = run.result()
            print(report, flush=True)
            totals += counts
    print(", ".join(f"{what}: {count}" for what, count in sorted(totals.items())))
    return 1 if totals["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
