"""Scenarios in which one view or one batch must be stopped, while the usual load goes on and is judged as ever."""
import asyncio
from asyncio import sleep

from .common import WORKERS, leader, scenario, settled, status

# It takes minutes if `n` is large, and no memory to speak of.
SLOW = "length(translate(repeat('a', n), repeat('b', n), ''))"


async def stopped(traffic):
    return set((await status(traffic)).get("stopped_views", []))


async def stuck(traffic):
    forks = (await status(traffic)).get("forks", [])
    return {view for fork in forks for view in fork["views"] if fork["lag_ms"] > 3000}


async def expect_rows(traffic, query, epoch, rows):
    code, reply = await traffic.clients.sql(query, min_epoch=epoch)
    if code != 200 or reply["rows"] != rows:
        traffic.record.breach("answers", f"{query} gave {reply}, and not {rows}")


@scenario(memory="256MiB")
async def runaway_views(cluster, traffic, rng):
    """A view spins or outgrows memory while a node dies. Only that view falls behind or is stopped, and it is right again once resumed."""
    clients = traffic.clients
    await clients.must(f"""
        CREATE TABLE sizes (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace');
        CREATE TABLE uses (id INT, serial INT);
        CREATE MATERIALIZED VIEW harmless AS SELECT sum(n) AS n FROM sizes;
        CREATE MATERIALIZED VIEW spins AS SELECT sum({SLOW}) AS n FROM sizes WHERE id = 1;
        CREATE MATERIALIZED VIEW grows AS SELECT serial, repeat('x', n) AS text FROM uses JOIN sizes USING (id)""")
    await clients.must("INSERT INTO sizes VALUES (1, 3), (2, 3)")
    await clients.must("INSERT INTO uses SELECT 2, generate_series(1, 20000)")
    for view, key, query, rows in 2 * [("spins", 1, "n", [[3]]), ("grows", 2, "count(*)", [[20000]])]:
        await settled(cluster, traffic)
        victim = rng.choice([await leader(traffic), *WORKERS])
        await clients.must(f"INSERT INTO sizes VALUES ({key}, 900000)")
        await sleep(rng.uniform(0, 1))
        await cluster.crash(victim, seconds=1)
        async with asyncio.timeout(60):
            while not (names := await stopped(traffic) | await stuck(traffic)):
                await sleep(0.2)
        if names != {view}:
            traffic.record.breach("stops", f"{view} ran away, and {names} were stopped or left behind")
        await clients.must(f"INSERT INTO sizes VALUES ({key}, 3)")
        epoch = (await clients.must(f"ALTER MATERIALIZED VIEW {view} RESUME"))["epoch"]
        await expect_rows(traffic, f"SELECT {query} FROM {view}", epoch, rows)
        await expect_rows(traffic, "SELECT n FROM harmless", epoch, [[6]])


@scenario(memory="48MiB")
async def large_batches(cluster, traffic, rng):
    """A batch writes each key a thousand times, which is more than a lone worker's memory. It stops nothing."""
    await poison_batches(cluster, traffic, rng, is_wide=False)


@scenario(memory="48MiB")
async def poison_batches(cluster, traffic, rng, is_wide=True):
    """A batch has a very wide row, for which a lone worker has neither memory nor disk. Its last write survives a stop and a crash."""
    clients = traffic.clients
    await clients.must("CREATE TABLE tallies (id BIGINT PRIMARY KEY, n BIGINT, pad TEXT)")
    await asyncio.gather(*(cluster.leave(name) for name in WORKERS[1:]))
    for turn in (1, 2):
        if is_wide:
            cluster.flags[WORKERS[0]] = [*cluster.flags["w"], "--cache-size", "48MiB"]
            await cluster.crash(WORKERS[0], seconds=0)
        await settled(cluster, traffic)
        keys = "".join(f"{key},0,1\n" for key in range(5000))
        data = "id,n,pad\n" + (f"0,0,{'x' * 36_000_000}\n" + keys if is_wide else keys * 1000) + f"0,{turn},1\n"
        request = {"params": {"producer": "poisoner", "seq": turn}, "headers": {"Content-Type": "text/csv"}}
        code, reply = await clients.call("POST", "/v1/tables/tallies/rows", data=data, **request)
        assert code == 200, reply
        code, answer = await clients.sql("SELECT * FROM tallies", min_epoch=reply["epoch"])
        if (code != 200) != is_wide:
            traffic.record.breach("stops", f"the table must be stopped exactly if its rows are wide, but a read got {code}")
        if code != 200:
            traffic.record.counts["tables stopped"] += 1
            if answer["error"]["code"] != "table_stopped" or await stopped(traffic) != {"tallies"}:
                traffic.record.breach("stops", f"{answer}, with {await stopped(traffic)} stopped")
            cluster.flags.pop(WORKERS[0], None)
            await (cluster.blackout() if turn == 1 else cluster.crash(WORKERS[0], seconds=0))
            await settled(cluster, traffic)
            crash = asyncio.create_task(cluster.crash(rng.choice([WORKERS[0], await leader(traffic)]), seconds=1))
            answer = await clients.must("ALTER TABLE tallies RESUME")
            await crash
        await expect_rows(traffic, "SELECT count(*), max(n) FROM tallies", answer["epoch"], [[5000, turn]])
