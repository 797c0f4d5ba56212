"""Scenarios about one feature each: views that fail, views that explode, retention, DDL, and Kafka."""
import asyncio
import itertools
import json
import time
from asyncio import sleep

import confluent_kafka

from record import View
from workload import RETENTION_S, hospital

from .common import WORKERS, leader, scenario, settled, status


@scenario()
async def failing_view(cluster, traffic, rng):
    """A division by zero puts a view and its reader in error while it lasts, and neither their sibling nor their input."""
    clients, panel = traffic.clients, traffic.views["panel"]
    load = View("load", "SELECT fuse, 1000 % amps AS spare FROM panel", reads=(panel,), fails=True)
    reader = View("reader", "SELECT sum(spare) AS spare FROM load", reads=(load,), fails=True)
    sibling = View("sibling", "SELECT fuse, 1000 % nullif(amps, 0) AS spare FROM panel", reads=(panel,))
    await clients.send("fuses", "fuses", [[fuse, 7 + fuse] for fuse in range(20)])
    await clients.create(load, reader, sibling)
    streams = [traffic.watch(load), traffic.watch(reader, "totals"), traffic.watch(sibling)]
    sleepers = [clients.stream([view]) for view in (load, reader) * 3]
    for stream in sleepers:
        await clients.follow(stream, until=lambda: stream.messages)
    await clients.send("fuses", "fuses", [[3, 13]])
    await traffic.reach(streams[0], clients.acknowledged)
    await clients.send("fuses", "fuses", [[3, 0]])
    cluster.kill("w1")
    await clients.send("fuses", "fuses", [[3, 9]])
    cluster.start("w1")
    for harm in (lambda: sleep(0), lambda: cluster.crash("g1", "g2", "w2"), cluster.blackout):
        for amps in (0, 11):
            await clients.send("fuses", "fuses", [[rng.randrange(3), 5], [3, amps]])
            await harm()
            blown_or_mended = clients.acknowledged
            for stream in sleepers[-2:]:
                await clients.follow(stream, until=lambda: stream.epoch >= blown_or_mended)
            code, reply = await clients.sql("SELECT * FROM reader", min_epoch=clients.acknowledged)
            if (code, reply.get("error", {}).get("code")) != ((200, None) if amps else (400, "division_by_zero")):
                traffic.record.breach("healing", f"with a fuse at {amps}, the reader answered {reply}")
            await sleep(2)
            listed = {view["name"] for view in (await status(traffic))["failing_views"]}
            if listed != (set() if amps else {"load", "reader"}):
                traffic.record.breach("healing", f"with a fuse at {amps}, the status lists {listed}")
        sleepers = sleepers[-2:] + sleepers[:-2]
    for _ in range(30):
        await clients.send("fuses", "fuses", [[rng.randrange(2), rng.choice([0, 3, 7])]])
    await clients.send("fuses", "fuses", [[0, 3], [1, 3]])
    await clients.drop(load, reader)
    await asyncio.gather(*map(clients.follow, sleepers))
    again = View("load", load.sql, reads=(panel,))
    await clients.create(again)
    traffic.watch(again)
    await clients.send("fuses", "fuses", [[4, 17]])


@scenario(memory="64MiB", disk="16MiB")
async def exploding_join(cluster, traffic, rng):
    """A join that outgrows the workers' memory and disks is stopped by name, and the other views go on."""
    clients = traffic.clients
    sql = "SELECT a.spark AS a, b.spark AS b FROM sparks a JOIN sparks b USING (pole)"
    pairs = View("pairs", sql, explodes=True)
    count = View("pair_count", "SELECT count(*) AS n FROM pairs", reads=(pairs,), explodes=True)
    await settled(cluster, traffic)
    await clients.create(pairs, count)
    stream = traffic.watch(count)
    for batch in range(40):
        if not stream.ended:
            await clients.send("sparks", "sparks", [[batch * 600 + n, n % 20] for n in range(600)])
            await sleep(0.5)
    await traffic.reach(stream, float("inf"))
    await sleep(5)
    await cluster.crash("w1", await leader(traffic))
    await sleep(5)


@scenario(memory="64MiB")
async def exploding_build(cluster, traffic, rng):
    """The join explodes all at once, on one key, while it is built from old rows. A worker dies meanwhile."""
    clients = traffic.clients
    await clients.send("sparks", "sparks", [[spark, 1] for spark in range(4000)])
    sql = "SELECT a.spark AS a, b.spark AS b FROM sparks a JOIN sparks b USING (pole)"
    create = asyncio.create_task(clients.sql(f"CREATE MATERIALIZED VIEW IF NOT EXISTS pairs AS {sql}"))
    await sleep(0.5)
    await cluster.crash("w2")
    traffic.record.note(f"CREATE got {await create}")
    while (answer := await clients.sql("SELECT count(*) FROM pairs"))[0] not in (200, 400):
        await sleep(1)
    traffic.record.note(f"the count got {answer}")
    if answer[1].get("rows") != [[4000 * 4000]] and answer[1].get("error", {}).get("code") != "view_failed":
        traffic.record.breach("stops", f"pairs is neither whole nor stopped: {answer}")
    await clients.must("DROP MATERIALIZED VIEW IF EXISTS pairs")
    await settled(cluster, traffic)


@scenario(on_s3=True)
async def expiring_build(cluster, traffic, rng):
    """The history that a view is built from expires before a checkpoint holds the view. A crash then needs it again."""
    sql = "SELECT min(batch) AS oldest, count(*) AS n, sum(cents * {}) AS s FROM payments"
    for turn, harm in enumerate([lambda: cluster.crash(*WORKERS[:2]), cluster.blackout]):
        await sleep(5)
        cluster.bucket.stalled = lambda node, verb, key: verb == "PUT" and "/state/" in key
        view = View(f"kept{turn}", sql.format(turn + 2))
        create = asyncio.create_task(traffic.clients.create(view))
        create.add_done_callback(lambda _, view=view: traffic.watch(view))
        await sleep(RETENTION_S + 15)
        await harm()
        cluster.bucket.stalled = lambda node, verb, key: False
        await create


@scenario(on_s3=True)
async def torn_ddl(cluster, traffic, rng):
    """A request that drops a table and makes it anew, with two views, is cut short. It applies whole or not at all."""
    clients = traffic.clients
    for turn in range(10):
        script = (
            "DROP TABLE IF EXISTS notes CASCADE; DROP MATERIALIZED VIEW IF EXISTS stamp;"
            "CREATE TABLE notes (turn INT);"
            f"CREATE MATERIALIZED VIEW stamp AS SELECT {turn} AS turn, count(*) AS n FROM meters;"
            f"CREATE MATERIALIZED VIEW noted AS SELECT {turn} AS turn, count(*) AS n FROM notes"
        )
        leading = await leader(traffic)
        ddl = asyncio.create_task(clients.must(script))
        gateway = await cluster.bucket.next_request("g. PUT .*/catalogs/")
        await sleep(rng.uniform(0, 0.3))
        harm = asyncio.create_task(cluster.crash(*rng.sample([gateway, leading, "w1"], 2), seconds=1))
        while not ddl.done():
            code, reply = await clients.sql("SELECT stamp.turn - noted.turn FROM stamp, noted")
            if code == 200 and reply["rows"] != [[0]]:
                traffic.record.breach("ddl", f"half of a request is in force: {reply}")
        await asyncio.gather(ddl, harm)
        reply = await clients.must("INSERT INTO notes VALUES (1); SELECT noted.*, stamp.turn FROM stamp, noted")
        if reply["rows"] != [[turn, 1, turn]]:
            traffic.record.breach("ddl", f"after request {turn} and one row: {reply}")


@scenario()
async def kafka(cluster, traffic, rng):
    """Each partition's records count from 1. At every epoch the table must hold a prefix of each, exactly once."""
    clients, counts = traffic.clients, [0] * 4
    producer = confluent_kafka.Producer({"test.mock.num.brokers": 1, "enable.idempotence": True, "log_level": 0})
    [broker] = producer.list_topics("feed").brokers.values()
    await clients.must(
        "CREATE TABLE feed (part INT, n INT) "
        f"WITH (kafka_brokers = '{broker.host}:{broker.port}', kafka_topic = 'feed');"
        "CREATE MATERIALIZED VIEW fed AS "
        "SELECT part, count(*) AS records, max(n) AS last, sum(n) AS s FROM feed GROUP BY 1"
    )

    async def harm():
        for _ in range(10):
            victims = [rng.choice(["g1", "g2"]), rng.choice([await leader(traffic), *WORKERS])]
            await rng.choice([cluster.crash, cluster.freeze])(*victims, seconds=rng.choice([0.5, 3]))
            await sleep(2)
        await cluster.blackout()
        await sleep(3)

    async def produce():
        while not faults.done():
            part = rng.randrange(4)
            counts[part] += 1
            producer.produce("feed", json.dumps({"part": part, "n": counts[part]}), partition=part)
            await sleep(0.005)

    faults = asyncio.create_task(harm())
    producing, rows = asyncio.create_task(produce()), []
    while not producing.done() or [row[1] for row in rows] != counts:
        await sleep(0.1)
        rows = (await clients.must("SELECT * FROM fed ORDER BY part"))["rows"]
        assert all(records == last and total == last * (last + 1) // 2 for _, records, last, total in rows), rows
    traffic.record.counts["Kafka records"] += sum(counts)
    await faults


@scenario(threads=2, hurried=True)
async def churning_views(cluster, traffic, rng):
    """Ten views that share their joins are made and dropped side by side, while workers come, go and die."""
    traffic.senders += [asyncio.create_task(traffic.churn(suffix, hospital)) for suffix in "defghij"]
    for _ in range(14):
        await sleep(rng.uniform(0.5, 4))
        name = rng.choice([*WORKERS, "w5", "w6", await leader(traffic)])
        if name not in cluster.running:
            cluster.start(name)
        elif name in ("w5", "w6"):
            await cluster.leave(name)
        else:
            await rng.choice([cluster.crash, cluster.freeze])(name, seconds=rng.choice([0, 1.2]))


@scenario(on_s3=True)
async def replaced_tables(cluster, traffic, rng):
    """A table is replaced by one with its columns the other way round, while batches for it are in the air."""
    clients, acknowledged, columns = traffic.clients, {}, ["n BIGINT", "twice INT", "word TEXT"]
    cluster.bucket.latency = 0.05

    async def replace():
        rng.shuffle(columns)
        await clients.must(
            f"DROP TABLE IF EXISTS crates CASCADE; CREATE TABLE crates ({', '.join(columns)});"
            "CREATE MATERIALIZED VIEW crated AS SELECT n, twice, word FROM crates"
        )

    async def produce(producer):
        for seq in itertools.count(1):
            n = producer * 100_000 + seq
            request = {"data": f"n,twice,word\n{n},{2 * n},w{n}", "params": {"producer": f"p{producer}", "seq": seq}}
            sent, request["headers"] = time.time(), {"Content-Type": "text/csv"}
            while (answer := await clients.call("POST", "/v1/tables/crates/rows", **request))[0] != 200:
                assert answer[0] == 404, answer  # The table was dropped under it, which does not use up the seq.
            acknowledged[n] = sent, answer[1]["epoch"]

    await replace()
    producers = [asyncio.create_task(produce(producer)) for producer in range(6)]
    traffic.readers += producers
    for _ in range(10):
        harm = rng.choice([cluster.crash, cluster.freeze])(rng.choice([await leader(traffic), "g1", "w1"]), seconds=1)
        await asyncio.gather(replace(), harm)
        replaced = time.time()
        await sleep(2)
        reply = await clients.must("SELECT * FROM crated")
        due = {n for n, (sent, epoch) in acknowledged.items() if sent > replaced and epoch <= reply["epoch"]}
        held = [n for n, twice, word in reply["rows"] if (twice, word) == (2 * n, f"w{n}")]
        if len(set(held)) < len(reply["rows"]) or due - set(held):
            traffic.record.breach("ddl", f"the new table lacks {due - set(held)}, or has wrong rows: {reply}")
    for producer in producers:
        producer.cancel()
