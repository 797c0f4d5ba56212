"""The faults. Each scenario ends with enough nodes running, after which the cluster must catch up by itself."""
import asyncio
import shutil
import time
from asyncio import sleep
from collections import Counter

from record import View

SCENARIOS = {}
WORKERS = ["w1", "w2", "w3", "w4"]


def scenario(name=None, **setup):
    """Registers a scenario, with the options of its `Cluster`."""

    def register(play):
        SCENARIOS[name or play.__name__] = (play, setup)
        return play

    return register


async def status(traffic):
    return (await traffic.clients.call("GET", "/v1/status"))[1]


async def leader(traffic):
    while not (name := (await status(traffic)).get("coordinator")):
        await sleep(0.2)
    return name


async def settled(cluster, traffic):
    """Waits until the running workers are all active."""
    while True:
        now = await status(traffic)
        active = {worker["name"] for worker in now["workers"] if worker["state"] == "active" and worker["vnodes"]}
        if now["state"] == "healthy" and active == {name for name in cluster.running if name[0] == "w"}:
            return now
        await sleep(0.2)


@scenario(threads=3)
async def two_at_once(cluster, traffic, rng):
    for _ in range(2):
        await cluster.crash(await leader(traffic), rng.choice(WORKERS))
        await sleep(4)
        first, second = rng.sample(WORKERS, 2)
        await asyncio.gather(cluster.freeze(first), cluster.crash(second, rng.choice(["g1", "g2"])))
        await sleep(4)
        await cluster.freeze(await leader(traffic), rng.choice(WORKERS), seconds=4)
        await sleep(4)
        await cluster.crash(*rng.sample(WORKERS, 3), seconds=0)
        await sleep(4)


@scenario()
async def most_workers_lost(cluster, traffic, rng):
    """Three of four workers never come back: under one leader, then with the leader. At last one new worker is all."""
    for leader_too in (False, True):
        await settled(cluster, traffic)
        lost = rng.sample(WORKERS, 3)
        cluster.kill(*lost)
        if leader_too:
            await cluster.crash(await leader(traffic))
        await settled(cluster, traffic)
        await sleep(3)
        cluster.start(*lost)
    await settled(cluster, traffic)
    await sleep(3)
    cluster.kill(*cluster.running)
    traffic.record.blackouts.append(time.time())
    cluster.start("c1", "c2", "g1", "g2", "w9")
    await settled(cluster, traffic)


@scenario(on_s3=True)
async def during_moves(cluster, traffic, rng):
    """A joiner's first read of state, or a leaver's SIGTERM, sets off the fault."""
    for joiner, victim, harm in [("w5", "w5", cluster.crash), ("w6", "w1", cluster.crash), ("w7", None, cluster.freeze)]:
        await settled(cluster, traffic)
        victim = victim or await leader(traffic)
        cluster.start(joiner)
        await cluster.bucket.next_request(f"{joiner} GET .*/state/")
        await harm(victim)
        await settled(cluster, traffic)
        leaving = asyncio.create_task(cluster.leave(joiner))
        await sleep(rng.uniform(0, 0.3))
        await cluster.crash(rng.choice([await leader(traffic), "w2"]))
        await leaving


@scenario(on_s3=True, threads=2)
async def during_recovery(cluster, traffic, rng):
    """Whoever starts to load a dead worker's vnodes is the next to fail, or else the leader is."""
    for harm, strike_leader in [(cluster.crash, False), (cluster.freeze, False), (cluster.crash, True)] * 2:
        await settled(cluster, traffic)
        await sleep(2)
        dead, leading = rng.choice(WORKERS), await leader(traffic)
        cluster.kill(dead)
        heir = await cluster.bucket.next_request(f"(?!{dead})w. GET .*/state/")
        await harm(leading if strike_leader else heir)
        cluster.start(dead)


@scenario(threads=2)
async def during_builds(cluster, traffic, rng):
    await traffic.add_ballast()
    for turn in range(12):
        await sleep(1.5)
        while not (now := await status(traffic)).get("build"):
            await sleep(0.03)
        traffic.record.note(f"building: {now['build']}")
        await sleep(rng.uniform(0, 0.2))
        if turn % 6 == 5:
            await cluster.blackout()
        elif turn % 6 == 2:
            await cluster.leave("w4")
            cluster.start("w4")
        else:
            victim = rng.choice([now["coordinator"] or "c1", "g1", *WORKERS])
            await rng.choice([cluster.crash, cluster.freeze])(victim, seconds=1.5)


@scenario(on_s3=True)
async def during_collection(cluster, traffic, rng):
    """A collector's deletes are held, and carried out long after it was replaced. A blackout then needs all the rest."""
    bucket = cluster.bucket
    for harm in (cluster.freeze, cluster.crash, cluster.freeze):
        collector = await bucket.next_request(r"\w+ DELETE")
        bucket.stalled = lambda node, verb, key: verb == "DELETE"
        await harm(collector, rng.choice(WORKERS), seconds=4)
        await sleep(3)
        bucket.stalled = lambda node, verb, key: False
    await bucket.next_request(r"\w+ DELETE")
    await cluster.blackout()


@scenario(on_s3=True)
async def long_sleepers(cluster, traffic, rng):
    """A leader, a gateway and a worker sleep with their writes in the air, until what they knew has been collected."""
    await sleep(3)
    sleepers = [await leader(traffic), "g2", "w1"]
    cluster.bucket.stalled = lambda node, verb, key: node in sleepers and verb == "PUT"
    await sleep(0.7)
    cluster.pause(*sleepers)
    traffic.clients.gateways = cluster.gateways[:1]
    epoch = (await status(traffic))["sealed_epoch"]
    while (await status(traffic))["sealed_epoch"] < epoch + 450:
        await sleep(1)
    cluster.bucket.stalled = lambda node, verb, key: False
    cluster.resume(*sleepers)
    traffic.clients.gateways = cluster.gateways
    await sleep(8)
    await cluster.blackout()


@scenario(on_s3=True)
async def bad_store(cluster, traffic, rng):
    bucket, leading = cluster.bucket, await leader(traffic)
    for what, stalled, victims in [
        ("everything", lambda node, verb, key: True, ["w2"]),
        ("the leader", lambda node, verb, key: node == leading, []),
        ("checkpoints", lambda node, verb, key: verb == "PUT" and "/state/" in key, ["w3"]),
        ("one worker and one gateway", lambda node, verb, key: node in ("w1", "g1"), []),
    ]:
        traffic.record.note(f"the store stalls for {what}")
        bucket.stalled = stalled
        await sleep(3)
        await cluster.crash(*victims, seconds=3)
        bucket.stalled = lambda node, verb, key: False
        await sleep(3)
    for bucket.failing in (0.3, 1.0, 0.15):
        traffic.record.note(f"the store fails {bucket.failing:.0%} of requests")
        await sleep(3)
        await cluster.crash(rng.choice(WORKERS), rng.choice(["c1", "c2"]), seconds=3)
    bucket.failing = 0


@scenario(on_s3=True)
async def damaged_objects(cluster, traffic, rng):
    """With a bit flipped in every block of state, a recovery must name the damage and wait until it is mended."""
    objects = cluster.bucket.objects
    for kind, victims in [("state", ["w1"]), ("segments", WORKERS)]:
        await settled(cluster, traffic)
        await sleep(4)
        # No checkpoint may replace what is about to be damaged.
        cluster.bucket.stalled = lambda node, verb, key: verb == "PUT" and "/state/" in key and node in victims
        await sleep(2)
        whole = {key: value for key, value in objects.items() if f"/{kind}/" in key}
        for key, (body, written) in whole.items():
            damaged = bytearray(body)
            damaged[::16] = bytes(byte ^ 1 for byte in body[::16])
            objects[key] = (bytes(damaged), written)
        await cluster.crash(*victims, seconds=0)
        cluster.bucket.stalled = lambda node, verb, key: False
        await sleep(8)
        if f"{kind}/" not in str(problems := (await status(traffic)).get("problems")):
            traffic.record.breach("damage", f"with {kind} damaged, the status has the problems {problems}")
        objects.update(whole)
    await settled(cluster, traffic)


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


@scenario(on_s3=True, threads=2)
async def storm(cluster, traffic, rng):
    """Every node is harmed on a schedule of its own, over a slow store, with little time to recover in between."""
    await traffic.add_ballast()
    cluster.bucket.latency, calm = 0.08, time.time() + 55

    async def harass(name):
        while (wait := rng.uniform(0, 30)) < calm - time.time():
            await sleep(wait)
            harm = rng.choice([cluster.crash, cluster.freeze, cluster.leave])
            if harm == cluster.leave:
                await harm(name)
                cluster.start(name)
            else:
                await harm(name, seconds=rng.choice([0, 0.9, 1.1, 3]))

    await asyncio.gather(*(harass(name) for name in cluster.running))
    await settled(cluster, traffic)


scenario(name="storm_on_hubs", on_s3=True, route="hubs")(storm)
scenario(name="storm_on_hub_grid", on_s3=True, route="hub-grid")(storm)


@scenario(route="grid2")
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
async def blackouts(cluster, traffic, rng):
    """Everything dies at once, also while it is recovering from that, and comes back with old caches."""
    caches, old = cluster.folder / "caches", cluster.folder / "old-caches"
    caches.mkdir(exist_ok=True)
    shutil.copytree(caches, old)
    for _ in range(4):
        await sleep(rng.uniform(3, 8))
        await cluster.blackout()
        await sleep(rng.uniform(0.3, 2.5))
        restart = asyncio.create_task(cluster.blackout())
        await sleep(0.1)
        shutil.rmtree(caches)
        shutil.copytree(old, caches)
        await restart
        await settled(cluster, traffic)


@scenario()
async def shares(cluster, traffic, rng):
    """One join or leave moves only its share. A change that came together with another is not judged."""

    async def placement():
        now = await settled(cluster, traffic)
        return now["rebalances"], (await traffic.clients.call("GET", "/v1/placement"))[1]["owners"]

    for name in ("w5", "w6", "w2", "w5", "w2", "w6"):
        await sleep(3)
        known, before = await placement()
        await cluster.leave(name) if name in cluster.running else cluster.start(name)
        await sleep(2)
        rebalances, after = await placement()
        if len([each for each in rebalances if each not in known]) == 1:
            moves = [move for move in zip(before, after) if move[0] != move[1]]
            share, counts = -(-4096 // len({*before, *after})), Counter(after).values()
            traffic.record.counts["joins and leaves"] += 1
            if len(moves) > share or any(name not in move for move in moves) or max(counts) - min(counts) > 1:
                traffic.record.breach("shares", f"{name} moved {Counter(moves)}")
