"""Lists every test as a job, which is one process: the Rust tests, the cases, and the audit's and promises' scenarios."""

import json
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BINARY = str(ROOT / "target/release/freshet")

# The tests of these crates only compute, so a busy machine changes none of their results.
COMPUTING_CRATES = {"dataflow", "kernel", "operators", "rows", "rowstore", "scalar", "sharing", "sim", "sql", "state"}
# Those of the audit's scenarios that judge no speeds, and whose faults need no luck to land.
AUDITS = ["two_at_once", "storm_in_a_hurry", "blackouts", "power_cuts", "lost_successors", "lost_relays", "runaway_between_relays", "revolving_door", "backup", "churning_views", "torn_ddl", "failing_view"]
# The shortest scenarios of the promise check.
PROMISES = ["snapshots", "event_time", "migrations", "history", "expiry", "constraints"]
# These also run on workers of several threads, which race. That is the default for users, and most tests have one thread.
THREADED = ["audit::blackouts", "audit::failing_view", "promises::snapshots", "promises::event_time", "promises::migrations"]


@dataclass
class Job:
    name: str
    command: list[str]
    is_in_real_time: bool = True
    folder: Path = ROOT
    environment: dict[str, str] = field(default_factory=dict)


def lines_of(*command: str) -> list[str]:
    return subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()


def rust_tests(messages: Path) -> list[Job]:
    """The tests in the programs that `cargo test --no-run --message-format=json` has named in that file."""
    jobs = []
    for built in map(json.loads, messages.read_text().splitlines()):
        if (program := built.get("executable")) and built["profile"]["test"]:
            crate, target = Path(built["manifest_path"]).parent, built["target"]
            prefix = f"{crate.name}/{target['name'] if target['kind'] == ['test'] else target['kind'][0]}"
            for line in lines_of(program, "--list", "--format=terse"):
                test = line.removesuffix(": test")
                is_in_real_time = crate.name not in COMPUTING_CRATES
                jobs.append(Job(f"{prefix}::{test}", [program, "--exact", test], is_in_real_time, crate, {"CARGO_MANIFEST_DIR": str(crate)}))
    return jobs


def outside_tests() -> list[Job]:
    """The tests that know only the binary."""
    [python] = lines_of("workloads/python", "-c", "import sys; print(sys.executable)")
    run_cases = [python, "audit/cases/run.py", "--bin", BINARY]
    # Above this load, the promise check judges no limit of time.
    check_promises = ["env", "-u", "PYTHONPATH", "audit/promises/check.py", "--bin", BINARY, "--max-load=-1"]
    jobs = [
        *(Job(f"cases::{case}", [*run_cases, case]) for case in lines_of(*run_cases, "--list", "ci", "open")),
        *(Job(f"audit::{scenario}", ["audit/run", scenario]) for scenario in AUDITS),
        *(Job(f"promises::{scenario}", [*check_promises, scenario]) for scenario in PROMISES),
    ]
    threaded = [Job(f"{job.name}_on_threads", job.command, environment={"FRESHET_THREADS": "5"}) for job in jobs if job.name in THREADED]
    return jobs + threaded


def all_jobs(messages: Path) -> list[Job]:
    cargo = ["--release", "--locked", "--workspace"]
    return [
        *rust_tests(messages),
        *(outside_tests() if sys.platform == "linux" else []),
        Job("cargo::clippy", ["cargo", "clippy", *cargo, "--all-targets", "--", "-D", "warnings"], is_in_real_time=False),
        Job("cargo::examples_in_comments", ["cargo", "test", *cargo, "--no-fail-fast", "--doc"], is_in_real_time=False),
    ]
