"""Scenarios in which several mechanisms are at work at once: replans, state on disk, pools, live queries and backups."""
import asyncio
import itertools
import os
import re
import shutil
import subprocess
from asyncio import sleep
from functools import partial

from clients import TRANSPORTS, Clients
from cluster import Cluster
from record import View
from workload import library

from .common import WORKERS, leader, scenario, settled, status
from .pools import PLACES, agreeing, move, open_pools

PRODUCER = "lending"
SCARCE = "32MiB"
REPLANS_MAX = 5


async def open_library(traffic, loans_in_batch):
    """Makes the library's views on empty tables, follows them, and starts its producer."""
    views = library.views()
    await traffic.clients.create(*views.values())
    for transport in ("lines", "fetch"):
        traffic.watch(*views.values(), transport=transport)

    def lending(rng):
        return library.lending(rng, loans_in_batch)

    traffic.senders.append(asyncio.create_task(traffic.produce(lending)))
    return views


async def fill_disks(traffic):
    """Adds a view that is too large for memory, with an index and live queries. Returns once state is on disk."""
    views = await open_library(traffic, 2000)
    shelved = View("shelved", library.SHELVED)
    await traffic.clients.create(shelved)
    await traffic.clients.must("CREATE INDEX IF NOT EXISTS by_shelf ON shelved (shelf, pages)")
    queries = library.live_queries(shelved)
    for transport in TRANSPORTS:
        traffic.watch(*queries, transport=transport)
    once = [View(f"({query.sql}) once", query.sql, reads=query.reads) for query in queries]

    async def ask(rng):
        while not traffic.stopping:
            await traffic.clients.select(rng.choice(once))
            await sleep(0.5)

    traffic.senders.append(asyncio.create_task(ask(traffic.rng("lookups"))))
    while await megabytes_on_disk(traffic) < 40:
        await sleep(0.5)
    return [*views.values(), *once]


async def megabytes_on_disk(traffic):
    workers = (await status(traffic))["workers"]
    return sum(max(worker["state_bytes"] - worker["resident_bytes"], 0) for worker in workers) >> 20


async def sees_backfill(traffic):
    """Returns as soon as the status shows a backfill, or after some seconds without one."""
    for _ in range(150):
        if (await status(traffic)).get("build"):
            return True
        await sleep(0.02)
    return False


async def plans(traffic, views):
    """The views' plans, without the numbers, which also change when other views come and go."""
    replies = [await traffic.clients.must(f"EXPLAIN MATERIALIZED VIEW {name}") for name in views]
    return [re.sub(r"\d+", "", str(reply["rows"])) for reply in replies]


async def during_replans(cluster, traffic, rng):
    """A DROP has a shared join built again without the dropped view's columns. Nodes die in that backfill."""
    traffic.churning = False
    await open_library(traffic, 10_000)
    joined = "FROM loans a JOIN loans b USING (loan) JOIN branches ON branches.branch = a.branch GROUP BY 1"
    await traffic.clients.create(narrow := View("narrow", f"SELECT borough, count(*) AS n {joined}"))
    traffic.watch(narrow, transport="lines")
    is_replanned = False
    for number in itertools.count():
        if is_replanned and traffic.record.counts["backfills harmed"] or number == REPLANS_MAX:
            break
        columns = "max(a.member + a.title + a.days + b.member + b.title + b.days) AS most"
        await traffic.clients.create(wide := View(f"wide{number}", f"SELECT borough, {columns} {joined}"))
        wide_plans = await plans(traffic, ["narrow"])
        victims = rng.sample(["g1", "g2", await leader(traffic), *WORKERS], 2)
        await traffic.clients.drop(wide)
        doomed, had_begun = [cluster.running[name] for name in victims], await sees_backfill(traffic)
        goes_on = asyncio.create_task(sees_backfill(traffic))  # It first runs once the victims are dead.
        await cluster.crash(*victims, seconds=0.5)
        have_died = all(process.returncode is not None for process in doomed)
        traffic.record.counts["backfills harmed"] += await goes_on and had_begun and have_died
        await sleep(rng.uniform(0, 1))
        await rng.choice([cluster.blackout, lambda: cluster.freeze(rng.choice(WORKERS), seconds=2)])()
        while (await status(traffic)).get("build"):  # A CREATE would cancel the replan.
            await sleep(0.1)
        is_replanned |= await plans(traffic, ["narrow"]) != wide_plans
        await traffic.clients.create(after := View(f"after_replan{number}", library.QUERIES["strangers"]))
        await traffic.clients.drop(after)
    assert is_replanned, "no replan has ended"
    assert traffic.record.counts["backfills harmed"], "no fault fell inside a backfill"
    traffic.churning = True
    await sleep(5)


scenario()(during_replans)
scenario("during_replans_on_disk", memory=SCARCE)(during_replans)


@scenario(on_s3=True, memory=SCARCE)
async def moving_runs(cluster, traffic, rng):
    """Live queries read state on disk while its vnodes move, and workers die as they write sorted runs."""
    await fill_disks(traffic)
    for joiner in ("w5", "w6"):
        cluster.start(joiner)
        await sleep(rng.uniform(0, 3))
        writer = await cluster.bucket.next_request(r"w[1-4] PUT .*/state/")
        await rng.choice([cluster.crash, cluster.freeze])(writer, rng.choice(["g1", await leader(traffic)]))
        await settled(cluster, traffic)
        await cluster.leave(joiner)
    await cluster.blackout()
    await settled(cluster, traffic)


def spoil_cache(folder, rng):
    """Overwrites parts of files, shortens them, deletes them, or gives them the contents of another."""
    files, spoiled = [path for path in folder.rglob("*") if path.is_file()], 0
    for path in files:
        try:
            if (size := path.stat().st_size) == 0:
                continue
            with open(path, "r+b") as file:
                match rng.randrange(4):
                    case 0:
                        for offset in range(rng.randrange(min(size, 4096)), size, 4096):
                            os.pwrite(file.fileno(), rng.randbytes(1), offset)
                    case 1:
                        file.truncate(rng.randrange(size))
                    case 2:
                        path.unlink()
                    case 3:
                        file.write(rng.choice(files).read_bytes()[:size])
            spoiled += 1
        except FileNotFoundError:  # The worker was done with it.
            pass
    return spoiled


@scenario(memory=SCARCE)
async def spoiled_caches(cluster, traffic, rng):
    """Cache disks are damaged under running workers, and workers come back with old disks or with each other's."""
    caches, old = cluster.folder / "caches", cluster.folder / "old caches"
    await fill_disks(traffic)
    cluster.pause(*WORKERS)
    shutil.copytree(caches, old)
    cluster.resume(*WORKERS)
    for _ in range(3):
        traffic.record.counts["cached files spoiled"] += await asyncio.to_thread(spoil_cache, caches, rng)
        await sleep(2)
        await cluster.crash(rng.choice(WORKERS), seconds=1)
        await sleep(2)
    cluster.kill(*WORKERS)
    for name, other in zip(WORKERS, ["w1", "w2", "w4", "w3"]):
        shutil.rmtree(caches / name)
        (old / other).rename(caches / name)
    cluster.start(*WORKERS)
    await settled(cluster, traffic)
    await sleep(3)


@scenario()
async def moving_errors(cluster, traffic, rng):
    """Views go into error and heal while they move between pools, and while the nodes of those pools die."""
    clients, panel = traffic.clients, traffic.views["panel"]
    load = View("load", "SELECT fuse, 1000 % amps AS spare FROM panel", reads=(panel,), fails=True)
    reader = View("reader", "SELECT sum(spare) AS spare FROM load", reads=(load,), fails=True)
    of_failing = View("of_failing", "SELECT * FROM load ORDER BY fuse DESC LIMIT 3", (load,), fails=True, live=True)
    failing = View("failing", "SELECT fuse, 999 % amps AS spare FROM panel", (panel,), fails=True, live=True)
    await open_pools(cluster, traffic)
    await clients.send("fuses", "fuses", [[fuse, 7 + fuse] for fuse in range(20)])
    await clients.create(load, reader)
    for transport in TRANSPORTS:
        for views in ([load], [reader, "totals"], [of_failing], [failing], [load, reader, of_failing]):
            traffic.watch(*views, transport=transport)
    for seconds, view in itertools.product((1, 2, 5), (load, reader, of_failing, failing)):  # They sleep through errors.
        napping = clients.follow(clients.stream([view], "fetch"), nap=partial(traffic.nap, seconds))
        traffic.readers.append(asyncio.create_task(napping))

    async def blow_and_mend(rng):
        while not traffic.stopping:
            for amps in (0, rng.randrange(1, 50)):
                await clients.send("fuses", "fuses", [[rng.randrange(4, 20), rng.randrange(1, 50)], [3, amps]])
                await sleep(rng.choice([0, 0.3, 1, 3]))

    traffic.senders.append(asyncio.create_task(blow_and_mend(traffic.rng("blow"))))
    for _ in range(12):
        victim = rng.choice(["w1", "w5", "w7", "g1", await leader(traffic)])
        moving = asyncio.create_task(move(traffic, rng.sample(["load", "reader", "panel"], 2), rng.choice(PLACES)))
        await sleep(rng.uniform(0, 1.5))
        await cluster.crash(victim, seconds=1)
        await moving
        await agreeing(traffic)
    await cluster.blackout()


async def run_tool(cluster, *arguments):
    """Runs a command of Freshet's, which the bucket knows as the node `tool`."""
    command = ["setpriv", "--pdeathsig", "KILL", cluster.binary, *arguments]
    options = {"env": cluster.environment("tool"), "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    process = await asyncio.create_subprocess_exec(*command, **options)
    output, _ = await process.communicate()
    assert process.returncode == 0, f"freshet {arguments[0]} failed: {output[-500:]}"


def library_batches(record):
    return [batch for batch in record.batches if batch.table in library.COLUMNS]


async def check_restored(cluster, traffic, rng, folder, least, views, versions):
    """Starts a cluster on a restored store. It must hold `least` of the library's batches, and be right for those it holds."""
    record = traffic.record
    restored = Cluster(cluster.binary, folder, record, rng, memory=SCARCE, shift=20)
    (folder / "caches").symlink_to(cluster.folder / "caches")  # The original's files must do it no harm, nor it them.
    clients = Clients(restored.gateways, record, rng)
    try:
        await restored.open()
        _, refusal = await clients.post(PRODUCER, 10**6, "desk", [[1, 0]])
        held = refusal["error"]["expected_seq"] - 1
        if held < least:
            record.breach("backups", f"{least} batches were acknowledged before the backup, and it holds {held}")
        while len(library_batches(record)) < held:
            await sleep(0.1)
        epoch = library_batches(record)[held - 1].epoch
        # DDL waits for a swap that was pending when the backup was taken.
        later = View("later", library.QUERIES["read_most"].replace("% 5", "% 3"))
        await clients.create(later)
        for view in [*views, later]:
            record.selects.append((view, await clients.must(f"SELECT * FROM {view.name}") | {"epoch": epoch}))
        reply = await clients.must("SELECT * FROM swapped")
        record.selects.append((versions[reply["rows"][0][0]], reply | {"epoch": epoch}))
        record.counts["backups restored"] += 1
    finally:
        restored.close()
        await clients.http.close()


@scenario(on_s3=True, memory=SCARCE)
async def busy_backups(cluster, traffic, rng):
    """Backups of state on disk are taken while a swap is pending, and while the collector deletes what they are copying."""
    clients, bucket, backup = traffic.clients, cluster.bucket, cluster.folder / "backup"
    versions = []

    async def replace():
        turn = len(versions)
        sql = f"SELECT {turn} AS turn, count(*) AS n, sum(pages % {turn + 7}) AS s FROM loans JOIN titles USING (title)"
        versions.append(View("swapped", sql))
        await clients.must(f"CREATE OR REPLACE MATERIALIZED VIEW swapped AS {sql}")

    async def while_a_swap_is_pending():
        cluster.pause(*WORKERS)
        replacing = asyncio.create_task(replace())
        await sleep(1)
        await run_tool(cluster, "backup", "--store", "s3://audit/cluster", "--to", backup)
        traffic.record.counts["backups of a pending swap"] += not replacing.done()
        cluster.resume(*WORKERS)
        await replacing

    async def end_leases():
        """A backup must be right without its lease, which would leave the collector nothing to delete."""
        while True:
            for key in [key for key in bucket.objects if "/log/lease-" in key]:
                del bucket.objects[key]
            await sleep(0.05)

    async def while_the_collector_deletes():
        bucket.stalled = lambda node, verb, key: node == "tool" and "/state/" in key
        copying = asyncio.create_task(run_tool(cluster, "backup", "--store", "s3://audit/cluster", "--to", backup))
        await bucket.next_request("tool GET .*/state/")
        await cluster.crash(rng.choice(WORKERS), seconds=1)
        ending = asyncio.create_task(end_leases())
        for _ in range(3):
            await bucket.next_request(r"c\d DELETE")
            await sleep(2)
        ending.cancel()
        bucket.stalled = lambda node, verb, key: False
        await copying

    views = await fill_disks(traffic)
    await replace()
    for take_backup in (while_a_swap_is_pending, while_the_collector_deletes):
        least, folder = len(library_batches(traffic.record)), cluster.folder / take_backup.__name__
        await take_backup()
        folder.mkdir()
        await run_tool(cluster, "restore", "--from", backup, "--store", folder / "store")
        await check_restored(cluster, traffic, rng, folder, least, views, versions)
