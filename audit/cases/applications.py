"""Bugs that an application meets through transactions, defaults and row policies. CONTROL=1 leaves each trigger out."""

import json
import time

import psycopg
from races import doubling, lifetime
from rig import CONTROL, Cluster, bug, main, until


def connect(cluster, token=None):
    return psycopg.connect(cluster.dsn(token=token), autocommit=True)


def attempt(link, sql):
    """A statement's sorted rows, or else its tag, or else its SQLSTATE."""
    try:
        result = link.execute(sql)
        return sorted(result.fetchall()) if result.description else result.statusmessage
    except psycopg.Error as error:
        assert error.sqlstate, error
        return error.sqlstate


def token(cluster, name, **rights):
    status, reply = cluster.ask("POST", "/v1/tokens", json.dumps({"name": name, **rights}), "application/json")
    assert status in (200, 201), reply
    return reply.get("secret") or reply["token"]


@bug
def added_key_erases_as_of_matches():
    """ADD PRIMARY KEY rebuilds a view over FOR SYSTEM_TIME AS OF without a word, and the matches older than the history are lost."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        link.execute("""CREATE TABLE rates (lane INT PRIMARY KEY, price INT) WITH (on_conflict = 'replace', history = '1 second');
            CREATE TABLE loads (id INT, lane INT, at TIMESTAMPTZ)""")
        query = "SELECT id, price FROM loads JOIN rates FOR SYSTEM_TIME AS OF loads.at ON rates.lane = loads.lane"
        link.execute(f"CREATE MATERIALIZED VIEW invoices AS {query}")
        link.execute("INSERT INTO rates VALUES (1, 100)")
        time.sleep(0.5)
        link.execute("INSERT INTO loads VALUES (1, 1, now())")
        time.sleep(0.5)
        link.execute("UPDATE rates SET price = 200")

        def is_forgotten():
            link.execute("INSERT INTO rates VALUES (2, %s)", [int(time.time() * 10) % 1000])
            return attempt(link, query) == []

        assert until(is_forgotten, 90), "the old version was not forgotten"
        before = attempt(link, "TABLE invoices")
        assert before == [(1, 100)], before
        reply = attempt(link, "ALTER TABLE loads ADD COLUMN note TEXT" if CONTROL else "ALTER TABLE loads ADD PRIMARY KEY (id)")
        after = attempt(link, "TABLE invoices")
        return after != before, f"the view had {before}; the statement gave {reply}; the view now has {after}"


@bug
def repeatable_read_loses_update_through_view():
    """Under REPEATABLE READ, a token that reads a view and writes its table is never checked for conflicts, so increments are lost."""
    with Cluster(workers=1, token="secret") as cluster, connect(cluster) as admin:
        admin.execute("""CREATE TABLE accounts (id INT PRIMARY KEY, balance INT) WITH (on_conflict = 'replace'); INSERT INTO accounts VALUES (1, 100);
            CREATE MATERIALIZED VIEW balances AS SELECT * FROM accounts""")
        secret = token(cluster, "app", subscribe=["balances"] + ["accounts"] * CONTROL, ingest=["accounts"])
        with connect(cluster, secret) as one, connect(cluster, secret) as other:
            for link in (one, other):
                link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                [(balance,)] = attempt(link, "SELECT balance FROM balances WHERE id = 1")
                attempt(link, f"INSERT INTO accounts VALUES (1, {balance + 10})")
            commits = [attempt(link, "COMMIT") for link in (one, other)]
        [(balance,)] = attempt(admin, "SELECT balance FROM accounts")
        return balance != 100 + 10 * commits.count("COMMIT"), f"two deposits of 10 on 100 gave {commits}, and the balance is {balance}"


@bug
def two_updates_of_one_row_both_commit():
    """Two REPEATABLE READ transactions that take a row by UPDATE .. SET x = x both commit, so a truck with one slot is booked twice."""
    with Cluster(workers=1) as cluster, connect(cluster) as one, connect(cluster) as other:
        one.execute("""CREATE TABLE trucks (id INT PRIMARY KEY, slots INT, version INT); CREATE TABLE bookings (id INT PRIMARY KEY);
            INSERT INTO trucks VALUES (1, 1, 0)""")
        for n, link in enumerate((one, other)):
            link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            assert attempt(link, "SELECT count(*) FROM bookings") == [(0,)]
            link.execute(f"INSERT INTO bookings VALUES ({n})")
        commits = []
        for link in (one, other):
            attempt(link, f"UPDATE trucks SET {'version = version + 1' if CONTROL else 'slots = slots'} WHERE id = 1")
            commits.append(attempt(link, "COMMIT"))
        return commits == ["COMMIT"] * 2, f"the commits gave {commits}, and the bookings are {attempt(one, 'TABLE bookings')}"


@bug
def repeatable_read_overwrites_update():
    """A REPEATABLE READ transaction that inserts a whole row before its first query commits over a later, acknowledged update."""
    with Cluster(workers=1) as cluster, connect(cluster) as one, connect(cluster) as other:
        one.execute("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT) WITH (on_conflict = 'replace'); INSERT INTO accounts VALUES (1, 100)")
        one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        statements = ["INSERT INTO accounts VALUES (1, 50)", "SELECT * FROM accounts"]
        for sql in reversed(statements) if CONTROL else statements:
            one.execute(sql)
        one.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        assert attempt(other, "UPDATE accounts SET balance = balance + 1000 WHERE id = 1") == "UPDATE 1"
        commit = attempt(one, "COMMIT")
        return commit == "COMMIT", f"after another's +1000 since the snapshot, COMMIT gave {commit}, leaving {attempt(one, 'TABLE accounts')}"


@bug
@doubling(5)
def snapshot_loses_expired_rows(seconds):
    """After any unrelated DDL, a REPEATABLE READ transaction reads views at a newer epoch, so a view and its table with expiry disagree."""
    with Cluster(workers=1) as cluster, connect(cluster) as one, connect(cluster) as other:
        one.execute("""CREATE TABLE holds (id INT PRIMARY KEY, ends TIMESTAMPTZ) WITH (ttl_expiration_expression = $$ends$$);
            CREATE MATERIALIZED VIEW held AS SELECT count(*) FROM holds""")
        with lifetime(seconds):
            one.execute(f"INSERT INTO holds VALUES (1, now() + INTERVAL '{seconds} seconds'), (2, NULL)")
            one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            first = attempt(one, "TABLE held")
            assert first == [(2,)], first
        if not CONTROL:
            other.execute("CREATE TABLE unrelated (x INT)")
        assert until(lambda: attempt(other, "TABLE held") == [(1,)], 30)
        table, second = attempt(one, "SELECT count(*) FROM holds"), attempt(one, "TABLE held")
        return second not in (first, "40001"), f"in one transaction the view gave {first} and then {second}, while its table gave {table}"


@bug
def snapshot_follows_newer_membership():
    """After any unrelated DDL, a REPEATABLE READ reader's view silently loses rows when the table in her policy changes."""
    with Cluster(workers=1, token="secret") as cluster, connect(cluster) as admin:
        admin.execute("""CREATE TABLE loads (id INT PRIMARY KEY, port TEXT); CREATE MATERIALIZED VIEW board AS SELECT * FROM loads;
            CREATE TABLE staff (name TEXT, port TEXT, PRIMARY KEY (name, port));
            CREATE POLICY own ON board USING (port IN (SELECT port FROM staff WHERE name = current_user));
            INSERT INTO loads VALUES (1, 'oslo'), (2, 'lima'); INSERT INTO staff VALUES ('ann', 'oslo')""")
        with connect(cluster, token(cluster, "ann", subscribe=["board", "staff"])) as ann:
            ann.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            first = attempt(ann, "TABLE board")
            assert first == [(1, "oslo")], first
            if not CONTROL:
                token(cluster, "newcomer")
            admin.execute("DELETE FROM staff; INSERT INTO staff VALUES ('ann', 'lima')")
            assert attempt(admin, "TABLE staff") == [("ann", "lima")]
            staff, second = attempt(ann, "TABLE staff"), attempt(ann, "TABLE board")
        return second not in (first, "40001"), f"in one transaction the view gave {first} and then {second}, while staff gave {staff}"


@bug
def unrelated_ddl_fails_snapshot():
    """Any DDL, even a COMMENT, makes a REPEATABLE READ query of a busy view fail with 40001, although the workers keep its epoch."""
    with Cluster(workers=1) as cluster, connect(cluster) as one, connect(cluster) as other:
        one.execute("""CREATE TABLE loads (id INT PRIMARY KEY); CREATE TABLE unrelated (x INT);
            CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM loads""")
        one.execute("INSERT INTO loads VALUES (1)")
        one.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        first = attempt(one, "TABLE total")
        if not CONTROL:
            other.execute("COMMENT ON TABLE unrelated IS 'a note'")
        other.execute("INSERT INTO loads VALUES (2)")
        assert attempt(other, "TABLE total") == [(2,)]
        assert attempt(one, "SELECT count(*) FROM loads") == first == [(1,)], "the workers did not keep the epoch"
        second = attempt(one, "TABLE total")
        return second != first, f"the table still gave {first} at the snapshot, and its view gave {second}"


@bug
def default_now_is_after_now():
    """DEFAULT now() is later than now() in the same statement, so CHECK (updated_at >= created_at) refuses a sound INSERT."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        link.execute("""CREATE TABLE loads (id INT PRIMARY KEY, created_at TIMESTAMPTZ DEFAULT now(), updated_at TIMESTAMPTZ,
                CHECK (updated_at >= created_at));
            CREATE TABLE unchecked (id INT PRIMARY KEY, created_at TIMESTAMPTZ DEFAULT now(), updated_at TIMESTAMPTZ)""")
        rest = "VALUES ({}, now(), now())" if CONTROL else "(id, updated_at) VALUES ({}, now())"
        refused = sum(attempt(link, f"INSERT INTO loads {rest.format(n)}") == "23514" for n in range(20))
        for n in range(20):
            link.execute(f"INSERT INTO unchecked {rest.format(n)}")
        [(wrong, gap)] = attempt(link, "SELECT count(*), max(created_at - updated_at) FROM unchecked WHERE created_at <> updated_at")
        return refused + wrong > 0, f"{refused} of 20 inserts failed with 23514; without the check {wrong} of 20 rows have two times, up to {gap} apart"


@bug
def policy_misses_own_membership():
    """A policy's subquery does not see the transaction's own writes, so an UPDATE after joining a tenant silently changes no row."""
    with Cluster(workers=1, token="secret") as cluster, connect(cluster) as admin:
        admin.execute("""CREATE TABLE loads (id INT PRIMARY KEY, port TEXT, kg INT);
            CREATE TABLE staff (name TEXT, port TEXT, PRIMARY KEY (name, port));
            CREATE POLICY own ON loads USING (port IN (SELECT port FROM staff WHERE name = current_user))""")
        with connect(cluster, token(cluster, "ann", subscribe=["loads", "staff"], ingest=["loads", "staff"])) as ann:
            statements = ["BEGIN", "INSERT INTO staff VALUES ('ann', 'oslo')"]
            for sql in reversed(statements) if CONTROL else statements:
                ann.execute(sql)
            ann.execute("INSERT INTO loads VALUES (1, 'oslo', 0)")
            update, commit = attempt(ann, "UPDATE loads SET kg = 700 WHERE id = 1"), attempt(ann, "COMMIT")
            rows = attempt(ann, "TABLE loads")
        return commit == "COMMIT" and rows != [(1, "oslo", 700)], f"{update}, {commit}, and the table has {rows}"


@bug
def cursor_shows_rolled_back_rows():
    """A cursor outlives the ROLLBACK or ROLLBACK TO that undoes its DECLARE, and gives rows that were never committed."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        link.execute("CREATE TABLE loads (id INT PRIMARY KEY)")
        insert = "SELECT 1" if CONTROL else "INSERT INTO loads VALUES (1)"
        for sql in ("BEGIN", insert, "DECLARE held CURSOR WITH HOLD FOR SELECT * FROM loads", "ROLLBACK"):
            link.execute(sql)
        held = attempt(link, "FETCH ALL FROM held")
        for sql in ("BEGIN", "SAVEPOINT s", insert, "DECLARE plain CURSOR FOR SELECT * FROM loads", "ROLLBACK TO s"):
            link.execute(sql)
        plain = attempt(link, "FETCH ALL FROM plain")
        link.execute("ROLLBACK")
        return [(1,)] in (held, plain), f"the table is empty; FETCH gave {held} after ROLLBACK, and {plain} after ROLLBACK TO"


if __name__ == "__main__":
    main()
