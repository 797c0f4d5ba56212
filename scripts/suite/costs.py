"""What each job took in an earlier run. That decides when a job starts, and never whether it passes."""

from dataclasses import dataclass
from pathlib import Path

RECORDED = Path(__file__).with_name("costs.txt")
# A job that is quicker is not worth a line.
RECORDED_SECONDS_MIN = 5


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float


UNKNOWN = Cost(seconds=RECORDED_SECONDS_MIN, cpu_seconds=0)


def read(path: Path) -> dict[str, Cost]:
    lines = (line.split() for line in path.read_text().splitlines() if not line.startswith("#"))
    return {name: Cost(float(seconds), float(cpu_seconds)) for seconds, cpu_seconds, name in lines}


def write(path: Path, costs: dict[str, Cost]) -> None:
    slow = sorted((name, cost) for name, cost in costs.items() if cost.seconds >= RECORDED_SECONDS_MIN)
    lines = [f"{cost.seconds:4.0f} {cost.cpu_seconds:4.0f} {name}\n" for name, cost in slow]
    path.write_text("".join(["# Seconds, CPU-seconds and name of each slow job. scripts/test writes a new list to target/suite.\n", *lines]))
