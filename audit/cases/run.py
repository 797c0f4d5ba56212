"""Runs the cases of list.txt, each in a process of its own, and counts those that stand."""

import argparse
import os
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
CASE_SECONDS_MAX = 600
VERDICTS = {0: "gone", 1: "standing"}


def listed():
    """The class of each case, in the order of the list."""
    classes = {}
    for line in (HERE / "list.txt").read_text().splitlines():
        if line.startswith("["):
            current = line[1:line.index("]")]
        elif line and not line.startswith("#"):
            classes[line] = current
    return classes


def known_issues():
    """The cases that docs/known-issues.md names."""
    return set(re.findall(r"`(\w+)`", (HERE.parents[1] / "docs/known-issues.md").read_text()))


def play(case, binary):
    file, name = case.split(".")
    command = ["timeout", "--kill-after=20", str(CASE_SECONDS_MAX), sys.executable, HERE / f"{file}.py", name, "--bin", binary]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    verdicts = [line for line in done.stdout.splitlines() if line.startswith(f"{name} ")]
    print(f"{file}.{verdicts[-1][:400]}" if verdicts else f"{case} COULD NOT RUN: {done.stderr[-400:]!r}", flush=True)
    return VERDICTS.get(done.returncode, "could not run") if verdicts else "could not run"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wanted", nargs="*", metavar="CLASS | FILE | FILE.CASE", help="default: all")
    parser.add_argument("--bin", required=True, help="the freshet binary")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4), help="cases at once")
    parser.add_argument("--known-issues", action="store_true", help="run the cases of the known issues, which are expected to stand")
    options, classes = parser.parse_args(), listed()
    names = lambda case: {case, case.split(".")[0], classes[case]}
    if unknown := set(options.wanted) - {name for case in classes for name in names(case)}:
        parser.error(f"not in list.txt: {', '.join(sorted(unknown))}")
    cases = [case for case in classes if not options.wanted or names(case) & set(options.wanted)]
    if options.known_issues:
        known = known_issues()
        cases = [case for case in cases if case.split(".")[1] in known]
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(lambda case: play(case, os.path.abspath(options.bin)), cases))
    for name in dict.fromkeys(map(classes.get, cases)):
        print(f"{name}: {dict(Counter(verdict for case, verdict in zip(cases, verdicts) if classes[case] == name))}")
    counts = Counter(verdicts)
    print(f"of {len(cases)} cases, {counts['standing']} stand and {counts['could not run']} could not run")
    if options.known_issues:
        # Many cases depend on a race or on the machine's speed, so no single verdict fails the run. A broken rig does.
        return int(counts["could not run"] > max(1, len(cases) // 2))
    return int(counts["gone"] < len(cases))


if __name__ == "__main__":
    sys.exit(main())
