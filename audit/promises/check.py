#!/usr/bin/env python3
"""Harms real clusters under load, and judges what their clients saw against the promises in README.md.

Exits with 1 on a breach, and with 2 if a scenario could not be played."""

import argparse
import os
import re
import signal
import subprocess
import sys
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import time

HERE = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path += [str(HERE.parent / "cases"), str(HERE.parents[1] / ".tools/python")]

import alerts  # noqa: F401 (it adds its scenario)
import appearances  # noqa: F401 (it adds its scenarios)
import deploys  # noqa: F401 (it adds its scenarios)
import egress  # noqa: F401 (it adds its scenarios)
import hardships  # noqa: F401 (it adds its scenarios)
import judge
import record
import recoveries  # noqa: F401 (it adds its scenarios, and those of edges.py and corners.py)
import reshaping  # noqa: F401 (it adds its scenarios)
import rig
import skipping  # noqa: F401 (it adds its scenario)
import times  # noqa: F401 (it adds its scenarios)
import transactions  # noqa: F401 (it adds its scenario)
import twins  # noqa: F401 (it adds its scenarios)
from scenarios import SCENARIOS


def promised(scenario):
    """The promises for which README.md names this scenario."""
    rows = re.findall(r"^\| (P\d+) \|.*\|(.*)\|$", (HERE / "README.md").read_text(), re.MULTILINE)
    ours = lambda cell: re.findall(r"\w+", re.sub(r"\(.*?\)|\b[ax]:[^;]*", "", cell))
    return {promise for promise, cell in rows if {scenario, "all"} & set(ours(cell))}


def play(name, options):
    script, setup = SCENARIOS[name]
    began = time()
    with record.Cluster(**setup) as cluster:
        run = record.Run(cluster, f"{name} {options.seed}")
        try:
            script(run, run.rng)
        except Exception:
            run.failures.append(traceback.format_exc())
        run.finish()
        judge.nodes(run, run.verdict)
    judge.answers(run, verdict := run.verdict)

    for promise in promised(name) - set(verdict.checked):
        verdict.breaches[promise].append("nothing was checked")
    if verdict.load <= options.max_load:
        verdict.breaches |= {promises: verdict.breaches.get(promises, []) + found for promises, found in verdict.slow.items()}
        verdict.slow.clear()
    rows, messages = sum(len(batch.rows) for batch in run.batches), sum(len(reader.held) for reader in run.readers)
    outcome = "BREACH" if verdict.breaches else "COULD NOT RUN" if run.failures else "ok"
    print(f"{name}, seed {options.seed}: {outcome}. {rows:,} rows, {messages:,} messages, {len(cluster.harms)} faults, {time() - began:.0f} s, load up to {verdict.load:.0f}")
    for note in verdict.notes:
        print(f"    {note}")
    for label, found in [("BREACH of", verdict.breaches), (f"NOT JUDGED under a load of {verdict.load:.0f}:", verdict.slow)]:
        for promises, complaints in found.items():
            for complaint in complaints[:options.show]:
                print(f"  {label} {promises} (1 of {len(complaints)}): {complaint}")
    broken = " ".join([*verdict.breaches, *verdict.slow]).split()
    print("  held:", *sorted(set(verdict.checked) - set(broken), key=lambda promise: int(promise[1:])))
    if verdict.breaches or run.failures:
        print("  faults:", "; ".join(f"{start - run.began:.1f}-{end - run.began:.1f} {','.join(names)} {what}" for what, names, start, end in cluster.harms))
    print(*run.failures, sep="\n", end="", flush=True)
    return 1 if verdict.breaches else 2 if run.failures else 0


def main():
    listing = "\n".join(f"  {name:12} {' '.join(script.__doc__.split())}" for name, (script, _) in SCENARIOS.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=listing, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="SCENARIO", help="default: all")
    parser.add_argument("--bin", default=rig.options.bin, required=not rig.options.bin, type=os.path.abspath, help="the freshet binary (or set FRESHET)")
    parser.add_argument("--seed", default=1, type=int, help="decides the rows and the faults, but not the timing")
    parser.add_argument("--jobs", default=max(1, len(os.sched_getaffinity(0)) // 5), type=int, help="scenarios at once (default: one for five cores)")
    parser.add_argument("--max-load", default=30, type=float, help="above this load average, a missed time limit is shown but is no breach")
    parser.add_argument("--show", default=2, type=int, help="how many breaches of one promise to print")
    parser.add_argument("--keep", action="store_true", help="keep the stores and the nodes' logs")
    options = parser.parse_args(namespace=rig.options)
    if unknown := set(options.names) - set(SCENARIOS):
        parser.error(f"no such scenario: {', '.join(sorted(unknown))}")
    if len(options.names) == 1:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # So that a time limit leaves no node behind.
        sys.setswitchinterval(0.001)
        return play(options.names[0], options)

    def apart(name):
        flags = [f"--{flag.replace('_', '-')}={getattr(options, flag)}" for flag in ("bin", "seed", "max_load", "show")] + ["--keep"] * options.keep
        done = subprocess.run([sys.executable, __file__, name, *flags], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        print(done.stdout, end="", flush=True)
        return done.returncode, re.findall(r"P\d+", " ".join(re.findall(r"BREACH of ([P\d ]+)", done.stdout)))

    with ThreadPoolExecutor(options.jobs) as pool:
        codes, broken = zip(*pool.map(apart, options.names or SCENARIOS))
    print(f"{codes.count(0)} of {len(codes)} passed. Breached:", *sorted(set(sum(broken, [])), key=lambda promise: int(promise[1:])) or ["none"])
    return 1 if 1 in codes else 2 if any(codes) else 0


if __name__ == "__main__":
    sys.exit(main())
