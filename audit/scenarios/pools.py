"""Pools: the standing views are moved about between three of them, and each in turn is harmed."""
import asyncio
from asyncio import sleep

from .common import leader, scenario, settled, status

POOLS = {"east": ["w5", "w6"], "west": ["w7"]}
PLACES = ["default", "east", "west", "east,west", "default,east"]


async def open_pools(cluster, traffic):
    for pool, workers in POOLS.items():
        for name in workers:
            cluster.flags[name] = [*cluster.flags["w"], "--pool", pool]
        cluster.start(*workers)
    await settled(cluster, traffic)


async def move(traffic, views, place):
    """A move may be refused only where it would lose rows."""
    for view in views:
        code, reply = await traffic.clients.sql(f"ALTER MATERIALIZED VIEW {view} SET (pool = '{place}')")
        if code == 200 or "retention" in str(reply):
            traffic.record.counts["moves" if code == 200 else "moves refused"] += 1
        elif "has no worker" not in str(reply):  # As is right while its only one is dead.
            traffic.record.breach("errors", f"moving {view} to {place} was answered {code} {reply}")


async def agreeing(traffic):
    for _ in range(6):  # Each gateway compares for itself, and a request goes to either.
        for problem in (await status(traffic))["problems"]:
            if "disagree" in problem:
                traffic.record.breach("answers", problem)


@scenario()
async def moving_views(cluster, traffic, rng):
    """Views move while workers of the old and the new pool, the leader and a gateway die. No subscriber may notice."""
    await open_pools(cluster, traffic)
    for _ in range(8):
        victim = rng.choice(["w1", "w5", "w7", "g1", await leader(traffic)])
        moving = asyncio.create_task(move(traffic, rng.sample(sorted(traffic.views), 3), rng.choice(PLACES)))
        await sleep(rng.uniform(0, 2))
        await cluster.crash(victim, seconds=1)
        await moving
        await agreeing(traffic)
    await cluster.blackout()


@scenario()
async def replicas(cluster, traffic, rng):
    """Some views are in two pools. They go on while one whole pool is dead, frozen or slow."""
    await open_pools(cluster, traffic)
    await asyncio.gather(*(move(traffic, [view], "east,west") for view in ("usage", "totals", "ranked", "mix", "sites")))
    stream = traffic.watch("usage", "totals", transport="lines")
    for harm in (cluster.crash(*POOLS["east"], seconds=5), cluster.freeze("w7", seconds=5), cluster.throttle("w7", 5)):
        await settled(cluster, traffic)
        harming = asyncio.create_task(harm)
        await sleep(1)
        await traffic.reach(stream, traffic.clients.acknowledged + 3)
        if harming.done():
            traffic.record.breach("liveness", "a view in two pools waited for the one that was harmed")
        await harming
    await settled(cluster, traffic)
    await agreeing(traffic)
