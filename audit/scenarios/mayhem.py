"""Faults of every kind, drawn at random and overlapping, for the combinations that nobody thought of."""
import asyncio
import re
import time
from asyncio import sleep

from .common import scenario, settled

MAYHEM_S = 60
HANDS = 3  # Each does one fault at a time.
REQUESTS = ["", "PUT", "GET", "DELETE", "LIST", "PUT .*/state/", "GET .*/state/", "GET .*/segments/"]


class Mayhem:
    def __init__(self, cluster, rng):
        self.cluster, self.rng, self.note = cluster, rng, cluster.record.note
        self.busy = set()  # The nodes that a hand is doing something to.
        self.stalls = []
        cluster.bucket.stalled = lambda *request: any(re.match(each, " ".join(request)) for each in self.stalls)

    async def harm_node(self, seconds):
        cluster, rng = self.cluster, self.rng
        name = rng.choice(sorted({*cluster.running, "w5", "w6"} - self.busy))
        self.busy.add(name)
        if name not in cluster.running:
            cluster.start(name)
        elif name in ("w5", "w6"):
            await cluster.leave(name)
        else:
            await rng.choice([cluster.crash, cluster.freeze])(name, seconds=seconds)
        self.busy.remove(name)

    async def stall_store(self, seconds):
        who = self.rng.choice([r"\w+", "w.", "c.", "w1", "w5", "c1", "g1"])
        what = self.rng.choice(REQUESTS)
        self.note(f"the store stalls {who} {what} for {seconds} s")
        self.stalls.append(pattern := f"{who} {what}")
        await sleep(seconds)
        self.stalls.remove(pattern)

    async def fail_store(self, seconds):
        self.note(f"the store fails for {seconds} s")
        self.cluster.bucket.failing = 0.3
        await sleep(seconds)
        self.cluster.bucket.failing = 0

    async def cut_link(self, seconds):
        target, source = self.rng.sample(sorted(self.cluster.relays), 2)
        source = self.rng.choice([source, "g1", "g2"])
        relay, address = self.cluster.relays[target], self.cluster.machines[source].address
        self.note(f"{source} can't dial {target} for {seconds} s")
        relay.shunned.add(address)
        await sleep(seconds)
        if self.rng.random() < 0.5:
            relay.reset()
        relay.shunned.discard(address)

    async def hand(self, calm):
        while time.time() < calm:
            fault = self.rng.choice([self.harm_node] * 4 + [self.stall_store, self.cut_link] * 2 + [self.fail_store])
            await fault(self.rng.choice([0.1, 0.9, 1.2, 3, 6]))
            await sleep(self.rng.uniform(0, 4))


@scenario(on_s3=True, relayed=True, own_machines=True, threads=2)
async def mayhem(cluster, traffic, rng):
    faults, calm = Mayhem(cluster, rng), time.time() + MAYHEM_S
    await asyncio.gather(*(faults.hand(calm) for _ in range(HANDS)))
    await settled(cluster, traffic)


scenario(name="mayhem_in_a_hurry", on_s3=True, relayed=True, own_machines=True, hurried=True)(mayhem)
