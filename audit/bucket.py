"""An S3 bucket in memory that stalls and fails on demand, and tells a scenario what each node is asking for.

It keeps what Freshet requires of a store: confirmed writes stay, later reads see them, and conditional creates hold.
"""
import asyncio
import contextlib
import html
import re
import time
import zlib
from email.utils import formatdate

from aiohttp import web


def xml(root, body, status=200):
    return web.Response(status=status, text=f"<{root}>{body}</{root}>", content_type="application/xml")


def refusal(status, code):
    return xml("Error", f"<Code>{code}</Code>", status)


def etag(body):
    return f'"{zlib.crc32(body):x}"'


async def break_off(request, response):
    if body := response.body:
        half = web.StreamResponse(status=response.status, headers=response.headers)
        half.content_length = len(body)
        with contextlib.suppress(ConnectionError):
            await half.prepare(request)
            await half.write(body[: len(body) // 2])
    if request.transport:
        request.transport.close()
    return response


class Bucket:
    def __init__(self, rng):
        self.rng = rng
        self.objects = {}  # key -> (bytes, when written)
        self.stalled = lambda node, verb, key: False  # Such requests wait, and are then carried out however late.
        self.failing = 0.0  # The share of requests that get a 500, half of them after taking effect.
        self.latency = 0.0  # Each request waits up to this many seconds.
        self.rude = 0.0  # The share of requests that get one of S3's rarer answers, or half of an answer.
        self.page = 1000  # The most keys in one answer to a LIST.
        self.skew_s = 0  # Of the clock that dates the objects.
        self.traps = []

    async def start(self, host, port):
        app = web.Application(client_max_size=1 << 30)
        app.router.add_route("*", "/audit{key:.*}", self.handle)
        runner = web.AppRunner(app, access_log=None)
        await runner.setup()
        await web.TCPSite(runner, host, port).start()

    async def next_request(self, pattern):
        """Waits for a request whose "node VERB key" matches, and gives the node."""
        sprung = asyncio.get_running_loop().create_future()
        self.traps.append((pattern, sprung))
        return await sprung

    async def handle(self, request):
        # A node's access key is its name.
        node = re.search(r"Credential=(\w+)", request.headers["Authorization"])[1]
        key = request.match_info["key"].lstrip("/")
        verb = "DELETE" if "delete" in request.query else request.method if key else "LIST"
        try:
            body = await request.read()
        except ConnectionError:
            return refusal(400, "IncompleteBody")
        self.traps = [trap for trap in self.traps if not trap[1].done()]
        for pattern, sprung in self.traps:
            if re.match(pattern, f"{node} {verb} {key}") and not sprung.done():
                sprung.set_result(node)
                await asyncio.sleep(0.05)  # So that the fault comes while the request is open.
        await asyncio.sleep(self.rng.uniform(0, self.latency))
        while self.stalled(node, verb, key):
            await asyncio.sleep(0.05)
        luck = self.rng.random()
        if luck < self.failing / 2:
            return refusal(500, "InternalError")
        action = {"PUT": self.put, "GET": self.get, "HEAD": self.get, "DELETE": self.delete, "LIST": self.list}[verb]
        rude = self.rng.random() < self.rude
        if rude and self.rng.random() < 0.5:
            conditional = "If-None-Match" in request.headers
            return refusal(409, "ConditionalRequestConflict") if conditional else refusal(503, "SlowDown")
        response = action(request, key, body)
        if rude and request.transport:
            return await break_off(request, response)
        return refusal(500, "InternalError") if luck < self.failing else response

    def put(self, request, key, body):
        if "If-None-Match" in request.headers and key in self.objects:
            return refusal(412, "PreconditionFailed")
        self.objects[key] = (body, time.time() + self.skew_s)
        return web.Response(headers={"ETag": etag(body)})

    def get(self, request, key, _):
        if key not in self.objects:
            return refusal(404, "NoSuchKey")
        body, written = self.objects[key]
        headers = {"ETag": etag(body), "Last-Modified": formatdate(written, usegmt=True)}
        if "Range" not in request.headers:
            return web.Response(body=body, headers=headers)
        start, stop, _ = request.http_range.indices(len(body))
        headers["Content-Range"] = f"bytes {start}-{stop - 1}/{len(body)}"
        return web.Response(status=206, body=body[start:stop], headers=headers)

    def delete(self, _, key, body):
        if key:
            self.objects.pop(key, None)
            return web.Response(status=204)
        keys = re.findall("<Key>(.*?)</Key>", body.decode())
        for key in keys:
            self.objects.pop(html.unescape(key), None)
        return xml("DeleteResult", "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys))

    def list(self, request, *_):
        prefix, after = request.query.get("prefix", ""), request.query.get("start-after", "")
        after = request.query.get("continuation-token", after)
        keys, entries = sorted(key for key in self.objects if key.startswith(prefix) and key > after), []
        if len(keys) > self.page:
            token = f"<NextContinuationToken>{keys[self.page - 1]}</NextContinuationToken>"
            entries.append(f"<IsTruncated>true</IsTruncated>{token}")
        for key in keys[: self.page]:
            body, written = self.objects[key]
            stamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(written))
            entries.append(
                f"<Contents><Key>{key}</Key><Size>{len(body)}</Size><LastModified>{stamp}</LastModified></Contents>"
            )
        return xml("ListBucketResult", "".join(entries))
