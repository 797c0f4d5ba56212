"""Runs jobs side by side, longest first, so that none in real time is starved.

A starved node is rightly taken for dead, which fails a test by chance. Two rules prevent that:

- A job in real time starts only while the cores that all such jobs need fit the machine.
- Each has a session of its own. Linux shares the cores out by session, so a job with hundreds of busy threads takes no other's share.
  The jobs that only compute have one session between them, and so get what is left.
"""

import os
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from costs import UNKNOWN, Cost
from jobs import Job

# A job gets this multiple of the cores that it used on average, since its work comes in bursts.
HEADROOM = 1.25
# One that mostly waits gets at least so many.
CORES_MIN = 0.6
# So that a hang fails its own test, and the others are still reported.
JOB_SECONDS_MAX = 1500
POLL_SECONDS = 0.02


@dataclass
class Running:
    job: Job
    cores: float
    process: subprocess.Popen[bytes]
    began: float
    log: Path

    def kill(self) -> None:
        """Ends its process group, and so whatever it has left behind."""
        with suppress(ProcessLookupError, PermissionError):
            os.killpg(self.process.pid, signal.SIGKILL)


@dataclass
class Outcome:
    job: Job
    has_passed: bool
    cost: Cost
    log: Path


def cores_needed(job: Job, cost: Cost) -> float:
    return max(CORES_MIN, HEADROOM * cost.cpu_seconds / cost.seconds) if job.is_in_real_time else 1


def start(job: Job, cores: float, logs: Path) -> Running:
    log = logs / f"{job.name.replace('/', '.')[:200]}.log"
    command = job.command if job.is_in_real_time else ["nice", "-n", "19", *job.command]
    with log.open("wb") as output:
        process = subprocess.Popen(
            command,
            cwd=job.folder,
            env=os.environ | job.environment,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=job.is_in_real_time,
            process_group=None if job.is_in_real_time else 0,
        )
    return Running(job, cores, process, time.monotonic(), log)


def outcome_of(running: Running) -> Outcome | None:
    """Nothing while the job still runs."""
    seconds = time.monotonic() - running.began
    if seconds > JOB_SECONDS_MAX:
        running.kill()
    pid, status, usage = os.wait4(running.process.pid, os.WNOHANG)
    if not pid:
        return None
    running.process.returncode = os.waitstatus_to_exitcode(status)
    running.kill()
    return Outcome(running.job, running.process.returncode == 0, Cost(seconds, usage.ru_utime + usage.ru_stime), running.log)


def run(jobs: list[Job], costs: dict[str, Cost], cores: int, logs: Path, report: Callable[[Outcome], None]) -> None:
    by_length = sorted(jobs, key=lambda job: (costs.get(job.name, UNKNOWN).seconds, job.name))
    queues = [[job for job in by_length if job.is_in_real_time == kind] for kind in (True, False)]
    running: list[Running] = []
    try:
        while running or any(queues):
            for queue in queues:
                while queue:
                    job = queue[-1]
                    needed = cores_needed(job, costs.get(job.name, UNKNOWN))
                    taken = sum(other.cores for other in running if other.job.is_in_real_time == job.is_in_real_time)
                    if taken and taken + needed > cores:
                        break
                    running.append(start(queue.pop(), needed, logs))
            time.sleep(POLL_SECONDS)
            for one in list(running):
                if outcome := outcome_of(one):
                    running.remove(one)
                    report(outcome)
    finally:
        for one in running:
            one.kill()
