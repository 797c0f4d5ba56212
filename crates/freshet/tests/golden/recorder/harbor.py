"""A store with every stateful operator, expired input, pools, access rules and views that are stopped or in error."""

import json
import subprocess
from pathlib import Path

from recording import Recording
from servers import until

# It takes far more than the limit on a view's CPU time if `n` is large.
SLOW = "length(translate(repeat('a', n), repeat('b', n), ''))"

OVER_MOVES = {
    "by_region": "SELECT r.name, count(*), sum(tons), avg(tons) FROM moves JOIN ports p ON p.id = port "
    "JOIN regions r ON r.id = region GROUP BY 1",
    "by_port": "SELECT p.name, min(tons), max(at), count(DISTINCT cargo) FROM moves JOIN ports p ON p.id = port GROUP BY 1",
    "by_flag": "SELECT flag, count(*) FILTER (WHERE NOT idle), max(tons) FROM moves LEFT JOIN ships s ON s.id = ship GROUP BY 1",
    "deep_cargo": "SELECT cargo, flag, sum(tons) FROM moves JOIN ports p ON p.id = port JOIN ships s ON s.id = ship "
    "WHERE depth > 12 GROUP BY 1, 2",
    "busiest": "SELECT p.name, sum(tons) FROM moves JOIN ports p ON p.id = port GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
    "last_hours": "SELECT cargo, count(*), max(tons) FROM moves WHERE at > (SELECT max(at) FROM moves) - INTERVAL '3 hours' "
    "GROUP BY 1",
    "this_millennium": "SELECT cargo, count(*) FROM moves WHERE at > now() - INTERVAL '365000 days' GROUP BY 1",
    "hourly": "SELECT date_trunc('hour', at) AS hour, count(*), count(DISTINCT ship) AS ships FROM moves GROUP BY 1",
    "latest": "SELECT DISTINCT ON (ship) ship, port, at FROM moves ORDER BY ship, at DESC, port",
    "heaviest": "SELECT ship, tons, at FROM moves ORDER BY tons DESC, at, ship LIMIT 5",
    "billed": "SELECT m.at, m.tons, c.id, c.fee FROM moves m JOIN calls c ON c.ship = m.ship AND c.port = m.port WHERE tons > 45",
    "followed": "SELECT a.ship, count(*) FROM moves a JOIN moves b ON a.ship = b.ship AND b.at > a.at "
    "AND b.at < a.at + INTERVAL '2 hours' GROUP BY 1",
    "gaps": "SELECT at, ship, at - lag(at) OVER (PARTITION BY ship ORDER BY at) AS gap FROM moves WHERE tons > 60",
}
OVER_OTHERS = {
    "fees": "SELECT port, sum(fee), avg(fee), min(fee), max(stay), round(var_samp(fee), 4) AS spread, bool_or(fee > 80), "
    "percentile_disc(0.5) WITHIN GROUP (ORDER BY fee) AS median, mode() WITHIN GROUP (ORDER BY ship) AS regular, "
    "string_agg(id::text, ',' ORDER BY id), array_agg(ship ORDER BY id) FROM calls GROUP BY 1",
    "lengths": "SELECT flag, sum(length), min(built), count(DISTINCT idle) FROM ships GROUP BY ROLLUP (flag)",
    "dearest": "SELECT * FROM (SELECT port, id, row_number() OVER (PARTITION BY port ORDER BY fee DESC, id) AS place "
    "FROM calls) c WHERE place <= 2",
    "running": "SELECT id, rank() OVER (ORDER BY fee), lag(fee) OVER voyage, sum(fee) OVER voyage FROM calls "
    "WINDOW voyage AS (PARTITION BY ship ORDER BY id)",
    "met": "SELECT a.id, b.id AS other FROM calls a JOIN calls b ON a.port = b.port AND a.fee + 60 < b.fee",
    "either": "SELECT c.id, s.flag FROM calls c FULL JOIN ships s ON s.id = c.ship",
    "unvisited": "SELECT name FROM ports p WHERE NOT EXISTS (SELECT 1 FROM calls WHERE port = p.id AND fee > 70)",
    "uncalled": "SELECT id FROM ships WHERE id NOT IN (SELECT ship FROM calls WHERE fee > 50)",
    "above_average": "SELECT id FROM calls WHERE fee > (SELECT avg(fee) FROM calls)",
    "tagged": "SELECT tag, details ->> 'cranes' AS cranes FROM ports, unnest(tags) tag",
    "names": "SELECT name FROM ports UNION SELECT name FROM regions EXCEPT SELECT name FROM busiest",
    "quartiles": "SELECT id, ntile(4) OVER (ORDER BY fee, id) FROM calls",
    "belated": "SELECT cargo, count(*) FROM moves_late GROUP BY 1",
    # Rankings of many groups are pruned, and these two share their groups.
    "most_scanned": "SELECT container, count(*) FROM scans GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2",
    "least_scanned": "SELECT container, count(*) FROM scans WHERE yard > 0 GROUP BY 1 ORDER BY 2, 1 LIMIT 2",
    # All scans are of one yard, so that key becomes hot.
    "flagged": "SELECT container, remainder, count(*) FROM scans JOIN alerts USING (yard) WHERE container % 211 = remainder "
    "GROUP BY 1, 2",
}
STOPPED = {
    "strain": f"SELECT count(*), sum({SLOW}) FROM lifts JOIN cranes ON id = crane",
    "twice_strain": "SELECT 2 * count AS twice FROM strain",
    "reach": f"SELECT id, {SLOW} AS reach FROM booms",
}


def create(it: Recording) -> None:
    it.table("regions", "id INT PRIMARY KEY, name TEXT")
    it.table("ports", "id INT PRIMARY KEY, region INT, name TEXT, depth NUMERIC(6, 2), tags TEXT[], details JSONB")
    it.table("ships", "id BIGINT PRIMARY KEY, flag TEXT, length DOUBLE PRECISION, built DATE, idle BOOLEAN")
    it.table("calls", "id BIGINT PRIMARY KEY, ship BIGINT, port INT, fee NUMERIC(10, 2), stay INTERVAL")
    moves = "ship BIGINT, port INT, tons INT, cargo TEXT, at TIMESTAMPTZ"
    it.table("moves", moves, "retention = '1 second'", "WATERMARK FOR at AS at - INTERVAL '1 hour'")
    it.table("scans", "yard INT, container INT")
    it.checked.remove("scans")
    it.table("alerts", "yard INT, remainder INT", "retention = '300000 days'")
    it.table("notes", "port INT, remark TEXT, code CHAR(4)")
    it.table("crew", "id INT PRIMARY KEY, employer VARCHAR(20), nickname TEXT, badge UUID, photo BYTEA, since TIMESTAMP(3)")
    it.table("cranes", "id INT PRIMARY KEY, n INT")
    it.table("booms", "id INT PRIMARY KEY, n INT")
    it.table("shares", "id INT PRIMARY KEY, n INT")
    it.table("lifts", "crane INT", "retention = '1 second'")
    it.views(OVER_MOVES)
    it.views(OVER_OTHERS)
    it.views({"remarks": "SELECT port, count(*), max(code) FROM notes GROUP BY 1"})
    it.views({"side_tons": "SELECT region, sum(tons) FROM moves JOIN ports p ON p.id = port GROUP BY 1"}, "side")
    it.views({"side_fees": "SELECT count(*), max(sum) FROM fees"}, "side")
    it.views({"twice_kept": "SELECT cargo, count(*) FROM moves GROUP BY 1"}, "default,side")
    it.views({"parts": "SELECT count(*), sum(100 / n) FROM shares"})
    for name, query in STOPPED.items():
        it.views({name: query})
    it.both("CREATE VIEW dear_calls AS SELECT id, fee FROM calls WHERE fee > 50")
    it.checked.append("dear_calls")
    it.freshet("CREATE INDEX ON calls (port); CREATE INDEX ON by_port (count); ALTER POOL side SET (max_lag = '2 hours')")
    for sql in [
        "INSERT INTO regions SELECT n, 'region ' || n FROM generate_series(0, 2) n",
        "INSERT INTO ports SELECT n, n % 3, 'port ' || n, 9.5 + n, ARRAY['tag ' || n % 2, 'all'], "
        "('{\"cranes\": ' || n || '}')::jsonb FROM generate_series(0, 7) n",
        "INSERT INTO ships SELECT n, nullif('flag ' || n % 4, 'flag 3'), 100.25 + n, DATE '2001-02-03' + n * 100, n % 5 = 0 "
        "FROM generate_series(0, 11) n",
        "INSERT INTO calls SELECT n, n * 7 % 13, n % 9, n * 3719 % 10000 / 100.0, n * INTERVAL '50 minutes' "
        "FROM generate_series(1, 30) n",
        "INSERT INTO moves SELECT n * 5 % 14, n % 9, n * 37 % 101, 'cargo ' || n % 3, "
        "TIMESTAMPTZ '2026-01-01Z' + n * INTERVAL '7 minutes' FROM generate_series(1, 60) n",
        # Many facts of one key in one batch.
        "INSERT INTO moves SELECT 4, 3, n % 50, 'cargo 1', TIMESTAMPTZ '2026-01-01 07:00Z' FROM generate_series(1, 300) n",
        "INSERT INTO crew SELECT n, CASE WHEN n % 3 = 0 THEN 'agent' ELSE 'other' END, 'sailor ' || n, md5(n::text)::uuid, "
        "decode(md5(n::text), 'hex'), TIMESTAMP '2020-01-01' + n * INTERVAL '25.001 seconds' FROM generate_series(1, 12) n",
        "INSERT INTO cranes VALUES (1, 1), (2, 1)",
        "INSERT INTO shares VALUES (1, 4), (2, 5)",
        "INSERT INTO booms VALUES (1, 4), (2, 5)",
    ]:
        it.both(sql)


def edit(it: Recording, turn: int, tokens: dict[str, str]) -> None:
    """Reads, adds to and retracts from the state of every view."""
    for sql in [
        f"INSERT INTO moves SELECT (n + {turn}) * 5 % 14, n % 9, (n + {turn}) * 41 % 103, 'cargo ' || n % 4, "
        f"TIMESTAMPTZ '2026-01-01 05:00:01Z' + {turn} * INTERVAL '2 hours' + n * INTERVAL '7 minutes' FROM generate_series(1, 15) n",
        f"INSERT INTO calls SELECT n + 5 * {turn}, n * 3 % 14, (n + {turn}) % 9, (n + {turn}) * 2713 % 10000 / 100.0, "
        "n * INTERVAL '40 minutes' FROM generate_series(22, 30) n",
        f"INSERT INTO ships VALUES (12 - {turn}, 'flag {turn % 2}', 90.5 + {turn}, DATE '1999-01-01', true)",
        f"UPDATE regions SET name = 'renamed {turn}' WHERE id = {turn % 3}",
        f"INSERT INTO ports VALUES ({8 - turn}, {turn % 3}, 'moved {turn}', {20 - 2 * turn}, ARRAY['new'], '{{\"cranes\": null}}')",
        f"INSERT INTO scans SELECT 1, n * n % {397 + turn} FROM generate_series(1, 5000) n",
        f"INSERT INTO alerts VALUES (1, {turn * turn})",
        f"INSERT INTO lifts SELECT 1 + n % 2 FROM generate_series(1, {10 + turn}) n",
        f"DELETE FROM calls WHERE id % 7 = {turn}",
        f"DELETE FROM ships WHERE id = {turn}",
        f"DELETE FROM ports WHERE id = {turn - 1}",
        f"UPDATE crew SET employer = 'agent' WHERE id = {turn}",
    ]:
        it.both(sql)
    # Only the stored watermark tells that this row is late.
    late = f"VALUES (1, 1, {turn}, 'too late', TIMESTAMPTZ '2026-01-01 03:00Z')"
    it.freshet(f"INSERT INTO moves {late}")
    it.oracle.run(f"INSERT INTO moves_late {late}")
    send_notes(it, turn, tokens, is_new=True)


def send_notes(it: Recording, turn: int, tokens: dict[str, str], is_new: bool) -> None:
    """Two producers of one name, in the namespaces of an administrator and of a token."""
    row = {"port": turn % 2, "code": f"c{turn}"} | ({"remark": "fog"} if turn == 1 else {"weather": "rain"})
    it.send("notes", [row], "clerk", turn, None, is_new)
    for seq in [2 * turn - 1, 2 * turn]:
        it.send("notes", [row, row], "clerk", seq, tokens["scanner"], is_new)


def protect(it: Recording) -> dict[str, str]:
    rights: dict[str, dict[str, object]] = {
        "agent": {"subscribe": ["fees", "crew", "by_*"]},
        "stranger": {"subscribe": ["fees", "crew"], "expires_in": 99 * 365 * 24 * 3600},
        "scanner": {"ingest": ["notes"]},
        "brief": {"subscribe": ["*"], "expires_in": 1},
    }
    replies = {
        name: it.cluster.call("/v1/tokens", json.dumps({"name": name, **given}), kind="application/json")
        for name, given in rights.items()
    }
    it.freshet(
        "CREATE POLICY near ON fees FOR SELECT TO agent USING (port < 4);"
        "CREATE POLICY own ON crew USING (employer = current_user);"
        "CREATE POLICY claimed ON crew USING (nickname = current_setting('request.jwt.claims', true)::json ->> 'sub')"
    )
    return {name: reply.get("secret") or reply["token"] for name, reply in replies.items()}


def alter(it: Recording) -> None:
    it.both("ALTER TABLE notes ADD COLUMN weather TEXT")
    it.both("ALTER TABLE notes DROP COLUMN remark")
    it.both("ALTER TABLE crew ADD COLUMN grade SMALLINT")
    it.both("ALTER TABLE crew DROP COLUMN photo")
    it.freshet("ALTER MATERIALIZED VIEW met RENAME TO encounters; ALTER TABLE alerts SET (retention = '200000 days')")
    it.oracle.run("ALTER VIEW met RENAME TO encounters")
    it.freshet("DROP MATERIALIZED VIEW quartiles")
    it.oracle.run("DROP VIEW quartiles")
    it.checked = [name for name in it.checked if name not in ("met", "quartiles")] + ["encounters"]
    it.views({"quartiles": OVER_OTHERS["quartiles"].replace("(4)", "(3)")})


def check(it: Recording, tokens: dict[str, str]) -> None:
    it.check_all()
    for lookup in ["calls WHERE port = 3", "by_port WHERE count = 4", "crew WHERE id = 9"]:
        it.check(lookup)
    it.check("(SELECT count(*), sum(container) FROM scans) totals")
    it.check("by_port", tokens["agent"])
    it.check("fees", tokens["agent"], "port < 4")
    it.check("fees WHERE port = 5", tokens["agent"], "false")
    it.check("fees", tokens["stranger"], "false")
    it.check("crew", tokens["agent"], "employer = 'agent'")
    it.check("crew", tokens["stranger"], "false")


def until_stopped(it: Recording, view: str) -> None:
    until(f"{view} is stopped", lambda: view in [stop["name"] for stop in it.cluster.status()["stops"]])


def record(it: Recording, prefix: str) -> None:
    cluster = it.cluster
    # Short epochs soon fill enough blocks of the log for snapshots, retired blocks and pages of history.
    cluster.start("c1", "--epoch-interval=10ms")
    cluster.start("g1")
    for worker, pool in [("w1", "default"), ("w2", "default"), ("w3", "side")]:
        cluster.start(worker, f"--pool={pool}", "--spill-beyond=0")
    cluster.settle()
    create(it)
    tokens = protect(it)
    edit(it, 1, tokens)
    it.expire("moves")
    alter(it)
    it.views({f"{name}_2": OVER_MOVES[name] for name in ["by_region", "by_port", "deep_cargo", "hourly"]})
    it.both("INSERT INTO moves SELECT n, n % 9, 7 * n, 'cargo 2', TIMESTAMPTZ '2026-01-01 08:30Z' FROM generate_series(0, 13) n")
    it.expire("moves")
    it.expire("lifts")
    it.views({"by_flag_3": OVER_MOVES["by_flag"]})
    check(it, tokens)
    plan = json.dumps(it.freshet("EXPLAIN MATERIALIZED VIEW by_region"))
    assert "Kernel" in plan, plan
    it.until_checkpoint()
    assert all(worker["stored_bytes"] for worker in cluster.status()["workers"]), "some worker has no sorted runs"

    # From here on, changes lie on top of the sorted runs.
    for worker, pool in [("w1", "default"), ("w2", "default"), ("w3", "side")]:
        cluster.start(worker, f"--pool={pool}")
        cluster.settle()
    it.freshet("ALTER POOL default SET (max_lag = '5 seconds')")
    for table, view in [("cranes", "strain"), ("booms", "reach")]:
        it.both(f"UPDATE {table} SET n = 900000 WHERE id = 2")
        until_stopped(it, view)
        cluster.settle()
    it.freshet("ALTER POOL default SET (max_lag = '1 hour')")
    it.both("INSERT INTO shares VALUES (3, 0), (4, 0)")
    it.checked = [name for name in it.checked if name not in [*STOPPED, "parts"]]
    edit(it, 2, tokens)
    it.expire("moves")
    it.expire("lifts")

    def is_collected() -> bool:
        it.both("UPDATE regions SET name = name WHERE id = 0")
        return len(list(it.folder.glob("store/retired/*"))) >= 2 and len(list(it.folder.glob("store/history/*"))) >= 2

    until("the log has been compacted", is_collected)
    segments = set(it.folder.glob("store/segments/*"))
    until("expired input has been deleted", lambda: sum(not path.exists() for path in segments) > 50)
    it.stop_checkpoints()
    edit(it, 3, tokens)
    check(it, tokens)
    assert {stop["name"] for stop in cluster.status()["stops"]} == set(STOPPED), cluster.status()["stops"]
    subprocess.run([cluster.binary, "backup", "--store=store", "--to=backup"], cwd=it.folder, check=True)
    assert cluster.status()["checkpoint_epoch"] < it.epoch - 10
    it.kill()

    it.later("add_pool", pool="side")
    check(it, tokens)
    it.later("refuse", sql="SELECT * FROM ships", token=tokens["agent"], code="forbidden")
    it.later("refuse", sql="SELECT * FROM ships", token=tokens["brief"], code="unauthorized")
    for name in STOPPED:
        it.later("refuse", sql=f"SELECT * FROM {name}", token=None, code="view_failed")
    # A view is in error until the last of its causes has been retracted.
    for cause in [3, 4]:
        it.later("refuse", sql="SELECT * FROM parts", token=None, code="division_by_zero")
        it.both(f"UPDATE shares SET n = 10 WHERE id = {cause}")
    it.checked.append("parts")
    send_notes(it, 3, tokens, is_new=False)
    # A row that is late must be known as such before any other moves the watermark.
    late = "VALUES (2, 2, 2, 'too late', TIMESTAMPTZ '2026-01-01 11:30Z')"
    it.freshet(f"INSERT INTO moves {late}")
    it.oracle.run(f"INSERT INTO moves_late {late}")
    edit(it, 4, tokens)
    check(it, tokens)
    it.both("UPDATE cranes SET n = 3 WHERE id = 2")
    it.both("UPDATE booms SET n = 6 WHERE id = 2")
    it.freshet("ALTER MATERIALIZED VIEW strain RESUME")
    it.freshet("ALTER MATERIALIZED VIEW reach RESUME")
    it.checked += STOPPED
    # New views are backfilled from pages of history, and from the state of old views.
    it.views({"new_scans": "SELECT container % 7 AS rest, count(*) FROM scans GROUP BY 1"})
    it.views({"new_notes": "SELECT weather, code, count(*) FROM notes GROUP BY 1, 2"}, "side")
    it.views({"new_ports": "SELECT name, count FROM by_port WHERE min < 30"})
    check(it, tokens)
    edit(it, 5, tokens)
    it.later("restart")
    edit(it, 6, tokens)
    check(it, tokens)
    it.archive(Path(f"{prefix}-harbor.tar.xz"), "store", "cache")
    it.archive(Path(f"{prefix}-harbor-backup.tar.xz"), "backup")
