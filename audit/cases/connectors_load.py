"""Sends views to all four kinds of destination under load, DDL and faults, and checks what each holds. SEED picks the run.

With CONTROL=1, views are replaced only by CREATE OR REPLACE or a swap of schemas, and each sink of inserts has one view.
"""

import collections
import os
import random
import re
import time

import pyarrow.parquet
from connectors_rig import Broker, Http, Postgres, have_sent, psycopg, sinks
from rig import CONTROL, Cluster, bug, main, spawn

SEED, SECONDS = int(os.environ.get("SEED", 1)), int(os.environ.get("SECONDS_OF_LOAD", 80))
FAULTS = os.environ.get("FAULTS", "1") == "1"
QUERIES = {
    "v": ["SELECT g AS k, sum(n)::bigint AS x FROM public.t GROUP BY g", "SELECT id AS k, n::bigint AS x FROM public.t WHERE id < 8",
          "SELECT g AS k, sum(100 / n)::bigint AS x FROM public.t GROUP BY g", "SELECT id AS k, n::bigint AS x FROM public.t ORDER BY n DESC, id LIMIT 5",
          "SELECT DISTINCT ON (g) g AS k, id::bigint AS x FROM public.t ORDER BY g, n, id"],
    "w": ["SELECT id AS k, n::bigint AS x FROM public.t", "SELECT id AS k, (1000 / n)::bigint AS x FROM public.t",
          "SELECT a.id AS k, b.n::bigint AS x FROM public.t a JOIN public.d b ON b.id = a.g",
          "SELECT id AS k, n::bigint AS x FROM public.t WHERE at > now() - INTERVAL '3 seconds'"],
    "b": ["SELECT g AS k, (n % 3)::bigint AS x FROM public.t", "SELECT g AS k, (10 / n)::bigint AS x FROM public.t UNION ALL SELECT id, n FROM public.d",
          "SELECT a.g AS k, b.n::bigint AS x FROM public.t a JOIN public.d b ON b.id = a.g"],
}


def is_due(problem, errors, readings):
    """Whether a sink names an error, only errors that may have been, and no epoch at which its view was read."""
    named = [(view, cause, int(first), int(last)) for view, cause, first, last in re.findall(r'"prod\.(\w)" was ([a-z ]+) at the epochs (\d+) to (\d+)', problem)]
    were_errors = [any(since <= last and first <= upto for since, upto in errors) for _, cause, first, last in named if "error" in cause]
    was_read = any(view == read and first <= epoch <= last for view, _, first, last in named for read, epoch, _ in readings)
    # A full list joins its last gaps.
    return bool(were_errors) and all(were_errors) and (len(named) >= 16 or not was_read)


@bug
def destinations_differ_from_views():
    """Each destination must hold the view's rows, at each epoch that was read and at the end."""
    dice, faults, readings, tables, done = random.Random(SEED), [], [], [], collections.Counter()
    with Cluster(workers=dice.choice([2, 3, 4]), gateways=2, coordinators=2) as c, Postgres() as pg, Broker() as broker, Http() as hook:
        def sql(text):
            status, reply = c.sql(text, via=random.choice(["g1", "g2"]), timeout=15)
            return reply if status == 200 else None

        c.run("CREATE TABLE t (id INT PRIMARY KEY, g INT, n INT, at TIMESTAMPTZ DEFAULT now()); CREATE TABLE d (id INT PRIMARY KEY, n INT); CREATE SCHEMA prod; CREATE SCHEMA green")
        c.send("d", [{"id": n, "n": n} for n in range(6)])
        for name, queries in QUERIES.items():
            for schema in ("prod", "green"):
                c.run(f"CREATE MATERIALIZED VIEW {schema}.{name} AS {dice.choice(queries)}")
            (c.folder / name).mkdir()
            c.run(f"CREATE SINK file_{name} FROM prod.{name} WITH (parquet_path = '{c.folder / name}', commit_interval = '1 second')")
        broker.create("v")
        c.run(f"CREATE SINK pg FROM prod.v, prod.w WITH ({pg.options}); CREATE SINK hook FROM prod.v WITH (webhook_url = '{hook.url}')")
        c.run(f"CREATE SINK topic FROM prod.v WITH ({broker.options('v')})")
        for sink in ["adds FROM prod.w", "more_adds FROM prod.b"] if CONTROL else ["adds FROM prod.w, prod.b"]:
            c.run(f"CREATE SINK {sink} WITH ({pg.options}, emit = 'inserts', postgres_schema = 'adds')")
        end = time.time() + SECONDS

        def write():
            while time.time() < end:
                c.send("t", [{"id": random.randrange(500), "g": random.randrange(8), "n": random.randint(1, 50)} for _ in range(10)], via=random.choice(["g1", "g2"]), timeout=3)
                if random.random() < 0.1:
                    sql(f"DELETE FROM t WHERE id % 17 = {random.randrange(17)}")
                time.sleep(0.15)

        def read():
            while time.time() < end:
                if reply := sql(f"SELECT k, x FROM prod.{(name := random.choice('vwb'))}"):
                    readings.append((name, reply["epoch"], reply["rows"]))
                try:
                    [[epoch, v, w]] = pg.run("SELECT (SELECT min(epoch) FROM freshet_sinks), ARRAY(SELECT ARRAY[k, x] FROM v), ARRAY(SELECT ARRAY[k, x] FROM w)")
                    tables.extend([("v", epoch, v), ("w", epoch, w)] if epoch else [])
                except psycopg.Error:
                    pass
                time.sleep(0.1)

        # The spans of epochs in which the row that fails may have been there.
        threads, errors = [spawn(write), spawn(read)], []
        while time.time() < end:
            name, node, number = dice.choice("vwb"), dice.choice(list(c.nodes)), sum(done.values())
            query, sink = dice.choice(QUERIES[name]), dice.choice(["pg", "hook", "topic", "adds", "file_w"])
            steps = {
                "replace": f"CREATE OR REPLACE MATERIALIZED VIEW prod.{name} AS {query}",
                "again": f"DROP MATERIALIZED VIEW prod.{name} CASCADE; CREATE MATERIALIZED VIEW prod.{name} AS {query}",
                "rename": f"CREATE MATERIALIZED VIEW prod.new AS {query}; ALTER MATERIALIZED VIEW prod.{name} RENAME TO old{number}; ALTER MATERIALIZED VIEW prod.new RENAME TO {name}",
                "swap": "ALTER SCHEMA green SWAP WITH prod", "truncate": "TRUNCATE t", "column": f"ALTER TABLE t ADD COLUMN c{number} INT",
                "error": "INSERT INTO t (id, g, n) VALUES (900, 1, 0)", "mend": "DELETE FROM t WHERE id = 900", "mend again": "DELETE FROM t WHERE id = 900",
                "pause": f"ALTER SINK {sink} PAUSE", "resume": "; ".join(f"ALTER SINK {it} RESUME" for it in ["pg", "hook", "topic", "adds", "file_w"]),
            }
            step = dice.choice([*steps, *(["kill", "kill", "freeze", "postgres"] if FAULTS else [])])
            step = "replace" if CONTROL and step in ("again", "rename") else step
            errors += [[c.acknowledged, 1 << 62]] * (step == "error")
            if step == "kill":
                c.kill(node), time.sleep(dice.random() * 2), c.start(node)
            elif step == "freeze":
                c.pause(node), time.sleep(dice.random() * 7), c.wake(node)
            elif step == "postgres":
                pg.crash(), pg.start()
            elif not (reply := sql(steps[step])):
                step += " failed"
            elif step.startswith("mend") and not done["error failed"]:
                errors = [[since, min(upto, reply["epoch"])] for since, upto in errors]
            elif step == "rename" and dice.random() < 0.7:
                sql(f"DROP MATERIALIZED VIEW prod.old{number}")
            done[step] += 1
            print(c.acknowledged, step, steps.get(step, node), file=open(c.folder / "steps", "a"))
            time.sleep(dice.random() ** 2)
        for thread in threads:
            thread.join()
        assert c.settles(60)
        c.run("DELETE FROM t WHERE id = 900"), c.run(steps["resume"]), time.sleep(4), c.run("INSERT INTO d VALUES (99, 1)")
        # A sink of events waits after an error that may hide rows, until it is told to go on.
        for _ in range(30):
            for name, sink in sinks(c).items():
                if name not in ("pg", "topic") and "events may be missing" in (sink["problem"] or ""):
                    faults += [f"{name} waits without cause: {sink['problem']}"] * (not is_due(sink["problem"], errors, readings))
                    c.run(f"ALTER SINK {name} RESUME")
            if have_sent(c, 3):
                break
        else:
            return True, f"sinks are stuck: {sinks(c)}"
        final = {name: sorted(c.run(f"SELECT k, x FROM prod.{name}")) for name in QUERIES}
        files = {name: [row for path in sorted((c.folder / name).glob("*.parquet")) for row in pyarrow.parquet.read_table(path).to_pylist()] for name in QUERIES}
        hooked = [{**it["data"][side], "_epoch": it["data"]["epoch"], "_diff": diff}
                  for it in dict(hook.posts).values() for side, diff in [("before", -1), ("after", 1)] if it["data"][side]]
        for kind, seen in {"SELECT": readings + [(name, 1 << 62, rows) for name, rows in final.items()], "PostgreSQL": tables}.items():
            for view, destination, events in [("v", "webhooks", hooked), *((view, "files", events) for view, events in files.items())]:
                bag, at = collections.Counter(), 0
                for _, epoch, rows in sorted((it for it in seen if it[0] == view), key=lambda it: it[1]):
                    while at < len(events) and events[at]["_epoch"] <= epoch:
                        bag[events[at]["k"], events[at]["x"]] += events[at]["_diff"]
                        at += 1
                    if bag != collections.Counter(map(tuple, rows)):
                        faults.append(f"{kind} and the {destination} of {view} differ at {epoch}")
        for name, events in files.items():
            ids = [it["_id"] for it in events]
            faults += [f"ids of {name} are out of order"] * (ids != sorted(set(ids)))
        faults += [f"table {name}" for name in "vw" if sorted(pg.run(f"TABLE {name}")) != final[name]]
        faults += ["topic"] * (sorted([it["k"], it["x"]] for it in broker.compacted("v")) != final["v"])
        for name in "wb":
            added = sorted([it["k"], it["x"]] for it in files[name] if it["_diff"] == 1 and not it["_id"].endswith("-1"))
            faults += [f"inserts of {name}: {len(found)} for {len(added)}" for found in [sorted(pg.run(f"TABLE adds.{name}"))] if found != added]
        bodies, rows = {}, {}
        for id, body in hook.posts:
            if id in bodies:
                faults += [f"two bodies for {id}"] * (bodies[id] != body)
                continue
            bodies[id], before, after = body, body["data"]["before"], body["data"]["after"]
            faults += [f"webhook's chain breaks at {body}"] * (rows.get(key := (before or after)["k"]) != before)
            rows[key] = after
        faults += ["webhook"] * (sorted([it["k"], it["x"]] for it in rows.values() if it) != final["v"])
        faults += [f"{name} has died or panicked" for name in c.nodes if not c.alive(name) or "panicked" in c.log(name)]
        return bool(faults), f"{len(faults)} faults {faults[:4] + faults[-3:]} in {len(readings)} readings, {len(bodies)} webhooks and {dict(done)}"


if __name__ == "__main__":
    main()
