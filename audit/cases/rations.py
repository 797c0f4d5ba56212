"""Producers beside a fork that is behind."""

import time
from collections import Counter
from random import Random

from rig import CONTROL, Cluster, bug, main, spawn, until

SPIN = "length(translate(repeat('a', n), repeat('b', n), ''))"  # It takes n² steps.
HASH = "length(md5(repeat(md5(id::text), n)))"
SPINNER = f"""CREATE TABLE t (id int, n int); CREATE MATERIALIZED VIEW costly AS SELECT max({SPIN}) FROM t;
    CREATE MATERIALIZED VIEW cheap AS SELECT count(*) FROM t"""


def trickle(c, table, seconds):
    """Sends single rows for so long. Returns their statuses, and the longest wait."""
    statuses, longest, end = Counter(), 0, time.time() + seconds
    while (began := time.time()) < end:
        statuses[c.send(table, [{"id": 1, "n": 1}] * 20)[0]] += 1
        longest = max(longest, time.time() - began)
        time.sleep(0.1)
    return dict(statuses), longest


@bug
def spinner_after_slow_row_closes_its_table():
    """A fork that stands still in one call of a function ends all ingestion into its table, if a slow row came before the endless one."""
    with Cluster(workers=1) as c:
        c.run(SPINNER)
        c.run(f"INSERT INTO t VALUES (1, {1_000_000 if CONTROL else 100_000})")
        began = time.time()
        assert until(c.forked, 30), "the view was not forked off"
        time.sleep(2)
        c.run("INSERT INTO t VALUES (2, 1000000)")
        has_reached_it = until(lambda: c.status()["forks"][0]["lag_ms"] / 1000 < time.time() - began - 0.4, 10 if CONTROL else 120)
        assert CONTROL or has_reached_it, "the slow row did not end"
        time.sleep(3)
        max_lag = int(1.5 * (time.time() - began))
        c.run(f"ALTER POOL default SET (max_lag = '{max_lag} seconds')")
        statuses, _ = trickle(c, "t", 15)
        return 429 in statuses, f"with a max_lag of {max_lag} s, 15 s of small batches got {statuses} while the fork stood still"


@bug
def new_leader_forgets_standstill():
    """A view that spins is never stopped if the leader changes more often than max_lag."""
    with Cluster(workers=1) as c:
        c.run(f"{SPINNER}; ALTER POOL default SET (max_lag = '20 seconds')")
        c.run("INSERT INTO t VALUES (1, 1000000)")
        for _ in range(4):
            trickle(c, "t", 15)
            if (status := c.status())["stopped_views"]:
                return False, "it was stopped"
            if not CONTROL:
                c.restart("c1")
        return True, f"it still runs, {status['forks'][0]['lag_ms'] // 1000} s behind at a max_lag of 20 s"


@bug
def flood_of_fork_holds_other_tables_back():
    """The batches that wait for a fork keep those of a table that it does not read waiting too, and get them 429. All settings are the defaults."""
    with Cluster(workers=1) as c:
        c.run(f"""CREATE TABLE t (id int, n int, pad text); CREATE MATERIALIZED VIEW costly AS SELECT sum({HASH}) FROM t;
            CREATE TABLE u (id int, n int); CREATE MATERIALIZED VIEW cheap AS SELECT sum(id) FROM u""")
        c.run("INSERT INTO t SELECT generate_series(1, 40000), 1500")
        assert until(c.forked, 30), "the view was not forked off"
        c.run("TABLE costly", timeout=60)
        body = ("id,n,pad\n" + "".join(f"{key},1500,{Random(key).randbytes(50).hex()}\n" for key in range(20_000))).encode()
        end, flood = time.time() + 45, Counter()

        def produce():
            while time.time() < end:
                flood[c.ask("POST", "/v1/tables/t/rows", body, "text/csv")[0]] += 1
                time.sleep(0.2)

        spawn(produce)
        time.sleep(10)
        for _ in range(0 if CONTROL else 100):
            spawn(produce)
        time.sleep(5)
        statuses, longest = trickle(c, "u", 25)
        return 429 in statuses or longest > 3, f"u got {statuses}, and waited up to {longest:.1f} s; t got {dict(flood)}; {c.status().get('bottleneck')}"


@bug
def slow_fork_lets_whole_flood_in():
    """A sound fork that computes under 2,000 rows a second holds no flood back for half an hour. Within a minute it has more work than max_lag."""
    with Cluster(workers=1) as c:
        c.run(f"""CREATE TABLE t (id int, n int); CREATE MATERIALIZED VIEW costly AS SELECT sum({HASH}) FROM t;
            CREATE MATERIALIZED VIEW cheap AS SELECT sum(id) FROM t""")
        size = 1500 if CONTROL else 30_000
        first, began = 120_000_000 // size, time.time()
        c.run(f"INSERT INTO t SELECT generate_series(1, {first}), {size}")
        assert until(c.forked, 30), "the view was not forked off"
        c.run("TABLE costly", timeout=60)
        pace = first / (time.time() - began)
        for _ in range(26):  # It keeps up with this, and stays in its fork.
            c.run(f"INSERT INTO t SELECT generate_series(1, {int(pace / 4)}), {size}")
            time.sleep(0.5)
        body, end, flood = ("id,n\n" + "".join(f"{key},{size}\n" for key in range(20_000))).encode(), time.time() + 30, Counter()
        while time.time() < end:
            flood[c.ask("POST", "/v1/tables/t/rows", body, "text/csv")[0]] += 1
            time.sleep(0.05)
        hours = flood[200] * 20_000 / pace / 3600
        return hours > 1, f"30 s of flood got {dict(flood)}, which is {hours:.2f} hours of work at {pace:.0f} rows a second"


if __name__ == "__main__":
    main()
