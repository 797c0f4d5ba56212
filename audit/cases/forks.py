"""Statements beside a view that spins in a fork, and the leader's other decisions on views and workers."""

import random
import statistics
import time

from rig import CONTROL, Cluster, bug, main, spawn, until

SPIN = "length(translate(repeat('a', n), repeat('b', n), ''))"  # It takes n² steps.
N = 1 if CONTROL else 1_000_000
FLAGS = {"worker": ["--view-cpu-limit", "1s"]}


def add_pool(c):
    c.add("worker", "a1", "--pool", "adhoc")
    assert until(lambda: len(c.status().get("pools", [])) == 2, 30), "the second pool did not appear"


def poison(c):
    """Has the view `costly` spin in a fork, unless this is the control."""
    c.run(f"INSERT INTO t VALUES (1, {N})")
    assert CONTROL or until(lambda: "costly" in c.forked(), 30), "the view was not forked off"
    time.sleep(2)


def make_spinner(c):
    c.run(f"CREATE TABLE t (id int PRIMARY KEY, n int) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW costly AS SELECT id, max({SPIN}) AS x FROM t GROUP BY id")
    poison(c)


@bug
def replacement_under_spinner_gets_no_answer():
    """CREATE OR REPLACE of a view that a spinner reads does not get its error once the fork is a minute behind."""
    with Cluster(workers=1, flags=FLAGS) as c:
        c.run("CREATE TABLE t (id int PRIMARY KEY, n int) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW cheap AS SELECT * FROM t;"
              f"CREATE MATERIALIZED VIEW costly AS SELECT id, max({SPIN}) AS x FROM cheap GROUP BY id")
        poison(c)
        status, reply = c.sql("CREATE OR REPLACE MATERIALIZED VIEW cheap AS SELECT * FROM t WHERE id > 0", timeout=95)
        lags = {", ".join(fork["views"]): fork["lag_ms"] // 1000 for fork in c.status()["forks"]}
        return status == 0, f"status within 95 s (0 is none): {status} {reply.get('error', {}).get('code', '')}; seconds behind: {lags}"


@bug
def index_or_move_of_spinner_gets_no_answer():
    """CREATE INDEX on a view that is stuck in a fork, or a move of it, gets no answer until max_lag, where a replacement gets an error after a minute."""
    with Cluster(workers=1, flags=FLAGS) as c:
        add_pool(c)
        make_spinner(c)
        answers, threads = {}, []
        for name, text in {"index": "CREATE INDEX i ON costly (x)", "move": "ALTER MATERIALIZED VIEW costly SET (pool = 'adhoc')"}.items():
            threads.append(spawn(lambda name=name, text=text: answers.update({name: c.sql(text, timeout=95)[0]})))
            time.sleep(1)
        for thread in threads:
            thread.join()
        lags = [fork["lag_ms"] // 1000 for fork in c.status()["forks"]]
        return 0 in answers.values(), f"statuses within 95 s (0 is none): {answers}; the forks are {lags} s behind"


@bug
def retention_waits_for_forked_backfill():
    """A table's retention can't be changed, and the statement gets no answer, while a view's backfill from it spins in a fork."""
    with Cluster(workers=1, flags=FLAGS) as c:
        c.run("CREATE TABLE t (id int, n int) WITH (retention = '1 hour')")
        c.run(f"INSERT INTO t VALUES (1, {N})")
        for key in range(20):  # Enough for a backfill of several epochs.
            assert c.send("t", [{"id": key, "n": 1}] * 5000)[0] == 200
        created = []
        create = f"CREATE MATERIALIZED VIEW costly AS SELECT id, max({SPIN}) AS x FROM t GROUP BY id"
        spawn(lambda: created.append(c.sql(create, timeout=100)[0])).join(5)
        assert CONTROL or until(lambda: "costly" in c.forked(), 30), "the view was not forked off"
        status, _ = c.sql("ALTER TABLE t SET (retention = '7 days')", timeout=95)
        return status == 0, f"status within 95 s (0 is none): {status}; the CREATE got {created}; the status has the build {c.status().get('build')}"


@bug
def new_reader_of_forked_view_waits_and_fails():
    """A plain CREATE of a view that reads a forked one waits for the fork, and then fails although the view exists."""
    with Cluster(workers=1, flags=FLAGS) as c:
        make_spinner(c)
        began = time.time()
        status, reply = c.sql("CREATE MATERIALIZED VIEW reader AS SELECT id FROM costly WHERE x > 0", timeout=80)
        took, exists = time.time() - began, any(view["name"] == "reader" for view in c.ask("GET", "/v1/catalog")[1]["views"])
        return took > 20 or exists != (status == 200), f"{status} {reply.get('error', {}).get('code', '')} after {took:.0f} s; the view exists: {exists}"


@bug
def repeated_create_of_forked_view_fails():
    """CREATE MATERIALIZED VIEW IF NOT EXISTS returns at once when its backfill is forked off, but a repeat waits for a minute and fails."""
    with Cluster(workers=1, flags=FLAGS) as c:
        c.run("CREATE TABLE t (id int PRIMARY KEY, n int) WITH (on_conflict = 'replace')")
        c.run(f"INSERT INTO t VALUES (1, {N})")
        c.run(text := f"CREATE MATERIALIZED VIEW IF NOT EXISTS costly AS SELECT id, max({SPIN}) AS x FROM t GROUP BY id")
        assert CONTROL or until(lambda: "costly" in c.forked(), 30), "the view was not forked off"
        time.sleep(2)
        began = time.time()
        status, reply = c.sql(text, timeout=80)
        took = time.time() - began
        return status != 200 or took > 20, f"the repeat got {status} {reply.get('error', {}).get('code', '')} after {took:.0f} s"


@bug
def spinner_stays_in_costly_views_fork():
    """Just after DDL, a view that spins stays in the fork of the costly view that it reads, so its cheap replacement waits."""
    with Cluster(workers=2) as c:
        c.run("CREATE TABLE t (id int PRIMARY KEY, n int) WITH (on_conflict = 'replace'); INSERT INTO t VALUES (1, 1);"
              f"CREATE MATERIALIZED VIEW costly AS SELECT max(size) AS n, max({SPIN}) FROM (SELECT n AS size, least(n, 50000) AS n FROM t) t;"
              f"CREATE MATERIALIZED VIEW spinner AS SELECT max({SPIN}) FROM costly")
        created = c.status()["sealed_epoch"]
        assert not CONTROL or until(lambda: c.status()["checkpoint_epoch"] > created + 1, 60)
        c.send("t", [{"id": 1, "n": 900_000}])
        assert until(c.forked, 30), "no view was forked off"
        status, _ = c.sql("CREATE OR REPLACE MATERIALIZED VIEW spinner AS SELECT n FROM costly", timeout=40)
        return status != 200, f"status within 40 s (0 is none): {status}; the forks have {[fork['views'] for fork in c.status()['forks']]}"


@bug
def many_spinners_get_views_stopped(count=36):
    """P58. A view that is only costly is stopped, because its team has 32 forks."""
    with Cluster(workers=1, flags={"worker": ["--view-cpu-limit", "100ms"]}) as c:
        c.run("CREATE TABLE t (id int, n int); CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM t;"
              + "".join(f"CREATE TABLE t{i} (n int); CREATE MATERIALIZED VIEW v{i} AS SELECT max({SPIN}) FROM t{i};" for i in range(count)))
        worst = 0.0
        for i in range(count):
            began = time.time()
            c.run(f"INSERT INTO t{i} VALUES ({N}); INSERT INTO t VALUES (1, 1)")
            assert c.run("TABLE counted", timeout=90) == [[i + 1]]
            worst = max(worst, time.time() - began)
        stopped = c.status()["stopped_views"]
        return bool(stopped), f"{len(c.forked())} views are in forks, and {stopped} are stopped; another view waited up to {worst:.1f} s"


@bug
def twelve_chance_deaths_stop_view():
    """P57. A worker that an operator keeps killing during one costly step gets a sound view stopped."""
    with Cluster(workers=1, flags={"worker": ["--view-cpu-limit", "1h"]}) as c:
        c.run(f"CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS SELECT max({SPIN}) FROM t")
        c.run(f"INSERT INTO t VALUES ({N})")
        for _ in range(14):
            if until(lambda: c.status()["stopped_views"], 2):
                break
            c.restart("w1")
        stopped = c.status()["stopped_views"]
        return bool(stopped), f"{stopped} are stopped"


@bug
def twentieth_worker_moves_more_than_its_share():
    """P45. One join gives a pool twins, for which half of its workers hand their vnodes over."""
    workers = 18 if CONTROL else 19
    with Cluster(workers=workers) as c:
        c.run("CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM t GROUP BY n")
        assert until(lambda: len(set(c.ask("GET", "/v1/placement")[1]["owners"])) == workers, 60)
        before = c.ask("GET", "/v1/placement")[1]["owners"]

        def moved():
            return sum(old != new for old, new in zip(before, c.ask("GET", "/v1/placement")[1]["owners"], strict=False))
        c.add("worker", "last")
        return bool(until(lambda: moved() > 4096 * (1 / (workers + 1) + 0.05), 30)), f"{moved()} of 4096 vnodes have moved"


@bug
def cut_off_resume_stops_running_view():
    """A view that is behind in its fork stays stopped for good if the gateway of its RESUME is restarted."""
    with Cluster(workers=1, gateways=2) as cluster:
        cluster.run(f"CREATE TABLE t (id int PRIMARY KEY, n int) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW v AS SELECT max({SPIN}) FROM t")
        for attempt in range(1, 4):
            cluster.run("INSERT INTO t VALUES (1, 900000)")
            assert until(lambda: any(fork["lag_ms"] > 3000 for fork in cluster.status().get("forks", [])), 30)
            cluster.send("t", [{"id": 1, "n": 1}])
            request = spawn(lambda: cluster.sql("ALTER MATERIALIZED VIEW v RESUME", via="g2"))
            while request.is_alive() and (CONTROL or not cluster.status().get("stopped_views")):
                pass
            cluster.restart("g2")
            if not until(lambda: cluster.sql("TABLE v", timeout=3)[0] == 200, 60):
                stops = cluster.status()["stops"]
                return bool(stops), f"in attempt {attempt}, the stops are {stops}"
            assert until(lambda: not cluster.forked(), 30)
        return False, "the view ran again after each RESUME"


@bug
def busy_fork_needs_one_worker():
    """P185. While a forked view keeps both workers busy, `workers_needed` tells the autoscaler to keep one."""
    draws = random.Random(1)

    def points(keys):
        return [{"id": key, "lon": draws.uniform(-120, -75), "lat": draws.uniform(28, 46)} for key in keys]

    # The control does the same work without a fork, since no view comes near so high a limit.
    with Cluster(flags={"worker": ["--memory", "2GiB", *(["--view-cpu-limit", "1h"] if CONTROL else [])]}) as cluster:
        for table, count in ("trucks", 10_000), ("loads", 200):
            cluster.run(f"CREATE TABLE {table} (id INT PRIMARY KEY, lon FLOAT8, lat FLOAT8)")
            assert cluster.send(table, points(range(count)))[0] == 200
        cluster.run("CREATE MATERIALIZED VIEW fleet AS SELECT count(*), max(lat) FROM trucks")
        cluster.run("""CREATE MATERIALIZED VIEW nearest AS SELECT l.id AS load, n.id AS truck FROM loads l, LATERAL (SELECT id FROM trucks t
            ORDER BY sin(radians(t.lat - l.lat) / 2) ^ 2 + cos(radians(t.lat)) * cos(radians(l.lat)) * sin(radians(t.lon - l.lon) / 2) ^ 2
            LIMIT 3) n""", timeout=120)

        def drive(seconds):
            """Each truck reports about once in five seconds. Returns the statuses seen."""
            seen, end = [], time.time() + seconds
            while time.time() < end:
                cluster.send("trucks", points(draws.sample(range(10_000), 2000)))
                seen.append(cluster.status())
                time.sleep(1)
            return seen

        drive(25)
        before, start = cluster.cpu_seconds("w1") + cluster.cpu_seconds("w2"), time.time()
        seen = drive(20)
        cores = (cluster.cpu_seconds("w1") + cluster.cpu_seconds("w2") - before) / (time.time() - start)
    assert cores > 1.3, f"the workers took only {cores:.1f} cores"
    needed = statistics.median(status["workers_needed"] for status in seen)
    lags = [fork["lag_ms"] for status in seen for fork in status.get("forks", [])]
    fork = f"a fork was up to {max(lags)} ms behind" if lags else "there was no fork"
    return needed < 2, f"two workers took {cores:.1f} cores, {fork}, and workers_needed was {needed:g}"


if __name__ == "__main__":
    main()
