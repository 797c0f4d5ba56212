"""The systems that sinks write to, each with a way to read all that it holds."""

import base64
import http.server
import json
import os
import socket
import subprocess
from time import time

import confluent_kafka
import pyarrow.parquet
from rig import free_port, spawn, until
from standardwebhooks import Webhook


class Server(http.server.ThreadingHTTPServer):
    """Answers each request with the status and the JSON that `answer` gives."""

    def __init__(self):
        answer = self.answer

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def do_POST(self):
                body = self.rfile.read(length := int(self.headers.get("Content-Length", 0)))
                status, reply = answer(self, body) if len(body) == length else (400, None)
                reply = b"" if reply is None else json.dumps(reply).encode()
                self.send_response(status)
                self.send_header("Content-Length", str(len(reply)))
                self.send_header("Location", "/elsewhere")
                self.end_headers()
                self.wfile.write(reply)

            do_GET = do_HEAD = do_POST

            def log_message(self, *_):
                pass

        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        spawn(self.serve_forever)

    def handle_error(self, *_):
        """Gateways are killed in the middle of requests."""

    def __exit__(self, *_):
        self.shutdown()


class Receiver(Server):
    """A webhook's receiver, which verifies each signature with the standard's own library."""

    daemon_threads = True

    def __init__(self):
        self.secret, self.status, self.requests = "whsec_" + base64.b64encode(os.urandom(24)).decode(), 204, []
        super().__init__()

    def answer(self, request, body):
        status = self.status
        if request.command == "POST" and (status == 204 or request.path == "/elsewhere"):
            event = Webhook(self.secret).verify(body, dict(request.headers))
            self.requests.append((request.path, request.headers["webhook-id"], event))
        return status, None

    def options(self, name):
        return f"webhook_url = '{self.url}/{name}', webhook_signing_secret = 'hook'"

    def accepted(self, name):
        """Each accepted request's id and event, in the order of arrival."""
        return [(id, event) for path, id, event in list(self.requests) if path == f"/{name}"]


class Registry(Server):
    """A schema registry that takes every schema."""

    def __init__(self):
        self.schemas = []
        super().__init__()

    def answer(self, request, body):
        if request.command == "GET":
            return 200, []
        self.schemas.append(schema := json.loads(json.loads(body)["schema"]))
        return 200, {"id": self.schemas.index(schema)}


class Broker:
    """Tansu. It shows the records of aborted transactions too, so a reader must go by their ids."""

    def __init__(self, advertised=None):
        self.advertised = advertised

    def __enter__(self):
        port = free_port()
        self.address = f"127.0.0.1:{port}"
        urls = [f"--listener-url=tcp://{self.address}", f"--advertised-listener-url=tcp://{self.advertised or self.address}"]
        self.server = subprocess.Popen(["tansu", "broker", *urls], stdout=subprocess.DEVNULL)

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        assert until(listens, 30), "Tansu did not start"
        return self

    def __exit__(self, *_):
        self.server.kill()
        self.server.wait()

    def options(self, topic):
        return f"kafka_brokers = '{self.address}', kafka_topic = '{topic}'"

    def records(self, topic):
        """The id, key and value of each record. Those of one partition are in order."""
        return [(dict(it.headers())["freshet-id"].decode() if it.headers() else None, it.key(), it.value()) for it in self.messages(topic)]

    def messages(self, topic):
        settings = {"bootstrap.servers": self.address, "group.id": "test", "enable.partition.eof": True}
        consumer = confluent_kafka.Consumer(settings | {"enable.auto.commit": False, "fetch.wait.max.ms": 20})
        found, records, deadline = consumer.list_topics(timeout=30).topics.get(topic), [], time() + 60
        unread = set(found.partitions if found else [])
        consumer.assign([confluent_kafka.TopicPartition(topic, partition, 0) for partition in unread])
        while unread:
            assert time() < deadline, f"{topic} can't be read"
            for record in consumer.consume(1000, 0.05):
                if not record.error():
                    records.append(record)
                elif record.error().code() == confluent_kafka.KafkaError._PARTITION_EOF:
                    unread.discard(record.partition())
        consumer.close()
        return records


def parquet_rows(folder):
    """The rows of all files, in the order in which they were written."""
    return [row for file in sorted(folder.glob("*.parquet")) for row in pyarrow.parquet.read_table(file).to_pylist()]


def postgres_options(postgres, schema="public"):
    return f"postgres_url = 'postgresql://postgres@127.0.0.1:{postgres.port}/postgres', postgres_schema = '{schema}'"


def show_sinks(cluster, **how):
    """Each row of SHOW SINKS as a dict, by its name."""
    reply = cluster.sql("SHOW SINKS", **how)[1]
    return {row[0]: dict(zip((column["name"] for column in reply["columns"]), row, strict=True)) for row in reply.get("rows", [])}


def have_sent(cluster, *names, within=90):
    """Whether these sinks, or all, come to have sent every epoch that has been acknowledged."""
    last = cluster.acknowledged

    def are_there():
        sinks = show_sinks(cluster)
        return sinks and all(sinks[name]["sent_epoch"] >= last for name in names or sinks)

    return until(are_there, within)
