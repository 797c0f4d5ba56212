#!/usr/bin/env python3
"""Many live queries on one gateway. CONTROL=1 leaves the triggers out."""

import time
from typing import Any

from rig import CONTROL, NO_ANSWER, Cluster, bug, main, spawn, until

JOBS = "CREATE TABLE jobs (id INT PRIMARY KEY, owner TEXT, helper TEXT, n INT); CREATE MATERIALIZED VIEW board AS SELECT * FROM jobs"


def follow(cluster: Cluster, parameters: dict[str, Any]) -> list[Any]:
    """A subscription's messages, which keep coming."""
    messages: list[Any] = []

    def read() -> None:
        try:
            for message in cluster.subscribe(parameters, timeout=120):
                messages.append(message)
        except (AssertionError, *NO_ANSWER):
            messages.append({"type": "interrupted"})

    spawn(read)
    return messages


def load_jobs(cluster: Cluster, count: int) -> None:
    cluster.run(JOBS)
    for first in range(0, count, 50_000):
        cluster.run(f"INSERT INTO jobs SELECT i, 'u' || i % 5000, 'u' || i * 7 % 5000, 0 FROM generate_series({first}, {first + 49_999}) i")
    cluster.run("SELECT count(*) FROM board")


@bug
def reconnect_ends_small_live_queries() -> tuple[bool, str]:
    """promise: screens whose live queries have 80 rows each are ended as too costly when their gateway restarts."""
    conditions = ["owner = 'u{0}' OR helper = 'u{0}'", "owner ILIKE 'U{0}' OR helper ILIKE 'U{0}'", "ARRAY[owner, helper] @> ARRAY['u{0}']"]
    queries = [f"SELECT id, n FROM board WHERE {conditions[n % 3].format(n)}" for n in range(1, 4 if CONTROL else 121)]
    with Cluster(workers=1, flags={"gateway": ["--memory", "256MiB"]}) as c:
        load_jobs(c, 200_000)
        epoch = c.status()["visible_epoch"]
        c.restart("g1")
        assert c.settles(60)
        c.run("UPDATE jobs SET n = 1 WHERE id <= 120")
        screens = [follow(c, {"query.q": query, "after": epoch}) for query in queries]

        def has_resumed(messages: list[Any]) -> bool:
            return any(it["type"] == "snapshot" or it["type"] == "delta" and it["views"] for it in messages)

        until(lambda: all(has_resumed(it) or any(message["type"] == "end" for message in it) for it in screens), 120)
        resumed = sum(has_resumed(it) and it[-1]["type"] != "end" for it in screens)
        return resumed < len(screens), f"{resumed} of {len(screens)} screens resumed, and the gateway took {c.cpu_seconds('g1'):.1f} CPU-seconds"


@bug
def overloaded_gateway_says_healthy() -> tuple[bool, str]:
    """promise: a gateway whose live queries are many seconds late says that it is healthy, and names none of them."""
    with Cluster(workers=1) as c:
        load_jobs(c, 50_000)
        screens = [follow(c, {"query.cheap": "SELECT n FROM board WHERE id = 1"})]
        for number in range(60):
            screens.append(follow(c, {"query.dear": f"SELECT max(md5(repeat(owner || n, {2000 + number}))) FROM board WHERE id < 300"}))
        assert until(lambda: all(screens), 120)
        deadline, status = time.time() + 60, c.status()
        while time.time() < deadline and not any("live queries" in problem for problem in status["problems"]):
            c.run("UPDATE jobs SET n = n + 1 WHERE id < 300")
            status = c.status()
        is_told = status["state"] == "overloaded" and any('the costliest are 60 named "dear" over "board"' in it for it in status["problems"])
        return not is_told, f"the state is {status['state']}, with the problems {status['problems']}"


if __name__ == "__main__":
    main()
