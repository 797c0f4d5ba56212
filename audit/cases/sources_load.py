"""Follows PostgreSQL under load, migrations, moves and faults of either side, and checks each reading. SEED picks the run."""

import collections
import os
import random
import signal
import time

from connectors_rig import Postgres, psycopg
from rig import Cluster, bug, main, spawn, until
from sources_rig import problems

SEED, SECONDS = int(os.environ.get("SEED", 1)), int(os.environ.get("SECONDS_OF_LOAD", 80))
SCHEMA = """CREATE TABLE a (id int PRIMARY KEY, n bigint, doc text, tag text); ALTER TABLE a ALTER doc SET STORAGE EXTERNAL;
    CREATE TABLE b (id int PRIMARY KEY, n bigint) PARTITION BY RANGE (id); CREATE TABLE clock (id int PRIMARY KEY, n bigint);
    CREATE TABLE low PARTITION OF b FOR VALUES FROM (-1000000) TO (0); CREATE TABLE high PARTITION OF b FOR VALUES FROM (0) TO (1000000);
    INSERT INTO a SELECT n, 0, repeat(md5(n::text), 200), md5(n::text) FROM generate_series(1, 200) n; INSERT INTO clock VALUES (1, 0)"""
# Every transaction keeps the sum of a and b at zero and each tag at the start of its large value, and advances the clock.
READING = """SELECT ((SELECT sum(n) FROM a) + (SELECT coalesce(sum(n), 0) FROM b))::bigint, (SELECT n::bigint FROM total),
    (SELECT count(*) FROM torn), (SELECT count(*) FROM a) - 200, (SELECT n FROM clock)"""


@bug
def followed_tables_differ():
    """No reading may show a part of a transaction or go back, and at the end the tables must equal PostgreSQL's."""
    dice, readings, faults, done, added = random.Random(SEED), [], [], collections.Counter(), []
    with Cluster(workers=2, gateways=2, coordinators=2) as c, Postgres() as pg:
        pg.run(SCHEMA + "; CREATE PUBLICATION given FOR ALL TABLES")
        c.run(f"CREATE SOURCE db WITH ({pg.options}" + (", postgres_publication = 'given')" if SEED % 2 else ")"))
        c.run("IMPORT FOREIGN SCHEMA public LIMIT TO (a, b, clock) FROM SERVER db INTO public")
        c.run("CREATE MATERIALIZED VIEW total AS SELECT sum(n) AS n FROM (SELECT n FROM a UNION ALL SELECT n FROM b) s")
        c.run("CREATE MATERIALIZED VIEW torn AS SELECT id FROM a WHERE left(doc, 32) IS DISTINCT FROM tag")
        end = time.time() + SECONDS

        def write():
            while time.time() < end:
                id, n, tag = random.randint(1, 200), random.randint(1, 99), os.urandom(16).hex()
                more = [f"UPDATE a SET doc = repeat('{tag}', 200), tag = '{tag}' WHERE abs(id) = {id}", "UPDATE b SET id = -id WHERE id % 7 = 0",
                        "SAVEPOINT s; DELETE FROM a; ROLLBACK TO s", "SET LOCAL synchronous_commit = off",
                        "TRUNCATE clock; INSERT INTO clock VALUES (1, current_setting('my.n')::int)",
                        "DELETE FROM b; UPDATE a SET n = 0", f"UPDATE a SET id = -id WHERE abs(id) = {id}", "TRUNCATE b; UPDATE a SET n = 0"]
                try:
                    pg.run(f"""BEGIN; UPDATE clock SET n = n + 1 RETURNING set_config('my.n', n::text, true); {random.choices(more, [60, 40, 20, 60, 5, 5, 1, 1])[0]};
                        UPDATE a SET n = n + {n} WHERE abs(id) = {id}; INSERT INTO b SELECT n, -{n} FROM clock; COMMIT""")
                except psycopg.OperationalError:
                    pass
                time.sleep(0.01)

        def read():
            while time.time() < end:
                missing = f"(SELECT count(*) - count({added[-1]}) FROM a), " if added and random.random() < 0.5 else ""
                status, reply = c.sql(READING.replace("SELECT ", f"SELECT {missing}", 1), via=random.choice(["g1", "g2"]), timeout=3)
                readings.extend([(reply["epoch"], reply["rows"][0])] if status == 200 else [])
                time.sleep(0.03)

        threads = [spawn(write), spawn(read)]
        while time.time() < end:
            node, n, via = dice.choice([*c.nodes, "g1", "g2"]), sum(done.values()), dice.choice(["g1", "g2"])
            there = {"partition": f"CREATE TABLE p{n} PARTITION OF b FOR VALUES FROM ({10**6 + n}) TO ({10**6 + n + 1})", "vacuum": "VACUUM FULL a",
                     "rewrite": "LOCK clock; ALTER TABLE a ALTER n TYPE bigint USING -n; ALTER TABLE b ALTER n TYPE bigint USING -n",
                     "hang up": "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name ~ '^freshet' AND random() < 0.5"}
            step = dice.choice([*there, "column", "move", "kill", "kill", "freeze", "crash", "restart"])
            if step == "kill":
                c.kill(node), time.sleep(dice.random() * 2), c.start(node)
            elif step == "freeze":
                c.pause(node), time.sleep(dice.random() * 8), c.wake(node)
            elif step in ("crash", "restart"):
                pg.server.send_signal(signal.SIGQUIT if step == "crash" else signal.SIGINT), pg.server.wait(60), pg.start()
            elif step == "column":
                pg.run(f"ALTER TABLE a ADD c{n} int DEFAULT 7"), added.append(f"c{n}")
                c.sql(f"ALTER TABLE a ADD COLUMN c{n} INT", via=via, timeout=5)
            elif step == "move":
                c.sql(f"ALTER SOURCE db SET ({pg.options.replace('127.0.0.1', dice.choice(['127.0.0.1', 'localhost']))})", via=via, timeout=5)
            else:
                try:
                    pg.run(there[step])
                except psycopg.errors.DeadlockDetected:
                    pass
            done[step] += 1
            time.sleep(2 * dice.random())
        for thread in threads:
            thread.join()
        for query in ("SELECT id, n, md5(doc) FROM a ORDER BY id", "SELECT id, n FROM b ORDER BY id", "SELECT n FROM clock"):
            faults += [f"{query}: {problems(c)}"] * (not until(lambda query=query: c.sql(query)[1].get("rows") == pg.run(query), 30))
        readings.sort(key=lambda it: it[0])
        faults += [it for it in readings if any(it[1][:-1])] + [pair for pair in zip(readings, readings[1:], strict=False) if pair[0][1][-1] > pair[1][1][-1]]
        faults += [f"{name} has died or panicked" for name in c.nodes if not c.alive(name) or "panicked" in c.log(name)]
        return bool(faults), f"{len(faults)} faults {faults[:4]} in {len(readings)} readings of {len({it[1][-1] for it in readings})} states, and {dict(done)}"


if __name__ == "__main__":
    main()
