"""Scenarios with so much state that successors keep copies, and most changes go to them and not to the store."""
import asyncio
import time
from asyncio import sleep

from machine import lose_unsynced
from record import View
from workload import hospital

from .common import WORKERS, leader, scenario, settled, status
from .runaways import SLOW, expect_rows, stopped, stuck


async def add_large_state(traffic):
    """A few hundred MB, which keep changing."""
    sql = "SELECT drug % 4 AS g, count(DISTINCT {}) AS images, count(*) AS n, sum(scan) AS s FROM scans GROUP BY 1"
    view = View("enlargements", sql.format(" || ".join(["image"] * 12)), in_duckdb=sql.format("image"))
    await traffic.clients.create(view)
    traffic.watch(view, every_ms=1000, transport="lines")
    traffic.senders.append(asyncio.create_task(traffic.produce(hospital.imaging)))


async def between_relays(cluster, traffic, rng):
    """Waits until seconds of changes are in no checkpoint. Views that come and go would have each second written to the store."""
    traffic.churning = True
    await settled(cluster, traffic)
    traffic.churning, checkpoint, since, seconds = False, None, 0, rng.uniform(5.5, 8)
    while True:
        now = await status(traffic)
        if now["checkpoint_epoch"] != checkpoint:
            checkpoint, since = now["checkpoint_epoch"], time.time()
        elif time.time() > since + seconds:
            return
        await sleep(0.2)


@scenario(threads=2)
async def lost_successors(cluster, traffic, rng):
    """A worker dies alone, with the leader, and with a successor: at once, or while that takes over."""
    await add_large_state(traffic)
    for company in ("nobody", "the leader", "a successor", "a successor, later"):
        await between_relays(cluster, traffic, rng)
        dead, successor = rng.sample(WORKERS, 2)
        others = {"nobody": [], "the leader": [await leader(traffic)]}.get(company, [successor])
        cluster.kill(dead)
        await sleep(rng.uniform(0.1, 0.4) if company.endswith("later") else 0)
        await cluster.crash(*others, seconds=3)
        cluster.start(dead)
    await between_relays(cluster, traffic, rng)
    await cluster.freeze(rng.choice(WORKERS))


@scenario(own_machines=True)
async def lost_relays(cluster, traffic, rng):
    """Everything dies while the newest state is only in memory, and every other time the store loses what was not synced."""
    await add_large_state(traffic)
    for has_power in (True, False, True, False):
        await between_relays(cluster, traffic, rng)
        cluster.kill(*rng.sample([await leader(traffic), "w1"], rng.randrange(3)))
        await sleep(rng.uniform(0, 2))
        cluster.kill(*cluster.running)
        traffic.record.blackouts.append(time.time())
        traffic.record.counts["files lost with the power"] += 0 if has_power else lose_unsynced(cluster.folder)
        cluster.start(*cluster.machines)
    await settled(cluster, traffic)


@scenario(threads=2)
async def runaway_between_relays(cluster, traffic, rng):
    """A view spins, and is forked off. The team must save what it has relayed, and not go back before that."""
    clients = traffic.clients
    await clients.must(f"""
        CREATE TABLE sizes (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace');
        CREATE MATERIALIZED VIEW spins AS SELECT sum({SLOW}) AS n FROM sizes""")
    await add_large_state(traffic)
    for _ in range(2):
        await between_relays(cluster, traffic, rng)
        before = (await status(traffic))["checkpoint_epoch"]
        epoch = (await clients.must("INSERT INTO sizes VALUES (1, 900000)"))["epoch"]
        while (now := await status(traffic))["checkpoint_epoch"] == before:
            await sleep(0.05)
        if now["checkpoint_epoch"] >= epoch:
            traffic.record.breach("recovery", f"the team went back to epoch {before}, and saved none before {epoch}")
        while not await stopped(traffic) | await stuck(traffic):
            await sleep(0.2)
        await clients.must("INSERT INTO sizes VALUES (1, 3)")
        epoch = (await clients.must("ALTER MATERIALIZED VIEW spins RESUME"))["epoch"]
        await expect_rows(traffic, "SELECT n FROM spins", epoch, [[3]])
