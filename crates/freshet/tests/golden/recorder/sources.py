"""A store with sources and a sink. The archive also has PostgreSQL's data, with the replication slots and the sink's table."""

import json
from pathlib import Path
from typing import Any

from confluent_kafka import Producer
from recording import Recording
from servers import KAFKA_PORT, POSTGRES_PORT, SOURCE_HOST, Broker, Postgres, until

PARTITIONS = 2
KAFKA = f"kafka_brokers = '{SOURCE_HOST}:{KAFKA_PORT}', kafka_topic = 'events'"
POSTGRES = f"postgres_url = 'postgresql://postgres@{SOURCE_HOST}:{POSTGRES_PORT}/postgres'"
FOLLOWED = {
    "accounts": "id INT PRIMARY KEY, owner TEXT, balance NUMERIC(12, 2), opened TIMESTAMPTZ",
    "owners": "id TEXT PRIMARY KEY, country TEXT",
}


def records(it: Recording, turn: int) -> list[dict[str, Any]]:
    """Each record is both a row of `orders` and a change of `stock`, in Debezium's envelope. One is neither."""
    made = []
    for number in range(10 * turn, 10 * turn + 10):
        order = {"number": number, "account": number % 5, "amount": 3 * number}
        item = {"id": number % 8, "quantity": number}
        if number % 7 == 3:
            change = {"op": "d", "before": item, "after": None}
            it.oracle.run(f"DELETE FROM stock WHERE id = {item['id']}")
        else:
            change = {"op": "u", "before": None, "after": item}
            it.oracle_rows("stock", [item])
        it.oracle_rows("orders", [order])
        made.append((item["id"] % PARTITIONS, json.dumps({"id": item["id"]}), json.dumps(order | change)))
    made.append((0, "bad", "not JSON"))
    it.oracle.run("INSERT INTO orders_errors VALUES (0, 'not JSON')")
    return [dict(zip(["partition", "key", "value"], record, strict=True), timestamp=1_767_225_600_000 + turn) for record in made]


def transaction(it: Recording, turn: int) -> str:
    sql = (
        f"UPDATE accounts SET balance = balance + {turn}.25 WHERE id % 2 = {turn % 2};"
        f"INSERT INTO accounts VALUES ({10 + turn}, 'owner {turn % 3}', {turn}, '2026-02-0{turn} 10:00Z');"
        f"DELETE FROM accounts WHERE id = {turn + 2};"
        f"UPDATE owners SET country = 'country {turn}' WHERE id = 'owner {turn % 3}'"
    )
    it.oracle.run(sql)
    return sql


def until_sent(it: Recording) -> str:
    """A statement that fails unless the sink's table comes to have each order once."""
    numbers = "SELECT array_agg(number ORDER BY number)::text FROM"
    return f"""DO $$ BEGIN
        FOR attempt IN 1..900 LOOP
            IF ({numbers} sent.receipts) = '{it.oracle.run(f"{numbers} receipts")[0][0]}' THEN RETURN; END IF;
            PERFORM pg_sleep(0.1);
            COMMIT;
        END LOOP;
        RAISE 'the sink has sent %', ({numbers} sent.receipts);
    END $$"""


def check(it: Recording) -> None:
    it.check_all(eventually=True)
    it.check('(SELECT "partition", value FROM orders_errors) errors', eventually=True)


def record(it: Recording, prefix: str) -> None:
    broker, postgres = Broker(PARTITIONS), Postgres(it.folder / "postgres", SOURCE_HOST, POSTGRES_PORT)
    try:
        record_with(it, postgres)
    finally:
        broker.server.kill()
        postgres.stop()
    it.archive(Path(f"{prefix}-sources.tar.xz"), "store", "postgres")


def record_with(it: Recording, postgres: Postgres) -> None:
    for template in ["template0", "template1"]:
        postgres.run(f"ALTER DATABASE {template} IS_TEMPLATE false")
        postgres.run(f"DROP DATABASE {template}")
    for name in ["c1", "g1", "w1", "w2"]:
        it.cluster.start(name)
    it.cluster.settle()
    it.table("orders", "number INT NOT NULL, account INT, amount INT", KAFKA)
    it.table("stock", "id INT PRIMARY KEY, quantity INT", f"{KAFKA}, envelope = 'debezium'")
    it.oracle.run('CREATE TABLE orders_errors ("partition" INT, value TEXT)')
    for name, columns in FOLLOWED.items():
        postgres.run(f"CREATE TABLE {name} ({columns})")
    rows = (
        "INSERT INTO accounts SELECT n, 'owner ' || n % 3, 100 * n, '2026-01-01Z' FROM generate_series(0, 9) n;"
        "INSERT INTO owners SELECT 'owner ' || n, 'home' FROM generate_series(0, 2) n"
    )
    postgres.run(rows)
    it.table("accounts", FOLLOWED["accounts"], f"{POSTGRES}, postgres_table = 'public.accounts'")
    postgres.run("CREATE PUBLICATION given FOR TABLE owners")
    it.freshet(f"CREATE SOURCE registry WITH ({POSTGRES}, postgres_publication = 'given')")
    it.freshet("CREATE TABLE owners (*) FROM registry TABLE 'public.owners'")
    it.oracle.run(f"CREATE TABLE owners ({FOLLOWED['owners']})")
    it.checked.append("owners")
    it.oracle.run(rows)
    it.views(
        {
            "spent": "SELECT owner, count(*), sum(amount) FROM orders JOIN accounts a ON a.id = account GROUP BY 1",
            "wealth": "SELECT country, sum(balance), max(opened) FROM accounts JOIN owners o ON o.id = owner GROUP BY 1",
            "in_stock": "SELECT count(*), sum(quantity) FROM stock",
            "receipts": "SELECT number, amount FROM orders",
        }
    )
    it.freshet(f"CREATE SINK bookkeeping FROM receipts WITH ({POSTGRES}, postgres_schema = 'sent', emit = 'inserts')")
    until("the sink has made its table", lambda: postgres.run("SELECT to_regclass('sent.receipts')")[0][0])
    producer, produced = Producer({"bootstrap.servers": f"{SOURCE_HOST}:{KAFKA_PORT}"}), []
    for turn in [1, 2, 3]:
        for made in records(it, turn):
            producer.produce("events", **made)
            produced.append(made)
            assert producer.flush(30) == 0
        postgres.run(transaction(it, turn))
        check(it)
        if turn == 1:
            postgres.run(until_sent(it))
            it.freshet("ALTER SINK bookkeeping PAUSE")
        if turn == 2:
            it.stop_checkpoints()
    problems = it.cluster.status()["problems"]
    assert all("_errors" in problem for problem in problems), problems
    it.kill()

    check(it)
    # Both sources go on while the cluster is down.
    postgres.run(transaction(it, 4))
    it.later("start_kafka", partitions=PARTITIONS, records=produced + records(it, 4))
    it.later("start_postgres")
    check(it)
    it.later("produce", records=records(it, 5))
    it.later("run_in_postgres", sql=transaction(it, 5))
    check(it)
    it.freshet("ALTER SINK bookkeeping RESUME")
    it.later("run_in_postgres", sql=until_sent(it))
