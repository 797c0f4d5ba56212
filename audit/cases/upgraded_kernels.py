"""Facts that a kernel of format 4 has indexed, and that are edited, expire or are deleted after the upgrade.

CONTROL=1 has the new release from the start.
"""

import random
import time
from collections import Counter
from collections.abc import Callable

from handovers import old_cluster
from rig import Cluster, bug, cramped, main, until
from workers import load, noise, stops

DIMENSIONS = """CREATE TABLE bays (id INT PRIMARY KEY, hall INT); CREATE TABLE halls (id INT PRIMARY KEY, rate INT);
    CREATE TABLE vans (plate TEXT PRIMARY KEY, fleet INT)"""
STAR = "FROM scans s JOIN bays b ON b.id = s.bay JOIN halls h ON h.id = b.hall JOIN vans v ON v.plate = s.van"
COLUMNS = "bay INT, van TEXT, minute INT, at TIMESTAMPTZ, note TEXT"


class Depot:
    """Writes to the tables, and knows what the views must have."""

    def __init__(self, cluster: Cluster, options: str = "", watermark: str = "") -> None:
        self.cluster, self.random = cluster, random.Random(0)
        self.scans: list[tuple[int, str, int]] = []
        self.bays: dict[int, int] = {}
        self.halls: dict[int, int] = {}
        self.vans: dict[str, int] = {}
        cluster.run(f"{DIMENSIONS}; CREATE TABLE scans ({COLUMNS} {watermark}) {options}")

    def create(self, name: str, condition: str = "true", measure: str = "count(*)") -> None:
        """So many views share a kernel."""
        query = f"SELECT rate, fleet, count(*) AS n, {measure} AS other, max(minute * rate + fleet + {{0}}) {STAR} WHERE {condition} GROUP BY 1, 2"
        self.cluster.run("".join(f"CREATE MATERIALIZED VIEW {name}{n} AS {query.format(n)};" for n in range(3)), timeout=90)

    def scan(self, minute: int, count: int = 500, width: int = 0) -> None:
        """Only the scans without a long note are remembered."""
        scans = [(self.random.randrange(300), f"plate number {self.random.randrange(50)}", minute) for _ in range(count)]
        notes = [noise(width) if width and n % 20 else "-" for n in range(count)]
        at = f"2026-01-01 {minute // 60:02}:{minute % 60:02}Z"
        lines = (f"{bay},{van},{minute},{at},{note}" for (bay, van, _), note in zip(scans, notes, strict=True))
        assert load(self.cluster, "scans", "bay,van,minute,at,note", lines)
        self.scans += [scan for scan, note in zip(scans, notes, strict=True) if note == "-"]

    def edit(self) -> None:
        """Changes and deletes rows on all three paths."""
        draw = self.random
        self.bays = {bay: self.bays.get(bay, 0) if draw.random() < 0.5 else draw.randrange(10) for bay in range(300) if draw.random() < 0.9}
        self.halls = {hall: draw.randrange(4) for hall in range(10) if draw.random() < 0.9}
        self.vans = {f"plate number {van}": draw.randrange(3) for van in range(50) if draw.random() < 0.9}
        tables = {"bays": self.bays, "halls": self.halls, "vans": self.vans}
        writes = (f"DELETE FROM {name}; INSERT INTO {name} VALUES {', '.join(map(str, rows.items()))}" for name, rows in tables.items())
        self.cluster.run("; ".join(writes), timeout=90)

    def is_wrong(self, view: str, counts: Callable[[int], bool] = lambda _: True) -> bool:
        """`counts` is given each scan's minute."""
        joined = ((self.halls.get(self.bays.get(bay, -1)), self.vans.get(van)) for bay, van, minute in self.scans if counts(minute))
        expected = Counter(group for group in joined if None not in group)
        assert expected
        status, reply = self.cluster.sql(f"SELECT rate, fleet, n FROM {view}0", timeout=90)
        return status != 200 or {(rate, fleet): n for rate, fleet, n in reply["rows"]} != expected


@bug
def old_facts_leave_their_window() -> tuple[bool, str]:
    """P1, P59. The window passes over the old facts and then over new ones, between edits and kills."""
    with old_cluster("FRESHET_FORMAT_4") as (c, upgrade):
        depot, wrong = Depot(c, "WITH (retention = '1 second')", ", WATERMARK FOR at AS at - INTERVAL '1 minute'"), []
        depot.create("recent", "at > (SELECT max(at) FROM scans) - INTERVAL '100 minutes'")
        for minute in range(0, 300, 10):
            depot.scan(minute)
            depot.edit()
            if minute == 120:
                time.sleep(7)  # For a checkpoint.
                upgrade()
            elif minute in (160, 200):
                c.restart("w1")
            wrong += [minute] * depot.is_wrong("recent", range(minute - 99, minute + 1).__contains__)
        return bool(wrong), f"the view was wrong in the minutes {wrong}, and the problems are {c.status()['problems']}"


@bug
def old_facts_go_with_their_views() -> tuple[bool, str]:
    """P1, P59. The views that cover the oldest facts are dropped, and then those that cover any fact from before the upgrade."""
    with old_cluster("FRESHET_FORMAT_4") as (c, upgrade):
        depot, wrong, names = Depot(c, "WITH (retention = '1 second')"), [], ["first", "second", "third"]
        for age, name in enumerate(names):
            assert until(lambda: c.run("SELECT count(*) FROM scans") == [[0]], 90), "the scans did not expire"
            depot.create(name)
            for _ in range(5):
                depot.scan(age)
                depot.edit()
            if name == "second":
                time.sleep(7)  # For a checkpoint.
                upgrade()
        for age, name in enumerate(names):
            for turn in range(4):
                depot.edit()
                wrong += [(name, turn)] * depot.is_wrong(name, range(age, 3).__contains__)
                depot.scan(2)
                if turn == 2:
                    c.restart("w1")
            c.run(f"DROP MATERIALIZED VIEW {name}0, {name}1, {name}2")
        return bool(wrong), f"wrong were {wrong}, and the problems are {c.status()['problems']}"


@bug
def old_facts_are_thinned_on_full_disk() -> tuple[bool, str]:
    """P1, P57, P59. The views that want nearly all facts are stopped, and the kernel deletes those from its old blocks."""
    with old_cluster("FRESHET_FORMAT_4", flags={"worker": cramped()}) as (c, upgrade):
        def mib() -> int:
            worker = c.status()["workers"][0]
            return int(worker["state_bytes"]) >> 20

        cramped_command = list(c.commands["w1"])
        c.give_disk("w1")
        c.restart("w1")
        assert c.settles(60)
        depot, wrong = Depot(c), []
        depot.create("hog", measure="count(note || rate || fleet)")
        depot.create("small", "length(note) < 10", "count(note || rate || fleet)")
        depot.edit()
        for minute in range(80):
            depot.scan(minute, 1000, 800)
        time.sleep(7)  # For a checkpoint.
        before, c.commands["w1"] = mib(), cramped_command
        upgrade()
        for turn in range(150):
            depot.scan(turn, 20 if stops(c) else 1000, 800)
            depot.edit()
            wrong += [turn] * depot.is_wrong("small")
            time.sleep(0.3)
            left = mib()
            if 0 < left < before / 4:  # A new generation has no figure at first.
                break
        assert wrong or 0 < left < before / 4, f"{left} of {before} MiB are left, and stopped are {stops(c)}"
        c.restart("w1")
        depot.edit()
        wrong += ["last"] * depot.is_wrong("small")
        return bool(wrong), f"the view was wrong in the turns {wrong}; {left} of {before} MiB are left, and stopped are {stops(c)}"


if __name__ == "__main__":
    main()
