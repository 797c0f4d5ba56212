"""Transactions over several tables, while gateways, workers and the leader fail. They carry the load of `Run.begin` too."""

import contextlib
import itertools
import random
from collections import Counter
from dataclasses import dataclass
from math import inf
from time import sleep, time

from corners import any_gateway
from edges import RATE, watch
from record import Postgres
from rig import NO_ANSWER, until
from scenarios import blackout, harass, open_pool, scenario

ACCOUNTS = 300
UNKNOWN_SQLSTATES = ("40003", "57P03")
STAMP = "CREATE OR REPLACE MATERIALIZED VIEW stamp AS SELECT {} AS id, count(*) AS n FROM receipts"
SCHEMA = f"""
    CREATE TABLE payers (id INT PRIMARY KEY, balance INT) WITH (on_conflict = 'replace'); INSERT INTO payers SELECT n, 0 FROM generate_series(0, {ACCOUNTS - 1}) n;
    CREATE TABLE payees (id INT PRIMARY KEY, balance INT); INSERT INTO payees SELECT n, 0 FROM generate_series(0, {ACCOUNTS - 1}) n;
    CREATE TABLE transfers (id INT); CREATE TABLE receipts (id INT PRIMARY KEY);
    CREATE MATERIALIZED VIEW paid AS SELECT id, balance FROM payers WHERE balance <> 0;
    CREATE MATERIALIZED VIEW received WITH (pool = 'side') AS SELECT id, balance FROM payees WHERE balance <> 0;
    CREATE MATERIALIZED VIEW transferred WITH (pool = 'default,side') AS SELECT id FROM transfers;
    CREATE MATERIALIZED VIEW receipted AS SELECT id FROM receipts; {STAMP.format(0)}"""
VIEWS = ["paid", "received", "transferred", "receipted", "stamp"]
FROM_TABLES = """
    SELECT 'paid', id, balance FROM payers WHERE balance <> 0 UNION ALL SELECT 'received', id, balance FROM payees WHERE balance <> 0
    UNION ALL SELECT 'transferred', id, 0 FROM transfers UNION ALL SELECT 'receipted', id, 0 FROM receipts UNION ALL SELECT 'stamp', id, n FROM stamp"""


@dataclass
class Transfer:
    """One transaction, and what its client was told. It writes three keyed tables and an append-only one, and may have DDL."""

    id: int
    payer: int
    payee: int
    amount: int
    ddl: str | None
    outcome: str = "absent"  # It is "unknown" from the sending of its commit, until that is answered.
    epoch: float = inf  # Only a reply over HTTP names one.

    def statements(self, rng):
        writes = [
            f"UPDATE payers SET balance = balance - {self.amount} WHERE id = {self.payer}",
            f"INSERT INTO payees VALUES ({self.payee}, {self.amount}) ON CONFLICT (id) DO UPDATE SET balance = payees.balance + {self.amount}",
            f"INSERT INTO transfers VALUES ({self.id})",
            f"INSERT INTO receipts VALUES ({self.id})",
        ]
        if self.ddl == "table":
            writes.append(f"CREATE TABLE made{self.id} (id INT PRIMARY KEY); INSERT INTO made{self.id} VALUES ({self.id})")
        if self.ddl == "swap":
            writes.append(STAMP.format(self.id))
        return rng.sample(writes, len(writes))


def flaw(transfers, views):
    """Why these rows of one epoch are not those of some whole transactions, if they are not."""
    logged, receipted = (sorted(row[0] for row in views[name]) for name in ("transferred", "receipted"))
    if logged != receipted:
        return f"these are doubled, or in only one table: {list((Counter(logged) - Counter(receipted)) | (Counter(receipted) - Counter(logged)))}"
    paid, received, present = Counter(), Counter(), [transfers[number] for number in receipted]
    for transfer in present:
        paid[transfer.payer] -= transfer.amount
        received[transfer.payee] += transfer.amount
    for name, right in [("paid", paid), ("received", received)]:
        if wrong := set(map(tuple, views[name])) ^ set(right.items()):
            return f"{name} differs from the sums of the transfers in {sorted(wrong)[:6]}"
    ((stamp, count),) = views["stamp"]
    swaps = [transfer.id for transfer in present if transfer.ddl == "swap"]
    if count != len(present) or stamp not in (swaps or [0]):
        return f"the replaced view has {stamp, count}, beside {len(present)} receipts and the replacements {swaps}"
    return None


def by_postgres(run, rng, transfer, way):
    link = Postgres(run.cluster, any_gateway(run, rng), timeout=15)
    with link.link, link.file:
        if way == "one query":
            transfer.outcome = "unknown"
            return list(link.rows("; ".join(transfer.statements(rng))))
        for text in ["BEGIN ISOLATION LEVEL REPEATABLE READ" if rng.random() < 0.3 else "BEGIN", *transfer.statements(rng)]:
            list(link.rows(text))
            if rng.random() < 0.1:
                list(link.rows(f"SAVEPOINT s; UPDATE payees SET balance = 1 WHERE id = {transfer.payee}; INSERT INTO transfers VALUES ({transfer.id}); ROLLBACK TO s"))
        own = list(link.rows("SELECT id FROM receipts WHERE id = $1", transfer.id))
        run.check("P95", own == [[transfer.id]], f"transaction {transfer.id} read {own} of its own write")
        if way == "error":
            with contextlib.suppress(Postgres.Refused):
                list(link.rows("INSERT INTO receipts VALUES (NULL)"))
        if way == "commit":
            transfer.outcome = "unknown"
        if way != "hang up":
            list(link.rows("ROLLBACK" if way == "rollback" else "COMMIT"))


def by_http(run, rng, transfer, way):
    transfer.outcome = "absent" if way == "failing request" else "unknown"
    text = "; ".join(transfer.statements(rng) + ["INSERT INTO receipts VALUES (NULL)"] * (way == "failing request"))
    status, reply = run.cluster.sql(text, via=any_gateway(run, rng), timeout=15)
    if status in (0, 503):
        raise ConnectionError()
    if status != 200:
        raise Postgres.Refused(str(status), run.error(reply))
    transfer.epoch = reply["epoch"]


@scenario(gateways=3, relayed=True)
def transactions(run, rng):
    """Clients commit, roll back, fail and abandon transfers between tables, some with DDL, while nodes are harmed and then all crash."""
    cluster, numbers, transfers, sightings, outcomes, end = run.cluster, itertools.count(1), {}, [], Counter(), time() + 75
    ways = {"commit": 8, "one query": 4, "request": 6, "rollback": 1, "error": 1, "hang up": 1, "failing request": 1}
    open_pool(run)
    run.begin(RATE)
    run.must(SCHEMA)

    def transact(rng, kinds_of_ddl):
        while time() < end:
            payer, payee = (int(ACCOUNTS * rng.random() ** 2) for _ in range(2))
            transfer = Transfer(next(numbers), payer, payee, rng.randint(1, 999), rng.choice(kinds_of_ddl))
            transfers[transfer.id], (way,) = transfer, rng.choices(list(ways), ways.values())
            try:
                (by_http if "request" in way else by_postgres)(run, rng, transfer, way)
                if transfer.outcome == "unknown":
                    transfer.outcome = "committed"
            except Postgres.Refused as refusal:
                outcomes[f"refused with {refusal.args[0]}"] += 1
                if refusal.args[0] not in UNKNOWN_SQLSTATES:
                    transfer.outcome = "absent"
            except NO_ANSWER:
                sleep(0.2)
            sleep(rng.uniform(0, 0.5 if transfer.ddl else 0.1))

    def seen(epoch, views):
        found = flaw(transfers, views)
        run.check("P93", not found, f"at epoch {epoch}, {found}")
        sightings.append((epoch, frozenset(row[0] for row in views["receipted"])))

    def select(via):
        status, reply = cluster.sql(FROM_TABLES, via=via, timeout=10)
        if status == 200:
            seen(reply["epoch"], {name: [row[1:] for row in reply["rows"] if row[0] == name] for name in VIEWS})
        return status == 200

    def keep_selecting(rng):
        while time() < end:
            select(any_gateway(run, rng))
            sleep(0.3)

    def kill_gateways(rng):
        """A commit is in its gateway's hands only for a moment, so `harass` alone would seldom meet one."""
        while time() < end - 20:
            sleep(rng.uniform(1, 3))
            cluster.crash("g3", seconds=0)

    readers = [watch(run, "P93", VIEWS, seen) for _ in range(2)]
    tasks = [(transact, [None])] * 8 + [(transact, ["table", "swap"])] * 2 + [(keep_selecting,)]
    threads = [run.task(task, random.Random(rng.random()), *more) for task, *more in tasks]
    killer = run.task(kill_gateways, random.Random(rng.random()))
    harass(run, rng, end - 20 - time(), spare=["g3"])()
    killer.join()
    blackout(run)
    for thread in threads:
        thread.join()
    sleep(12)  # By then, a commit whose gateway was lost has been applied or given up.
    last = run.must("INSERT INTO payers SELECT * FROM payers WHERE id = 0")["epoch"]
    run.check("P40", until(lambda: select("g1") and all(newest[0] >= last for newest in readers), 60), lambda: f"the readers are at {readers} of {last}")

    ordered = sorted(sightings, key=lambda sighting: sighting[0])
    for (earlier, before), (epoch, present) in itertools.pairwise(ordered):
        run.check("P93", before == present if earlier == epoch else before <= present, f"epochs {earlier} and {epoch} disagree about {sorted(before ^ present)[:9]}")
    final, tables = ordered[-1][1], {table["name"] for table in run.catalog()["tables"]}
    for transfer in transfers.values():
        outcomes[transfer.outcome + " and applied" * (transfer.outcome == "unknown" and transfer.id in final)] += 1
        outcomes[f"applied with a {transfer.ddl}"] += bool(transfer.ddl) and transfer.id in final
        run.check("P94", transfer.outcome in ("unknown", "committed" if transfer.id in final else "absent"), f"{transfer} is in the end {'there' if transfer.id in final else 'missing'}")
        lacking = [epoch for epoch, present in ordered if epoch >= transfer.epoch and transfer.id not in present]
        run.check("P94", not lacking, f"{transfer} is missing at the epochs {lacking[:3]}")
        if transfer.ddl == "table":
            made = run.must(f"SELECT id FROM made{transfer.id}")["rows"] if f"made{transfer.id}" in tables else None
            run.check("P96", made == ([[transfer.id]] if transfer.id in final else None), f"{transfer} has left the table {made}")
    run.note(str(dict(sorted((+outcomes).items()))))
    assert outcomes["committed"] > 100 and outcomes["unknown"] + outcomes["unknown and applied"], "too few transactions met a fault"
    check_the_judge(run, transfers, final)


def check_the_judge(run, transfers, final):
    """The last epoch's rows must be found wanting once any one write of a transaction is taken out of them."""
    rows = run.must(FROM_TABLES)["rows"]
    views = {name: [row[1:] for row in rows if row[0] == name] for name in VIEWS}
    assert len(views["receipted"]) == len(final) and not flaw(transfers, views), "the tables have changed since"
    for name in VIEWS:
        assert flaw(transfers, views | {name: [[-1, len(final)]] if name == "stamp" else views[name][1:]}), f"a row that is missing from {name} goes unnoticed"
