"""The list of scenarios, and what they ask of a cluster's status."""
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
