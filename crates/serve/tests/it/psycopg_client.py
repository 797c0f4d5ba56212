"""Drives a gateway with psycopg. Run by postgres.rs, with the name of one check and a connection string."""

import datetime as dt
import select
import sys
import threading
import time
import uuid
from decimal import Decimal

import psycopg
from psycopg import errors

check, address = sys.argv[1:3]


def connect(**options):
    return psycopg.connect(address, **{"autocommit": True, **options})


def refused(error, action, *arguments):
    try:
        action(*arguments)
    except error as found:
        return found
    raise AssertionError(f"no {error.__name__} from {arguments}")


def conflicts(db, sql):
    """The statement fails with 40001, and its transaction goes on."""
    db.execute("SAVEPOINT attempt")
    refused(errors.SerializationFailure, db.execute, sql)
    db.execute("ROLLBACK TO attempt")


def values():
    """Every type goes in and comes out unchanged, as text and in binary."""
    db = connect()
    db.execute(
        "CREATE TABLE t (id INT PRIMARY KEY, a BOOL, b INT2, c INT8, d REAL, e FLOAT8, f NUMERIC(20, 6), g TEXT,"
        " h BYTEA, i UUID, j DATE, k TIME, l TIMESTAMP, m TIMESTAMPTZ, n INTERVAL)"
    )
    moment = dt.datetime(1999, 12, 31, 23, 59, 58, 123456)
    row = (True, -7, 2**62, 1.5, -0.1, Decimal("-12345.000067"), "ü\t'\\\n", b"\0\xff", uuid.UUID(int=7), moment.date(),
           moment.time(), moment, moment.replace(tzinfo=dt.timezone.utc), dt.timedelta(days=-3, microseconds=5))
    rows = [(0, *row), (1, *row), (2, *[None] * 14), (3, *row)]
    for mark, written in zip(["%t", "%b", "%b"], rows):
        assert db.execute(f"INSERT INTO t VALUES ({', '.join([mark] * 15)})", written).rowcount == 1
    with db.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write_row(rows[3])
    for binary in False, True:
        assert db.execute("SELECT * FROM t ORDER BY id", binary=binary).fetchall() == rows
        for number in map(Decimal, ["0", "0.00001", "100000000", "-9999.99990"]):
            assert str(db.execute("SELECT %b", [number], binary=binary).fetchone()[0]) == str(number)
    for limit in range(1, 9):  # From the fifth time on it is a named statement.
        found = db.execute("SELECT id FROM t WHERE id = ANY(%s) ORDER BY 1 LIMIT %s", [[1, 3, 9], limit]).fetchall()
        assert found == [(1,), (3,)][:limit]


def mistakes():
    """An error has its SQLSTATE and a hint, and the connection goes on."""
    db = connect()
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL)")
    assert "id, n" in refused(errors.UndefinedColumn, db.execute, "SELECT m FROM t WHERE id = %s", [1]).diag.message_hint
    refused(errors.SyntaxError, db.execute, "SELEC 1")
    refused(errors.DivisionByZero, db.execute, "SELECT 1 / %s", [0])
    refused(errors.NotNullViolation, db.execute, "INSERT INTO t VALUES (1, NULL)")
    refused(errors.FeatureNotSupported, db.execute, "COPY t FROM '/etc/passwd'")

    def copy_in(data, statement="COPY t FROM STDIN"):
        with db.cursor().copy(statement) as copy:
            copy.write(data() if callable(data) else data)

    assert "row 2" in str(refused(errors.BadCopyFileFormat, copy_in, "1\t1\n2\tmany\n"))
    refused(errors.BadCopyFileFormat, copy_in, "1\t1\n2\n")
    refused(errors.BadCopyFileFormat, copy_in, '1,"1', "COPY t FROM STDIN CSV")
    refused(ZeroDivisionError, copy_in, lambda: 1 / 0)
    refused(errors.NotNullViolation, db.cursor().executemany, "INSERT INTO t VALUES (%s, %s)", [(1, 1), (2, None), (3, 3)])
    assert db.execute("SELECT * FROM t").fetchall() == []
    db.execute("CREATE TABLE wide (id INT PRIMARY KEY, name TEXT, n INT) WITH (on_conflict = 'replace'); INSERT INTO wide VALUES (1, 'Ann', 1)")
    refused(errors.UniqueViolation, copy_in, "2\t0\n1\t0\n", "COPY wide (id, n) FROM STDIN")
    copy_in("2\t0\n2\t5\n", "COPY wide (id, n) FROM STDIN")
    assert db.execute("TABLE wide ORDER BY id").fetchall() == [(1, "Ann", 1), (2, None, 5)]


def repeatable_read_is_not():
    """A transaction sees the epoch of its first query and its own writes, or else it fails."""
    db, other = connect(), connect()
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); CREATE TABLE log (n INT); CREATE TABLE own (n INT)")
    db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM t; INSERT INTO t VALUES (1, 1)")
    queries = ["TABLE t", "SELECT n FROM t WHERE id = 1", "TABLE total", "SELECT count(*) FROM log"]
    read = lambda: [db.execute(query).fetchall() for query in queries]
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    first = read()
    other.execute("INSERT INTO t VALUES (1, 5), (2, 5); INSERT INTO log VALUES (1); TABLE t")
    # Unless they are asked to, the workers keep an epoch for only two checkpoints, which come each second.
    for _ in range(8):
        other.execute("INSERT INTO t VALUES (2, 5)")
        time.sleep(0.5)
    assert read() == first
    db.execute("INSERT INTO own VALUES (1)")
    assert db.execute("TABLE own").fetchall() == [(1,)] and read() == first
    assert db.execute("SELECT * FROM own, t").fetchall() == [(1, 1, 1)]
    db.execute("INSERT INTO log VALUES (2)")
    assert db.execute("TABLE log").fetchall() == [(2,)]
    db.execute("UPDATE t SET n = 2 WHERE id = 1")
    refused(errors.SerializationFailure, db.execute, "COMMIT")
    assert db.execute("TABLE total").fetchall() == [(10,)]


def snapshot_goes_by_key():
    """A transaction can change several rows by their keys, beside a writer of other rows."""
    db, other = connect(), connect()
    for ty, value in [("int", "%d"), ("text", "'%d'"), ("numeric(5, 2)", "%d.5"), ("float8", "%d"), ("date", "'2027-01-0%d'")]:
        db.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t (n INT, a {ty}, b TEXT, PRIMARY KEY (b, a))")
        db.execute("INSERT INTO t VALUES " + ", ".join(f"(0, {value % id}, 'x')" for id in (1, 2, 3)))
        row = lambda id: f"WHERE a = {value % id} AND b = 'x'"
        db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
        # After this, the table can only be read at a newer epoch than the snapshot's.
        other.execute("ALTER TABLE t ADD COLUMN more INT")
        other.execute(f"UPDATE t SET n = 9 {row(3)}")
        for id in (1, 2, 1):
            db.execute(f"UPDATE t SET n = n + 1 {row(id)}")
        assert db.execute(f"SELECT n FROM t {row(1)}").fetchall() == [(2,)]
        for sql in [f"SELECT n FROM t {row(3)}", f"DELETE FROM t {row(3)}", f"SELECT (SELECT max(n) FROM t) FROM t {row(1)}"]:
            conflicts(db, sql)
        db.execute("COMMIT")


def snapshot_loses_expired_rows():
    """Rows that expire during a transaction stay in its snapshot, or it fails. Its own writes are added to them."""
    other = connect()
    for table, first in [("a", "TABLE a"), ("b", "SELECT 1")]:
        db = connect()
        db.execute(f"CREATE TABLE {table} (n INT) WITH (retention = '1 day'); INSERT INTO {table} VALUES (1)")
        db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert db.execute(first).fetchall() == [(1,)]
        db.execute(f"INSERT INTO {table} VALUES (2)")
        assert db.execute(f"SELECT sum(n) FROM {table}").fetchall() == [(3,)]
        db.execute("COMMIT")
        db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        db.execute(first)
        other.execute(f"ALTER TABLE {table} SET (retention = '1 second')")
        while other.execute(f"TABLE {table}").fetchall():
            time.sleep(0.05)
        try:
            assert sorted(db.execute(f"TABLE {table}").fetchall()) == [(1,), (2,)]
        except errors.SerializationFailure as error:
            assert "deleted rows" in str(error), error


def snapshot_moves_with_own_write():
    """A view that depends on now(), even through another, is not read at a newer epoch than the snapshot's."""
    db = connect()
    db.execute("CREATE TABLE own (n INT PRIMARY KEY); CREATE TABLE pings (at TIMESTAMPTZ)")
    db.execute("CREATE MATERIALIZED VIEW recent AS SELECT at FROM pings WHERE at > now() - INTERVAL '1 day'")
    db.execute("CREATE MATERIALIZED VIEW behind AS SELECT count(*) FROM recent")
    db.execute("CREATE MATERIALIZED VIEW steady AS SELECT count(*) FROM pings")
    for key, view in enumerate(["recent", "behind"]):
        db.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {view}")
        db.execute(f"INSERT INTO own VALUES ({key})")
        assert len(db.execute("SELECT now() FROM steady, own").fetchall()) == key + 1
        assert db.execute(f"SELECT * FROM {view}, own").rowcount == (0, 2)[key]
        connect().execute(f"CREATE TABLE later{key} (n INT)")
        conflicts(db, f"SELECT * FROM {view}, later{key}")
        db.execute("COMMIT")


def snapshot_misses_truncate():
    """Rows that others have truncated or replaced do not just vanish from a snapshot."""
    db, other = connect(), connect()
    db.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE own (n INT); INSERT INTO t VALUES (1)")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
    for change, query in [("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT 7", "TABLE v"), ("TRUNCATE t", "TABLE t")]:
        db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TRUNCATE own")
        assert db.execute(query).fetchall() == [(1,)]
        db.execute("TRUNCATE own; INSERT INTO own VALUES (1); INSERT INTO own VALUES (2)")
        assert db.execute("SELECT sum(n) FROM own").fetchall() == [(3,)]
        other.execute(change)
        try:
            assert db.execute(query).fetchall() == [(1,)]
        except errors.SerializationFailure:
            pass
        db.execute("COMMIT")


def snapshot_misses_hidden_truncate():
    """A table that others have truncated is not read as empty under a new name, through a new view, or after own DDL."""
    db, other = connect(), connect()
    for n, (who, disguise, query) in enumerate([
        (other, "ALTER TABLE t0 RENAME TO renamed", "TABLE renamed"),
        (other, "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t1", "TABLE v"),
        (db, "CREATE TABLE own (n INT)", "TABLE t2"),
    ]):
        db.execute(f"CREATE TABLE t{n} (id INT PRIMARY KEY); INSERT INTO t{n} VALUES (1)")
        db.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t{n}")
        other.execute(f"CREATE TABLE new{n} (n INT)")
        assert db.execute(f"TABLE new{n}").fetchall() == []
        other.execute(f"TRUNCATE t{n}")
        who.execute(disguise)
        refused(errors.SerializationFailure, db.execute, query)
        db.execute("COMMIT")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE v")
    db.execute("TRUNCATE t1")
    db.execute("INSERT INTO t1 VALUES (5)")
    assert db.execute("SELECT * FROM v, t1").fetchall() == [(0, 5)]


def snapshot_keeps_its_time():
    """now() stays the same in a query that reads a newer epoch, to see the transaction's own write."""
    db = connect()
    db.execute("CREATE TABLE own (n INT PRIMARY KEY)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    first = db.execute("SELECT now()").fetchall()
    db.execute("INSERT INTO own VALUES (1)")
    for query in ["SELECT now() FROM own", "SELECT now() FROM own WHERE n = 1", "SELECT now()"]:
        assert db.execute(query).fetchall() == first, query


def snapshot_begins_with_a_write():
    """A write that reads takes the snapshot, and no later setting lets a query by key past it."""
    db, other = connect(), connect()
    db.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE copy (id INT); INSERT INTO t VALUES (1)")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    db.execute("INSERT INTO copy SELECT * FROM t")
    other.execute("INSERT INTO t VALUES (2); TABLE t")
    try:
        db.execute("SAVEPOINT s; SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
        raise AssertionError("the level was changed after a query")
    except psycopg.errors.ActiveSqlTransaction:
        db.execute("ROLLBACK TO s")
    for query, rows in [("TABLE copy", [(1,)]), ("SELECT count(*) FROM t", [(1,)]), ("SELECT id FROM t WHERE id = 2", [])]:
        try:
            assert db.execute(query).fetchall() == rows, query
        except errors.SerializationFailure:
            assert query != "TABLE copy"  # The workers may let go of a snapshot.
    db.execute("COMMIT")


def parameter_takes_wrong_type():
    """A parameter keeps the type that it was declared with or first used as, unless that does not fit."""
    db, unknown, text, varchar = connect(), 0, 25, 1043
    for query, value, oid, expected in [
        ("SELECT substr('abc', $1)", "2", unknown, "bc"),
        ("SELECT ARRAY['a'] || $1", "{b,c}", text, '{a,"{b,c}"}'),
        ("SELECT ARRAY['a'] || $1", "{b,c}", unknown, "{a,b,c}"),
        ("SELECT $1::float8 + $1 / 2", "5", unknown, "7.5"),
        ("SELECT 5 = $1 AND 'a'::text || 5 = 'a' || $1 AND '5'::text = $1", "5", unknown, "t"),
        ("SELECT 5 = $1 AND 1 + $1 = 6", "5", varchar, "t"),
    ]:
        result = db.pgconn.exec_params(query.encode(), [value.encode()], [oid])
        assert result.ntuples == 1 and result.get_value(0, 0).decode() == expected, (query, result.error_message)


def char_parameter_is_text():
    """A parameter's trailing spaces count as they do for the type that it was declared with."""
    db, text, char, varchar, chars = connect(), 25, 1042, 1043, 1014
    db.execute("CREATE TABLE t (v VARCHAR(4) PRIMARY KEY, c CHAR(4), t TEXT)")
    db.execute("INSERT INTO t VALUES ('ab ', 'ab', 'ab')")
    for condition, value, oid, holds in [
        ("v = $1", "ab", char, True),
        ("t = $1 AND length($1) = 2 AND nullif(v, $1) IS NULL AND $1 = 'ab '::varchar", "ab  ", char, True),
        ("v IN ($1, 'x')", "ab", char, False),
        ("v = ANY ($1)", "{ab}", chars, True),
        ("c = $1 AND c = ANY (ARRAY[$1]) AND v <> $1", "ab  ", varchar, True),
        ("c = $1", "ab  ", text, False),
        ("c IN ($1, 'x')", "ab  ", text, True),
        ("nullif(c, $1) IS NULL", "ab  ", 0, True),
        ("5 = $1", "5 ", varchar, True),
        # char_parameter_loses_its_spaces
        ("concat($1, 'x') = 'ab  x' AND $1 LIKE 'ab__' AND length(to_json($1)::text) = 6", "ab  ", char, True),
    ]:
        db.pgconn.prepare(b"", f"SELECT v FROM t WHERE {condition}".encode(), [oid])
        db.pgconn.describe_prepared(b"")
        result = db.pgconn.exec_prepared(b"", [value.encode()])
        assert not result.error_message and result.ntuples == holds, (condition, oid, result.error_message)


def cursors():
    """A large result comes in pieces."""
    db = connect(autocommit=False)
    db.execute("CREATE TABLE t (id INT PRIMARY KEY)")
    with db.cursor().copy("COPY t (id) FROM STDIN WITH (FORMAT csv, HEADER)") as copy:
        copy.write("id\n" + "".join(f"{id}\n" for id in range(50_000)))
    with db.cursor(name="pieces") as cursor:
        cursor.itersize = 7_000
        cursor.execute("SELECT id FROM t WHERE id >= %s", [10])
        assert cursor.description[0].name == "id" and sorted(id for (id,) in cursor) == list(range(10, 50_000))
    db.execute("DECLARE brief CURSOR FOR TABLE t")
    db.commit()
    refused(errors.InvalidCursorName, db.execute, "FETCH brief")


def until_change(rows):
    """The rows of the next epoch that has any, and that epoch."""
    changes = []
    for epoch, kind, reason, *row in rows:
        if kind == "progress" and changes:
            return epoch, changes
        if kind != "progress":
            changes.append((kind, *row) if kind in ("insert", "delete") else (kind, reason))
    return None, changes


def subscriptions():
    """By a cursor, as a stream of rows, and by COPY."""
    db, reader = connect(), connect(autocommit=False)
    db.execute("CREATE TABLE t (k TEXT); CREATE MATERIALIZED VIEW v AS SELECT k, count(*) FROM t GROUP BY k")
    db.execute("INSERT INTO t VALUES ('a')")
    db.execute("TABLE v")  # Waits until the row shows.
    reader.execute("DECLARE feed CURSOR FOR SUBSCRIBE TO v")
    fetched = (row for _ in iter(int, 1) for row in reader.execute("FETCH 2 FROM feed").fetchall())
    held, changes = until_change(fetched)
    assert changes == [("snapshot", None), ("insert", "a", 1)], changes
    db.execute("INSERT INTO t VALUES ('a'), ('b')")
    _, changes = until_change(fetched)
    assert changes[0] == ("delete", "a", 1) and sorted(changes[1:]) == [("insert", "a", 2), ("insert", "b", 1)]

    streamer = connect()
    resumed = streamer.cursor().stream(f"SUBSCRIBE v WHERE k = 'b' WITH (after = {held})")
    assert until_change(resumed)[1] == [("insert", "b", 1)]
    threading.Timer(0.1, streamer.cancel).start()
    refused(errors.QueryCanceled, list, resumed)
    assert streamer.execute("SELECT 1").fetchall() == [(1,)]

    page = streamer.cursor().stream(
        f"SUBSCRIBE (SELECT upper(k), count FROM v WHERE k < %s ORDER BY k DESC LIMIT 1) WITH (after = {held})", ["z"]
    )
    assert until_change(page)[1] == [("delete", "A", 1), ("insert", "B", 1)]
    threading.Timer(0.1, streamer.cancel).start()
    refused(errors.QueryCanceled, list, page)

    with streamer.cursor().copy("COPY (SUBSCRIBE v WHERE k = 'b') TO STDOUT") as copy:
        assert until_change(copy.rows())[1] == [("snapshot", None), ("insert", "b", "1")]
        db.execute("DROP MATERIALIZED VIEW v")
        assert until_change(copy.rows()) == (None, [("end", "view_dropped")])
    assert next(row[1:3] for row in fetched if row[1] != "progress") == ("end", "view_dropped")
    assert reader.execute("FETCH feed").fetchall() == []

    db.execute("CREATE MATERIALIZED VIEW w AS SELECT 1 AS a")
    replaced = streamer.cursor().stream("SUBSCRIBE w")
    held, _ = until_change(replaced)
    db.execute("CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT 1 AS a, 2 AS b")
    assert "SUBSCRIBE again" in refused(errors.FeatureNotSupported, list, replaced).diag.message_hint
    with streamer.cursor().copy(f"COPY (SUBSCRIBE w WITH (after = {held})) TO STDOUT") as copy:
        assert until_change(copy.rows())[1] == [("snapshot", None), ("insert", "1", "2")]
        db.execute("DROP MATERIALIZED VIEW w")
        assert until_change(copy.rows()) == (None, [("end", "view_dropped")])


def rights():
    """The token may read `mine` and write to `t`. It is revoked once this has printed a line."""
    db = connect()
    db.execute("INSERT INTO t VALUES (1)")
    for statement in "TABLE theirs", "SUBSCRIBE theirs", "DROP TABLE t CASCADE", "INSERT INTO u VALUES (1)":
        refused(errors.InsufficientPrivilege, db.execute, statement)
    refused(errors.InsufficientPrivilege, lambda: db.cursor().copy("COPY u FROM STDIN").__enter__())
    db.pgconn.prepare(b"peek", b"TABLE theirs")
    assert db.pgconn.describe_prepared(b"peek").error_field(ord("C")) == b"42501"
    rows = db.cursor().stream("SUBSCRIBE mine")
    until_change(rows)
    print("subscribed", flush=True)
    assert list(rows)[-1][1:3] == ("end", "unauthorized")
    refused(errors.InvalidAuthorizationSpecification, db.execute, "TABLE mine")


def cursors_take_all_turns():
    """Open cursors hold no turn while nobody reads them."""
    db, holders = connect(), [connect() for _ in range(5)]
    db.execute("CREATE TABLE t (n INT); INSERT INTO t SELECT generate_series(1, 50000)")
    db.execute("SELECT count(*) FROM t")
    for holder in holders:
        for number in range(15):
            holder.execute(f"DECLARE c{number} CURSOR WITH HOLD FOR TABLE t")
    assert db.execute("SELECT count(*) FROM t").fetchall() == [(50000,)]
    assert all(holder.execute("FETCH 1 FROM c0").fetchone() for holder in holders)


def pipelined_duplicates():
    """The keys of a pipeline are looked up together. Its client gets the replies that PostgreSQL would give all the same."""
    db = connect()
    db.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL); CREATE TABLE u (id INT PRIMARY KEY); INSERT INTO t VALUES (0, 0)")

    def outcomes(statements):
        """The SQLSTATE or else the status of each statement."""
        link, found = db.pgconn, []
        link.enter_pipeline_mode()
        for statement in statements:
            link.send_query_params(statement.encode(), None)
        link.pipeline_sync()
        while len(found) <= len(statements):
            if result := link.get_result():
                state = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
                found.append(state.decode() if state else psycopg.pq.ExecStatus(result.status).name)
        link.exit_pipeline_mode()
        return found[:-1]

    def inserts(first, count):
        return [f"INSERT INTO t VALUES ({id}, 1)" if id % 50 else f"INSERT INTO u VALUES ({id})" for id in range(first, first + count)]

    duplicate, invalid = "INSERT INTO t VALUES (-1, 1), (0, 1)", "INSERT INTO t VALUES (-2, NULL)"
    for before in ([], ["BEGIN"], inserts(1, 3), inserts(1, 600), ["BEGIN", *inserts(1, 3), "SAVEPOINT s"]):
        for after in ([], inserts(1000, 600), [invalid], [duplicate], ["SAVEPOINT s", "COMMIT"], ["DELETE FROM t"], ["TABLE t"]):
            found = outcomes([*before, duplicate, *after])
            assert found == ["COMMAND_OK"] * len(before) + ["23505"] + ["PIPELINE_ABORTED"] * len(after), (before[:5], after[:2], found)
            db.execute("ROLLBACK")
    assert outcomes([*inserts(1, 3), invalid, duplicate])[2:] == ["COMMAND_OK", "23502", "PIPELINE_ABORTED"]
    assert outcomes(["BEGIN", *inserts(1, 3), "SAVEPOINT s", *inserts(4, 3), duplicate, *inserts(7, 3)])[8] == "23505"
    assert set(outcomes(["ROLLBACK TO s", *inserts(7, 3), "COMMIT"])) == {"COMMAND_OK"}
    assert db.execute("SELECT array_agg(id ORDER BY id), sum(n) FROM t").fetchall() == [([0, 1, 2, 3, 7, 8, 9], 6)]


def conflict_tells_hidden_key():
    """The token is Eve's. She sees the row 1, and another connection writes the row 2, which is hidden from her."""
    db, other = connect(), connect(password="the root token")
    db.execute("INSERT INTO t VALUES (1, 'eve')")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    db.execute("TABLE t")
    other.execute("INSERT INTO t VALUES (2, 'boss')")
    # After this, the table can only be read at a newer epoch than the snapshot's.
    connect(password="the root token").execute("ALTER POLICY own ON t USING (current_user = owner)")
    assert db.execute("SELECT id FROM t WHERE id = 1").fetchall() == [(1,)]
    for keys in ("2", "3", "1, 2", "1, 3"):
        conflicts(db, f"SELECT id FROM t WHERE id IN ({keys})")


def transaction_tells_hidden_value_by_time():
    """Only the key decides which rows the check for conflicts reads, so it finds her row although that fails her condition."""
    db, other = connect(), connect(password="the root token")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    db.execute("TABLE t")
    other.execute("INSERT INTO t VALUES (2, 'boss')")
    db.execute("INSERT INTO t VALUES (1, 'eve')")
    assert db.execute("SELECT id FROM t WHERE id = 1 AND owner > 'f'").fetchall() == []


def surplus_parameter_is_ignored():
    db = connect()
    for values, sqlstate in [([], b"08P01"), ([b"1"], None), ([b"1", b"2"], b"08P01")]:
        result = db.pgconn.exec_params(b"SELECT $1::int, '$2' -- $3", values)
        assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == sqlstate, values


def revoked_token_keeps_seats():
    """The token may read `t` with one statement at a time. It is revoked once this has printed a line."""
    links = [connect() for _ in range(8)]
    refused(psycopg.OperationalError, connect)
    db = links[0]
    db.pgconn.prepare(b"s", b"SELECT $1", [3802])
    db.execute("DECLARE c CURSOR WITH HOLD FOR TABLE t")
    # A large parameter is parsed as a statement, of which the token may run no more. So its mistake is not found.
    assert db.pgconn.exec_prepared(b"s", [b"[" * 100_000]).error_field(ord("C")) == b"53300"
    print("seated", flush=True)
    for link in links:
        assert select.select([link.pgconn.socket], [], [], 120)[0], "the connection stays open"
        refused(psycopg.OperationalError, link.execute, "TABLE t")


def resumed_cut_name_means_another_table():
    """A subscription can begin with a view's cut name, but only resumes with the whole one."""
    db, whole = connect(), "v" * 64
    db.execute(f"CREATE MATERIALIZED VIEW {whole} AS SELECT 1 AS n")

    def first(subscription):
        with db.transaction():
            db.execute(f"DECLARE feed CURSOR FOR SUBSCRIBE {subscription}")
            return db.execute("FETCH 1 FROM feed").fetchone()

    held = first(whole[:63])[0]
    assert first(f"{whole} WITH (after = {held})")
    assert "no materialized view" in str(refused(psycopg.Error, first, f"{whole[:63]} WITH (after = {held})"))


globals()[check]()
