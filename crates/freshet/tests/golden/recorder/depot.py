"""A store with teams, twins and a fork, and with schemas, constraints, event time and kernels over many facts."""

import time
from pathlib import Path

from harbor import SLOW
from recording import Recording
from servers import until

STAR = "JOIN bays b ON b.id = bay JOIN halls h ON h.id = hall"
MEASURES = ["sum(kilos)", "max(kilos)", "count(DISTINCT parcel)", "sum(kilos / 4::float8)", "sum(kilos * rate)"]
# So many aggregates over one table share a kernel even if it is keyed, and the small ones live on few vnodes.
PANELS = {
    f"{table}_{group}_{number}": f"SELECT {group}, {measure} AS measure FROM {table} {STAR} WHERE kilos > {number} GROUP BY 1"
    for table in ["scans", "parcels"]
    for group in ["name", "hall", "bay", "rate"]
    for number, measure in enumerate(MEASURES)
}
OTHERS = {
    "handled": "SELECT s.bay, count(*), min(p.kilos) FROM scans s JOIN parcels p ON p.parcel = s.parcel GROUP BY 1",
    "detoured": "SELECT a.bay, count(*) FROM scans a JOIN scans b ON a.parcel = b.parcel AND a.bay < b.bay GROUP BY 1",
    "gate_minutes": "SELECT date_trunc('hour', at) AS hour, count(DISTINCT van), max(at) FROM visits GROUP BY 1",
}
# PostgreSQL lacks these clauses, so each view has a second query for it.
IN_EVENT_TIME = {
    "closed_hours": (
        "SELECT window_start, count(*) FROM TUMBLE(visits, at, INTERVAL '1 hour') GROUP BY window_start EMIT ON WINDOW CLOSE",
        "SELECT date_trunc('hour', at) AS window_start, count(*) FROM visits GROUP BY 1 "
        "HAVING date_trunc('hour', at) + INTERVAL '2 hours' < (SELECT max(at) FROM visits)",
    ),
    "stays": (
        "SELECT van, window_start, count(*) FROM SESSION(visits, at, INTERVAL '20 minutes', van) GROUP BY van, window_start",
        "SELECT van, min(at) AS window_start, count(*) FROM (SELECT *, count(*) FILTER (WHERE gap > '20 minutes') OVER "
        "(PARTITION BY van ORDER BY at) AS stay FROM (SELECT *, at - lag(at) OVER (PARTITION BY van ORDER BY at) AS gap "
        "FROM visits) v) v GROUP BY van, stay",
    ),
    "staffed": (
        "SELECT guard, count(*) FROM visits v ASOF JOIN shifts s ON s.van = v.van AND v.at >= s.since GROUP BY 1",
        "SELECT guard, count(*) FROM visits v, LATERAL (SELECT guard FROM shifts s WHERE s.van = v.van AND v.at >= s.since "
        "ORDER BY since DESC LIMIT 1) s GROUP BY 1",
    ),
    "takings": (
        "SELECT fee, count(*) FROM tolls t JOIN fees FOR SYSTEM_TIME AS OF t.at f ON f.id = t.gate GROUP BY 1",
        "SELECT fee, count(*) FROM tolls t JOIN fees_then f ON f.at = t.at AND f.id = t.gate GROUP BY 1",
    ),
}
BOARD = "SELECT hall, count(*) FROM bays GROUP BY 1"


def create(it: Recording) -> str:
    """Returns the secret of a token that has been granted one view."""
    it.table("halls", "id INT PRIMARY KEY, name TEXT")
    it.table("bays", "id INT PRIMARY KEY, hall INT CHECK (hall >= 0), rate NUMERIC(4, 2) DEFAULT 1.25")
    it.table("scans", "bay INT, parcel BIGINT, kilos INT", "retention = '1 second'")
    it.table("parcels", "id INT PRIMARY KEY, bay INT, parcel BIGINT, kilos INT")
    it.checked.remove("parcels")
    it.table("visits", "van INT, at TIMESTAMPTZ", "retention = '1 second'", "WATERMARK FOR at AS at - INTERVAL '1 hour'")
    it.table("shifts", "id INT PRIMARY KEY, van INT, since TIMESTAMPTZ, guard TEXT")
    it.table("fees", "id INT PRIMARY KEY, fee INT", "history = '300000 days'")
    it.table("tolls", "gate INT, at TIMESTAMPTZ")
    it.table("passes", "id INT PRIMARY KEY, ends TIMESTAMPTZ", "ttl_expiration_expression = $$ends$$")
    it.table("hoists", "id INT PRIMARY KEY, n INT")
    it.table("lifts", "hoist INT", "retention = '1 second'")
    it.oracle.run("CREATE TABLE fees_then (id INT, fee INT, at TIMESTAMPTZ)")
    it.views(PANELS | OTHERS)
    for name, (query, for_oracle) in IN_EVENT_TIME.items():
        it.freshet(f"CREATE MATERIALIZED VIEW {name} AS {query}")
        it.oracle_view(name, for_oracle)
    it.views({"strain": f"SELECT count(*), sum({SLOW}) FROM lifts JOIN hoists ON id = hoist"})
    it.both("CREATE SCHEMA prod; CREATE SCHEMA green")
    # The second is a copy of the first.
    for schema in ["prod", "green"]:
        it.views({f"{schema}.board": BOARD})
    it.views({"green.extra": "SELECT max(count) FROM green.board"})
    it.both("INSERT INTO halls SELECT n, 'hall ' || n FROM generate_series(0, 2) n")
    it.both("INSERT INTO bays (id, hall) SELECT n, n % 3 FROM generate_series(0, 7) n")
    it.both("INSERT INTO hoists VALUES (1, 1), (2, 1)")
    reply = it.cluster.call("/v1/tokens", '{"name": "ann"}', kind="application/json")
    it.freshet("GRANT SELECT ON prod.board TO ann")
    return str(reply.get("secret") or reply["token"])


def change_fees(it: Recording, turn: int) -> None:
    """Notes a time at which the new fees were in force."""
    it.both(f"INSERT INTO fees VALUES (1, {10 * turn}), ({1 + turn}, {turn})")
    time.sleep(2)
    it.oracle.run("INSERT INTO fees_then SELECT *, now() FROM fees")
    time.sleep(2)


def edit(it: Recording, turn: int) -> None:
    tolls = [f"({gate}, '{at}')" for (at,) in it.oracle.run("SELECT DISTINCT at FROM fees_then") for gate in range(1, 4)]
    for sql in [
        f"INSERT INTO scans SELECT n * n % 9, (n + 3000 * {turn}) * 1009::bigint, n % 37 FROM generate_series(1, 6000) n",
        f"INSERT INTO parcels SELECT n + 700 * {turn}, (n + {turn}) % 9, 7063::bigint * n, n % 41 FROM generate_series(1, 1500) n",
        f"DELETE FROM parcels WHERE id % 11 = {turn}",
        f"BEGIN; UPDATE halls SET name = 'renamed {turn}' WHERE id = {turn % 3}; DELETE FROM bays WHERE id = {8 - turn}; COMMIT",
        f"UPDATE bays SET hall = {turn % 3}, rate = rate + 0.5 WHERE id IN (0, 1)",
        f"INSERT INTO bays (id, hall) VALUES ({7 + turn}, 1)",
        f"INSERT INTO visits SELECT n * n % 5, TIMESTAMPTZ '2026-01-01 00:00:01Z' + ({turn} * 90 + n * 7) * INTERVAL '1 minute' "
        "FROM generate_series(1, 18) n",
        f"INSERT INTO shifts VALUES ({turn}, {turn % 2}, TIMESTAMPTZ '2026-01-01Z' + {turn} * INTERVAL '1 hour', 'guard {turn}')",
        f"INSERT INTO tolls VALUES {', '.join(tolls)}",
        f"INSERT INTO passes VALUES ({turn}, '2999-01-01Z'), ({turn - 2}, '2020-01-01Z')",
        f"INSERT INTO lifts SELECT 1 + n % 2 FROM generate_series(1, {10 + turn}) n",
    ]:
        it.both(sql)
    it.oracle.run("DELETE FROM passes WHERE ends < now()")


def record(it: Recording, prefix: str) -> None:
    cluster = it.cluster
    cluster.flags = {"c": ["--twins-from=4", "--force-twins"], "g": ["--teams-from=4"]}
    for name in ["c1", "g1", *(f"w{number}" for number in range(1, 9))]:
        cluster.start(name)
    cluster.settle()
    ann = create(it)
    for turn in [1, 2, 3]:
        change_fees(it, turn)
        edit(it, turn)
        it.check_all()
        for table in ["scans", "visits", "lifts"]:
            it.expire(table)
    it.views({"later_scans": PANELS["scans_name_2"]})

    def has_twins() -> bool:
        return sum(len(team["twins"]) == 2 for team in cluster.status()["teams"]) >= 2

    until("two teams have twins", has_twins)
    it.both("UPDATE hoists SET n = 900000 WHERE id = 2")
    until("a view is forked off", lambda: cluster.status()["forks"])
    it.checked.remove("strain")
    it.stop_checkpoints()
    edit(it, 4)
    it.check_all()
    assert has_twins() and [fork["views"] for fork in cluster.status()["forks"]] == [["strain"]], cluster.status()
    it.kill()

    it.check_all()
    it.check("prod.board", ann)
    it.later("refuse", sql="SELECT * FROM green.board", token=ann, code="forbidden")
    it.later("refuse", sql="INSERT INTO bays (id, hall) VALUES (99, -1)", token=None, code="check_violation")
    it.both("UPDATE hoists SET n = 3 WHERE id = 2")
    it.freshet("ALTER MATERIALIZED VIEW strain RESUME")
    it.checked.append("strain")
    edit(it, 5)
    it.check_all()
    it.freshet("ALTER SCHEMA green SWAP WITH prod")
    it.freshet("DROP SCHEMA green CASCADE")
    it.oracle.run("DROP SCHEMA prod CASCADE; ALTER SCHEMA green RENAME TO prod")
    it.checked = [name for name in it.checked if not name.startswith("green.")] + ["prod.extra"]
    it.later("restart")
    edit(it, 6)
    it.check_all()
    it.archive(Path(f"{prefix}-depot.tar.xz"), "store")
