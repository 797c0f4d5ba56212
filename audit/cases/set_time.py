"""A cluster that has started with its clocks 30 days ahead, and `freshet set-time`. These cases need `cc`."""

import os
import subprocess
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from connectors_rig import Postgres
from durability import SmallStore
from imports_and_clocks import DAY, clock_ahead
from rig import PATIENCE, Cluster, bug, main, options, until
from sources_rig import follow, problems

JOBS = "CREATE TABLE jobs (id INT PRIMARY KEY, until TIMESTAMPTZ) WITH (ttl_expiration_expression = 'until')"
SCHEMA = f"""
{JOBS};
CREATE TABLE pings (id INT, at TIMESTAMPTZ) WITH (retention = '1 second');
CREATE TABLE marks (id INT, at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '1 hour') WITH (idle = '1 second');
CREATE TABLE fees (id INT PRIMARY KEY, fee INT) WITH (history = '1 day');
CREATE TABLE trips (id INT, at TIMESTAMPTZ);
CREATE MATERIALIZED VIEW open_jobs AS SELECT id FROM jobs;
CREATE MATERIALIZED VIEW recent AS SELECT id FROM pings WHERE at > now() - INTERVAL '1 hour';
CREATE MATERIALIZED VIEW bills AS SELECT t.id, fee FROM trips t JOIN fees FOR SYSTEM_TIME AS OF t.at f ON f.id = 1"""


def in_days(days):
    return (datetime.now(UTC) + timedelta(days=days)).isoformat()


def restart(c, seconds_ahead):
    for name in c.nodes:
        c.kill(name)
    with clock_ahead(c, seconds_ahead):
        c.restart()
    assert c.settles(PATIENCE), c.status()


def set_time(c):
    """The command's outcome. If it succeeds, the nodes' next start is on the new store."""
    store = c.store + "-right"
    outcome = subprocess.run([options.bin, "set-time", "--from", c.store, "--store", store], capture_output=True, text=True, check=False)
    if outcome.returncode == 0:
        for command in c.commands.values():
            command[command.index("--store") + 1] = c.store = store
    return outcome


def stop_and_set_time(c):
    for name in c.nodes:
        c.kill(name)
    outcome = set_time(c)
    assert outcome.returncode == 0, outcome.stderr
    restart(c, 0)


def correct_clocks(c):
    restart(c, 0)
    assert until(lambda: "set-time" in str(problems(c)), PATIENCE) and c.settles(PATIENCE)


def write(c, number):
    """A row for each table that goes by the time, as a sender with a right clock has it. Gives each reply's status."""
    rows = {"jobs": {"until": in_days(7)}, "pings": {"at": in_days(0)}, "marks": {"at": in_days(0)}}
    return [c.send(table, [{"id": number, **row}], timeout=PATIENCE)[0] for table, row in rows.items()]


def ids(c, relation):
    return [number for [number] in c.run(f"SELECT id FROM {relation} ORDER BY 1", timeout=PATIENCE)]


@bug
def start_with_wrong_clocks_expires_rows():
    """Rows from before, during and after the wrong clocks are lost to an expiry, a window, a watermark or a history."""
    with Cluster(workers=1) as c:
        c.run(SCHEMA)
        c.run("INSERT INTO fees VALUES (1, 10)")
        assert write(c, 1) == [200] * 3
        restart(c, 30 * DAY)

        def is_late_after_silence():
            time.sleep(3)
            return c.send("marks", [{"id": 2, "at": in_days(0)}])[1].get("late_rows")

        assert until(is_late_after_silence, PATIENCE)
        assert write(c, 2) == [200] * 3
        c.run("INSERT INTO fees VALUES (1, 20) ON CONFLICT (id) DO UPDATE SET fee = 20")
        c.run("CREATE MATERIALIZED VIEW later AS SELECT id FROM jobs", timeout=PATIENCE)
        c.run("CREATE MATERIALIZED VIEW marked AS SELECT DISTINCT id FROM marks", timeout=PATIENCE)
        assert ids(c, "jobs") == ids(c, "recent") == []
        correct_clocks(c)
        found = {"replies": write(c, 3), "is healthy": c.status()["state"] == "healthy"}
        found["statement"] = c.sql(f"INSERT INTO jobs VALUES (3, '{in_days(7)}')")[1].get("error", {}).get("code")
        found["other rows"] = c.send("jobs", [{"id": 4, "until": in_days(-1)}, {"id": 5, "until": None}])[0]
        stop_and_set_time(c)
        assert write(c, 6) == [200] * 3
        c.run("INSERT INTO trips VALUES (1, now())")
        found |= {name: ids(c, name) for name in ("jobs", "open_jobs", "later", "recent", "marks_late", "marked")}
        found |= {"marks": sorted(set(ids(c, "marks"))), "bills": c.run("TABLE bills")}
        wanted = {"replies": [503, 200, 503], "is healthy": False, "statement": "time_is_ahead", "other rows": 200}
        wanted |= dict.fromkeys(("jobs", "open_jobs", "later"), [1, 2, 5, 6])
        wanted |= {"recent": [1, 2, 3, 6], "marks_late": [], "marks": [1, 2, 6], "marked": [1, 2, 6], "bills": [[1, 20]]}
        return found != wanted or not until(lambda: c.status()["state"] == "healthy", PATIENCE), f"{found}, {c.status()['problems']}"


def split_at_wrong_time(saves_only_jobs):
    """Teams are split off while the time is wrong. Their views must be whole once they have been resumed."""
    flags = {"gateway": ["--teams-from=6"], "coordinator": ["--no-twins", *["--checkpoint-interval=1h"] * saves_only_jobs]}
    with Cluster(workers=1 if saves_only_jobs else 2, flags=flags) as c:
        c.run(JOBS)
        c.run(f"INSERT INTO jobs VALUES (1, '{in_days(7)}')")
        if saves_only_jobs:
            c.run("TABLE jobs")
            c.add("worker", "w2")  # A join takes a checkpoint.
            assert c.settles(PATIENCE), c.status()

        def load():
            for table in "tu":
                c.run(f"INSERT INTO {table} SELECT 1 FROM generate_series(1, 50000)", timeout=PATIENCE)

        for table, keeping in ("t", ""), ("u", "WITH (retention = '1 second')"):
            c.run(f"CREATE TABLE {table} (job INT) {keeping}")
            c.run(f"CREATE MATERIALIZED VIEW of_{table} AS SELECT count(*) FROM {table} JOIN jobs ON id = job", timeout=PATIENCE)
        load()
        restart(c, 30 * DAY)
        c.run("CREATE MATERIALIZED VIEW of_jobs AS SELECT count(*) FROM jobs", timeout=PATIENCE)
        with clock_ahead(c, 30 * DAY):
            for number in range(3, 9):
                c.add("worker", f"w{number}")
        assert until(lambda: len(c.status()["teams"]) > 1 and c.settles(1), PATIENCE), c.status()["teams"]
        load()
        stop_and_set_time(c)
        stopped = c.status()["stopped_views"]
        for view in stopped:
            c.run(f"ALTER MATERIALIZED VIEW {view} RESUME", timeout=PATIENCE)
        counts = [c.run(f"TABLE of_{table}", timeout=PATIENCE) for table in ("t", "u", "jobs")]
        return counts != [[[100_000]], [[100_000]], [[1]]], f"the counts are {counts}, after {stopped} were resumed"


@bug
def teams_made_at_wrong_time_lose_rows():
    """Whether a checkpoint from before the leap has the views is left to chance."""
    return split_at_wrong_time(saves_only_jobs=False)


@bug
def teams_made_at_wrong_time_lose_unsaved_view():
    """The checkpoint from before the leap has a row that the view over a retention joins, but not the view."""
    return split_at_wrong_time(saves_only_jobs=True)


def claim_hidden_key(are_clocks_right):
    """Inserts the key of a row that the wrong time has expired, and sets the time. Only one of the rows may have been taken."""
    with Cluster(workers=1) as c:
        c.run(JOBS)
        c.run("INSERT INTO jobs VALUES (1, now() + INTERVAL '7 days')")
        first = c.run("TABLE jobs")
        restart(c, 30 * DAY)
        if are_clocks_right:
            correct_clocks(c)
        status, _ = c.sql("INSERT INTO jobs VALUES (1, now() + INTERVAL '7 days')", timeout=PATIENCE)
        stop_and_set_time(c)
        rows = c.run("TABLE jobs", timeout=PATIENCE)
        return status == 200 or rows != first, f"the second INSERT got {status}, and {first} has become {rows}"


@bug
def insert_replaces_row_that_set_time_brings_back():
    """The clocks are right again, and the cluster's time is still ahead."""
    return claim_hidden_key(are_clocks_right=True)


@bug
def insert_under_wrong_clocks_replaces_row():
    """The clocks are still wrong."""
    return claim_hidden_key(are_clocks_right=False)


@bug
def cluster_made_with_wrong_clocks_loses_row():
    """No leap is kept, so the time can't be set."""
    c = Cluster(workers=1)
    with clock_ahead(c, 30 * DAY), c:
        c.run(JOBS)
        c.run(f"INSERT INTO jobs VALUES (1, '{in_days(7)}')")
        for name in c.nodes:
            c.kill(name)
        outcome = set_time(c)
        return outcome.returncode != 0, outcome.stderr.strip()


@bug
def set_time_dates_version_late():
    """The cluster is down for 20 s while its clocks are corrected. A version from before that is dated later by as much."""
    with Cluster(workers=1) as c:
        c.run(SCHEMA)
        c.run("INSERT INTO fees VALUES (1, 10)")
        restart(c, 30 * DAY)
        c.run("UPDATE fees SET fee = 20")
        time.sleep(1)
        c.run(f"INSERT INTO trips VALUES (1, '{in_days(0)}')")
        for name in c.nodes:
            c.kill(name)
        time.sleep(20)
        stop_and_set_time(c)
        bills = c.run("TABLE bills", timeout=PATIENCE)
        return bills != [[1, 20]], f"a trip after the change of the fee is billed {bills}"


@bug
def wrong_time_holds_source_in_silence():
    """A row that only the wrong time would expire holds up all tables of its database, and no problem names them."""
    with Postgres() as postgres, Cluster(workers=1) as c:
        columns = "id INT PRIMARY KEY, until TIMESTAMPTZ"
        postgres.run(f"CREATE TABLE t ({columns})")
        c.run(follow(postgres, "t", columns, ", ttl_expiration_expression = 'until'"))
        restart(c, 30 * DAY)
        correct_clocks(c)
        postgres.run("INSERT INTO t VALUES (1, now() + INTERVAL '7 days')")
        is_named = until(lambda: any("PostgreSQL" in it and "time is ahead" in it for it in problems(c)), PATIENCE)
        stop_and_set_time(c)
        has_row = until(lambda: c.sql("SELECT id FROM t")[1].get("rows") == [[1]], PATIENCE)
        return not (is_named and has_row), f"the source was named: {is_named}, and its row came after set-time: {has_row}"


@bug
def downtime_fills_store(has_expiry=False):
    """After a night's downtime, the store keeps every batch of a keyed table, although it is nearly full."""
    with SmallStore(workers=1) as c:
        c.run(f"CREATE TABLE t (id INT PRIMARY KEY, pad TEXT); CREATE TABLE other (n INT); {JOBS * has_expiry}")
        restart(c, DAY // 2)
        assert c.send("t", [{"id": 1, "pad": os.urandom(500).hex()} for _ in range(1000)], timeout=PATIENCE)[0] == 200
        segments = Path(c.mount, "store/segments")
        batches = set(segments.iterdir())
        assert batches
        Path(c.mount, "others").write_bytes(bytes(70 << 20))
        if has_expiry:
            if not until(lambda: "DROP any table" in str(problems(c)), PATIENCE):
                return True, f"the problems are {problems(c)}"
            c.run("CREATE TABLE another (n INT)", timeout=PATIENCE)
            if until(lambda: "DROP any table" not in str(problems(c)), 3):
                return True, "the leap was let go of without a DROP"
            c.run("DROP TABLE other", timeout=PATIENCE)
        return not until(lambda: batches.isdisjoint(segments.iterdir()), PATIENCE), f"{len(list(segments.iterdir()))} segments are left"


@bug
def drop_frees_nothing_after_downtime():
    """The same with a table that expires rows. The store then says why it is full, and lets go at a DROP."""
    return downtime_fills_store(has_expiry=True)


if __name__ == "__main__":
    main()
