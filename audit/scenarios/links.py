"""Scenarios in which nodes live on, but are cut off, slow or stalled."""
import asyncio
import time
from asyncio import sleep

from record import View

from .common import WORKERS, leader, outlast, scenario, settled, status


@scenario(relayed=True)
async def cut_off(cluster, traffic, rng):
    """Nodes that still run, dial out and reach the store, but can't be reached, or whose connections are reset."""
    for turn in range(8):
        names = [await leader(traffic) if turn % 2 else rng.choice(WORKERS), rng.choice(WORKERS)]
        for name in names:
            cluster.relays[name].cut = rng.choice([{"in"}, {"out"}, {"in", "out"}])
            traffic.record.note(f"cut {name} {cluster.relays[name].cut}")
        await sleep(rng.uniform(0.5, 5))
        for name in names:
            if rng.random() < 0.5:
                cluster.relays[name].reset()
            cluster.relays[name].cut = set()
        for _ in range(4):
            await sleep(rng.uniform(0, 1.5))
            rng.choice(list(cluster.relays.values())).reset()
    await settled(cluster, traffic)


@scenario(on_s3=True, relayed=True)
async def lasting_faults(cluster, traffic, rng):
    """Each fault lasts until the cluster has worked around it, and results come again."""
    for count, with_leader in [(1, False), (0, True), (2, False), (2, True)]:
        await settled(cluster, traffic)
        names = rng.sample(WORKERS, count) + [await leader(traffic)] * with_leader
        for name in names:
            cluster.relays[name].cut = {"in", "out"}
        await outlast(traffic, f"{names} can't be reached")
        for name in names:
            cluster.relays[name].cut = set()
        await settled(cluster, traffic)
        cluster.pause(*names)
        await outlast(traffic, f"{names} are paused")
        cluster.resume(*names)
    leading = await leader(traffic)
    cluster.bucket.stalled = lambda node, verb, key: node == leading
    await outlast(traffic, "the leader can't reach the store")
    cluster.bucket.stalled = lambda node, verb, key: False


@scenario(route="hubs")
async def slow_workers(cluster, traffic, rng):
    """Two workers crawl, and another node dies while they are relieved of their vnodes."""
    for _ in range(3):
        *slow, dead = rng.sample(cluster.workers, 3)
        crawling = asyncio.gather(*(cluster.throttle(name, seconds=10) for name in slow))
        await sleep(rng.uniform(3, 6))
        await cluster.crash(rng.choice([dead, await leader(traffic)]))
        await crawling
        await sleep(3)


@scenario()
async def overload(cluster, traffic, rng):
    """While no worker computes, acknowledgements must stop within 10 s, and subscribers be told of the lag."""
    count = View("spark_count", "SELECT pole, count(*) AS n, sum(spark) AS ids FROM sparks GROUP BY pole")
    await traffic.clients.create(count)
    traffic.watch(count)

    async def flood(producer):
        for batch in range(12):
            await traffic.clients.send(producer, "sparks", [[batch * 2000 + n, n % 9] for n in range(2000)])

    async def listen():
        async for message in traffic.clients.by_lines({"views": count.name}):
            heard.append((time.time() - paused, message["lag_ms"] / 1000))

    paused, heard = time.time(), []
    listening = asyncio.create_task(listen())
    while not heard:
        await sleep(0.1)
    paused = time.time()
    floods = asyncio.gather(*(flood(f"flood{n}") for n in range(16)))
    await cluster.freeze(*WORKERS, seconds=22)
    if listening.done() or heard[-1][1] < heard[-1][0] - 3:
        traffic.record.breach("lag", f"a subscriber was not kept told of the stall: (time, lag) {heard[-3:]}")
    listening.cancel()
    if ahead := [batch.epoch for batch in traffic.record.batches if batch.acknowledged > paused + 10]:
        traffic.record.breach("overload", f"epochs {ahead} were acknowledged over 10 s ahead of the results")
    await cluster.crash(await leader(traffic), "w1")
    await floods


@scenario()
async def trickle_into_a_stall(cluster, traffic, rng):
    """Too few rows to fill any buffer: only their age can stop the acknowledgements, whoever leads meanwhile."""
    paused = time.time()
    cluster.pause(*WORKERS)
    for _ in range(4):
        await sleep(4)
        await cluster.crash(await leader(traffic), seconds=1)
    ahead = [batch.epoch for batch in traffic.record.batches if batch.sent > paused + 11]
    if ahead:
        traffic.record.breach("overload", f"epochs {ahead} were acknowledged over 10 s ahead of the results")
    cluster.resume(*WORKERS)


@scenario()
async def stale_gateway(cluster, traffic, rng):
    """A gateway sleeps while a view is replaced. Requests that wait for it came after the DDL, and must see that."""
    clients, sleeper = traffic.clients, cluster.gateways[1]
    clients.gateways = cluster.gateways[:1]

    async def ask(method, path, **request):
        async with clients.http.request(method, sleeper + path, **request) as response:
            return path, response.status, await response.text()

    for turn in range(1, 6):
        await clients.must(f"CREATE MATERIALIZED VIEW sign{turn} AS SELECT 'old' AS life, count(*) FROM meters")
        await ask("GET", f"/v1/fetch?views=sign{turn}")
        cluster.pause("g2")
        await sleep(rng.choice([0, 3]))
        await clients.must(
            f"DROP MATERIALIZED VIEW sign{turn};"
            f"CREATE MATERIALIZED VIEW sign{turn} AS SELECT 'new' AS life, count(*) FROM meters;"
            f"CREATE MATERIALIZED VIEW fresh{turn} AS SELECT 'new' AS life, count(*) FROM fuses"
        )
        views = [f"sign{turn}", f"fresh{turn}"]
        replies = asyncio.gather(
            *(ask("GET", f"/v1/fetch?views={view}") for view in views),
            *(ask("POST", "/v1/sql", data=f"SELECT life FROM {view}") for view in views),
        )
        await sleep(0.3)
        cluster.resume("g2")
        for path, code, text in await replies:
            if code != 503 and '"new"' not in text:
                traffic.record.breach("ddl", f"after the DDL was answered, {path} gave {code} {text[:300]}")
        await sleep(2)
    clients.gateways = cluster.gateways


@scenario()
async def stale_writes(cluster, traffic, rng):
    """As above, but a table is replaced. What the sleeper then acknowledges must reach the new one."""
    clients, sleeper = traffic.clients, cluster.gateways[1]
    clients.gateways = cluster.gateways[:1]

    async def post(path, data, **request):
        async with clients.http.post(sleeper + path, data=data, **request) as response:
            return response.status, await response.json()

    for turn in range(8):
        table = f"CREATE TABLE box{turn} (id INT PRIMARY KEY)"
        await clients.must(table)
        await post("/v1/sql", f"SELECT * FROM box{turn}")
        cluster.pause("g2")
        await clients.must(f"DROP TABLE box{turn}; {table}; CREATE VIEW lid{turn} AS SELECT 1")
        replies = asyncio.gather(
            post(f"/v1/tables/box{turn}/rows", '{"id": 1}', headers={"Content-Type": "application/x-ndjson"}),
            post("/v1/sql", f"INSERT INTO box{turn} VALUES (2)"),
            post("/v1/sql", f"DROP VIEW IF EXISTS lid{turn}"),
        )
        await sleep(0.3)
        cluster.resume("g2")
        codes = [code for code, _ in await replies]
        await sleep(1)
        rows = (await clients.must(f"SELECT * FROM box{turn}"))["rows"]
        done = [[1] in rows, [2] in rows, (await clients.sql(f"SELECT * FROM lid{turn}"))[0] != 200]
        traffic.record.note(f"answered {codes}, in force {done}")
        if any(code != 503 and not (code == 200 and effect) for code, effect in zip(codes, done)):
            traffic.record.breach("ddl", f"ingest, INSERT and DROP got {await replies}; in force: {done}")
    clients.gateways = cluster.gateways
