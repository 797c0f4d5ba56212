"""Runs the cases of list.txt, each in a process of its own. It fails if a case stands or can't run, unless the known issues name it."""

import argparse
import os
import re
import subprocess
import sys
import time
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
CASE_SECONDS_MAX = 600
VERDICTS = {0: "gone", 1: "standing"}


@dataclass
class Case:
    file: str
    name: str
    kind: str
    marks: list[str]
    is_open: bool

    def __str__(self) -> str:
        return f"{self.file}.{self.name}"

    def groups(self) -> set[str]:
        """The names by which the command line can ask for it."""
        is_guarded = "ci" in self.marks or self.kind in ("stops", "loss", "wrong", "security")
        part = "rest" if "apart" in self.marks else "open" if self.is_open else "ci" if is_guarded else "rest"
        return {str(self), self.file, self.kind, part}

    def turn(self) -> int:
        """Neighbours in the list are often heavy in the same way, so they are scattered. Long cases begin in the first half."""
        return zlib.crc32(str(self).encode()) // (2 if "long" in self.marks else 1)


def known_issues() -> set[str]:
    """The names in the README's section of known issues, and on the page of the others."""
    readme = (HERE.parents[1] / "README.md").read_text()
    others = (HERE.parents[1] / "docs/reference/known-issues.md").read_text()
    return set(re.findall(r"`(\w+)`", readme.partition("\n## Known issues")[2].partition("\n## ")[0] + others))


def listed() -> list[Case]:
    cases, known, kind = [], known_issues(), ""
    for line in (HERE / "list.txt").read_text().splitlines():
        if line.startswith("["):
            kind = line[1:line.index("]")]
        elif line and not line.startswith("#"):
            case, *marks = line.split()
            file, name = case.split(".")
            cases.append(Case(file, name, kind, marks, name in known))
    return cases


def play(case: Case, binary: str) -> tuple[str, str]:
    """Its verdict, and the line that gives the evidence."""
    command = ["timeout", "--kill-after=20", str(CASE_SECONDS_MAX), sys.executable, str(HERE / f"{case.file}.py"), case.name, "--bin", binary]
    began = time.monotonic()
    # Linux shares the cores out by session, so a case with hundreds of busy threads then starves no other case's nodes.
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, start_new_session=True)
    lines = [line for line in done.stdout.splitlines() if line.startswith(f"{case.name} ")]
    line = f"{case.file}.{lines[-1][:400]}" if lines else f"{case} COULD NOT RUN: {done.stderr[-400:]!r}"
    print(f"{time.monotonic() - began:4.0f} s  {line}{' (a known issue)' * case.is_open}\n", end="", flush=True)
    return VERDICTS.get(done.returncode, "could not run") if lines else "could not run", line


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wanted", nargs="*", metavar="ci | open | rest | CLASS | FILE | FILE.CASE", help="default: all")
    parser.add_argument("--bin", required=True, help="the freshet binary")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4), help="cases at once")
    parser.add_argument("--list", action="store_true", help="print their names, and run none")
    options, cases = parser.parse_args(), listed()
    if unknown := set(options.wanted) - {group for case in cases for group in case.groups()}:
        parser.error(f"not in list.txt: {', '.join(sorted(unknown))}")
    cases = [case for case in cases if not options.wanted or case.groups() & set(options.wanted)]
    if options.list:
        print(*cases, sep="\n")
        return 0
    with ThreadPoolExecutor(options.jobs) as pool:
        verdicts = list(pool.map(lambda case: (case, *play(case, os.path.abspath(options.bin))), sorted(cases, key=Case.turn)))
    print(f"known issues, which are expected to fail: {dict(Counter(verdict for case, verdict, _ in verdicts if case.is_open))}")
    failed = [line for case, verdict, line in verdicts if not case.is_open and verdict != "gone"]
    for line in failed:
        print(f"error: {line}")
    print(f"mended: {sum(not case.is_open for case in cases) - len(failed)} passed, {len(failed)} failed")
    return int(bool(failed))


if __name__ == "__main__":
    sys.exit(main())
