"""A store whose tables follow Kafka and PostgreSQL. The archive also has PostgreSQL's data, with the replication slot."""

import json
from pathlib import Path
from typing import Any

from confluent_kafka import Producer
from recording import Recording
from servers import KAFKA_PORT, POSTGRES_PORT, SOURCE_HOST, Broker, Postgres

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
    for name, columns in FOLLOWED.items():
        it.table(name, columns, f"{POSTGRES}, postgres_table = 'public.{name}'")
    it.oracle.run(rows)
    it.views(
        {
            "spent": "SELECT owner, count(*), sum(amount) FROM orders JOIN accounts a ON a.id = account GROUP BY 1",
            "wealth": "SELECT country, sum(balance), max(opened) FROM accounts JOIN owners o ON o.id = owner GROUP BY 1",
            "in_stock": "SELECT count(*), sum(quantity) FROM stock",
        }
    )
    producer, produced = Producer({"bootstrap.servers": f"{SOURCE_HOST}:{KAFKA_PORT}"}), []
    for turn in [1, 2]:
        for made in records(it, turn):
            producer.produce("events", **made)
            produced.append(made)
            assert producer.flush(30) == 0
        postgres.run(transaction(it, turn))
        check(it)
        if turn == 1:
            it.stop_checkpoints()
    assert not it.cluster.status()["problems"]
    it.kill()

    check(it)
    # Both sources go on while the cluster is down.
    postgres.run(transaction(it, 3))
    it.later("start_kafka", partitions=PARTITIONS, records=produced + records(it, 3))
    it.later("start_postgres")
    check(it)
    it.later("produce", records=records(it, 4))
    it.later("run_in_postgres", sql=transaction(it, 4))
    check(it)
