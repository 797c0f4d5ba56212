"""Scenarios in which the store is late, fails or is damaged."""
import time
from asyncio import sleep
from functools import partial

from .common import WORKERS, leader, outlast, scenario, settled, status


@scenario(on_s3=True)
async def during_collection(cluster, traffic, rng):
    """A collector's deletes land long after it was replaced. A blackout then needs all the rest."""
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
async def long_sleepers(cluster, traffic, rng, epochs=450):
    """A leader, a gateway and a worker sleep with their writes in the air, until what they knew has been collected."""
    await sleep(3)
    sleepers = [await leader(traffic), "g2", "w1"]
    cluster.bucket.stalled = lambda node, verb, key: node in sleepers and verb == "PUT"
    await sleep(0.7)
    cluster.pause(*sleepers)
    traffic.clients.gateways = cluster.gateways[:1]
    epoch = (await status(traffic))["sealed_epoch"]
    while (await status(traffic))["sealed_epoch"] < epoch + epochs:
        await sleep(1)
    cluster.bucket.stalled = lambda node, verb, key: False
    cluster.resume(*sleepers)
    traffic.clients.gateways = cluster.gateways
    await sleep(8)
    await cluster.blackout()


scenario(name="long_sleepers_in_a_hurry", on_s3=True, hurried=True)(partial(long_sleepers, epochs=2500))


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


@scenario(on_s3=True)
async def missing_objects(cluster, traffic, rng):
    """Objects vanish just before everything restarts. Nothing wrong may be served or stored until they are back."""
    objects = cluster.bucket.objects
    for kind in ("state", "segments", "catalogs", "log"):
        await settled(cluster, traffic)
        await sleep(4)
        names = list(cluster.running)
        cluster.kill(*names)
        traffic.record.blackouts.append(time.time())
        await sleep(0.2)
        keys = sorted(key for key in objects if f"/{kind}/" in key)
        if kind == "log":
            # A log that has lost its end can't be told from a shorter one, so this is a hole just before the end.
            keys = [sorted(keys, key=lambda key: objects[key][1])[-3]]
        hidden = {key: objects.pop(key) for key in keys}
        traffic.record.note(f"{len(keys)} of {kind} are missing, as {keys[0]}")
        cluster.start(*names)
        await sleep(8)
        if f"{kind}/" not in str(now := await status(traffic)):
            traffic.record.breach("damage", f"with {kind} missing, the status is {now}")
        objects.update(hidden)
    await settled(cluster, traffic)


@scenario(on_s3=True)
async def rude_store(cluster, traffic, rng):
    """Answers break off halfway, creates get 409 and others SlowDown, and a listing comes seven keys at a time."""
    cluster.bucket.page = 7
    for cluster.bucket.rude in (0.05, 0.2, 0.1):
        await sleep(4)
        await cluster.crash(await leader(traffic), rng.choice(WORKERS))
        await sleep(4)
        await cluster.blackout()
        await outlast(traffic, f"the store is rude to {cluster.bucket.rude:.0%} of requests")
    cluster.bucket.rude = 0
