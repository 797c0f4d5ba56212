"""Three sessions take random turns, here and in PostgreSQL. Usage: interleavings.py BINARY SEED [STEPS]

Each statement must have the same outcome in both, but for these differences, which the manual lists:
- In a table with `on_conflict = 'replace'`, a plain INSERT replaces the row of its key, and gets 23505 if a policy hides that
  row. An odd seed gives `loads` that option, and an even one `staff`.
- A materialized view does not show an open transaction's writes.
- A statement that PostgreSQL keeps waiting, or fails with 40001, goes on here. Its COMMIT then fails with 40001, unless
  it has had the outcome that PostgreSQL comes to.
- So it is for an INSERT into such a table of a key that others have deleted since the snapshot, which PostgreSQL takes for
  a new row.
- A plain INSERT into any other table leads to no 40001. If PostgreSQL keeps it waiting and then gives 23505, its COMMIT does.
"""

import random
import re
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[5] / "audit/cases"))

import psycopg  # noqa: E402
import rig  # noqa: E402
from sources import Postgres  # noqa: E402

SCHEMA = """
    CREATE TABLE loads (id INT PRIMARY KEY, port TEXT, kg INT NOT NULL DEFAULT 2 CHECK (kg BETWEEN 0 AND 5),
        made TIMESTAMPTZ DEFAULT now(), stamped TIMESTAMPTZ, CHECK (made = stamped));
    CREATE TABLE staff (port TEXT PRIMARY KEY, name TEXT);
    CREATE TABLE log (kg INT);
    CREATE POLICY own ON loads USING (port IN (SELECT port FROM staff WHERE name = current_user));
    ALTER TABLE loads ENABLE ROW LEVEL SECURITY;
    INSERT INTO staff VALUES ('oslo', 'ann')"""
TOTAL = "VIEW total AS SELECT count(*), sum(kg) FROM loads"
TABLES = ["SELECT id, port, kg FROM loads", "TABLE staff", "TABLE log"]
# It takes each load's weight for the next one's id.
CHAIN = "WITH RECURSIVE r AS (SELECT id, kg FROM loads WHERE id = {} UNION SELECT l.id, l.kg FROM r JOIN loads l ON l.id = r.kg) TABLE r"
UNRELATED_DDL = ["CREATE TABLE IF NOT EXISTS aside (n INT)", "DROP TABLE IF EXISTS aside", "COMMENT ON TABLE loads IS '{}'"]
REPLACE = {"loads": "(id) DO UPDATE SET port = excluded.port, kg = excluded.kg", "staff": "(port) DO UPDATE SET name = excluded.name"}
last_errors = {}


def outcome(link, sql):
    """A statement's sorted rows, or else its tag, or else its SQLSTATE."""
    try:
        result = link.execute(sql)
        return sorted(result.fetchall(), key=repr) if result.description else result.statusmessage
    except psycopg.Error as error:
        assert error.sqlstate, error
        diag = error.diag
        last_errors[link] = diag.message_primary, diag.message_detail, diag.schema_name, diag.table_name, diag.constraint_name
        return "23505" if "(USING expression)" in str(error) else error.sqlstate


def is_error(result):
    return isinstance(result, str) and result[0].isdigit()


def rows_named(sql):
    """The table and the keys of a DELETE or of an INSERT of values."""
    return {(sql.split()[2], key) for key in re.findall(r"(?:WHERE \w+ = |VALUES \(|\), \()([\w']+)", sql)}


def random_write(rng, is_administrator, replacing):
    key, port, kg = rng.randrange(4), rng.choice(["oslo", "oslo", "lima"]), rng.choice([0, 1, 3, 5, 5, 6, "DEFAULT", "DEFAULT", "NULL"])
    insert = f"INSERT INTO loads VALUES ({key}, '{port}', {kg}, DEFAULT, now())"
    return rng.choice([
        insert,
        insert if replacing == "loads" else f"INSERT INTO loads (id, port) VALUES ({key}, '{port}'), ({rng.randrange(4)}, '{port}')",
        insert + " ON CONFLICT (id) DO UPDATE SET kg = loads.kg + 1" * is_administrator,
        f"UPDATE loads SET kg = kg + 1 WHERE id = {key}",
        f"UPDATE loads SET kg = kg WHERE id = {key}",
        f"UPDATE loads SET port = '{port}' WHERE id = {key}",
        f"UPDATE loads SET kg = DEFAULT WHERE port = '{port}'",
        f"UPDATE loads SET kg = kg - 1 WHERE id = {key} RETURNING port, kg",
        f"UPDATE loads SET kg = kg + 1 WHERE id = {key}; UPDATE loads SET kg = kg / 2 WHERE id = {key}",
        f"SELECT kg FROM loads WHERE id = {key} FOR UPDATE; UPDATE loads SET kg = (kg + 1) % 6 WHERE id = {key}",
        f"DELETE FROM loads WHERE id = {key}",
        f"INSERT INTO staff VALUES ('{port}', '{rng.choice(['ann', 'ann', 'bob'])}')",
        "DELETE FROM staff WHERE port = 'lima'",
        f"INSERT INTO log SELECT kg FROM loads WHERE id = {key}",
    ])


class Session:
    """One connection to each of the two systems."""

    def __init__(self, name, here, there):
        self.name, self.here, self.there = name, here, there
        self.has_snapshot, self.deleted, self.deleted_by_others = False, set(), set()
        self.is_open, self.has_failed, self.has_written, self.savepoints = False, False, False, 0

    def agree(self, sql):
        here, there = outcome(self.here, sql), outcome(self.there, sql)
        print(self.name, sql, here, file=sys.stderr)
        assert here == there, f"PostgreSQL gave {there}"

    def end(self, sql, scene):
        self.agree(sql)
        for other in scene.sessions:
            other.deleted_by_others |= self.deleted
        self.is_open, self.has_failed, self.has_written, self.savepoints = False, False, False, 0

    def write(self, sql, scene):
        is_plain = " VALUES " in sql and "ON CONFLICT" not in sql
        replaces = is_plain and sql.split()[2] == scene.replacing
        here, has_waited = outcome(self.here, sql), False
        running = scene.thread.submit(outcome, self.there, f"{sql} ON CONFLICT {REPLACE[sql.split()[2]]}" if replaces else sql)
        print(self.name, sql, here, file=sys.stderr)
        while wait([running], 0.005).not_done:
            for holder in scene.holders_of_locks_for(self):
                holder.end("COMMIT", scene)
                has_waited = True
        there, self.has_written, self.has_failed = running.result(), True, is_error(here)
        if here == "DELETE 1":
            self.deleted |= rows_named(sql)
        may_revive = self.has_snapshot and " VALUES " in sql and rows_named(sql) & self.deleted_by_others
        if not has_waited and there != "40001" and not may_revive:
            assert here == there, f"PostgreSQL gave {there}"
            # Of two keys that are taken, either may be named.
            if here == "23505" and not replaces and len(rows_named(sql)) == 1:
                assert last_errors[self.here] == last_errors[self.there], last_errors
                scene.duplicates += 1
            return
        commit = outcome(self.here, "COMMIT")
        print(self.name, "COMMIT", commit, file=sys.stderr)
        refusal = "40001" if replaces or not is_plain else "23505" if there == "23505" else None
        assert commit == ("ROLLBACK" if self.has_failed else refusal) or (commit, here) == ("COMMIT", there), f"PostgreSQL gave {there}"
        self.there.execute("COMMIT" if commit == "COMMIT" else "ROLLBACK")
        scene.conflicts += 1
        self.end("ROLLBACK", scene)

    def step(self, rng, scene):
        choice, is_administrator = rng.random(), self.name != "ann"
        if not self.is_open:
            self.is_open, self.has_snapshot, self.deleted, self.deleted_by_others = True, rng.random() < 0.5, set(), set()
            self.agree(f"BEGIN ISOLATION LEVEL {'REPEATABLE READ' if self.has_snapshot else 'READ COMMITTED'}")
        elif self.savepoints and choice < (0.8 if self.has_failed else 0.06):
            self.savepoints, self.has_failed = rng.randint(1, self.savepoints), False
            self.agree(f"ROLLBACK TO s{self.savepoints}")
        elif self.has_failed or choice < 0.2:
            self.end(rng.choice(["COMMIT"] * 5 + ["ROLLBACK"]), scene)
        elif choice < 0.3:
            self.savepoints += 1
            self.agree(f"SAVEPOINT s{self.savepoints}")
        elif choice < 0.55:
            views = ["TABLE total"] * 3 * (is_administrator and not self.has_written)
            self.agree(rng.choice([*TABLES, *views, f"SELECT port, kg FROM loads WHERE id = {(key := rng.randrange(4))}", CHAIN.format(key)]))
        else:
            self.write(random_write(rng, is_administrator, scene.replacing), scene)


class Scene:
    def __init__(self, cluster, server, replacing):
        def session(name, token=None):
            addresses = [cluster.dsn(token=token), f"host=127.0.0.1 port={server.port} dbname=postgres user={name if token else 'postgres'}"]
            return Session(name, *(psycopg.connect(address, autocommit=True) for address in addresses))

        cluster.run(f"{SCHEMA}; CREATE MATERIALIZED {TOTAL}; ALTER TABLE {replacing} SET (on_conflict = 'replace')")
        self.replacing, self.duplicates = replacing, 0
        server.sql(f"{SCHEMA}; CREATE {TOTAL}; CREATE ROLE ann LOGIN; GRANT ALL ON loads, staff, log TO ann")
        made = cluster.ask("POST", "/v1/tokens", '{"name": "ann", "subscribe": ["*"], "ingest": ["*"]}', "application/json")[1]
        self.observer, self.thread, self.conflicts = session("observer"), ThreadPoolExecutor(1), 0
        self.sessions = [session("one"), session("other"), session("ann", made["token"])]
        self.pids = {each: each.there.info.backend_pid for each in self.sessions}

    def holders_of_locks_for(self, waiter):
        [(pids,)] = self.observer.there.execute("SELECT pg_blocking_pids(%s)", [self.pids[waiter]])
        return [session for session, pid in self.pids.items() if pid in pids]


def play(seed, steps=1000):
    with rig.Cluster(workers=1, token="administrator-of-the-test") as cluster, Postgres() as server:
        rng, scene = random.Random(seed), Scene(cluster, server, "loads" if seed % 2 else "staff")
        for step in range(steps):
            session = rng.choice(scene.sessions)
            session.step(rng, scene)
            if rng.random() < 0.05:
                scene.observer.agree(rng.choice(UNRELATED_DDL).format(step))
            for query in [] if session.is_open else TABLES:
                scene.observer.agree(query)
        assert scene.conflicts, "no two transactions have met"
        assert scene.duplicates, "no key was taken"


rig.options.bin = sys.argv[1]
play(*map(int, sys.argv[2:]))
