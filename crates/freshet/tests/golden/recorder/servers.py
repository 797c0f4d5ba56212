"""The processes that a recording needs: Freshet's nodes, PostgreSQL and a Kafka broker."""

import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import psycopg

# A catalog has its sources' addresses, so whoever opens a recorded store must listen at the same ones.
SOURCE_HOST = "127.77.0.1"
KAFKA_PORT = 9792
POSTGRES_PORT = 9732
# A broker draws its topic's id at random. Freshet is shown this one, so that another broker can stand in later.
TOPIC_ID = b"golden topic id."
# PostgreSQL refuses to run as root.
POSTGRES_USER = 65534 if os.getuid() == 0 else os.getuid()
ROLES = {"c": "coordinator", "w": "worker", "g": "gateway"}


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


def until(what: str, probe: Callable[[], object]) -> None:
    deadline = time.time() + 90
    while True:
        with suppress(OSError, psycopg.OperationalError):
            if probe():
                return
        assert time.time() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)


class Refusal(Exception):
    """An error reply of a gateway."""


class Cluster:
    """Nodes on the store in `folder`. The first letter of a node's name is its role."""

    def __init__(self, binary: str, folder: Path) -> None:
        self.binary, self.folder, self.port = binary, folder, free_port()
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        # By the first letter of a role, what all its nodes are started with.
        self.flags: dict[str, list[str]] = {}

    def start(self, name: str, *flags: str) -> None:
        """Starts a node, in place of any that has this name."""
        self.kill(name)
        command = [self.binary, ROLES[name[0]], "--store=store", "--cache=cache", f"--name={name}", *flags]
        command += [f"--listen=127.0.0.1:{self.port if name[0] == 'g' else free_port()}"]
        command += self.flags.get(name[0], [])
        command += ["--threads=1"] if name[0] == "w" else []
        with open(self.folder / f"{name}.log", "ab") as log:
            self.nodes[name] = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)

    def kill(self, *names: str) -> None:
        nodes = [self.nodes.pop(name) for name in names if name in self.nodes]
        for node in nodes:
            node.kill()
        for node in nodes:
            node.wait()

    def call(self, path: str, body: str | None = None, token: str | None = None, kind: str = "text/plain") -> Any:
        headers = {"Content-Type": kind} | ({"Authorization": f"Bearer {token}"} if token else {})
        data = None if body is None else body.encode()
        try:
            with urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{self.port}{path}", data, headers)) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as error:
            raise Refusal(f"{body or path:.200}: {error.read().decode()}") from None

    def status(self) -> Any:
        return self.call("/v1/status")

    def settle(self) -> None:
        def has_settled() -> bool:
            status = self.status()
            active = {worker["name"] for worker in status["workers"] if worker["state"] == "active" and worker["vnodes"]}
            is_healthy = all(pool["state"] == "healthy" for pool in status["pools"])
            return bool(status["coordinator"]) and is_healthy and active == {name for name in self.nodes if name[0] == "w"}

        time.sleep(1.5)
        until("the cluster has settled", has_settled)


class Postgres:
    """A server that keeps its data in `folder`, with the small segments of log that keep an archive small."""

    def __init__(self, folder: Path, host: str, port: int) -> None:
        self.folder = folder
        folder.mkdir(mode=0o700)
        shutil.chown(folder, POSTGRES_USER)
        initdb = ["initdb", "-D", ".", "--username=postgres", "--no-sync", "--encoding=UTF8", "--locale=C", "--wal-segsize=1"]
        subprocess.run(initdb, cwd=folder, user=POSTGRES_USER, check=True, capture_output=True)
        (folder / "pg_hba.conf").write_text("host all postgres 127.0.0.0/8 trust\n")
        (folder / "postgresql.conf").write_text(
            "wal_level=logical\nfsync=off\nunix_socket_directories=''\nautovacuum=off\ntimezone=UTC\n"
            "min_wal_size=2MB\nfull_page_writes=off\n"
        )
        command = ["postgres", "-D", ".", "-h", host, "-p", str(port)]
        self.server = subprocess.Popen(command, cwd=folder, user=POSTGRES_USER, stderr=subprocess.DEVNULL)
        url = f"postgresql://postgres@{host}:{port}/postgres"
        until("PostgreSQL is ready", lambda: psycopg.connect(url))
        self.connection = psycopg.connect(url, autocommit=True)

    def run(self, sql: str) -> list[Any]:
        cursor = self.connection.execute(sql.encode())
        return cursor.fetchall() if cursor.description else []

    def columns(self, query: str) -> list[str]:
        return [column.name for column in self.connection.execute(f"{query} LIMIT 0".encode()).description or []]

    def stop(self) -> None:
        self.connection.close()
        self.server.send_signal(signal.SIGINT)
        self.server.wait()


class Broker:
    """Tansu with the topic `events`, behind a relay that gives the topic the id `TOPIC_ID`."""

    def __init__(self, partitions: int) -> None:
        self.port, self.real_id = free_port(), TOPIC_ID
        listener = socket.create_server((SOURCE_HOST, KAFKA_PORT))
        urls = [f"--listener-url=tcp://127.0.0.1:{self.port}", f"--advertised-listener-url=tcp://{SOURCE_HOST}:{KAFKA_PORT}"]
        self.server = subprocess.Popen(["tansu", "broker", *urls], stdout=subprocess.DEVNULL)
        until("the broker listens", lambda: socket.create_connection(("127.0.0.1", self.port)))
        threading.Thread(target=self.accept, args=[listener], daemon=True).start()
        flags = [f"--partitions={partitions}", f"--broker=tcp://127.0.0.1:{self.port}"]
        subprocess.run(["tansu", "topic", "create", "events", *flags], check=True, capture_output=True)

    def accept(self, listener: socket.socket) -> None:
        while True:
            threading.Thread(target=self.relay, args=[listener.accept()[0]], daemon=True).start()

    def relay(self, client: socket.socket) -> None:
        with suppress(OSError), client, socket.create_connection(("127.0.0.1", self.port)) as broker:
            while request := read_frame(client):
                broker.sendall(request.replace(TOPIC_ID, self.real_id))
                reply = read_frame(broker)
                # From version 10 on, a reply to Metadata has the topic's id after its name.
                if request[4:6] == b"\0\3" and request[7] >= 10 and b"\7events" in reply:
                    self.real_id = reply.partition(b"\7events")[2][:16]
                client.sendall(reply.replace(self.real_id, TOPIC_ID))


def read_frame(connection: socket.socket) -> bytes:
    size = connection.recv(4, socket.MSG_WAITALL)
    return size and size + connection.recv(int.from_bytes(size), socket.MSG_WAITALL)
