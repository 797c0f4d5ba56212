"""Scenarios about what an operator does: drains, resizes, backs up, revokes, and starts a node twice by mistake."""
import asyncio
import shutil
import signal
import time
from asyncio import sleep
from collections import Counter

from clients import INTERRUPTED

from .common import WORKERS, leader, scenario, settled


@scenario()
async def unequal_shares(cluster, traffic, rng):
    """Workers with more threads join, and are drained. Each moves its own quota, and the status says as much."""
    for name, threads in [("w5", 3), ("w6", 2), ("w1", 1), ("w5", 3), ("w7", 4), ("w6", 2)]:
        earlier = await settled(cluster, traffic)
        before = (await traffic.clients.call("GET", "/v1/placement"))[1]["owners"]
        if name in cluster.running:
            await cluster.leave(name, by_drain=True)
        else:
            cluster.flags[name] = ["--threads", str(threads)]
            cluster.start(name)
        await sleep(3)
        later = await settled(cluster, traffic)
        after = (await traffic.clients.call("GET", "/v1/placement"))[1]["owners"]
        match [each for each in later["rebalances"] if each not in earlier["rebalances"]]:
            case [{"vnodes_moved": reported, "cause": "join" | "leave"}]:
                workers = (later if name in after else earlier)["workers"]
                quota = 4096 * threads / sum(worker["weight"] for worker in workers if worker["vnodes"])
                moves = [move for move in zip(before, after) if move[0] != move[1]]
                traffic.record.counts["joins and leaves"] += 1
                if reported != len(moves) or len(moves) >= quota + 1 or any(name not in move for move in moves):
                    traffic.record.breach("shares", f"{name}: quota {quota}, reported {reported}, {Counter(moves)}")


@scenario(on_s3=True)
async def revolving_door(cluster, traffic, rng):
    """All workers are replaced at once, again and again, and one of the old or the new dies in the door."""
    old, new = WORKERS, ["w5", "w6", "w7", "w8"]
    cluster.bucket.latency = 0.05
    for _ in range(8):
        cluster.start(*new)
        await sleep(rng.uniform(0, 1))
        victim = rng.choice([*old, *new, await leader(traffic)])
        leaving = asyncio.gather(*(cluster.leave(name) for name in old if name != victim))
        await sleep(rng.uniform(0, 0.8))
        cluster.kill(victim)
        if victim not in old:
            cluster.start(victim)
        await leaving
        await sleep(rng.uniform(0, 3))
        old, new = new, old
    await settled(cluster, traffic)


@scenario()
async def backup(cluster, traffic, rng):
    """Every node is told to stop at once. New workers start on a copy of the store, whose files have new times."""
    store, original = cluster.folder / "store", cluster.folder / "original"
    for workers in (["w5", "w6"], ["w1", "w2", "w3", "w7", "w8"]):
        await sleep(rng.uniform(8, 12))
        traffic.record.blackouts.append(time.time())
        await asyncio.gather(*(cluster.leave(name) for name in list(cluster.running)))
        store.rename(original)
        shutil.copytree(original, store, copy_function=shutil.copy)
        shutil.rmtree(original)
        cluster.start("c1", "c2", "g1", "g2", *workers)
        await settled(cluster, traffic)


@scenario(on_s3=True)
async def doubles(cluster, traffic, rng):
    """A paused node is started again elsewhere, and then wakes: two nodes have one name until the old one is killed."""
    for role in "wcwc":
        await settled(cluster, traffic)
        name = rng.choice(WORKERS) if role == "w" else await leader(traffic)
        cluster.pause(name)
        old = cluster.running.pop(name)
        cluster.shift[name] = 20 - cluster.shift.get(name, 0)
        await sleep(rng.choice([0, 2]))
        cluster.start(name)
        await sleep(rng.choice([0.5, 4]))
        traffic.record.note(f"the old {name} wakes")
        old.send_signal(signal.SIGCONT)
        await sleep(8)
        old.kill()
        old.wait()
    await settled(cluster, traffic)


@scenario()
async def revoked_tokens(cluster, traffic, rng):
    """A token is revoked while a gateway sleeps or nodes die. Its streams end, and no restart brings it back."""
    clients = traffic.clients

    async def last_message(gateway, secret):
        clients.gateways = [gateway]
        messages = clients.by_lines({"views": "totals", "access_token": secret})
        last = await anext(messages)
        clients.gateways = cluster.gateways[:1]
        return messages, last

    async def refused(gateway, secret):
        while True:
            try:
                async with clients.http.get(f"{gateway}/v1/fetch?views=totals&access_token={secret}") as response:
                    if response.status != 503:
                        return response.status == 401
            except INTERRUPTED:
                pass
            await sleep(0.1)

    secrets = []
    for turn in range(3):
        await settled(cluster, traffic)
        _, token = await clients.call("POST", "/v1/tokens", json={"name": f"board{turn}", "subscribe": ["totals"]})
        secrets.append(token["token"])
        streams = [await last_message(gateway, secrets[-1]) for gateway in cluster.gateways]
        harm = asyncio.gather(cluster.freeze("g2"), cluster.crash(rng.choice(["w1", await leader(traffic)])))
        await sleep(rng.uniform(0, 0.5))
        await clients.call("DELETE", f"/v1/tokens/board{turn}")
        await harm
        clients.gateways = cluster.gateways
        for messages, last in streams:
            async for last in messages:
                pass
            if last.get("reason") != "unauthorized":
                traffic.record.breach("end", f"the stream of a revoked token stopped at {last}")
        await cluster.blackout()
        if not all(await asyncio.gather(*(refused(each, old) for each in cluster.gateways for old in secrets))):
            traffic.record.breach("tokens", "a revoked token was let in after a restart")
