"""Transactions, driven with psycopg. Run by postgres.rs, with the name of one check and a connection string."""

import copy
import random
import sys
import threading
from dataclasses import dataclass, field

import psycopg
from psycopg import errors
from psycopg.pq import TransactionStatus

check, address = sys.argv[1:3]

ACCOUNTS = """CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL) WITH (on_conflict = 'replace'); CREATE TABLE log (n INT);
    CREATE TABLE barrier (n INT PRIMARY KEY) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t;
    INSERT INTO t VALUES (1, 100), (2, 0); INSERT INTO log VALUES (7)"""
START = [(1, 100), (2, 0)]


def connect(setup=None):
    db = psycopg.connect(address, autocommit=True)
    if setup:
        db.execute(setup)
    return db


def refused(error, action, *arguments):
    try:
        action(*arguments)
    except error as found:
        return found
    raise AssertionError(f"no {error.__name__} from {arguments}")


def newest(db, query):
    """The query's rows, once the connection has learned of every acknowledged write."""
    db.execute("DELETE FROM barrier")
    return sorted(db.execute(query).fetchall(), key=repr)


def copy_in(db, table, data):
    with db.cursor().copy(f"COPY {table} FROM STDIN") as stream:
        stream.write(data)


def copy_and_discard():
    """A row that arrives between the copy and the commit would be in neither table."""
    db, other = connect(ACCOUNTS), connect()
    db.execute("CREATE TABLE empty (n INT); CREATE TABLE archive (n INT); CREATE TABLE wide (n INT PRIMARY KEY, old INT)")
    rebuild = "ALTER TABLE log RENAME TO l; CREATE TABLE log (n BIGINT); INSERT INTO log TABLE l; DROP TABLE l"
    for table, script in [
        ("log", rebuild),
        ("empty", "INSERT INTO archive TABLE empty; TRUNCATE empty"),
        ("t", "INSERT INTO archive TABLE total; TRUNCATE t"),
        ("wide", "ALTER TABLE wide ADD new BIGINT; UPDATE wide SET new = old; ALTER TABLE wide DROP old"),
    ]:
        db.execute(f"BEGIN; {script}")
        other.execute(f"INSERT INTO {table} VALUES ({'8, 8' if table in ('t', 'wide') else 8})")
        assert f'"{table}"' in str(refused(errors.SerializationFailure, db.execute, "COMMIT"))
        db.execute(f"BEGIN; {script}")
        other.execute("CREATE TABLE unrelated (n INT); INSERT INTO barrier VALUES (1); DROP TABLE unrelated")
        db.execute("COMMIT")
    assert [newest(db, f"TABLE {it}") for it in ["log", "archive", "wide"]] == [[(7,), (8,)], [(108,), (8,)], [(8, 8)]]
    # A copy that was taken back does not count, and nor does one of a table that stays.
    db.execute("BEGIN; SAVEPOINT s; INSERT INTO archive TABLE log; ROLLBACK TO s; TRUNCATE log")
    db.execute("INSERT INTO log TABLE empty")
    other.execute("INSERT INTO log VALUES (9); INSERT INTO empty VALUES (9)")
    db.execute("COMMIT")
    assert newest(db, "TABLE log") == []


def ddl_keeps_to_what_it_saw():
    db, other = connect("CREATE TABLE a (n INT, m INT); CREATE TABLE b (n INT, m INT); CREATE TABLE c (n INT)"), connect()
    swap = "ALTER TABLE a RENAME TO x; ALTER TABLE b RENAME TO a; ALTER TABLE x RENAME TO b"
    for own, others in [
        ("DROP TABLE a", swap),
        ("TRUNCATE a; INSERT INTO c VALUES (1)", swap),
        ("ALTER TABLE a DROP m", swap),
        ("DROP TABLE IF EXISTS d", "CREATE TABLE d (n INT)"),
        ("DROP TABLE c CASCADE", "CREATE VIEW v AS TABLE c"),
    ]:
        db.execute(f"BEGIN; {own}")
        other.execute(others)
        refused(errors.SerializationFailure, db.execute, "COMMIT")
    assert db.execute("SELECT a.m, b.m FROM a, b, d, v").fetchall() == []
    db.execute("BEGIN; DROP TABLE c CASCADE")
    other.execute(swap)
    db.execute("COMMIT")
    refused(errors.UndefinedTable, db.execute, "TABLE v")


def failed_transaction_commits_half():
    db = connect(ACCOUNTS)
    db.execute("BEGIN")
    db.execute("UPDATE t SET n = n - 30 WHERE id = 1")
    assert db.info.transaction_status == TransactionStatus.INTRANS
    refused(errors.NotNullViolation, db.execute, "UPDATE t SET n = NULL WHERE id = 2")
    assert db.info.transaction_status == TransactionStatus.INERROR
    for statement in ["SELECT 1", "SET timezone = 'UTC'", "SAVEPOINT s", "DROP TABLE log", "SUBSCRIBE total"]:
        refused(errors.InFailedSqlTransaction, db.execute, statement)
    refused(errors.InFailedSqlTransaction, db.execute, "SELECT n FROM t WHERE id = %s", [1])
    refused(errors.InFailedSqlTransaction, copy_in, db, "log", "1\n")
    assert db.execute("COMMIT").statusmessage == "ROLLBACK"
    assert db.info.transaction_status == TransactionStatus.IDLE
    assert newest(db, "TABLE t") == START


def requests_are_transactions():
    db = connect(ACCOUNTS)
    refused(errors.DivisionByZero, db.execute, "DELETE FROM t; INSERT INTO log VALUES (1); SELECT 1 / 0")
    refused(errors.UndefinedColumn, db.execute, "DELETE FROM t; TABLE total; SELECT nothing")
    refused(errors.NotNullViolation, db.execute, "TRUNCATE log; DROP TABLE t CASCADE; INSERT INTO barrier VALUES (NULL)")
    refused(errors.NotNullViolation, db.cursor().executemany, "INSERT INTO t VALUES (%s, %s)", [(3, 1), (4, None)])
    db.execute("DELETE FROM t; ROLLBACK")
    assert (newest(db, "TABLE t"), newest(db, "TABLE log")) == (START, [(7,)])

    failure = refused(errors.DivisionByZero, db.execute, "INSERT INTO log VALUES (8); COMMIT; TRUNCATE log; SELECT 1 / 0")
    assert "the statements before it took effect" in str(failure)
    assert newest(db, "TABLE log") == [(7,), (8,)]
    db.cursor().executemany("INSERT INTO t VALUES (%s, 1)", [(n,) for n in range(3, 2003)])
    results = db.execute("INSERT INTO t VALUES (0, 5); TABLE total")
    assert results.nextset() and results.fetchall() == [(2105,)], "a request that ends with a view sees its writes there"


def lost_connection():
    other = connect(ACCOUNTS)
    for begin in ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"]:
        db = connect(f"{begin}; DELETE FROM t; TRUNCATE log; DROP MATERIALIZED VIEW total; CREATE TABLE new (n INT)")
        copy_in(db, "new", "1\n")
        db.close()
    assert [newest(other, f"TABLE {name}") for name in ("t", "log", "total")] == [START, [(7,)], [(100,)]]
    refused(errors.UndefinedTable, other.execute, "TABLE new")


def ddl():
    db, other = connect(ACCOUNTS), connect()
    db.execute("CREATE INDEX ON t (n)")
    migration = [
        "UPDATE t SET n = n + 1",
        "ALTER TABLE t ADD COLUMN twice INT",
        "UPDATE t SET twice = 2 * n WHERE id = 1",
        "CREATE TABLE new (id INT PRIMARY KEY, n INT)",
        "INSERT INTO new SELECT n, n FROM log",
        "CREATE MATERIALIZED VIEW of_new AS SELECT count(*) FROM new, t",
        "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(twice) FROM t",
        "DROP TABLE log",
        "ALTER TABLE new RENAME TO log",
    ]
    queries = ["TABLE t", "SELECT id FROM t WHERE twice IS NULL AND id = 2", "TABLE log", "TABLE of_new", "TABLE total"]
    after = [[(1, 101, 202), (2, 1, None)], [(2,)], [(7, 7)], [(2,)], [(202,)]]
    for end in ["ROLLBACK", "conflict", "COMMIT"]:
        db.execute("BEGIN")
        for statement in migration:
            db.execute(statement)
        assert [newest(db, query) for query in queries] == after
        assert db.execute("SELECT count(*) FROM pg_class WHERE relname = 'of_new'").fetchall() == [(1,)]
        assert [newest(other, f"TABLE {name}") for name in ("t", "log", "total")] == [START, [(7,)], [(100,)]]
        if end == "conflict":
            other.execute("UPDATE t SET n = 5 WHERE id = 2")
            refused(errors.SerializationFailure, db.execute, "COMMIT")
            other.execute("UPDATE t SET n = 0 WHERE id = 2")
            continue
        # Others' DDL takes the ids that the transaction had in mind, and a large batch looks like a conflict.
        other.execute(f"CREATE TABLE beside_{end} (n INT)")
        other.execute(f"CREATE SCHEMA apart_{end}; CREATE TABLE apart_{end}.t (n INT)")
        assert db.execute("SELECT count(*) FROM t").fetchall() == [(2,)], "a namesake is no conflict"
        other.execute("INSERT INTO t SELECT n, 0 FROM generate_series(3, 300) n")
        other.execute("DELETE FROM t WHERE id > 2")
        db.execute(end)
    assert [newest(other, query) for query in queries] == after

    db.execute("BEGIN; INSERT INTO log VALUES (1, 1)")
    other.execute("ALTER TABLE log ADD COLUMN note TEXT")
    refused(errors.SerializationFailure, db.execute, "COMMIT")
    for change in ["ALTER TABLE beside_commit ADD COLUMN more TEXT", "TRUNCATE beside_commit"]:
        db.execute("BEGIN; CREATE TABLE own (n INT)")
        other.execute(f"{change}; INSERT INTO beside_commit VALUES (1, 'x')")
        refused(errors.SerializationFailure, newest, db, "TABLE beside_commit")
        db.execute("ROLLBACK")
    db.execute("BEGIN; CREATE TABLE IF NOT EXISTS raced (n INT); INSERT INTO raced VALUES (1)")
    other.execute("CREATE TABLE raced (n INT)")
    refused(errors.SerializationFailure, db.execute, "COMMIT")
    db.execute("BEGIN; CREATE TABLE IF NOT EXISTS raced (n INT); INSERT INTO raced VALUES (2); COMMIT")
    assert newest(other, "TABLE raced") == [(2,)]


def conflicts():
    db, other = connect(ACCOUNTS), connect()
    for level, write in [("READ COMMITTED", "UPDATE t SET n = 1 WHERE id = 2"), ("REPEATABLE READ", "INSERT INTO t VALUES (2, 1)")]:
        db.execute(f"BEGIN ISOLATION LEVEL {level}; TABLE t; SET timezone = 'Asia/Tokyo'; INSERT INTO log VALUES (1); {write}")
        other.execute("UPDATE t SET n = n + 2 WHERE id = 2")
        refused(errors.SerializationFailure, db.execute, "COMMIT")
        assert db.info.transaction_status == TransactionStatus.IDLE
        assert db.execute("SHOW timezone").fetchall() == [("UTC",)]
    assert (newest(db, "TABLE t"), newest(db, "TABLE log")) == ([(1, 100), (2, 4)], [(7,)])

    is_over = threading.Event()

    def produce():
        """Its batches are too large for the coordinator to know their keys."""
        producer = connect()
        while not is_over.is_set():
            producer.execute("INSERT INTO t SELECT n, 0 FROM generate_series(3, 999) n; INSERT INTO log VALUES (0)")

    for _ in range(3):
        threading.Thread(target=produce, daemon=True).start()
    for _ in range(5):
        with db.transaction():
            db.execute("UPDATE t SET n = n + 1 WHERE id = 1")
            db.execute("INSERT INTO log VALUES (1)")
    is_over.set()
    assert newest(db, "SELECT n FROM t WHERE id = 1") == [(105,)]


def cursors_and_late_rows():
    db, warnings = connect(ACCOUNTS), []
    db.add_notice_handler(lambda notice: warnings.append((notice.severity, notice.message_primary)))
    db.execute("BEGIN; INSERT INTO t SELECT n, 1 FROM generate_series(3, 50000) n; DECLARE c CURSOR FOR SELECT n FROM t")
    db.execute("DELETE FROM t WHERE id > 2")
    assert sum(n for (n,) in db.execute("FETCH ALL FROM c")) == 50098
    db.execute("COMMIT")
    db.execute("CREATE TABLE pings (at TIMESTAMP, WATERMARK FOR at AS at - INTERVAL '1 hour')")
    db.execute("INSERT INTO pings VALUES ('2020-02-01')")
    db.execute("INSERT INTO pings VALUES ('2020-01-01'), ('2020-02-01')")
    copy_in(db, "pings", "2020-01-01\n")
    db.execute("BEGIN; INSERT INTO pings VALUES ('2020-01-01'); INSERT INTO pings VALUES ('2020-01-02'); COMMIT")
    one = ("WARNING", "1 row was behind the watermark of pings, and is in pings_late")
    assert warnings == [one, one, ("WARNING", "2 rows were behind the watermark of pings, and are in pings_late")], warnings


def bounded():
    """The gateway has 256 MiB."""
    db = connect(ACCOUNTS + "; CREATE TABLE wide (text TEXT)")
    db.execute("BEGIN; INSERT INTO log VALUES (1); SAVEPOINT s")
    megabyte = "INSERT INTO wide SELECT repeat('x', 1024) FROM generate_series(1, 1024)"
    assert "32 MiB" in str(refused(errors.ProgramLimitExceeded, db.execute, f"{megabyte};" * 40))
    # One statement that passes the bound is told so too, and not to try again.
    db.execute("ROLLBACK TO s")
    assert "32 MiB" in str(refused(errors.ProgramLimitExceeded, copy_in, db, "wide", ("x" * 106 + "\n") * 400_000))
    db.execute(f"ROLLBACK TO s; {megabyte}; COMMIT")
    assert (newest(db, "SELECT count(*) FROM wide"), newest(db, "TABLE log")) == ([(1024,)], [(1,), (7,)])


@dataclass
class Changes:
    """What the model knows of an open transaction."""

    rows: dict = field(default_factory=dict)  # The row of each key that it has written, or None after a delete.
    expected: dict = field(default_factory=dict)  # The committed rows that it depends on.
    log: list = field(default_factory=list)
    truncated: set = field(default_factory=set)
    read_after: int | None = None  # How many commits had written `t` when one of its writes first read that.


class Model:
    """The committed state of `t (id, a, b)` and `log (n)`, and one connection's part in it."""

    def __init__(self, rows, log, commits):
        self.db, self.rows, self.log, self.commits = connect(), rows, log, commits
        self.changes, self.savepoints, self.has_failed = None, [], False

    def visible(self, changes):
        rows = ({} if "t" in changes.truncated else self.rows) | changes.rows
        log = ([] if "log" in changes.truncated else self.log) + changes.log
        return {key: row for key, row in rows.items() if row}, log

    def write(self, rng, changes):
        """A statement, and either its count or its SQLSTATE. `changes` gets its effect."""
        (rows, _), key, n = self.visible(changes), rng.randrange(6), rng.randrange(4)
        old = rows.get(key)
        some = {k: row for k, row in rows.items() if row[0] <= n}
        sql, written, reads = rng.choice([
            (f"INSERT INTO t VALUES ({key}, {n}, {n})", {key: (n, n)}, False),
            (f"COPY t\n{key}\t{n}\t\\N\n", {key: (n, None)}, False),
            (f"INSERT INTO t (id, a) VALUES ({key}, {n})", "23505" if old and old[1] is not None else {key: (n, None)}, True),
            (f"INSERT INTO t VALUES ({key}, {n}, 0) ON CONFLICT (id) DO UPDATE SET b = {n}", {key: (old[0], n) if old else (n, 0)}, True),
            (f"UPDATE t SET a = (a + 1) % 4 WHERE id = {key}", {key: ((old[0] + 1) % 4, old[1])} if old else {}, True),
            (f"UPDATE t SET b = NULL WHERE a <= {n}", {k: (row[0], None) for k, row in some.items()}, True),
            (f"UPDATE t SET a = NULL WHERE id = {key}", "23502" if old else {}, True),
            (f"DELETE FROM t WHERE id = {key}", {key: None} if old else {}, True),
            (f"INSERT INTO log SELECT a FROM t WHERE a <= {n}", [row[0] for row in some.values()], False),
        ])  # fmt: skip
        if isinstance(written, str):
            return sql, written
        if ("WHERE" in sql or "CONFLICT" in sql) and "t" not in changes.truncated and changes.read_after is None:
            changes.read_after = len(self.commits)
        if isinstance(written, list):
            changes.log += written
        else:
            if reads and "t" not in changes.truncated:
                changes.expected |= {k: self.rows.get(k) for k in written if k not in changes.rows}
            changes.rows |= written
        return sql, len(written)

    def commit(self, changes):
        if any(self.rows.get(key) != row for key, row in changes.expected.items()):
            return "40001"
        if "t" in changes.truncated and changes.read_after not in (None, len(self.commits)):
            return "40001"
        if changes.rows:
            self.commits.append(changes)
        rows, self.log[:] = self.visible(changes)
        self.rows.clear()
        self.rows.update(rows)
        return -1

    def run(self, sql, expected):
        try:
            if sql.startswith("COPY"):
                copy_in(self.db, "t", sql.split("\n", 1)[1])
                got = 1
            else:
                got = self.db.execute(sql).rowcount
        except psycopg.Error as error:
            got = error.sqlstate
        print(id(self) % 997, sql, got, file=sys.stderr)
        assert got == expected, (sql, got, expected)
        self.has_failed = self.changes is not None and isinstance(got, str)

    def end(self, sql, expected):
        self.changes, self.savepoints = None, []
        self.run(sql, expected)

    def step(self, rng, other, may_truncate):
        choice = rng.random()
        if self.changes is None and choice < 0.7:
            self.changes = Changes()
            self.run("BEGIN", -1)
        elif self.changes is None:
            self.run(*self.write(rng, changes := Changes()))
            self.commit(changes)
        elif self.savepoints and choice < (0.7 if self.has_failed else 0.08):
            del self.savepoints[rng.randrange(len(self.savepoints)) + 1 :]
            self.changes = copy.deepcopy(self.savepoints[-1])
            self.run(f"ROLLBACK TO s{len(self.savepoints)}", -1)
        elif self.has_failed or choice < 0.1:
            self.end(rng.choice(["ROLLBACK", "COMMIT"]) if self.has_failed else "ROLLBACK", -1)
        elif choice < 0.22:
            self.savepoints.append(copy.deepcopy(self.changes))
            self.run(f"SAVEPOINT s{len(self.savepoints)}", -1)
        elif choice < 0.36:
            if self.changes.truncated:
                other.end("ROLLBACK", -1)
            self.end("COMMIT", self.commit(self.changes))
        elif choice < 0.41 and may_truncate:
            self.changes.truncated.add(table := rng.choice(["t", "log"]))
            for part in [self.changes.log] if table == "log" else [self.changes.rows, self.changes.expected]:
                part.clear()
            self.run(f"TRUNCATE {table}", -1)
        else:
            self.run(*self.write(rng, self.changes))

    def compare(self, rng):
        (rows, log), key = self.visible(self.changes or Changes()), rng.randrange(6)
        assert newest(self.db, "TABLE t") == sorted(((k, *row) for k, row in rows.items()), key=repr)
        for query, expected in [
            (f"SELECT a, b FROM t WHERE id = {key}", [rows[key]] if key in rows else []),
            ("SELECT n FROM log ORDER BY n", [(n,) for n in sorted(log)]),
            ("SELECT count(*) FROM t JOIN log ON a = n", [(sum(log.count(a) for a, _ in rows.values()),)]),
            ("TABLE counts", [(len(self.rows), len(self.log))]),
        ]:
            assert self.db.execute(query).fetchall() == expected, (query, expected)


def against_a_model(seed=1, steps=200):
    """Two connections take turns at random statements. Each outcome and each table must be as the model says."""
    connect("""CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL, b INT) WITH (on_conflict = 'replace'); CREATE TABLE log (n INT);
        CREATE TABLE barrier (n INT PRIMARY KEY) WITH (on_conflict = 'replace');
        CREATE MATERIALIZED VIEW counts AS SELECT (SELECT count(*) FROM t) AS t, (SELECT count(*) FROM log) AS log""")
    rng, state = random.Random(seed), ({}, [], [])
    sessions = [Model(*state), Model(*state)]
    for _ in range(steps):
        turn = rng.randrange(2)
        sessions[turn].step(rng, sessions[1 - turn], may_truncate=turn == 0)
        for session in sessions:
            if not session.has_failed:
                session.compare(rng)


globals()[check](*map(int, sys.argv[3:]))
