"""Two writers that can't always know the epoch of a write, and so check what they read back by themselves."""
import asyncio
import itertools

import postgres
from clients import INTERRUPTED

LINES = 20
IN_FLIGHT = 4
SCHEMA = """
    CREATE TABLE IF NOT EXISTS slips (slip INT, line INT, stage INT, PRIMARY KEY (slip, line));
    CREATE MATERIALIZED VIEW IF NOT EXISTS slip_sizes AS SELECT slip, stage, count(*) AS n FROM slips GROUP BY 1, 2;
    CREATE TABLE IF NOT EXISTS belt (seq INT);
    CREATE MATERIALIZED VIEW IF NOT EXISTS belt_sum AS SELECT count(*) AS n, max(seq) AS last, sum(seq) AS s FROM belt
"""


async def clerk(traffic):
    """Writes, updates and deletes slips over PostgreSQL's protocol, without retries.

    A statement applies whole or not at all, an answered one is read back, and no slip returns to an earlier stage.
    """
    record, rng, numbers = traffic.record, traffic.rng("clerk"), itertools.count()
    stages = {}  # For each slip, the stages that it may be in, oldest first. None is no rows.

    async def write(connection, slip, stage, sql, copy_in=""):
        stages.setdefault(slip, [None]).append(stage)
        await connection.run(sql, copy_in)
        stages[slip] = [stage]
        rows = await connection.run("SELECT * FROM slip_sizes")
        found = {slip: stage for slip, stage, lines in rows if lines == LINES}
        if len(found) < len(rows):
            record.breach("statements", f"a part of a statement is in force: {rows}")
        for slip, possible in stages.items():
            if found.get(slip) in possible:
                del possible[: possible.index(found.get(slip))]
            else:
                record.breach("statements", f"after {sql[:60]}, slip {slip} is at {found.get(slip)}, not {possible}")
        record.counts["statements over PostgreSQL's protocol"] += 1
        await asyncio.sleep(0.2)

    while not traffic.stopping:
        slip = next(numbers)
        lines = [(slip, line, 1) for line in range(LINES)]
        insert = [f"INSERT INTO slips VALUES {', '.join(map(str, lines))}"]
        copy = ["COPY slips FROM STDIN", "".join("{}\t{}\t{}\n".format(*line) for line in lines)]
        try:
            async with postgres.connect(traffic.clients.postgres_address()) as connection:
                await write(connection, slip, 1, *rng.choice([insert, copy]))
                await write(connection, slip, 2, f"UPDATE slips SET stage = stage + 1 WHERE slip = {slip}")
                if rng.random() < 0.7:
                    await write(connection, slip, None, f"DELETE FROM slips WHERE slip = {slip}")
        except INTERRUPTED:
            await asyncio.sleep(0.2)


async def conveyor(traffic):
    """Keeps several batches in flight, on any gateways. Results must hold a prefix of them, with all acknowledged."""
    clients, seqs = traffic.clients, itertools.count(1)

    async def lane():
        while not traffic.stopping:
            seq = next(seqs)
            request = {"data": f"seq\n{seq}", "params": {"producer": "belt", "seq": seq}}
            request["headers"] = {"Content-Type": "text/csv"}
            while (answer := await clients.call("POST", "/v1/tables/belt/rows", **request))[0] == 409:
                await asyncio.sleep(0.1)
            assert answer[0] == 200, answer
            _, reply = await clients.sql("SELECT * FROM belt_sum", min_epoch=answer[1]["epoch"])
            [[count, last, total]] = reply["rows"]
            if not (count == last >= seq and int(total) == last * (last + 1) // 2):
                traffic.record.breach("exactly once", f"batch {seq} in flight got {answer}, and then {reply}")
            traffic.record.counts["batches sent without waiting"] += 1
            await asyncio.sleep(0.5)

    await asyncio.gather(*(lane() for _ in range(IN_FLIGHT)))
