"""A cluster that has started with its clocks 30 days ahead, and `freshet set-time`. These cases need `cc`."""

import subprocess
import time
from datetime import UTC, datetime, timedelta

from imports_and_clocks import DAY, clock_ahead
from rig import PATIENCE, Cluster, bug, main, options, until

SCHEMA = """
CREATE TABLE jobs (id INT PRIMARY KEY, until TIMESTAMPTZ) WITH (ttl_expiration_expression = 'until');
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
        restart(c, 0)
        assert until(lambda: "set-time" in str(c.status()["problems"]), PATIENCE) and c.settles(PATIENCE)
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


@bug
def teams_made_at_wrong_time_lose_rows():
    """Teams are split off while the time is wrong. Their views must be whole once they have been resumed."""
    with Cluster(workers=2, flags={"gateway": ["--teams-from=6"], "coordinator": ["--no-twins"]}) as c:
        c.run("CREATE TABLE jobs (id INT PRIMARY KEY, until TIMESTAMPTZ) WITH (ttl_expiration_expression = 'until')")
        c.run(f"INSERT INTO jobs VALUES (1, '{in_days(7)}')")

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
        counts = [c.run(f"TABLE of_{table}", timeout=PATIENCE)[0][0] for table in ("t", "u", "jobs")]
        return counts != [100_000, 100_000, 1], f"the counts are {counts}, after {stopped} were resumed"


if __name__ == "__main__":
    main()
