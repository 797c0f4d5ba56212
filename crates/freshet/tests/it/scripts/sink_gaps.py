"""Checks that a sink sends whatever a screen has shown, and names the epochs that it nets. Usage: sink_gaps.py BINARY CHECK"""

import contextlib
import subprocess
import sys

sys.dont_write_bytecode = True
from sinks import cluster_with, comes_to, equal, refused, send, taken  # noqa: E402

# isort: split
import rig  # noqa: E402
from destinations import Receiver, have_sent, postgres_options, show_sinks  # noqa: E402
from rig import until  # noqa: E402
from screens import Screen, named_epochs  # noqa: E402
from sources import Postgres  # noqa: E402

# A row with a large n takes minutes.
COSTLY = "SELECT id, n FROM t WHERE length(translate(repeat('a', n), repeat('b', n), '')) = n"
SPIN = "INSERT INTO t SELECT generate_series(100, 400), 300000"
FAILING = "SELECT id, n FROM t WHERE 12 / n > 1"


class Scene:
    """The view `alerts` has a screen, and the sink `s` to a webhook."""

    def __init__(self, cluster, receiver, screen):
        self.cluster, self.receiver, self.screen = cluster, receiver, screen

    def come_and_go(self, *keys):
        for key in keys:
            for statement in (f"INSERT INTO t VALUES ({key}, 1)", f"DELETE FROM t WHERE id = {key}"):
                self.cluster.run(statement)
                self.screen.look()

    def spin(self):
        self.come_and_go(1, 2, 3)
        self.cluster.run(SPIN)
        assert until(lambda: any(fork["lag_ms"] > 2000 for fork in self.cluster.status().get("forks", [])), 90)

    def judge(self):
        self.come_and_go(99)
        assert have_sent(self.cluster, within=180), show_sinks(self.cluster)
        events = [event["data"] for event in dict(self.receiver.accepted("s")).values()]
        sides = [("before", -1), ("after", 1)]
        changes = [(it["epoch"], tuple(it[side].values()), count) for it in events for side, count in sides if it[side]]
        equal(self.screen.misses(changes, self.cluster.acknowledged), [])

    def judge_after_stop(self):
        """The sink goes on by itself, and names the epochs of the stop until it is told that they are known."""
        self.judge()
        comes_to(self.cluster, "s", "running", "was stopped")
        [(view, first, last)] = named_epochs(self.cluster, "s")
        assert view == "alerts" and min(self.screen.shown) < first <= last < max(self.screen.shown)
        assert f"{first} to {last}" in str(self.cluster.status()["problems"])
        self.cluster.run("ALTER SINK s RESUME")
        assert until(lambda: show_sinks(self.cluster)["s"]["problem"] is None, 60), show_sinks(self.cluster)


@contextlib.contextmanager
def scene_of(query, pool="default", before="", **how):
    with Receiver() as receiver, cluster_with(receiver.secret, **how) as cluster:
        if pool != "default":
            cluster.add("worker", "a1", "--pool", pool)
            assert cluster.settles(60)
        cluster.run(f"{before}; CREATE MATERIALIZED VIEW alerts WITH (pool = '{pool}') AS {query}")
        send(cluster, f"CREATE SINK s FROM alerts WITH ({receiver.options('s')})")
        with Screen(cluster, "alerts") as screen:
            yield Scene(cluster, receiver, screen), cluster


def stop_drops_events_that_readers_saw():
    with scene_of("SELECT id, n FROM costly", before=f"CREATE MATERIALIZED VIEW costly AS {COSTLY}") as (scene, cluster):
        scene.spin()
        assert cluster.stop_spinners("costly", "alerts")
        comes_to(cluster, "s", "waiting", "can't be sent from epoch")
        refused(cluster, "ALTER SINK s RESUME FROM NOW", "55000", "is stopped")
        refused(cluster, f"CREATE SINK late FROM alerts WITH ({scene.receiver.options('late')}, snapshot = false)", "55000", "is stopped")
        cluster.run("DELETE FROM t")
        cluster.run("ALTER MATERIALIZED VIEW costly RESUME")
        scene.judge_after_stop()


def resume_in_fork_drops_shown_alerts():
    with scene_of(COSTLY) as (scene, cluster):
        scene.spin()
        cluster.run("DELETE FROM t")
        cluster.run("ALTER MATERIALIZED VIEW alerts RESUME")
        scene.judge_after_stop()


def replacing_spinner_drops_shown_alerts():
    with scene_of(COSTLY) as (scene, cluster):
        scene.spin()
        cluster.run("CREATE OR REPLACE MATERIALIZED VIEW alerts AS SELECT id, n FROM t WHERE id <= 100")
        assert have_sent(cluster, within=180), show_sinks(cluster)
        scene.judge_after_stop()


def new_leader_drops_shown_alerts():
    """In the replay, the epoch that spins begins before those that were shown have finished again."""
    with scene_of(COSTLY) as (scene, cluster):
        scene.spin()
        cluster.restart()
        assert cluster.settles(90)
        lags = lambda: [fork["lag_ms"] for fork in cluster.status().get("forks", [])]  # noqa: E731
        assert until(lags, 60)
        [before] = lags()
        assert until(lambda: lags() > [before + 3000], 60) and cluster.stop_spinners("alerts")
        cluster.run("DELETE FROM t")
        cluster.run("ALTER MATERIALIZED VIEW alerts RESUME")
        scene.judge_after_stop()


def fault_drops_shown_alerts():
    """A join that makes more rows than can be counted is stopped in the first team, without a fork."""
    joins = " ".join(f"JOIN u u{n} USING (k)" for n in range(7))
    query = f"SELECT id, n FROM t, (SELECT count(*) AS pairs FROM u {joins}) counted WHERE pairs >= 0"
    with scene_of(query, before="CREATE TABLE u (k INT)") as (scene, cluster):
        scene.come_and_go(1, 2, 3)
        cluster.run("INSERT INTO u SELECT 1 FROM generate_series(1, 1000)")
        assert until(lambda: cluster.status().get("stopped_views") == ["alerts"], 90), cluster.status()
        cluster.run("CREATE OR REPLACE MATERIALIZED VIEW alerts AS SELECT id, n FROM t")
        scene.judge_after_stop()


def stopped_table_drops_shown_alerts():
    table = f"DROP TABLE t CASCADE; CREATE TABLE t ({rig.WIDE_COLUMNS})"
    with scene_of("SELECT id, n FROM t WHERE id <= 100", before=table, workers=1) as (scene, cluster):
        cluster.commands["w1"][cluster.commands["w1"].index("1GiB")] = "32MiB"
        cluster.commands["w1"] += ["--cache-size", "32MiB"]
        cluster.restart("w1")
        assert cluster.settles(60)
        scene.come_and_go(1, 2, 3)
        batch = rig.wide_batch(first=100, n=7)
        sender, kept = rig.spawn(lambda: cluster.ask("POST", "/v1/tables/t/rows", batch, "text/csv", timeout=300)), 0
        while sender.is_alive():
            kept += cluster.sql(f"INSERT INTO t VALUES ({-1 - kept}, 1)", timeout=300)[0] == 200
        assert until(lambda: "alerts" in cluster.status().get("stopped_views", []), 180), cluster.status()
        cluster.give_disk("w1")
        cluster.restart()
        assert cluster.settles(90)
        cluster.run("ALTER TABLE t RESUME", timeout=300)
        equal(cluster.run("SELECT count(*) FROM t"), [[5000 + kept]])
        cluster.run("ALTER MATERIALIZED VIEW alerts RESUME")
        scene.judge_after_stop()


def pool_outage_discards_saved_backlog():
    with scene_of("SELECT id, n FROM t", pool="adhoc", workers=1) as (scene, cluster):
        cluster.run("ALTER SINK s PAUSE")
        scene.come_and_go(1, 2, 3)
        cluster.kill("a1")
        cluster.run("ALTER POOL adhoc SET (max_lag = '1 second')")
        cluster.run("INSERT INTO t VALUES (50, 1)")
        assert until(lambda: cluster.status().get("stopped_views") == ["alerts"], 90), cluster.status()
        cluster.run("ALTER POOL adhoc SET (max_lag = '1 hour'); ALTER SINK s RESUME")
        cluster.restart()
        assert cluster.settles(90)
        cluster.run("ALTER MATERIALIZED VIEW alerts RESUME")
        scene.judge_after_stop()


def dead_pool_suspends_max_backlog():
    """The sink has sent all that it knows of, but the log is kept for the changes that the pool has yet to compute."""
    with scene_of("SELECT id, n FROM t", pool="adhoc", workers=1) as (_, cluster):
        cluster.kill("a1")
        cluster.run("INSERT INTO t VALUES (1, 1)")
        cluster.run("ALTER SINK s SET (max_backlog = '2 seconds')")
        comes_to(cluster, "s", "stopped", "max_backlog")


def error_drops_other_keys_alerts():
    with scene_of(FAILING) as (scene, cluster):
        send(cluster, f"CREATE SINK adds FROM alerts WITH ({scene.receiver.options('adds')}, emit = 'inserts')")
        # The net change has all the events of this error.
        send(cluster, "INSERT INTO t VALUES (0, 0)", "INSERT INTO t VALUES (1, 1)", "DELETE FROM t WHERE id = 0")
        equal([named_epochs(cluster, sink) for sink in ("s", "adds")], [[], []])

        cluster.run("ALTER SINK s PAUSE; ALTER SINK adds PAUSE")
        scene.come_and_go(2)
        epochs = []
        for statement in ["INSERT INTO t VALUES (0, 0)", "INSERT INTO t VALUES (3, 1), (4, 1)", "DELETE FROM t WHERE id = 3", "DELETE FROM t WHERE id = 0"]:
            epochs.append(cluster.sql(statement)[1]["epoch"])
        send(cluster, "ALTER SINK s RESUME; ALTER SINK adds RESUME")
        equal([named_epochs(cluster, sink) for sink in ("s", "adds")], [[], []])
        equal(sorted(after for _, after in taken(scene.receiver, "adds")), [(1, 1), (2, 1), (3, 1), (4, 1)])
        equal([it["data"]["epoch"] for it in dict(scene.receiver.accepted("s")).values()][-3:], [epochs[1], epochs[1], epochs[2]])
        scene.judge()


def mended_row_holds_sink():
    for query in ("SELECT id, 12 / n AS n FROM t", FAILING, "SELECT id % 2 AS id, sum(12 / n) AS n FROM t GROUP BY 1"):
        with scene_of(query, workers=1) as (scene, cluster):
            send(cluster, "INSERT INTO t VALUES (1, 1)", "UPDATE t SET n = 0", "UPDATE t SET n = 1")
            scene.judge()
            comes_to(cluster, "s", "running", "was in error at the epochs")


def sound_row_with_null_counts_as_failed():
    """Each sink must send the events of a sound row that changes in the very epochs in which an error begins and ends."""
    cases = {
        "noted": ("SELECT id, note FROM {t} WHERE 12 / n > 1", "INSERT INTO {t} VALUES (1, 0, 1), (2, 1, NULL)", "DELETE FROM {t} WHERE id < 9"),
        "divided": ("SELECT id, 12 / n FROM {t}", "INSERT INTO {t} VALUES (1, 0), (2, NULL)", "DELETE FROM {t} WHERE id < 9"),
        "absent": ("SELECT id FROM {t} WHERE 12 / n > 1", "INSERT INTO {t} VALUES (1, 0), (9, 99)", "INSERT INTO {t} VALUES (1, 99), (9, 1)"),
        "joined": ("SELECT t.id, note FROM {t} a JOIN t USING (n) WHERE 12 / (t.id - a.id) > 0", "INSERT INTO {t} VALUES (1, 7)", "DELETE FROM {t} WHERE id < 9"),
    }
    with Receiver() as receiver, cluster_with(receiver.secret) as cluster:
        cluster.run("INSERT INTO t VALUES (1, 7), (2, 7)")
        for name, (query, *_) in cases.items():
            cluster.run(f"CREATE TABLE {name} (id INT PRIMARY KEY, n INT, note INT) WITH (on_conflict = 'replace'); INSERT INTO {name} VALUES (9, 1)")
            cluster.run(f"CREATE MATERIALIZED VIEW of_{name} AS {query.format(t=name)}")
            cluster.run(f"CREATE SINK {name} FROM of_{name} WITH ({receiver.options(name)})")
        assert have_sent(cluster), show_sinks(cluster)
        receiver.requests.clear()
        epochs = {name: [cluster.sql(text.format(t=name))[1]["epoch"] for text in writes] for name, (_, *writes) in cases.items()}
        send(cluster)
        sound = {"noted": (2, None), "divided": (2, None), "absent": (9,), "joined": (2, None)}
        for name, row in sound.items():
            equal([it["data"]["epoch"] for it in dict(receiver.accepted(name)).values()], epochs[name])
            equal(taken(receiver, name), [(row, None), (None, row)] if name == "absent" else [(None, row), (row, None)])


def other_pools_alerts_are_not_sent():
    """The sink's pool is away past its `max_lag`, and all nodes restart, while the second pool shows alerts."""
    source = "CREATE MATERIALIZED VIEW source WITH (pool = 'a') AS TABLE t; CREATE MATERIALIZED VIEW other WITH (pool = 'a') AS TABLE t"
    with scene_of("SELECT id, n FROM source", pool="a", before=source, workers=1) as (scene, cluster):
        cluster.add("worker", "b1", "--pool", "b")
        assert cluster.settles(60)
        send(cluster, "ALTER MATERIALIZED VIEW alerts SET (pool = 'a, b')")
        cluster.kill("a1")
        cluster.run("ALTER POOL a SET (max_lag = '1 second')")
        cluster.run("INSERT INTO t VALUES (50, 1)")
        assert until(lambda: "other" in cluster.status().get("stopped_views", []), 90), cluster.status()
        scene.come_and_go(1, 2, 3)
        cluster.restart()
        assert cluster.settles(90)
        scene.judge()
        equal((named_epochs(cluster, "s"), cluster.status()["stopped_views"]), ([], ["other"]))


def other_pools_alerts_hold_sink():
    """A second pool can't get a view that the sink's own has stopped. If it gets one later, the sink still waits before the stop."""
    with scene_of("SELECT id, n FROM t", pool="a", workers=1) as (scene, cluster):
        cluster.add("worker", "b1", "--pool", "b")
        assert cluster.settles(60)
        cluster.kill("a1")
        cluster.run("ALTER POOL a SET (max_lag = '1 second')")
        cluster.run("INSERT INTO t VALUES (50, 1)")
        assert until(lambda: cluster.status().get("stopped_views") == ["alerts"], 90), cluster.status()
        cluster.run("ALTER POOL a SET (max_lag = '1 hour'); ALTER SINK s PAUSE")
        cluster.start("a1")
        assert cluster.settles(90)
        refused(cluster, "ALTER MATERIALIZED VIEW alerts SET (pool = 'a, b')", "55000", "would miss")
        cluster.run("ALTER MATERIALIZED VIEW alerts RESUME")
        cluster.run("ALTER MATERIALIZED VIEW alerts SET (pool = 'a, b')")
        scene.come_and_go(1)
        cluster.run("ALTER MATERIALIZED VIEW alerts SET (pool = 'a')")
        cluster.run("ALTER SINK s RESUME; INSERT INTO t VALUES (98, 1)")
        comes_to(cluster, "s", "waiting", "events may be missing")
        assert {"id": 98, "n": 1} not in [event["data"]["after"] for _, event in scene.receiver.accepted("s")]
        cluster.run("ALTER SINK s RESUME")
        scene.judge()


def other_views_trouble_loses_inserts():
    with Postgres() as server, cluster_with() as cluster:
        send(cluster, f"""CREATE TABLE u (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW sound AS SELECT id FROM u;
            CREATE MATERIALIZED VIEW failing AS SELECT id, 12 / n AS share FROM t; CREATE MATERIALIZED VIEW costly AS {COSTLY};
            CREATE SINK s FROM failing, sound, costly WITH ({postgres_options(server)}, emit = 'inserts')""")

        def come_and_go(keys):
            for key in keys:
                cluster.run(f"INSERT INTO u VALUES ({key})")
                cluster.run("DELETE FROM u")

        cluster.run("INSERT INTO t VALUES (0, 0)")
        come_and_go([1, 2, 3])
        send(cluster, "DELETE FROM t")
        cluster.run(SPIN)
        assert until(cluster.forked, 90) and cluster.stop_spinners("costly")
        come_and_go([4, 5, 6])
        cluster.run("DELETE FROM t")
        send(cluster, "ALTER MATERIALIZED VIEW costly RESUME")
        equal(server.sql("SELECT string_agg(id::text, '' ORDER BY id) FROM sound"), "123456")
        comes_to(cluster, "s", "running", "was stopped")
        equal([view for view, *_ in named_epochs(cluster, "s")], ["failing", "costly"])


def keyed_sink_of_fork_sends_nothing():
    """One transaction takes a key through a fork, its stop, and the first team."""
    with Postgres() as server, cluster_with() as cluster:
        send(cluster, f"CREATE MATERIALIZED VIEW costly AS {COSTLY}; CREATE SINK s FROM costly WITH ({postgres_options(server)})")
        for is_paused in (False, True):
            send(cluster, "INSERT INTO t VALUES (1, 1)")
            cluster.run(f"ALTER SINK s {'PAUSE' if is_paused else 'RESUME'}")
            cluster.run("INSERT INTO t VALUES (1, 2)")
            equal(cluster.run("TABLE costly"), [[1, 2]])
            cluster.run(SPIN)
            assert until(cluster.forked, 90) and cluster.stop_spinners("costly")
            assert is_paused or until(lambda: server.sql("TABLE costly") == "1|2", 90), show_sinks(cluster)
            cluster.run("DELETE FROM t; INSERT INTO t VALUES (1, 3)")
            send(cluster, "ALTER MATERIALIZED VIEW costly RESUME", "INSERT INTO t VALUES (1, 4)", "ALTER SINK s RESUME")
            equal(server.sql("TABLE costly"), "1|4")


def keyed_sink_waits_for_replaced_spinner():
    """The old view must be stopped because it is dropped, and not once its fork is given up."""
    with Postgres() as server, cluster_with(workers=1) as cluster:
        send(cluster, f"CREATE MATERIALIZED VIEW costly AS {COSTLY}; CREATE SINK s FROM costly WITH ({postgres_options(server)})")
        cluster.run(SPIN)
        assert until(cluster.forked, 90)
        send(cluster, "CREATE OR REPLACE MATERIALIZED VIEW costly AS SELECT id, n FROM t")
        equal(server.sql("SELECT count(*) FROM costly"), "301")
        assert "too far behind" not in cluster.log("c1")


def sink_without_snapshot_skips_its_request():
    with Receiver() as receiver, cluster_with(receiver.secret) as cluster:
        cluster.run("INSERT INTO t VALUES (1, 1), (2, 2)")
        create = "CREATE MATERIALIZED VIEW w AS SELECT id, n FROM t"
        send(cluster, f"{create}; CREATE SINK s FROM w WITH ({receiver.options('s')}, snapshot = false); INSERT INTO t VALUES (1, 3)")
        equal(taken(receiver, "s"), [((1, 1), (1, 3))])
        send(cluster, f"BEGIN; DROP MATERIALIZED VIEW w; {create}; ALTER SINK s RESUME FROM NOW; DELETE FROM t WHERE id = 2; COMMIT")
        equal(taken(receiver, "s"), [((2, 2), None)])
        send(cluster, f"""CREATE TABLE u (n INT); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM u;
            CREATE SINK totals FROM total WITH ({receiver.options('totals')}, snapshot = false); INSERT INTO u VALUES (1)""")
        equal(taken(receiver, "totals"), [((0,), (1,))])


def sink_misses_first_epoch_of_new_view():
    with scene_of("SELECT id, n FROM t") as (scene, cluster):
        cluster.run("INSERT INTO t SELECT n, n FROM generate_series(1, 20) n")
        scene.screen.look()
        builds = []
        for turn in range(1, 7):
            query = f"SELECT id, n + {turn} AS n FROM t" if turn % 3 else f"SELECT id, max(n) + {turn} AS n FROM t GROUP BY id"
            away = "DROP MATERIALIZED VIEW alerts" if turn % 2 else f"ALTER MATERIALIZED VIEW alerts RENAME TO former{turn}"
            before = max(dict(scene.screen.shown))
            status, reply = cluster.sql(f"{away}; CREATE MATERIALIZED VIEW alerts AS {query}; INSERT INTO t VALUES ({turn}, 0)")
            assert status == 200, reply
            scene.screen.look()
            scene.screen.shown[reply["epoch"]] = scene.screen.shown[cluster.acknowledged]
            builds.append(range(before + 1, reply["epoch"]))
        scene.judge()
        # A request may have one gap named, which is its backfill. That ends before the reply's epoch, and has none that was shown.
        named, sink = named_epochs(cluster, "s"), show_sinks(cluster)["s"]
        equal(sink["state"], "running")
        for view, first, last in named:
            assert f'"{view}" was being built at the epochs {first} to {last}' in sink["problem"], sink
            [build] = [build for build in builds if first in build and last in build]
            builds.remove(build)
            equal([epoch for epoch in dict(scene.screen.shown) if first <= epoch <= last], [])


def resume_of_sink_is_undone():
    """The backup has a request whose backfill never ends."""
    with Receiver() as receiver, cluster_with(receiver.secret) as cluster:
        send(cluster, f"""CREATE TABLE u (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW sound AS SELECT id FROM u;
            CREATE SINK s FROM sound WITH ({receiver.options('s')})""", SPIN)
        rig.spawn(lambda: cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW v AS {COSTLY}"))
        assert until(cluster.forked, 90)
        backup, store = str(cluster.folder / "backup"), str(cluster.folder / "restored")
        for command in (["backup", "--store", cluster.store, "--to", backup], ["restore", "--from", backup, "--store", store]):
            subprocess.run([rig.options.bin, *command], check=True, capture_output=True)
        for command in cluster.commands.values():
            command[2] = store
        cluster.restart()
        assert cluster.settles(90)
        send(cluster, "ALTER SINK s RESUME FROM NOW", "INSERT INTO u VALUES (1)")
        equal(taken(receiver, "s"), [(None, (1,))])


def sink_statement_multiplies_forks():
    with scene_of(COSTLY) as (scene, cluster):
        scene.spin()
        [fork] = cluster.status()["forks"]
        replies = []
        rig.spawn(lambda: replies.append(cluster.sql("ALTER SINK s RESUME FROM NOW", timeout=300)))

        def has_waited():
            forks = cluster.status().get("forks", [fork])
            equal([it["team"] for it in forks], [fork["team"]])
            return forks[0]["lag_ms"] > fork["lag_ms"] + 5000

        assert until(has_waited, 90) and cluster.stop_spinners("alerts")
        assert until(lambda: replies, 90)
        equal(replies[0][0], 400)


rig.options.bin = sys.argv[1]
globals()[sys.argv[2]]()
