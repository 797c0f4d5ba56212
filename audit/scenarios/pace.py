"""Scenarios about pace: how fresh results are, how much state there is, and readers that stop."""
import asyncio
import contextlib
import itertools
import json
import time
from asyncio import sleep
from urllib.parse import urlencode

import aiohttp

from clients import as_csv
from cluster import port
from record import Batch, View
from workload import hospital

from .common import WORKERS, leader, scenario, settled, status

FRESH_S = 2
FRESH_IN_A_MOVE_S = 5


async def add_scans(traffic):
    """About 40 MB of rows, all replaced every 15 s."""
    sql = "SELECT drug % 4 AS g, count(*) AS n, min(image) AS first, sum(scan) AS s FROM scans GROUP BY 1"
    view = View("archive", sql)
    await traffic.clients.create(view)
    traffic.watch(view, every_ms=1000, transport="lines")
    traffic.senders.append(asyncio.create_task(traffic.produce(hospital.imaging)))


@scenario()
async def freshness(cluster, traffic, rng):
    """From sending a batch to its epoch at a subscriber. This judges speed, so it needs a machine with room."""
    record, heard = traffic.record, []

    async def listen():
        async for message in traffic.clients.by_lines({"views": "totals,chart0"}):
            heard.append((time.time(), message["epoch"]))

    async def judge(what, limit, change):
        began = time.time()
        await change
        ended = time.time()
        await sleep(limit)
        batches = [batch for batch in record.batches if began < batch.sent < ended]
        worst = max(next((at for at, epoch in heard if epoch >= b.epoch), time.time()) - b.sent for b in batches)
        record.note(f"{what}: results at most {worst:.2f} s after sending")
        if worst > limit:
            record.breach("freshness", f"{what}: results came {worst:.1f} s after sending")

    async def join(name):
        cluster.start(name)
        await settled(cluster, traffic)
        await sleep(1)

    traffic.readers.append(asyncio.create_task(listen()))
    await judge("healthy", FRESH_S, sleep(20))
    await judge("a join", FRESH_S, join("w5"))
    await judge("a leave", FRESH_S, asyncio.gather(cluster.leave("w1"), sleep(2)))
    await judge("a crash", FRESH_IN_A_MOVE_S, cluster.crash("w2"))
    await judge("a pause", FRESH_IN_A_MOVE_S, cluster.freeze("w3", seconds=8))
    await judge("the leader's crash", FRESH_IN_A_MOVE_S, cluster.crash(await leader(traffic)))
    if (silence := max(b[0] - a[0] for a, b in zip(heard, heard[1:]))) > 1.5:
        record.breach("freshness", f"a subscriber heard nothing for {silence:.1f} s")


@scenario(on_s3=True, threads=2)
async def heavy_state(cluster, traffic, rng):
    """Moves and recoveries of state that is rewritten fast. A reader's requests hang while its files are replaced."""
    bucket = cluster.bucket
    await add_scans(traffic)
    await sleep(10)
    for joiner in ("w5", "w6"):
        bucket.stalled = lambda node, verb, key: node == joiner and verb == "GET" and "/state/" in key
        cluster.start(joiner)
        await sleep(rng.uniform(8, 14))
        cluster.kill(dead := rng.choice(WORKERS))
        await sleep(rng.uniform(0, 2))
        bucket.stalled = lambda node, verb, key: False
        await sleep(3)
        cluster.start(dead)
        writer = await bucket.next_request(r"w\d PUT .*/state/")
        await rng.choice([cluster.crash, cluster.freeze])(writer, await leader(traffic))
        await cluster.leave(joiner)
    await cluster.blackout()
    await settled(cluster, traffic)


@scenario()
async def stopped_readers(cluster, traffic, rng):
    """Readers of a busy view take no byte for half a minute, through a crash and a move, and then read on."""
    clients, view = traffic.clients, View("gallery", "SELECT scan, image FROM scans WHERE scan < 20000")
    await add_scans(traffic)
    await clients.create(view)

    async def read(seconds):
        stream = clients.stream([view], "lines")
        async with clients.http.get(clients.url("/v1/subscribe?views=gallery"), read_bufsize=1 << 12) as response:
            await sleep(seconds)
            text = b""
            async for piece in response.content.iter_any():
                *lines, text = (text + piece).split(b"\n")
                stream.messages += [(time.time(), json.loads(line)) for line in lines]
                if stream.ended:
                    return

    readers = asyncio.gather(read(20), read(35), read(45))
    await sleep(15)
    await cluster.crash("w1", await leader(traffic))
    await cluster.leave("w2")
    await sleep(20)
    await clients.drop(view)
    await readers


@scenario(memory="64MiB")
async def tight_memory(cluster, traffic, rng):
    """The state fits four workers and not one. While three are gone ingestion may wait, but no view may be stopped."""
    await add_scans(traffic)
    await sleep(20)
    for leader_too in (False, True):
        await cluster.crash(*rng.sample(WORKERS, 3), *[await leader(traffic)] * leader_too, seconds=12)
        await settled(cluster, traffic)
        await sleep(5)


@scenario()
async def crowd(cluster, traffic, rng):
    """Three thousand more subscribers make the gateways pace and share their messages. Sixty of them are judged."""

    async def onlooker(query):
        while True:
            await sleep(rng.uniform(0, 3))
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(cluster.host, port(rng.choice(["g1", "g2"])))
                with contextlib.closing(writer):
                    writer.write(f"GET /v1/subscribe?{query} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
                    while await reader.read(1 << 20):
                        await sleep(1)

    for number in range(3000):
        views, options = rng.choice([
            (["ledger"], {"filter.meter": rng.randrange(70)}),
            (["sites", "ledger", "quiet"], {"filter.meter": rng.randrange(10)}),
            (["usage", "mix"], {"filter.tariff": rng.randrange(6), "every_ms": rng.choice([200, 1000])}),
            (["totals", "debtors"], {}),
        ])
        if number < 60:
            traffic.watch(*views, **options)
        else:
            traffic.readers.append(asyncio.create_task(onlooker(urlencode({"views": ",".join(views)} | options))))
    for names in (["g1"], ["w1", await leader(traffic)], ["g2", "w2"]):
        await sleep(7)
        await rng.choice([cluster.crash, cluster.freeze])(*names)
    await cluster.leave("w3")
    await sleep(5)


@scenario()
async def flood_on_new_leader(cluster, traffic, rng):
    """As `flood`, but only the leader crashes. Its successor finds the workers in the middle of their work."""
    await flood(cluster, traffic, rng, workers=[])


@scenario(forks=False)
async def flood_without_forks(cluster, traffic, rng):
    """As either of the two, but the costly view overloads its own team, and so must stay within 10 s."""
    await flood(cluster, traffic, rng, workers=rng.choice([[], ["w1"]]))


@scenario()
async def flood(cluster, traffic, rng, workers=("w1",)):
    """More producers than a costly view can bear, and then a crash. A batch that got 429 is given up for good."""
    clients, record, numbers = traffic.clients, traffic.record, itertools.count()
    costly = "SELECT count(*) AS n, sum(spark) AS s, sum(length(md5(repeat(spark::TEXT, 8000)))) AS work FROM sparks"
    view = View("costly", costly, in_duckdb="SELECT count(*), sum(spark), sum(32) FROM sparks")
    cheap = View("cheap", "SELECT count(*) AS n FROM sparks")
    await clients.create(view)
    await clients.create(cheap)
    streams, calm = [traffic.watch(it, transport="lines") for it in (cheap, view)], time.time() + 40

    async def produce(producer):
        await sleep(rng.uniform(0, 15))
        seq, patience = 1, aiohttp.ClientTimeout()
        while time.time() < calm:
            rows, sent = [[next(numbers), 0] for _ in range(1000)], time.time()
            url, (kind, text) = f"/v1/tables/sparks/rows?producer={producer}&seq={seq}", as_csv(["spark", "pole"], rows)
            request = {"data": text, "headers": {"Content-Type": kind}}
            async with clients.http.post(clients.url(url), timeout=patience, **request) as response:
                reply = await response.json()
            clients.check_form(url, response, reply)
            if response.status == 429:
                record.counts["batches given up after 429"] += 1
                await sleep(int(response.headers["Retry-After"]))
                continue
            if response.status == 503:
                _, reply = await clients.call("POST", url, **request)
            record.batches.append(Batch("sparks", rows, False, sent, time.time(), reply["epoch"]))
            seq += 1

    lags = []  # When the status had the view in a fork, and how many seconds behind.

    async def watch_forks():
        while True:
            forks = (await status(traffic)).get("forks", [])
            lags.extend((time.time(), fork["lag_ms"] / 1000) for fork in forks if "costly" in fork["views"])
            await sleep(0.5)

    watcher = asyncio.create_task(watch_forks())
    producers = asyncio.gather(*(produce(f"flood{number}") for number in range(600)))
    await sleep(28)
    crashed = time.time()
    await cluster.crash(*workers, await leader(traffic))
    await producers
    batches = list(record.batches)
    for stream in streams:
        await traffic.reach(stream, max(batch.epoch for batch in batches))
        for batch in batches:
            seen = next(at for at, message in stream.messages if message["epoch"] >= batch.epoch)
            # What the crash itself adds to a batch that was already acknowledged is no fault of admission.
            ahead = (min(seen, crashed) if batch.acknowledged < crashed else seen) - batch.acknowledged
            # A fork can't be told from a spinner until it has finished some epochs. It may be further behind, if the status says so.
            reported = max((lag for at, lag in lags if stream is streams[1] and batch.acknowledged <= at <= seen), default=0)
            if ahead > min(max(10, reported + 5), 60):
                record.breach("overload", f"epoch {batch.epoch} was acknowledged {ahead:.0f} s ahead of the results")
    watcher.cancel()
    if not record.counts["batches given up after 429"]:
        record.breach("overload", "nobody was refused")
