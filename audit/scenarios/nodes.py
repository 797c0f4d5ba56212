"""Scenarios in which nodes die, join and leave, together or at the worst moment."""
import asyncio
import shutil
import time
from asyncio import sleep
from collections import Counter

from .common import WORKERS, leader, scenario, settled, status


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
    crash, freeze = cluster.crash, cluster.freeze
    for joiner, victim, harm in [("w5", "w5", crash), ("w6", "w1", crash), ("w7", None, freeze)]:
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
# Twenty times the checkpoints and collections, for the faults to fall into.
scenario(name="storm_in_a_hurry", threads=2, on_s3=True, hurried=True)(storm)


@scenario()
async def long_absences(cluster, traffic, rng):
    """All gateways, all coordinators and all workers are gone in turn, each for longer than the retention."""
    for names in (["g1", "g2"], ["c1", "c2"], WORKERS):
        await cluster.crash(*names, seconds=14)
        await settled(cluster, traffic)
        await sleep(4)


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
