"""The list of scenarios, and what they ask of a cluster's status."""
import asyncio
from asyncio import sleep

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


async def outlast(traffic, what):
    """Waits until results come again, although the fault is still there."""
    traffic.record.note(what)
    await sleep(3)
    epoch = (await status(traffic))["sealed_epoch"] + 5
    try:
        async with asyncio.timeout(25):
            while traffic.clients.acknowledged < epoch:
                await sleep(0.2)
            await traffic.clients.select(traffic.views["panel"])
    except TimeoutError:
        traffic.record.breach("liveness", f"no results for 25 s while {what}")
