"""Runs the tests that scripts/test has built, and ends with what failed."""

import argparse
import os
import re
import shutil
import signal
import sys
from pathlib import Path

import costs
import schedule
from jobs import ROOT, all_jobs

LOGS = ROOT / "target/suite"
SHOWN_LINES_MAX = 40
SHOWN_CHARACTERS_MAX = 500


def excerpt(log: Path) -> str:
    """The first panic, if the end does not have it, and the end."""
    lines = log.read_text(errors="replace").splitlines()
    earlier, end = lines[:-SHOWN_LINES_MAX], lines[-SHOWN_LINES_MAX:]
    panic = next((earlier[at:at + 3] for at, line in enumerate(earlier) if " panicked at " in line), [])
    return "\n".join(line[:SHOWN_CHARACTERS_MAX] for line in panic + end)


def main() -> int:
    cores = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("messages", type=Path, help="the output of `cargo test --no-run --message-format=json`")
    parser.add_argument("--only", default="", type=re.compile, metavar="PATTERN", help="run only the jobs whose names have this")
    parser.add_argument("--cores", default=cores, type=int, help="fill so many cores; more than the machine has makes a stress test")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    jobs = [job for job in all_jobs(options.messages) if options.only.search(job.name)]
    if not jobs:
        parser.error("no job has that in its name")
    shutil.rmtree(LOGS, ignore_errors=True)
    LOGS.mkdir()
    outcomes: list[schedule.Outcome] = []

    def report(outcome: schedule.Outcome) -> None:
        outcomes.append(outcome)
        if not outcome.has_passed or outcome.cost.seconds >= costs.RECORDED_SECONDS_MIN:
            verdict = "ok    " if outcome.has_passed else "FAILED"
            took = f"{outcome.cost.seconds:4.0f} s {outcome.cost.cpu_seconds:4.0f} CPU-s"
            print(f"{len(outcomes):4} of {len(jobs)}  {verdict} {took}  {outcome.job.name}", flush=True)

    schedule.run(jobs, costs.read(costs.RECORDED), options.cores, LOGS, report)
    costs.write(LOGS / "costs.txt", {outcome.job.name: outcome.cost for outcome in outcomes})
    failed = [outcome for outcome in outcomes if not outcome.has_passed]
    for outcome in failed:
        print(f"\n== {outcome.job.name} failed; its whole output is in {outcome.log}\n{excerpt(outcome.log)}")
    for outcome in failed:
        print(f"error: {outcome.job.name} failed")
    print(f"{len(outcomes) - len(failed)} passed, {len(failed)} failed")
    return int(bool(failed))


if __name__ == "__main__":
    sys.exit(main())
