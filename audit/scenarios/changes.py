"""Scenarios that change tables and views while they are in use, and cut each change short."""
import asyncio
import itertools
from asyncio import sleep

from clients import TRANSPORTS
from record import View

from .common import leader, scenario
from .pools import PLACES, agreeing, move, open_pools


async def cut_short(cluster, traffic, rng, statement):
    """Sends a statement until it is answered. Soon after it has stored a catalog, its gateway dies, and another node."""
    other = rng.choice([await leader(traffic), *sorted(name for name in cluster.running if name[0] == "w")])
    request = asyncio.create_task(traffic.clients.must(statement))
    stored = asyncio.create_task(cluster.bucket.next_request("g. PUT .*/catalogs/"))
    await asyncio.wait([request, stored], return_when=asyncio.FIRST_COMPLETED)
    if stored.done():
        await sleep(rng.choice([0, rng.uniform(0, 0.1), rng.uniform(0, 1)]))
        traffic.record.counts["changes cut short"] += not request.done()
        await cluster.crash(stored.result(), other, seconds=1)
    stored.cancel()
    return await request


@scenario(on_s3=True)
async def replaced_views(cluster, traffic, rng):
    """A view is replaced again and again, by one with other columns. Its reader and all subscribers follow at one epoch."""
    await replace_repeatedly(cluster, traffic, rng, between=lambda: sleep(rng.uniform(0.5, 3)))


@scenario(on_s3=True)
async def replaced_in_pools(cluster, traffic, rng):
    """The same, while the view and its reader move between three pools, and are often in several."""

    async def move_both():
        for view in ("stock", "more_stock"):
            await move(traffic, [view], rng.choice(PLACES))
        await agreeing(traffic)

    await open_pools(cluster, traffic)
    await replace_repeatedly(cluster, traffic, rng, between=move_both)


async def replace_repeatedly(cluster, traffic, rng, between):
    clients, measures = traffic.clients, ["max(meter) AS high", "min(meter) AS low, max(tariff) AS dearest"]
    reader_sql = "SELECT turn, n + 1 AS more FROM stock"
    stock, more = View("stock", "", versions=[]), View("more_stock", "", versions=[])

    def add_version(asked):
        turn = len(stock.versions)
        sql = f"SELECT {turn} AS turn, count(*) AS n, {measures[turn % 2]} FROM meters WHERE meter % 7 >= {turn % 5}"
        versions = View(stock.name, sql, swapped=(asked, float("inf"))), View(more.name, reader_sql, swapped=(asked, float("inf")))
        versions[1].reads = versions[:1]
        stock.versions.append(versions[0])
        more.versions.append(versions[1])
        return versions

    first = add_version(0)
    await clients.create(*first)
    for version in first:
        version.swapped = (0, 0)
    for transport in TRANSPORTS:
        traffic.watch(stock, more, "totals", transport=transport)
        traffic.watch(more, transport=transport)
    sleeper = clients.stream([stock])
    traffic.readers.append(asyncio.create_task(clients.follow(sleeper, nap=lambda: traffic.nap(9))))
    for _ in range(8):
        await between()
        asked = clients.acknowledged
        versions = add_version(asked)
        reply = await cut_short(cluster, traffic, rng, f"CREATE OR REPLACE MATERIALIZED VIEW stock AS {versions[0].sql}")
        for version in versions:
            version.swapped = (asked, reply["epoch"])
        await clients.select(versions[1])


@scenario(on_s3=True)
async def altered_tables(cluster, traffic, rng):
    """Columns come and go, a view is renamed, and the table is truncated, all under producers who must lose nothing."""
    clients, acknowledged = traffic.clients, {}
    await clients.must("CREATE TABLE crates (n BIGINT); CREATE MATERIALIZED VIEW crated AS SELECT * FROM crates")

    async def send(producer, seq, columns):
        request = {"params": {"producer": f"p{producer}", "seq": seq}, "headers": {"Content-Type": "text/csv"}}
        n = producer * 100_000 + seq
        data = ",".join(columns) + "\n" + ",".join(str(n) for _ in columns)
        code, reply = await clients.call("POST", "/v1/tables/crates/rows", data=data, **request)
        assert code == 200, reply
        acknowledged[n] = reply["epoch"]
        return n

    async def produce(producer):
        for seq in itertools.count(1):
            await send(producer, seq, ["n"])

    async def select(query, least):
        code, reply = await clients.sql(query, min_epoch=max(least, *acknowledged.values()))
        assert code == 200, f"{query}: {reply}"
        return reply

    async def check(view, asked, answered):
        """The table and its view hold the same rows: all from some epoch on, which the last TRUNCATE must allow."""
        reply = await select(f"SELECT n, 'table' FROM crates UNION ALL SELECT n, 'view' FROM {view}", answered)
        table, held = ([n for n, kind in reply["rows"] if kind == wanted] for wanted in ("table", "view"))
        epochs = {n: epoch for n, epoch in acknowledged.items() if epoch <= reply["epoch"]}
        first_held = min((epochs[n] for n in held if n in epochs), default=answered)
        last_gone = max((epochs[n] for n in epochs.keys() - set(held)), default=asked)
        is_one_cut = asked < first_held and last_gone < min(first_held, answered)
        if sorted(table) != sorted(held) or len(set(held)) < len(held) or not is_one_cut:
            text = f"{len(table)} and {len(held)} rows, held from {first_held} and gone up to {last_gone}"
            traffic.record.breach("ddl", f"{text}, after a TRUNCATE between {asked} and {answered}")

    producers = [asyncio.create_task(produce(producer)) for producer in range(1, 4)]
    traffic.readers += producers
    await send(0, 1, ["n"])
    view, truncated = "crated", (0, 1)
    for turn in range(3):
        await cut_short(cluster, traffic, rng, "ALTER TABLE crates ADD COLUMN IF NOT EXISTS copy BIGINT")
        n = await send(0, turn + 2, ["n", "copy"])
        if (reply := await select("SELECT n, copy FROM crates WHERE copy IS NOT NULL", 1))["rows"] != [[n, n]]:
            traffic.record.breach("ddl", f"the column has a value only in row {n}, but gives {reply}")
        await cut_short(cluster, traffic, rng, "ALTER TABLE crates DROP COLUMN IF EXISTS copy")
        await cut_short(cluster, traffic, rng, f"ALTER MATERIALIZED VIEW IF EXISTS {view} RENAME TO crated{turn}")
        view = f"crated{turn}"
        await cut_short(cluster, traffic, rng, f"ALTER TABLE crates SET (retention = '{turn + 1} days')")
        await check(view, *truncated)
        if turn > 0:
            asked = max(acknowledged.values())
            truncated = asked, (await cut_short(cluster, traffic, rng, "TRUNCATE crates"))["epoch"]
            await check(view, *truncated)
    for producer in producers:
        producer.cancel()
