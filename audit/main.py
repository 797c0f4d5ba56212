"""Runs scenarios side by side, each in a process and on a cluster of its own, and prints what held."""
import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from scenarios import SCENARIOS

HERE = Path(__file__).parent


def audit(name, seed, options):
    """Gives the scenario's report and counts. A failed one leaves its record, logs and store behind."""
    folder = tempfile.mkdtemp(prefix=f"audit-{name}-{seed}-")
    command = [sys.executable, HERE / "play.py", name, options.bin.resolve(), str(seed), folder]
    played = subprocess.run(command, capture_output=True, text=True)
    Path(folder, "audit.txt").write_text(played.stderr)
    if played.returncode == 0:
        verdict = json.loads(played.stdout)
    else:
        verdict = {"summary": "no verdict", "breaches": played.stderr.splitlines()[-20:] or ["killed"], "counts": {}}
    failed = bool(verdict["breaches"])
    lines = [f"{'FAIL' if failed else 'ok  '} {name}, seed {seed}: {verdict['summary']}", *verdict["breaches"]]
    if failed or options.keep:
        lines.append(f"see {folder}")
    else:
        shutil.rmtree(folder)
    return "\n    ".join(lines), Counter(verdict["counts"]) + Counter(failed=failed, passed=not failed)


def main():
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    parser.add_argument("--bin", type=Path, default=HERE.parent / "target/release/freshet")
    parser.add_argument("--seed", type=int, default=1, help="decides the data and the faults, but not the timing")
    parser.add_argument("--seeds", type=int, default=1, help="how many seeds to play, from --seed on")
    parser.add_argument("--jobs", type=int, default=max(os.cpu_count() // 3, 1), help="how many run at once")
    parser.add_argument("--keep", action="store_true", help="keep the files of scenarios that pass, too")
    parser.add_argument("scenarios", nargs="*", help=f"default: all of {', '.join(SCENARIOS)}")
    options = parser.parse_args()
    names, totals = options.scenarios or SCENARIOS, Counter()
    if unknown := [name for name in names if name not in SCENARIOS]:
        parser.error(f"no scenario is called {unknown[0]}; --help lists them")
    pool = ThreadPoolExecutor(options.jobs)
    try:
        seeds = range(options.seed, options.seed + options.seeds)
        for run in as_completed([pool.submit(audit, name, seed, options) for seed in seeds for name in names]):
            report, counts = run.result()
            print(report, flush=True)
            totals += counts
    finally:
        pool.shutdown(cancel_futures=True)
    print(", ".join(f"{what}: {count}" for what, count in sorted(totals.items())))
    return 1 if totals["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
