"""Clients that use only the public interface, retry as it tells them to, and write all they see into the record."""
import asyncio
import json
import time
from functools import partial
from urllib.parse import urlsplit

import aiohttp

import postgres
from cluster import POSTGRES_OFFSET
from record import Batch, Stream
from workload import COLUMNS

TRANSPORTS = ("lines", "sse", "websocket", "fetch")
INTERRUPTED = (aiohttp.ClientError, TimeoutError, ConnectionError)
PATIENCE = aiohttp.ClientTimeout(total=None, sock_connect=3, sock_read=6)


def as_ndjson(columns, rows):
    return "application/x-ndjson", "\n".join(json.dumps(dict(zip(columns, row))) for row in rows)


def as_csv(columns, rows):
    def field(value):
        if isinstance(value, str):
            return '"' + value.replace('"', '""') + '"'
        return "" if value is None else json.dumps(value)

    return "text/csv", "".join(",".join(map(field, row)) + "\n" for row in [columns, *rows])


class Clients:
    def __init__(self, gateways, record, rng):
        self.gateways, self.record, self.rng = gateways, record, rng
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=PATIENCE)
        self.seqs = {}
        self.acknowledged = 0  # The newest epoch that any producer was told.

    def url(self, path):
        return self.rng.choice(self.gateways) + path

    async def call(self, method, path, **request):
        """Asks any gateway until the outcome is known."""
        while True:
            try:
                async with self.http.request(method, self.url(path), **request) as response:
                    reply = await response.json(content_type=None)
                    self.check_form(path, response, reply)
                    if response.status not in (429, 503):
                        return response.status, reply
                    self.record.counts[f"answers of {response.status}"] += 1
            except INTERRUPTED:
                pass
            await asyncio.sleep(0.2)

    def check_form(self, path, response, reply):
        if response.status >= 400:
            complete = {"code", "message", "hint"} <= set(reply.get("error", ()))
            if not complete or path == "/v1/status" or response.status == 429 and "Retry-After" not in response.headers:
                self.record.breach("errors", f"{path} answered {response.status} {reply}")

    async def sql(self, text, **params):
        timeout = aiohttp.ClientTimeout(total=15)
        return await self.call("POST", "/v1/sql", data=text, params=params, timeout=timeout)

    async def must(self, text):
        status, reply = await self.sql(text)
        assert status == 200, f"{text}: {status} {reply}"
        return reply

    async def create(self, *views):
        asked = time.time()
        await self.must(";".join(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {v.name} AS {v.sql}" for v in views))
        created, (_, catalog) = time.time(), await self.call("GET", "/v1/catalog")
        covers = {entry["name"]: entry.get("covers") for entry in catalog["views"]}
        for view in views:
            view.asked, view.created, view.covers = asked, created, covers[view.name]

    async def drop(self, *views):
        """Drops the first view. The others are those that read it."""
        reply = await self.must(f"DROP MATERIALIZED VIEW IF EXISTS {views[0].name} CASCADE")
        for view in views:
            view.dropped = reply["epoch"]

    async def select(self, view):
        least = self.acknowledged
        status, reply = await self.sql(f"SELECT * FROM {view.name}", min_epoch=max(least, 1))
        if status != 200 or reply["epoch"] < least:
            self.record.breach("select", f"{view.name} with min_epoch={least}: {status} {str(reply)[:300]}")
        else:
            self.record.selects.append((view, reply))

    async def post(self, producer, seq, table, rows, delete=False, encode=as_ndjson):
        content_type, text = encode(list(COLUMNS[table])[: len(rows[0])], rows)
        params = {"producer": producer, "seq": seq} | ({"op": "delete"} if delete else {})
        path, headers = f"/v1/tables/{table}/rows", {"Content-Type": content_type}
        return await self.call("POST", path, data=text.encode(), params=params, headers=headers)

    async def send(self, producer, table, rows, delete=False, copies=1, encode=as_ndjson):
        """Sends the producer's next batch, as several copies that race each other if asked to."""
        seq = self.seqs[producer] = self.seqs.get(producer, 0) + 1
        post = partial(self.post, producer, seq, table, rows, delete, encode)
        sent, before = time.time(), self.acknowledged
        answers = await asyncio.gather(*(post() for _ in range(copies)))
        status, reply = answers[0]
        assert status == 200 and reply["epoch"] >= before, f"{producer} {seq} after epoch {before}: {status} {reply}"
        self.record.batches.append(Batch(table, rows, delete, sent, time.time(), reply["epoch"]))
        self.acknowledged = max(self.acknowledged, reply["epoch"])
        firsts = sum(not each.get("duplicate") for _, each in answers)
        if firsts > 1 or any(each.get("epoch") != reply["epoch"] for _, each in answers):
            self.record.breach("exactly once", f"copies of {producer} {seq} got {answers}")
        if self.rng.random() < 0.15:
            _, again = await post()
            if not again.get("duplicate") or again["epoch"] != reply["epoch"]:
                self.record.breach("exactly once", f"{producer} {seq} got {reply}, and sent again {again}")

    async def send_carelessly(self, producer, table, rows, delete=False):
        """As `send`, but first makes a mistake that must change nothing."""
        seq, mistake = self.seqs.get(producer, 0) + 1, self.rng.randrange(8)
        stray = [[-1, "p0", 1, 1.0, "a stray"]]
        if mistake == 0:
            status, reply = await self.post(producer, seq, "doses", [*stray, [-2, "p0", "aspirin", 1.0, None]])
            right = status == 400 and all(word in reply["error"]["message"] for word in ("2", "drug"))
        elif mistake == 1:
            status, reply = await self.post(producer, seq + 10**6, "doses", stray)
            right = status == 409 and reply["error"]["expected_seq"] == seq
        elif mistake == 2 and seq > 1:
            used = self.rng.choice([1, seq - 1, self.rng.randrange(1, seq)])
            status, reply = await self.post(producer, used, "doses", stray)
            is_refused = status == 409 and reply["error"]["code"] == "seq_taken"
            right = is_refused or (64 < used < seq - 64 and status == 200 and reply["duplicate"] and reply["unverified"])
        else:
            right = True
        if not right:
            self.record.breach("refusals", f"mistake {mistake} of {producer} before {seq} got {status} {reply}")
        await self.send(producer, table, rows, delete, self.rng.choice([1, 3]), self.rng.choice([as_ndjson, as_csv]))

    def stream(self, views, transport=None, **options):
        self.record.streams.append(Stream(views, transport or self.rng.choice(TRANSPORTS), options))
        return self.record.streams[-1]

    async def follow(self, stream, until=lambda: False, nap=lambda: asyncio.sleep(0.2)):
        """Reads up to the end marker. It hangs up every few seconds, to resume on any gateway."""
        while not (stream.ended or until()):
            params = {f"query.{view.name}": view.sql for view in stream.views if view.live} | stream.options
            if names := [view.name for view in stream.views if not view.live]:
                params["views"] = ",".join(names)
            if stream.messages:
                params["after"] = stream.epoch
            asked = time.time()
            hang_up = asked + self.rng.uniform(1, 15)
            messages = getattr(self, f"by_{stream.transport}")(params)
            try:
                async for message in messages:
                    stream.messages.append((time.time(), message))
                    stream.asked.append(asked)
                    if stream.ended or until() or time.time() > hang_up:
                        break
            except aiohttp.ClientResponseError as error:
                if error.status != 503:
                    return self.record.breach("streams", f"{stream} after {stream.epoch} was refused: {error}")
            except INTERRUPTED:
                pass
            finally:
                await messages.aclose()
            await nap()

    async def by_lines(self, params):
        async with self.http.get(self.url("/v1/subscribe"), params=params, raise_for_status=True) as response:
            async for line in response.content:
                if line.endswith(b"\n"):
                    yield json.loads(line)

    async def by_sse(self, params):
        headers = {"Accept": "text/event-stream"}
        if "after" in params:
            headers["Last-Event-ID"] = str(params.pop("after"))
        url, event = self.url("/v1/subscribe"), {}
        async with self.http.get(url, params=params, headers=headers, raise_for_status=True) as response:
            async for line in response.content:
                if line != b"\n":
                    name, _, event[name] = line.decode().partition(":")
                elif "data" in event:
                    message = json.loads(event.pop("data"))
                    assert int(event["id"]) == message["epoch"], f"SSE id {event['id']} on {message}"
                    yield message

    async def by_websocket(self, params):
        timeout = aiohttp.ClientWSTimeout(ws_receive=6, ws_close=1)
        async with self.http.ws_connect(self.url("/v1/subscribe"), params=params, timeout=timeout) as socket:
            async for frame in socket:
                if frame.type == aiohttp.WSMsgType.TEXT:
                    yield frame.json()

    def postgres_address(self):
        gateway = urlsplit(self.url(""))
        return gateway.hostname, gateway.port + POSTGRES_OFFSET

    def by_postgres(self, params):
        return postgres.subscribe(self.postgres_address(), params)

    async def by_fetch(self, params):
        params["wait_ms"] = 1000
        async with self.http.get(self.url("/v1/fetch"), params=params, raise_for_status=True) as response:
            reply = await response.json()
        for message in reply["messages"]:
            yield message
        # The reply's epoch is the next `after`, so it claims what a progress message would.
        if reply["messages"] or "after" in params:
            yield {"type": "progress", "epoch": reply["epoch"]}
