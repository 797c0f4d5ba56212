"""Scenarios in which a node's machine misleads it: by its clock, by its disk, or by whom it can reach."""
import errno
import time
from asyncio import sleep

from machine import lose_unsynced

from .common import WORKERS, leader, outlast, scenario, settled


@scenario(own_machines=True)
async def power_cuts(cluster, traffic, rng):
    """The store is a directory, and loses all that was not synced. Some nodes die first, in mid-write."""
    for _ in range(7):
        for machine in cluster.machines.values():
            machine.knobs.sync_delay_ms = rng.choice([0, 20, 150])
        await sleep(rng.uniform(2, 5))
        cluster.kill(*rng.sample([await leader(traffic), "g1", "w1"], rng.randrange(3)))
        await sleep(rng.uniform(0, 2))
        cluster.kill(*cluster.running)
        traffic.record.blackouts.append(time.time())
        traffic.record.counts["files lost with the power"] += lose_unsynced(cluster.folder)
        cluster.start(*cluster.machines)
        await settled(cluster, traffic)


@scenario(own_machines=True)
async def full_disk(cluster, traffic, rng):
    """Writes end halfway, or syncs fail, for all nodes or for some. A node dies meanwhile, and at last the power."""
    for knob, failure in [("write_errno", errno.ENOSPC), ("sync_errno", errno.EIO)]:
        for names in (list(cluster.running), WORKERS, [await leader(traffic), "g1", "w2"]):
            traffic.record.note(f"{names} get {errno.errorcode[failure]}")
            for name in names:
                setattr(cluster.machines[name].knobs, knob, failure)
            await sleep(4)
            cluster.kill(victim := rng.choice(WORKERS))
            await sleep(1)
            for name in names:
                setattr(cluster.machines[name].knobs, knob, 0)
            cluster.start(victim)
            await sleep(3)
    cluster.kill(*cluster.running)
    traffic.record.blackouts.append(time.time())
    lose_unsynced(cluster.folder)
    cluster.start(*cluster.machines)


@scenario(own_machines=True, on_s3=True)
async def wrong_clocks(cluster, traffic, rng):
    """All clocks, the store's too, jump by seconds and then by minutes, either way, while nodes die."""
    traffic.record.clocks_agree = False
    for most_s in (5, 5, 40, 40, 800, 800):
        for machine in cluster.machines.values():
            machine.knobs.skew_s = rng.randint(-most_s, most_s)
        cluster.bucket.skew_s = rng.randint(-most_s, most_s)
        skews = {name: machine.knobs.skew_s for name, machine in cluster.machines.items()}
        traffic.record.note(f"clocks {skews}, the store's {cluster.bucket.skew_s}")
        await sleep(4)
        await cluster.crash(await leader(traffic), rng.choice(WORKERS))
        await outlast(traffic, "the clocks are wrong")
    await cluster.blackout()


@scenario(own_machines=True, relayed=True)
async def split_pairs(cluster, traffic, rng):
    """Two nodes can't reach each other, and both reach all others. Results must go on, also on such a gateway."""
    for others in (["w2"], ["leader"], ["w2", "w3"], ["g1"]):
        await settled(cluster, traffic)
        one, others = rng.choice(["w1", "w4"]), [await leader(traffic) if each == "leader" else each for each in others]
        pairs = [pair for other in others for pair in [(one, other), (other, one)] if pair[0] in cluster.relays]
        for target, source in pairs:
            cluster.relays[target].shunned.add(cluster.machines[source].address)
        if others == ["g1"]:
            traffic.clients.gateways = cluster.gateways[:1]
        await outlast(traffic, f"{one} and {others} can't reach each other")
        traffic.clients.gateways = cluster.gateways
        await cluster.crash("w3")
        await sleep(2)
        for relay in cluster.relays.values():
            relay.shunned.clear()
    await settled(cluster, traffic)
