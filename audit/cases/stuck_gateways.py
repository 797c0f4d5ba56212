"""A gateway that runs a sink or a source, and alone lacks something that this needs. CONTROL=1 leaves each trigger out."""

import contextlib
import os
import re
import socket
import struct
import tempfile
from pathlib import Path

import durability
from connectors_rig import Http, have_sent, sinks
from imports_and_clocks import clock_ahead
from rig import CASES, CONTROL, Cluster, bug, main, spawn, until
from screens_and_sinks import breaks, evidence, ids_sent, send_alerts
from sources import Postgres
from sources_rig import RelayedBroker

CASES.clear()  # The imports have listed their own files' cases.


class Door:
    """Starts a worker, and stands at its advertised address. The bytes of the `shunned` node wait, as if its packets were lost."""

    def __init__(self, cluster, worker):
        self.cluster, self.shunned, self.listener = cluster, None, socket.create_server((cluster.host, 0))
        cluster.add("worker", worker, "--advertise", f"{cluster.host}:{self.listener.getsockname()[1]}")
        spawn(lambda: self.serve((cluster.host, cluster.ports[worker])))

    def serve(self, target):
        while True:
            peer, (_, port) = self.listener.accept()
            with contextlib.suppress(OSError):
                worker, caller = socket.create_connection(target), self.node_at(port)
                for ends in (peer, worker), (worker, peer):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    spawn(lambda ends=ends, caller=caller: self.carry(*ends, caller))

    def node_at(self, port):
        """The node that has dialed from this port."""
        ports = f":{port:04X}", f":{self.listener.getsockname()[1]:04X}"
        lines = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
        sockets = {f"socket:[{it[9]}]" for it in lines if it[1].endswith(ports[0]) and it[2].endswith(ports[1])}
        for name in filter(self.cluster.alive, list(self.cluster.nodes)):
            for file in Path(f"/proc/{self.cluster.nodes[name].pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if os.readlink(file) in sockets:
                        return name
        return "another process"

    def carry(self, source, sink, caller):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
                until(lambda: caller != self.shunned, 600)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def cut_off_from_workers(hook):
    """The only gateway runs a sink that has sent everything. It then loses the only worker, and takes one more row."""
    with Cluster(workers=1) as c:
        door = Door(c, "w2")
        c.kill("w1")
        assert until(lambda: {it["name"] for it in c.status().get("workers", []) if it["state"] == "active"} == {"w2"}, 60)
        send_alerts(c, hook, "AS SELECT id, n FROM t")
        assert until(lambda: sinks(c)["s"]["backlog_bytes"] == 0, 60)
        door.shunned = None if CONTROL else "g1"
        assert c.send("t", [{"id": 1}])[0] == 200
        yield c


@bug
def cut_off_gateway_keeps_sink():
    """A gateway that can't reach the workers goes on renewing a sink's lease, so a sound gateway never sends it."""
    with Http() as hook, cut_off_from_workers(hook) as c:
        c.add("gateway", "g2")
        return not until(lambda: 1 in ids_sent(hook), 90), f"the webhook has {ids_sent(hook)}, and the status {c.status(via='g2').get('sinks')}"


@bug
def stalled_sink_reports_no_lag():
    """A sink that had sent everything when it last heard from the workers has no lag, however many changes it misses."""
    with Http() as hook, cut_off_from_workers(hook) as c:
        is_told = until(lambda: 1 in ids_sent(hook) or any(sink["lag_ms"] > 5000 for sink in c.status().get("sinks", [])), 60)
        return not is_told, f"the status has {c.status().get('sinks')}"


@bug
def gateway_without_secret_keeps_sink():
    """The gateway that runs a sink loses its secret. That stands for any failure of the destination that only it has."""
    with tempfile.TemporaryDirectory() as own, tempfile.TemporaryDirectory() as other, Http() as hook:
        for folder in own, other:
            Path(folder, "hook").write_text("whsec_c2VjcmV0")
        with Cluster(workers=1, flags={"gateway": ["--secrets", own]}) as c:
            send_alerts(c, hook, "AS SELECT id, n FROM t")
            c.run("ALTER SINK s SET (webhook_signing_secret = 'hook'); INSERT INTO t VALUES (1, 1)")
            assert have_sent(c)
            if not CONTROL:
                Path(own, "hook").unlink()
            c.run("ALTER SINK s PAUSE")
            c.restart("g1")
            assert c.settles(60)
            c.run("ALTER SINK s RESUME; INSERT INTO t VALUES (2, 1)")
            assert CONTROL or until(lambda: "no secret" in str(sinks(c)), 60), sinks(c)
            c.flags["gateway"] = ["--secrets", other]
            c.add("gateway", "g2")
            is_well = have_sent(c, 90) and until(lambda: sinks(c)["s"]["state"] == "running", 60)
            return not is_well or bool(breaks(hook)), evidence(c, hook)


@bug
def handovers_hide_dead_pool():
    """Gateways hand the sink of a dead pool to each other. None has it for long enough to say why it waits, or to stop it at `max_backlog`."""
    with Http() as hook, Cluster(workers=1, gateways=1 if CONTROL else 4) as c:
        c.add("worker", "a1", "--pool", "a")
        assert c.settles(60)
        send_alerts(c, hook, "WITH (pool = 'a') AS SELECT id, n FROM t")
        c.run("ALTER SINK s SET (max_backlog = '1 hour')")
        c.kill("a1")
        c.run("INSERT INTO t VALUES (1, 1)")
        is_told = until(lambda: "do not answer" in str(sinks(c)), 120)
        with clock_ahead(c, 7200):
            c.restart(*(name for name in c.nodes if name != "a1"))
        is_stopped = CONTROL or until(lambda: sinks(c).get("s", {}).get("state") == "stopped", 150)
        return not (is_told and is_stopped), f"it named the cause: {is_told}; {evidence(c, hook)}"


class NamedRequest(durability.BucketRequest):
    """A node's access key is its name. The requests of the bucket's `shunned` node get no answer."""

    def parse_request(self):
        is_whole = super().parse_request()
        if is_whole:
            node = re.search(r"Credential=(\w+)", self.headers["Authorization"])[1]
            until(lambda: node != self.server.shunned, 600)
        return is_whole


class NamedCluster(Cluster):
    def start(self, name):
        self.environment["AWS_ACCESS_KEY_ID"] = name
        super().start(name)


@bug
def storeless_gateway_keeps_slot():
    """The gateway that has PostgreSQL's slot loses the store, and keeps the slot from a sound one."""
    bucket = durability.Bucket()
    bucket.RequestHandlerClass, bucket.shunned = NamedRequest, None
    with Postgres() as postgres, NamedCluster(workers=1, store="s3://bucket/store", environment=bucket.environment) as c:
        postgres.sql("CREATE TABLE t (id INT PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'a')")
        c.run(postgres.follow("t"))
        c.add("gateway", "g2")
        rows = lambda: c.sql("SELECT count(*) FROM t", via="g2")[1].get("rows")  # noqa: E731
        assert until(lambda: rows() == [[1]], 60)
        bucket.shunned = None if CONTROL else "g1"
        postgres.sql("INSERT INTO t SELECT n, repeat('a', 1000000) FROM generate_series(2, 20) n")  # It is stored in parts.
        return not until(lambda: rows() == [[20]], 90), f"the other gateway has {rows()}"


class BrokerWithRights(RelayedBroker):
    """Gives the rights that the manual lists, so none to a group. Kafka then refuses to name a group's coordinator."""

    FIND_COORDINATOR, GROUP_AUTHORIZATION_FAILED = 10, 30

    def carry(self, source, sink, refused, is_request):
        with contextlib.suppress(OSError):
            stream = source.makefile("rb")
            while frame := stream.read(int.from_bytes(stream.read(4), "big")):
                if is_request and struct.unpack(">h", frame[:2])[0] == self.FIND_COORDINATOR and frame[10:17] == b"freshet":
                    assert frame[3] in (1, 2), "another version of FindCoordinator"
                    refused[frame[4:8]] = frame[-1] == 0 and not CONTROL  # The key's type is 0 for a group, and 1 for a transaction.
                elif not is_request and refused.get(frame[:4]):
                    frame = frame[:4] + struct.pack(">ihhihi", 0, self.GROUP_AUTHORIZATION_FAILED, -1, -1, 0, -1)
                sink.sendall(struct.pack(">i", len(frame)) + frame)
            sink.shutdown(socket.SHUT_RDWR), source.shutdown(socket.SHUT_RDWR)


@bug
def kafka_sink_needs_right_to_group():
    """With the rights that the manual lists, a sink to Kafka is refused, or is accepted and never sends a record."""
    with BrokerWithRights() as broker, Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE t; INSERT INTO t VALUES (1), (2)")
        status, reply = c.sql(f"CREATE SINK upserts FROM v WITH (kafka_brokers = '{broker.leader}', kafka_topic = 'upserts')")
        c.run(f"CREATE SINK events FROM v WITH (kafka_brokers = '{broker.leader}', kafka_topic = 'events', emit = 'inserts')")
        return status != 200 or not have_sent(c, 90), f"a sink of upserts got {reply}, and the sinks are {sinks(c)}"


if __name__ == "__main__":
    main()
