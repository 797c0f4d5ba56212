#!/usr/bin/env python3
"""Bugs that the records of a whole cluster under faults have shown. See records.md, and records_check.py for the checker."""

import json
import socket
import threading
from collections import Counter
from contextlib import suppress
from functools import partial
from time import sleep, time

import psycopg
from rig import CONTROL, PATIENCE, Cluster, bug, main, spawn, until

# The view is cheap until the row of `fuse` has a large size.
COSTLY = """CREATE TABLE t (k INT); CREATE TABLE fuse (id INT PRIMARY KEY, size INT) WITH (on_conflict = 'replace');
CREATE MATERIALIZED VIEW plain AS SELECT k, count(*) FROM t GROUP BY k; CREATE MATERIALIZED VIEW total AS SELECT sum(k) FROM t;
CREATE MATERIALIZED VIEW costly AS SELECT v.* FROM (SELECT k, count(*) FROM t GROUP BY k) v,
  (SELECT max(length(translate(repeat('a', size), repeat('b', size), ''))) AS burnt FROM fuse) f WHERE burnt >= 0;
INSERT INTO fuse VALUES (0, 1)"""


def first_news(cluster, view, after, via, within=15):
    """The first message that is not `progress`."""
    end = time() + within
    for message in cluster.subscribe({"views": view, "after": after}, via=via):
        if message["type"] != "progress" or time() > end:
            return message


def trickle(cluster, batches):
    for n in range(batches):
        assert cluster.send("t", [{"k": n % 5}])[0] == 200
        sleep(0.1)


def until_caught_up(cluster):
    """The backlog of `costly` takes as long as the cores need."""
    assert until(lambda: cluster.sql("SELECT count(*) FROM costly")[0] == 200, PATIENCE), "the fork did not catch up"


def until_merged(cluster):
    until_caught_up(cluster)
    assert until(lambda: not cluster.forked(), 40), "the fork was not merged back"


def keep_fork_busy(cluster, seconds, acks, rows=1):
    """Has `costly` forked off and kept busy, while a producer sends batches of new keys. Gives the two threads."""
    size, end = 1 if CONTROL else 60_000, time() + seconds
    cluster.send("fuse", [{"id": 0, "size": size}])
    assert CONTROL or until(lambda: "costly" in cluster.forked(), 30), "the view was not forked off"

    def burn():
        for turn in range(1, 1000):
            if time() < end:
                cluster.send("fuse", [{"id": 0, "size": size + turn}])
                sleep(0.5)

    def produce():
        while time() < end:
            status, reply = cluster.send("t", [{"k": len(acks) * rows + n} for n in range(rows)])
            assert status == 200, reply
            acks.append(reply["epoch"])
            sleep(0.05)
    return spawn(burn), spawn(produce)


@bug
def delta_of_forked_view_lacks_rows():
    """A subscriber who asks for a forked view's changes `after` an acknowledgement's epoch never gets many of the later rows."""
    with Cluster(workers=2) as cluster:
        cluster.run(COSTLY)
        for thread in keep_fork_busy(cluster, 12, acks := []):
            thread.join()
        until_caught_up(cluster)
        assert cluster.run("SELECT count(*) FROM costly") == [[len(acks)]]
        missed, snapshots = [], 0
        for after in acks[10:-10:len(acks) // 10]:
            got, end = set(), time() + 10
            for message in cluster.subscribe({"views": "costly", "after": after}):
                view = message.get("views", {}).get("costly", {})
                got |= {row[0] for row in view.get("put") or view.get("rows") or []}
                snapshots += message["type"] == "snapshot"
                assert time() < end
                if message["epoch"] >= acks[-1]:
                    break
            missed.append(len({k for k, epoch in enumerate(acks) if epoch > after} - got))
        return any(missed), f"rows of later epochs that each subscriber never got: {missed}; {snapshots} got a snapshot"


@bug
def live_query_runs_ahead_of_its_epoch():
    """A live query that resumes from the time of a fork has rows of later epochs, so it disagrees with a view in the same message."""
    with Cluster(workers=2, gateways=2, flags={"gateway": ["--memory", "256MiB"]}) as cluster:
        cluster.run(COSTLY)
        asked = {"views": "plain", "query.live": "SELECT k, repeat('x', 300) FROM costly"}
        stream = cluster.subscribe(asked)
        held, left = next(stream)["epoch"], time()
        del stream
        for thread in keep_fork_busy(cluster, 8, acks := [], rows=300):
            thread.join()
        cluster.run("INSERT INTO fuse VALUES (0, 1)")
        until_merged(cluster)
        away, counts, wrong, kinds = time() - left, Counter(), [], Counter()
        for message in cluster.subscribe(asked | {"after": held}, via="g2"):
            kinds[message["type"]] += 1
            if message["type"] == "snapshot":
                counts.clear()
            for name, view in message.get("views", {}).items():
                counts[name] += len(view.get("put") or view.get("rows") or []) - len(view.get("delete", []))
            if counts["live"] != counts["plain"]:
                wrong.append(f"epoch {message['epoch']} has {counts['live']} rows for {counts['plain']}")
            assert time() < left + away + 50
            if message["epoch"] >= acks[-1]:
                break
        return bool(wrong), f"she resumed after {away:.0f} s and got {dict(kinds)}; {len(wrong)} messages were wrong: {wrong[:2]}"


def idle(cluster, seconds):
    """A cluster rests after a minute without input."""
    cluster.run("CREATE TABLE other (k INT)")
    for _ in range(seconds):
        CONTROL and cluster.send("other", [{"k": 1}])
        sleep(1)


@bug
def rested_query_gets_row_twice():
    """A client that reads a query over now() from a resting cluster, and follows it from the reply's epoch, gets a row again that it holds."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE jobs (id INT PRIMARY KEY, port TEXT, due TIMESTAMPTZ); INSERT INTO jobs VALUES (1, 'Oslo', now() + interval '68 seconds')")
        idle(cluster, 72)
        query = "SELECT port FROM jobs WHERE due < now()"
        reply = cluster.sql(query)[1]
        rows, end = Counter(map(tuple, reply["rows"])), time() + 3
        for message in cluster.subscribe({"query.late": query, "after": reply["epoch"]}):
            view = message.get("views", {}).get("late", {})
            if message["type"] == "snapshot":
                rows.clear()
            rows.subtract(map(tuple, view.get("delete", [])))
            rows.update(map(tuple, view.get("put") or view.get("rows") or []))
            if time() > end:
                break
        return +rows != {("Oslo",): 1}, f"the SELECT gave {reply['rows']} at epoch {reply['epoch']}, and after the deltas she holds {list(rows.elements())}"


@bug
def now_goes_back_on_new_gateway():
    """On a gateway that starts while the cluster rests, now() is at first the time at which the rest began."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        def ask():
            return cluster.ask("POST", "/v1/sql", b"SELECT extract(epoch FROM now())::float8 FROM t")[1].get("rows")
        idle(cluster, 75)
        before = ask()[0][0]
        cluster.restart("g1")
        step = next(filter(None, (ask() for _ in range(100_000))))[0][0] - before
        return step < -3, f"now() after the gateway's restart, less now() before it: {step:.1f} s"


@bug
def read_goes_back_after_restart():
    """After a restart of the cluster, a SELECT lacks committed rows that a SELECT before the restart had shown."""
    with Cluster(workers=2) as cluster:
        cluster.run("CREATE TABLE t (k INT PRIMARY KEY)")
        found, written = [], 0
        for _ in range(6):
            with psycopg.connect(cluster.dsn(), autocommit=True) as link:
                for _ in range(30):
                    link.execute(f"INSERT INTO t SELECT generate_series({written}, {(written := written + 500) - 1})")
                assert link.execute("SELECT count(*) FROM t").fetchone()[0] == written
            if not CONTROL:
                for name in cluster.nodes:
                    cluster.kill(name)
                sleep(1.5)
                for name in cluster.nodes:
                    cluster.start(name)
            for _ in range(3000):
                try:
                    with psycopg.connect(cluster.dsn(), autocommit=True) as link:
                        found.append((link.execute("SELECT count(*) FROM t").fetchone()[0], written))
                    break
                except psycopg.OperationalError:
                    sleep(0.01)
            assert cluster.settles(60)
        assert len(found) == 6
        return any(got != due for got, due in found), f"the first count after each restart, and the last before it: {found}"


@bug
def resume_across_stop_gets_snapshot():
    """A subscriber who was away for a few seconds, in which her view was stopped and resumed, gets a snapshot: neither a delta nor an `end`."""
    with Cluster(workers=2, gateways=2) as cluster:
        cluster.run(COSTLY)
        trickle(cluster, 10)
        cluster.run("TABLE costly")
        held, left = next(cluster.subscribe({"views": "costly"}))["epoch"], time()
        if not CONTROL:
            cluster.run("INSERT INTO fuse VALUES (0, 900000)")
            assert cluster.stop_spinners("costly")
            cluster.run("INSERT INTO fuse VALUES (0, 1)")
        cluster.run("ALTER MATERIALIZED VIEW costly RESUME")
        trickle(cluster, 10)
        got = [first_news(cluster, "costly", held, via)["type"] for via in ("g1", "g2")]
        assert time() - left < 50 and "progress" not in got, got
        return "snapshot" in got, f"she resumed after {time() - left:.0f} s, and the two gateways sent {got}"


@bug
def drop_in_fork_freezes_backfill():
    """If a view that spins in a fork is dropped during an unrelated backfill, that backfill never ends, and no view can be created any more."""
    burn = "length(translate(repeat('a', {0}), repeat('b', {0}), ''))".format
    with Cluster(workers=2) as cluster:
        cluster.run(f"""CREATE TABLE big (k INT); CREATE TABLE fuse (id INT PRIMARY KEY, size INT) WITH (on_conflict = 'replace'); INSERT INTO fuse VALUES (0, 1);
            CREATE MATERIALIZED VIEW costly AS SELECT max(size) AS size, max({burn('least(size, 50000)')}) AS burnt FROM fuse;
            CREATE MATERIALIZED VIEW spinner AS SELECT max({burn('size')}) FROM costly""")
        for _ in range(300):
            assert cluster.ask("POST", "/v1/tables/big/rows", "\n".join(["k", *map(str, range(10_000, 15_000))]), "text/csv")[0] == 200
        cluster.run("TABLE costly")
        spawn(lambda: cluster.sql("CREATE MATERIALIZED VIEW fresh AS SELECT k % 10, max(md5(repeat(k::text, 1200))) FROM big GROUP BY 1", timeout=100))
        def progress():
            return (cluster.status()["build"] or {}).get("progress")
        assert until(progress, 10)
        cluster.send("fuse", [{"id": 0, "size": 900_000}])
        assert until(lambda: cluster.forked() == {"costly", "spinner"}, 20), cluster.forked()
        CONTROL or cluster.run("DROP MATERIALIZED VIEW spinner")
        assert progress(), "the backfill ended too soon"
        end = time() + 40
        while (last := progress()) and time() < end and until(lambda: progress() != last, 25):
            pass
        status = cluster.sql("CREATE MATERIALIZED VIEW tiny AS SELECT count(*) FROM fuse", timeout=15)[0]
        is_frozen, now = bool(last) and progress() == last, cluster.status()
        return is_frozen, f"the backfill {f'stands still at {last:.0%}' if is_frozen else 'went on'}; another CREATE got {status or 'no answer'}; {now['state']}, {now['problems']}"


@bug
def cheap_replacement_of_spinner_is_stopped():
    """A cheap replacement for a view that has just begun to spin is stopped when the old view is forked off, so the statement fails."""
    cheap = "SELECT k % 7 AS g, count(DISTINCT k) AS n FROM t GROUP BY 1"
    with Cluster(workers=2) as cluster:
        cluster.run(COSTLY.replace("(SELECT k, count(*) FROM t GROUP BY k)", f"({cheap})"))
        trickle(cluster, 15)
        cluster.send("fuse", [{"id": 0, "size": 900_000}])
        assert not CONTROL or until(cluster.forked, 30)
        sleep(CONTROL)
        status, reply = cluster.sql(f"CREATE OR REPLACE MATERIALIZED VIEW costly AS SELECT g, n FROM ({cheap}) v, (SELECT min(k) AS m FROM t) x WHERE n > m")
        return status != 200, f"the replacement got {status} {reply.get('error', {}).get('message', '')}"


@bug
def spinner_stalls_resuming_of_moved_view():
    """While one view spins in its fork, a subscriber who resumes another view across its move to a pool gets no rows for many seconds."""
    with Cluster(workers=2, gateways=2) as cluster:
        cluster.add("worker", "s1", "--pool", "side")
        assert cluster.settles(30)
        cluster.run(COSTLY)
        if not CONTROL:
            cluster.run("INSERT INTO fuse VALUES (0, 900000)")
            assert until(lambda: "costly" in cluster.forked(), 30), "the view was not forked off"
        waits = []
        for view in "plain", "total":
            held = cluster.sql(f"TABLE {view}")[1]["epoch"]
            trickle(cluster, 10)
            cluster.run(f"ALTER MATERIALIZED VIEW {view} SET (pool = 'side')")
            trickle(cluster, 30)
            began = time()
            waits.append((first_news(cluster, view, held, "g2", 45)["type"], round(time() - began, 1)))
        return any(kind != "delta" or wait > 4 for kind, wait in waits), f"the first news of two resumed subscribers, and its seconds: {waits}"


class Relay:
    """Stands at a node's advertised address. The connections that are made after `watch` pass bytes only while `passing` is set."""

    def __init__(self, host):
        self.server, self.target, self.watch, self.passing = socket.create_server((host, 0)), None, False, threading.Event()
        self.address = "{}:{}".format(*self.server.getsockname())
        self.passing.set()
        spawn(self.serve)

    def serve(self):
        for _ in range(10_000):
            with suppress(OSError, TypeError):
                ends = self.server.accept()[0], socket.create_connection(self.target)
                for way in ends, ends[::-1]:
                    way[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    spawn(partial(self.pump, *way, self.watch))

    def pump(self, source, sink, is_watched):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                is_watched and self.passing.wait(60)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


@bug
def revoked_token_gets_403():
    """A poll that waits on a cut-off gateway while its token is revoked gets 403 `forbidden` for a right that the token had, and not 401."""
    with Cluster(workers=1, token="the-administrator") as cluster:
        relay = Relay(cluster.host)
        relay.target = cluster.host, cluster.ports["c1"]
        cluster.commands["c1"] += ["--advertise", relay.address]
        cluster.restart()
        assert cluster.settles(60)
        cluster.run("CREATE TABLE t (k INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT k FROM t; INSERT INTO t VALUES (1)")
        def make(n):
            return cluster.ask("POST", "/v1/tokens", json.dumps({"name": f"desk{n}", "subscribe": ["v"]}), "application/json")[1]
        secrets = [made.get("secret") or made["token"] for made in map(make, range(300))]
        relay.watch = True
        cluster.add("gateway", "g2")
        assert until(lambda: cluster.status(via="g2").get("state") == "healthy", 30)
        answers, hit, example = Counter(), 0, None
        for turn, secret in enumerate(secrets[:80]):
            got = []
            def poll():
                return got.append(cluster.ask("GET", "/v1/fetch?views=v&wait_ms=0", token=secret, via="g2"))  # noqa: B023
            poll()
            CONTROL or relay.passing.clear()
            assert cluster.ask("DELETE", f"/v1/tokens/desk{turn}")[0] == 200
            sleep(0.1)
            pollers = [spawn(poll) for _ in range(16)]
            sleep(0.1)
            relay.passing.set()
            for poller in pollers:
                poller.join()
            answers.update(status for status, _ in got)
            wrong = [reply["error"]["message"] for status, reply in got if status == 403]
            hit, example = hit + bool(wrong), example or wrong[:1]
        assert answers[200], answers
        return hit > 0, f"{hit} of 80 revocations gave a 403 {example}; statuses: {dict(answers)}"


if __name__ == "__main__":
    main()
