"""Input that is judged by something out of date: a row, a slot, a plan, a number or a clock. CONTROL=1 leaves each trigger out."""

import json

import psycopg
from connectors_rig import Broker, Postgres
from handovers import Refused, old_cluster
from rig import CONTROL, Cluster, bug, main, until
from sources_rig import follow

UNAVAILABLE = "__debezium_unavailable_value"
MISFIT = "1.2" if CONTROL else "123456"


class Changes:
    """A table of Debezium's changes, whose column `price` refuses MISFIT."""

    def __init__(self, broker, cluster, name, envelope):
        self.broker, self.cluster, self.name, self.envelope, self.sent = broker, cluster, name, envelope, 0
        broker.create(name)
        columns = "id INT PRIMARY KEY, body TEXT, price NUMERIC(5, 1)"
        cluster.run(f"CREATE TABLE {name} ({columns}) WITH ({broker.options(name)}, envelope = '{envelope}')")

    def send(self, rows, has_keys=True):
        """Sends updates, and gives the table's rows once it has read them all."""
        self.sent += 1
        records = []
        for id, body, price in [*rows, (-self.sent, "", "0")]:
            row = {"id": id, "body": body, "price": price}
            value = json.dumps({"op": "u", "after": row} if self.envelope == "debezium" else row)
            records.append((json.dumps({"id": id}) if has_keys else None, value if price or CONTROL else value[:-3]))
        self.broker.produce(self.name, records)
        assert until(lambda: self.cluster.run(f"SELECT 1 FROM {self.name} WHERE id = -{self.sent}"), 60)
        return self.cluster.run(f"SELECT * FROM {self.name} WHERE id BETWEEN 1 AND 9 ORDER BY id")


@bug
def refused_update_is_forgotten():
    """A row keeps no value that a refused record may have changed, also after a restart and with an empty table of errors.
    It does keep one that the refused record left out too, and any once it has been written whole."""
    with Broker() as broker, Cluster(workers=1) as c:
        tables = [Changes(broker, c, f"t_{envelope}", envelope) for envelope in ("debezium", "debezium_flattened", "none")]
        for table in tables:
            table.send([(id, "old", "1") for id in range(1, 7)])
            table.send([(1, "new", MISFIT), (2, UNAVAILABLE, MISFIT), (3, "new", MISFIT), (4, "new", None)])
            table.send([(5, "new", MISFIT), (3, "newer", "1")], has_keys=False)
            c.run(f"DELETE FROM {table.name}_errors")
        c.restart()
        assert c.settles(60)
        stale = ["new", "2.0"] if CONTROL else ["old", "1.0"]
        expected = [[1, *stale], [2, "old", "2.0"], [3, "newer", "2.0"], [4, *stale], [5, *stale], [6, "old", "2.0"]]
        for table in tables:
            if (rows := table.send([(id, UNAVAILABLE, "2") for id in range(1, 7)])) != expected:
                return True, f"{table.name} has {rows}"
            assert table.send([(1, "newest", "3"), (1, UNAVAILABLE, "4")])[0] == [1, "newest", "4.0"]
        return False, "each row is one that the source has had"


@bug
def many_refused_updates_are_forgotten():
    """So it is with more rows than the log lists. Refused rows that the table never had cost the others nothing."""
    with Broker() as broker, Cluster(workers=1) as c:
        table, many = Changes(broker, c, "t", "debezium"), range(5009, 8, -1)
        table.send([(1, "old", "1"), *((id, "old", MISFIT) for id in many)])
        assert table.send([(1, UNAVAILABLE, "2"), *((id, "old", "1") for id in many)])[0] == [1, "old", "2.0"]
        table.send([(id, "new", MISFIT) for id in many])
        c.restart()
        assert c.settles(60)
        row = table.send([(9, UNAVAILABLE, "2")])[-1]
        c.run("TRUNCATE t")
        assert table.send([(9, "new", "2"), (9, UNAVAILABLE, "3")]) == [[9, "new", "3.0"]]
        return row == [9, "old", "2.0"], f"the row is {row}"


def keeps_outdated_value(table):
    """After a new snapshot and the user's word, values must be kept again, until the next record that names no row."""
    if (rows := table.send([(1, UNAVAILABLE, "2")])) == [[1, "old", "2.0"]]:
        return True, f"the table has {rows}"
    table.send([(1, "new", "2")])
    table.cluster.run(f"ALTER TABLE {table.name} SET (kafka_trust_rows = 'true')")
    assert until(lambda: table.send([(1, "new", "2"), (1, UNAVAILABLE, "3")]) == [[1, "new", "3.0"]], 60)
    table.send([(1, "newer", None)], has_keys=False)
    rows = table.send([(1, UNAVAILABLE, "4")])
    return rows == [[1, "new", "4.0"]], f"the table has {rows}"


@bug
def record_of_no_row_leaves_outdated_value():
    """A change whose key and value are both unreadable can't be told from a stray record, so its row keeps the old large value."""
    with Broker() as broker, Cluster(workers=1) as c:
        table = Changes(broker, c, "t", "debezium")
        table.send([(1, "old", "1")])
        table.send([(1, "new", None)], has_keys=False)
        c.restart()
        assert c.settles(60)
        return keeps_outdated_value(table)


@bug
def record_just_after_trust_leaves_outdated_value():
    """A record that names no row comes right after `kafka_trust_rows`. A reader from before that statement stores it, and
    its doubt then counts as ended. More than half of these rounds showed that."""
    with Broker() as broker, Cluster(workers=1) as c:
        table = Changes(broker, c, "t", "debezium")
        for turn in range(8):
            table.send([(1, "old", "1")])
            c.run("ALTER TABLE t SET (kafka_trust_rows = 'true')")
            table.send([(1, "new", None)], has_keys=False)
            if table.send([(1, UNAVAILABLE, "2")]) == [[1, "old", "2.0"]]:
                return True, f"the row keeps its old value in round {turn}"
        return False, "no row keeps a value that the record may have changed"


@bug
def refusal_before_upgrade_leaves_outdated_value():
    """Format 3 did not note which rows had missed a record, so those keep their old large values."""
    with Broker() as broker, old_cluster() as (c, upgrade):
        table, sound = (Changes(broker, c, name, "debezium") for name in ("t", "sound"))
        sound.send([(1, "old", "1")])
        table.send([(1, "old", "1")])
        table.send([(1, "new", MISFIT)])
        upgrade()
        assert sound.send([(1, UNAVAILABLE, "2")]) == [[1, "old", "2.0"]]
        return keeps_outdated_value(table)


@bug
def upgraded_publications_split_transactions():
    """Format 3 gave each publication of one database a slot. After the upgrade, a view still shows parts of transactions."""
    tables = {"debits": "", "credits": ", postgres_publication = 'of_credits'", "fees": ", postgres_publication = 'of_fees'"}
    with Postgres() as postgres, old_cluster() as (c, upgrade):
        def book(turn):
            postgres.run("".join(f"UPDATE {table} SET n = {turn} WHERE id = 1;" for table in tables)
                         + f"INSERT INTO credits SELECT {turn} * 100000 + i, 0 FROM generate_series(1, 30000) i")

        for table, publication in tables.items():
            postgres.run(f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} VALUES (1, 0)")
            postgres.run(f"CREATE PUBLICATION of_{table} FOR TABLE {table}")
            c.run(follow(postgres, table, "id INT PRIMARY KEY, n INT", "" if CONTROL else publication))
        c.run("CREATE MATERIALIZED VIEW books AS SELECT d.n d, c.n c, f.n f FROM debits d JOIN credits c USING (id) JOIN fees f USING (id)")
        assert until(lambda: c.run("TABLE books") == [[0] * 3], 30)
        c.kill("g1")
        book(1)
        try:
            upgrade()
        except Refused as refusal:
            return not ('"credits" follows' in str(refusal) and '"fees" follows' in str(refusal)), str(refusal)
        messages, shown = c.subscribe({"views": "books"}), []
        for turn in (1, 2, 3, 4):
            def has_come(turn=turn):
                view = next(messages).get("views", {}).get("books", {})
                shown.extend(view.get("rows", []) + view.get("put", []))
                return [turn] * 3 in shown

            assert until(has_come, 60), (shown, c.status()["problems"])
            book(turn + 1)
        if any(len(set(row)) > 1 for row in shown):
            return True, f"the view has shown {shown}"
        assert until(lambda: postgres.run("SELECT count(*) FROM pg_replication_slots") == [[1]], 30)
        assert until(lambda: c.run("SELECT count(*) FROM credits") == [[150_001]], 60)
        return False, f"the view has shown {shown}"


@bug
def imported_folded_number_stays_wrong():
    """Format 2 made a number of a function that has been corrected since, so neither that call nor its text is in the plan."""
    queries = ["SELECT id + length(to_char(100, 'FM999.')) FROM t", "SELECT id FROM t WHERE to_char(100, 'FM999.') = '100'"]
    with old_cluster("FRESHET_PREVIOUS") as (c, upgrade):
        c.run("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        for number, query in enumerate(queries):
            c.run(f"CREATE MATERIALIZED VIEW v{number} AS {query}")
        upgrade()
        are_right = until(lambda: [c.sql(f"TABLE {view}")[1].get("rows") for view in ("v0", "v1")] == [[[4]], [[1]]], 20)
        return not are_right, f"the views have {c.run('TABLE v0')} and {c.run('TABLE v1')}"


@bug
def imported_view_over_retention_stays_wrong():
    """A view over a retention is not built again, so it keeps the results of a function that has been corrected since."""
    query = "SELECT to_char(n, 'FM999.') FROM t"
    with old_cluster("FRESHET_PREVIOUS") as (c, upgrade):
        c.run(f"CREATE TABLE t (n INT) WITH (retention = '1 day'); CREATE MATERIALIZED VIEW tags AS {query}")
        upgrade()
        c.run("INSERT INTO t VALUES (100)")
        assert until(lambda: "view_outdated" not in str(c.sql("TABLE tags")[1]), 20)
        reply = c.sql("TABLE tags")[1]
        return reply["rows"] != c.run(query), f"the reply is {reply}, and the problems are {c.status()['problems']}"


@bug
def dropped_key_refuses_users_update():
    """A followed table loses its key while no gateway runs. PostgreSQL then refuses its updates, since it is published."""
    with Postgres() as postgres, Cluster(workers=1) as c:
        postgres.run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)")
        c.run(follow(postgres, "t", "id INT PRIMARY KEY, n INT"))
        c.kill("g1")
        postgres.run("ALTER TABLE t REPLICA IDENTITY FULL;" * bool(CONTROL) + "ALTER TABLE t DROP CONSTRAINT t_pkey")
        try:
            postgres.run("UPDATE t SET n = 1")
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            return True, str(error).splitlines()[0]
        return False, "the update was applied"


@bug
def namesakes_first_batch_is_dropped():
    """Two programs share a producer's name. The second one's other rows pass for an earlier run's batch."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (id INT)")
        replies = [c.send("t", [{"id": id}], f"producer=till{id if CONTROL else ''}&seq=1") for id in (1, 2)]
        c.run("INSERT INTO t VALUES (3)")
        rows = c.run("TABLE t ORDER BY id")
        return replies[1][0] == 200 and [2] not in rows, f"the replies are {replies}, and the table has {rows}"


if __name__ == "__main__":
    main()
