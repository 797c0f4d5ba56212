"""Snapshots beside a fork that skips most epochs. Usage: forked_snapshots.py BINARY CHECK"""

import sys
import threading
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[5] / "audit/cases"))

import psycopg  # noqa: E402
import rig  # noqa: E402

SLOW = "length(translate(repeat('a', {0}), repeat('b', {0}), '')) >= 0".format
# A row of `shock` has the view forked off. A row of `dial` then makes each change of `t` cost several epochs.
SCHEMA = f"""CREATE TABLE t (k INT); CREATE TABLE shock (size INT); CREATE TABLE dial (size INT);
    CREATE MATERIALIZED VIEW costly AS SELECT n FROM (SELECT count(*)::int AS n FROM t) counted, dial
    WHERE {SLOW("size + n")} AND EXISTS (SELECT FROM shock WHERE {SLOW("size")})"""


def fork_breaks_repeatable_read():
    with rig.Cluster(workers=1) as cluster, psycopg.connect(cluster.dsn(), autocommit=True) as link:
        cluster.run(SCHEMA)
        cluster.send("shock", [{"size": 40000}])
        assert rig.until(lambda: "costly" in cluster.forked(), 120)
        cluster.send("dial", [{"size": 16000}])
        is_over = threading.Event()

        def produce():
            while not is_over.wait(0.05):
                cluster.send("t", [{"k": 1}])

        producer = rig.spawn(produce)
        try:
            assert rig.until(lambda: cluster.sql("TABLE costly")[1].get("rows"), 480)
            for first in ["SELECT count(*) FROM t", "SELECT 1", "INSERT INTO shock VALUES (1)"] * 2:
                link.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {first}")
                assert link.execute("TABLE costly").fetchall() == link.execute("SELECT count(*) FROM t").fetchall()
                link.execute("ROLLBACK")
        finally:
            is_over.set()
            producer.join()


rig.options.bin = sys.argv[1]
globals()[sys.argv[2]]()
