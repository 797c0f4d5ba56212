"""Runs a cluster on a bucket of Azure's emulator, or of a stand-in for Google's. Usage: clouds.py BINARY CHECK"""

import base64
import contextlib
import email.utils
import hashlib
import hmac
import http.server
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit
from urllib.request import Request, urlopen

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[5] / "audit/cases"))

import rig  # noqa: E402
from rig import spawn, until  # noqa: E402


def outlasts_restarts_and_a_restore(bucket, environment):
    """The environment must have credentials, or the nodes would ask the machine's metadata service for some."""

    def freshet(*arguments):
        subprocess.run([rig.options.bin, *arguments], env=os.environ | environment, check=True)

    with rig.Cluster(store=f"{bucket}/first", environment=environment, coordinators=2) as cluster:
        cluster.run("CREATE TABLE t (n INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
        for turn, nodes in enumerate((["w1"], ["c1"], ["c1", "c2", "w1", "w2", "g1"])):
            rows = [{"n": 1000 * turn + n} for n in range(1000)]
            assert until(lambda rows=rows: cluster.send("t", rows)[0] == 200, 90)
            cluster.restart(*nodes)
        assert cluster.settles(90) and cluster.run("TABLE v") == [[3000]]
        freshet("backup", "--store", cluster.store, "--to", f"{bucket}/backup")
    freshet("restore", "--from", f"{bucket}/backup", "--store", f"{bucket}/second")
    with rig.Cluster(store=f"{bucket}/second", environment=environment) as cluster:
        assert cluster.run("TABLE v") == [[3000]]


def azure():
    port = rig.free_port()
    key, endpoint = os.urandom(32), f"http://127.0.0.1:{port}/test"
    environment = {"AZURE_STORAGE_ACCOUNT_NAME": "test", "AZURE_STORAGE_ACCOUNT_KEY": base64.b64encode(key).decode()}
    environment |= {"AZURE_STORAGE_ENDPOINT": endpoint, "AZURE_ALLOW_HTTP": "true"}

    def creates_container():
        headers = {"x-ms-date": email.utils.formatdate(usegmt=True), "x-ms-version": "2023-11-03"}
        signed = "PUT" + "\n" * 12 + "".join(f"{name}:{value}\n" for name, value in headers.items()) + "/test/test/data\nrestype:container"
        headers["Authorization"] = "SharedKey test:" + base64.b64encode(hmac.digest(key, signed.encode(), "sha256")).decode()
        with contextlib.suppress(OSError):
            return urlopen(Request(f"{endpoint}/data?restype=container", headers=headers, method="PUT"))

    command = [os.environ["AZURITE_BLOB"], "--blobPort", str(port), "--inMemoryPersistence", "--disableTelemetry", "--skipApiVersionCheck"]
    accounts = {"AZURITE_ACCOUNTS": f"test:{environment['AZURE_STORAGE_ACCOUNT_KEY']}"}
    with tempfile.TemporaryDirectory() as folder, subprocess.Popen([*command, "--silent"], cwd=folder, env=os.environ | accounts) as server:
        try:
            assert until(creates_container, 60), "Azurite did not start"
            outlasts_restarts_and_a_restore("az://data", environment)
        finally:
            server.kill()


class Google(http.server.BaseHTTPRequestHandler):
    """The bucket `data` in Google's XML API. As there, a write ignores `If-None-Match`."""

    protocol_version, disable_nagle_algorithm, refuses_deletes = "HTTP/1.1", True, False
    objects = {"first/": [b""]}  # A console has made this folder.

    def answer(self):
        url, body = urlsplit(self.path), self.rfile.read(length := int(self.headers.get("Content-Length", 0)))
        name = unquote(url.path).removeprefix("/data").lstrip("/")
        if len(body) < length or self.headers["Authorization"] != "Bearer sesame":
            return 400, b"", {}
        if self.command == "DELETE" and self.refuses_deletes:
            return 403, b"", {}
        if self.command == "PUT":
            if self.headers["x-goog-if-generation-match"] == "0":
                return 200 if self.objects.setdefault(name, mine := [body]) is mine else 412, b"", {}
            self.objects[name] = [body]
            return 200, b"", {}
        if not name:
            entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2030-01-01T00:00:00Z</LastModified></Contents>"
            prefix = parse_qs(url.query)["prefix"][0]
            found = [entry.format(key, len(data)) for key, [data] in sorted(self.objects.copy().items()) if key.startswith(prefix)]
            return 200, f"<ListBucketResult>{''.join(found)}</ListBucketResult>".encode(), {}
        [data] = (self.objects.pop if self.command == "DELETE" else self.objects.get)(name, [None])
        if data is None or "Range" not in self.headers:
            return 404 if data is None else 200, data or b"", {}
        first, last = (min(int(end or len(data)), len(data) - 1) for end in self.headers["Range"].removeprefix("bytes=").split("-"))
        return 206, data[first : last + 1], {"Content-Range": f"bytes {first}-{last}/{len(data)}"}

    def do_GET(self):
        status, body, headers = self.answer()
        self.send_response(status)
        headers |= {"Content-Length": len(body), "ETag": hashlib.sha256(body).hexdigest(), "Last-Modified": "Tue, 01 Jan 2030 00:00:00 GMT"}
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_PUT = do_HEAD = do_DELETE = do_GET

    def handle(self):
        with contextlib.suppress(ConnectionError):
            super().handle()

    def log_message(self, *_):
        pass


def google():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Google) as server:
        spawn(server.serve_forever)
        environment = {"GOOGLE_BASE_URL": f"http://127.0.0.1:{server.server_port}", "GOOGLE_BEARER_TOKEN": "sesame"}
        environment["GOOGLE_DISABLE_BULK_DELETE"] = "true"
        outlasts_restarts_and_a_restore("gs://data", environment)
        with rig.Cluster(store="gs://data/first", environment=environment) as cluster:
            Google.refuses_deletes = True
            assert until(lambda: cluster.send("t", [{"n": 0}]) and "refuses to delete" in str(cluster.status()), 150)
        server.shutdown()


rig.options.bin = sys.argv[1]
globals()[sys.argv[2]]()
