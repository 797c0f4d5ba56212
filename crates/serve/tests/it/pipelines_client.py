"""A pipeline's writes to single rows are applied together, and its client can't tell. Usage: pipelines_client.py CHECK CONNINFO"""

import os
import random
import select
import sys
from concurrent.futures import ThreadPoolExecutor

import psycopg

COUNT = "INSERT INTO counters AS t VALUES (%s, %s, %s) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n, s = excluded.s"


def replies(link, statements):
    """Sends all at once. Gives each one's count, up to the first that fails, and that one's SQLSTATE."""
    raw, got = link.pgconn, []
    raw.enter_pipeline_mode()
    for name, values in statements:
        raw.send_query_prepared(name, [str(it).encode() for it in values])
    raw.pipeline_sync()
    for _ in statements:
        result = raw.get_result()
        if result.status != psycopg.pq.ExecStatus.PIPELINE_ABORTED:
            got.append(result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or result.command_status)
        assert raw.get_result() is None
    assert raw.get_result().status == psycopg.pq.ExecStatus.PIPELINE_SYNC
    raw.exit_pipeline_mode()
    return got


def check_replies(link):
    draws = random.Random(1)
    texts = {
        b"upsert": "INSERT INTO t VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = t.n + excluded.n WHERE t.n < 20",
        b"update": "UPDATE t SET n = n + 100 / ($2 + 1) WHERE id = $1 AND n <> $2",
        b"delete": "DELETE FROM t WHERE id = $1 AND n > $2",
        b"insert": "INSERT INTO t VALUES ($1 * 100 + $2 + 100, $2)",
    }
    link.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT CHECK (n <> 33))")
    for name, text in texts.items():
        link.pgconn.prepare(name, text.encode())
    for turn in range(30):
        names = [name for name in draws.choices(list(texts), [6, 3, 2, 1], k=3) for _ in range(draws.choice([1, 2, 5, 40]))]
        statements = [(name, (draws.randrange(30), draws.choice([-1, "x"]) if draws.random() < 0.01 else draws.randrange(9))) for name in names]
        link.execute(f"BEGIN ISOLATION LEVEL {['READ COMMITTED', 'REPEATABLE READ'][turn % 2]}; SAVEPOINT s")
        got = replies(link, statements)
        has_failed = got[-1].isalnum()
        rows = has_failed or link.execute("SELECT * FROM t ORDER BY id").fetchall()
        link.execute("ROLLBACK TO s")
        assert got == [replies(link, [it])[0] for it in statements[: len(got)]], statements
        assert has_failed or len(got) == len(statements) and rows == link.execute("SELECT * FROM t ORDER BY id").fetchall()
        link.execute("COMMIT")


def check_failure(link):
    """A run has been applied when one of its statements fails in the protocol, and none of that may stay."""
    link.execute("CREATE TABLE f (id INT)")
    link.pgconn.prepare(b"add", b"INSERT INTO f VALUES (1)")
    link.execute("BEGIN; INSERT INTO f VALUES (0); SAVEPOINT s;" + "".join(f"DECLARE c{n} CURSOR FOR SELECT 1;" for n in range(15)))

    def message(kind, body=b""):
        return kind + (len(body) + 4).to_bytes(4) + body

    # The second portal is one too many.
    requests = [message(b"B", portal + b"\0add\0" + bytes(6)) + message(b"E", portal + bytes(5)) for portal in (b"p", b"", b"")]
    os.write(link.fileno(), b"".join(requests) + message(b"S"))
    got = b""
    while not got.endswith(message(b"Z", b"E")):
        select.select([link], [], [])
        got += os.read(link.fileno(), 4096)
    assert got.count(b"INSERT 0 1") == 1 and b"54000" in got
    link.execute("ROLLBACK TO s; COMMIT")
    assert link.execute("TABLE f").fetchall() == [(0,)]


def check_conflicts(link):
    link.execute("CREATE TABLE counters (id INT PRIMARY KEY, n INT, s TEXT)")

    def count(_):
        with psycopg.connect(sys.argv[2]) as own:
            done = 0
            while done < 5:
                try:
                    own.cursor().executemany(COUNT, [(n % 10, 1, "s") for n in range(300)])
                    own.commit()
                    done += 1
                except psycopg.errors.SerializationFailure:
                    own.rollback()

    list(ThreadPoolExecutor().map(count, range(3)))
    link.execute("DELETE FROM counters WHERE false")
    assert link.execute("SELECT n, count(*) FROM counters GROUP BY n").fetchall() == [(3 * 5 * 30, 10)]


if __name__ == "__main__":
    globals()[f"check_{sys.argv[1]}"](psycopg.connect(sys.argv[2], autocommit=True, prepare_threshold=None))
