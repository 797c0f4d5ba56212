"""Kafka tables after an upgrade. It needs handovers.py on the path."""
import json

from connectors_rig import Broker
from handovers import old_cluster
from rig import bug, main, until
from sources_rig import problems


def waits(cluster):
    return until(lambda: "kafka_key_format" in str(problems(cluster)), 20)


@bug
def upgraded_table_loses_untold_rows():
    """All keys fit two formats: the table must wait, also over a restart, and go on when told."""
    with Broker() as broker, old_cluster() as (cluster, upgrade):
        broker.create("t")
        broker.produce("t", [(str(id), '{"n": 1}') for id in range(1000, 1010)])
        cluster.run(f"CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH ({broker.options('t')})")
        assert until(lambda: len(cluster.run("TABLE t")) == 10, 30)
        upgrade()
        broker.produce("t", [("1000", None), *((str(id), '{"n": 1}') for id in range(1010, 1020))])
        said = waits(cluster)
        cluster.kill("g1")
        cluster.restart()
        assert cluster.settles(40)
        said = said and waits(cluster)
        problem = problems(cluster)
        cluster.run("ALTER TABLE t SET (kafka_key_format = 'text')")
        query = "SELECT count(*), min(id), max(id), (SELECT count(*) FROM t_errors) FROM t"
        is_right = until(lambda: cluster.run(query) == [[19, 1001, 1019, 0]], 20)
        return not (said and is_right and until(lambda: not problems(cluster), 20)), f"{cluster.run(query)}; {problem}"


@bug
def upgraded_table_loses_tombstone_after_many():
    """The last rows are further back than the table reads again: it must wait, and the next row frees it."""
    with Broker() as broker, old_cluster() as (cluster, upgrade):
        broker.create("t")
        broker.produce("t", [(str(id), json.dumps({"id": id})) for id in range(1, 11)])
        broker.produce("t", [("99", None)] * 10_500 + [("10", None)])
        cluster.run(f"CREATE TABLE t (id INT PRIMARY KEY) WITH ({broker.options('t')})")
        assert until(lambda: len(cluster.run("TABLE t")) == 9, 30)
        upgrade()
        broker.produce("t", [("1", None)])
        said = waits(cluster)
        broker.produce("t", [("20", '{"id": 20}')])
        query = "SELECT count(*), min(id), max(id), (SELECT count(*) FROM t_errors) FROM t"
        is_right = until(lambda: cluster.run(query) == [[9, 2, 20, 0]], 20)
        return not (said and is_right and until(lambda: not problems(cluster), 20)), f"{cluster.run(query)}; {said}"


@bug
def upgraded_table_trusts_foreign_keys():
    """Orders are keyed by their customers, which only records from before the upgrade show."""
    with Broker() as broker, old_cluster() as (cluster, upgrade):
        broker.create("t")
        broker.produce("t", [("7", '{"id": 1}'), ("2", '{"id": 2}')])
        cluster.run(f"CREATE TABLE t (id INT PRIMARY KEY) WITH ({broker.options('t')})")
        assert until(lambda: len(cluster.run("TABLE t")) == 2, 30)
        upgrade()
        broker.produce("t", [("1", None), ("3", '{"id": 3}')])
        assert until(lambda: cluster.run("SELECT FROM t WHERE id = 3"), 20)
        return len(cluster.run("TABLE t")) != 3, str(cluster.run("TABLE t"))


if __name__ == "__main__":
    main()
