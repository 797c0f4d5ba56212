"""Checks of sinks, each on a cluster and destinations of its own. Usage: sinks.py BINARY CHECK"""

import contextlib
import io
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
ROOT = Path(__file__).resolve().parents[5]
sys.path += [str(ROOT / "audit" / folder) for folder in ("cases", "promises")]

import confluent_kafka.admin  # noqa: E402
import fastavro  # noqa: E402
import psycopg  # noqa: E402
import rig  # noqa: E402
from destinations import (  # noqa: E402
    Broker,
    Receiver,
    Registry,
    have_sent,
    parquet_rows,
    postgres_options,
    show_sinks,
)
from rig import until  # noqa: E402
from sources import Postgres  # noqa: E402

# A value of every type, as PostgreSQL prints it.
VALUES = {
    "BOOLEAN": "true", "SMALLINT": "-3", "BIGINT": "9007199254740993", "REAL": "1.5", "FLOAT8": "-Infinity", "NUMERIC(6,2)": "12.30",
    "NUMERIC": "0.000000000000000000000000000000000000000001", "TEXT": "a\tb\\N\n'é\"", "BYTEA": "\\x00ff", "DATE": "2026-01-31",
    "UUID": "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "TIME": "23:59:59.5", "TIMESTAMP": "2026-01-31 01:02:03.000004",
    "TIMESTAMPTZ": "2026-01-31 01:02:03+00", "INTERVAL": "1 mon -2 days +03:00:00", "JSONB": '{"a": [1, null]}', "JSON": '{"b":  2}',
    "TEXT[]": '{a,NULL,"b c"}',
}


@contextlib.contextmanager
def cluster_with(secret="", gateway=(), **how):
    """It has the keyed table t, and the view v of all its rows."""
    with tempfile.TemporaryDirectory() as secrets, rig.Cluster(flags={"gateway": ["--secrets", secrets, *gateway]}, **how) as cluster:
        Path(secrets, "hook").write_text(secret + "\n")
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW v AS SELECT id, n FROM t")
        yield cluster


def send(cluster, *statements):
    """Runs each statement in an epoch of its own, and waits until all sinks have sent that."""
    for statement in statements:
        cluster.run(statement)
    assert have_sent(cluster), show_sinks(cluster)


def refused(cluster, statement, sqlstate, words=""):
    with psycopg.connect(cluster.dsn(), autocommit=True) as link:
        try:
            link.execute(statement)
        except psycopg.Error as error:
            assert error.sqlstate == sqlstate and words in str(error), (statement, error.sqlstate, str(error))
        else:
            raise AssertionError(f"{statement} was accepted")


def comes_to(cluster, sink, state, words=""):
    shown = lambda: show_sinks(cluster)[sink]  # noqa: E731
    assert until(lambda: shown()["state"] == state and words in str(shown()["problem"]), 90), shown()


def equal(got, expected):
    assert got == expected, f"\n{got}\nis not\n{expected}"


def create_all_types(cluster):
    columns = ", ".join(f"c{at} {name}" for at, name in enumerate(VALUES))
    values = ", ".join("'" + value.replace("'", "''") + "'" for value in VALUES.values())
    cluster.run(f"CREATE TABLE typed (id INT PRIMARY KEY, {columns}); CREATE MATERIALIZED VIEW all_types AS SELECT * FROM typed")
    cluster.run(f"INSERT INTO typed VALUES (1, {values}), (2{', NULL' * len(VALUES)})")


def taken(receiver, name):
    """The rows before and after each event that has arrived since the last call."""
    events = [event["data"] for _, event in dict(receiver.accepted(name)).items()]
    receiver.requests[:] = [request for request in receiver.requests if request[0] != f"/{name}"]
    return [tuple(event[side] and tuple(event[side].values()) for side in ("before", "after")) for event in events]


def statements():
    with Receiver() as receiver, cluster_with(receiver.secret, token="administrator-of-the-test") as cluster:
        hook = receiver.options("s")
        cluster.run("CREATE MATERIALIZED VIEW bag AS SELECT n FROM t")
        for options, sqlstate, words in [
            ("iceberg_catalog = 'http://127.0.0.1/', iceberg_table = 'a.b'", "0A000", "Iceberg"),
            ("emit = 'inserts'", "22023", "needs a destination"),
            (f"{hook}, emit = 'all'", "22023", "changes, inserts"),
            (f"{hook}, kafka_topic = 't'", "22023", "not an option of a webhook sink"),
            (f"{hook}, colour = 'red'", "22023", "unrecognized"),
            (f"{hook}, max_backlog = '0 seconds'", "22023", "max_backlog"),
            (f"webhook_url = '{receiver.url}', webhook_signing_secret = '../hook'", "22023", "secret's name"),
            (f"webhook_url = '{receiver.url}', webhook_signing_secret = 'none'", "08001", "no secret"),
            (f"webhook_url = 'http://{cluster.host}:10999/key'", "08001", "refused"),
            (f"parquet_path = '{cluster.folder}/missing'", "08001", "missing"),
        ]:
            refused(cluster, f"CREATE SINK s FROM v WITH ({options})", sqlstate, words)
        refused(cluster, f"CREATE SINK s FROM t WITH ({hook})", "42809")
        refused(cluster, f"CREATE SINK s FROM nothing WITH ({hook})", "42P01")
        refused(cluster, f"CREATE SINK s FROM v, bag WITH ({hook})", "0A000")
        refused(cluster, f"CREATE SINK s FROM bag WITH (kafka_brokers = '{cluster.host}:10999', kafka_topic = 't')", "42P10")
        refused(cluster, "ALTER SINK s PAUSE", "42704")
        equal(show_sinks(cluster), {})

        cluster.run(f"BEGIN; CREATE SINK s FROM v WITH ({hook}); INSERT INTO t VALUES (1, 1); COMMIT")
        send(cluster, f"CREATE SINK IF NOT EXISTS s FROM bag WITH ({hook})")
        equal(taken(receiver, "s"), [(None, (1, 1))])
        refused(cluster, f"CREATE SINK s FROM v WITH ({hook})", "42710")
        refused(cluster, "ALTER SINK s SET (emit = 'inserts')", "22023")
        refused(cluster, "DROP MATERIALIZED VIEW v", "2BP01", 'sink "s"')
        refused(cluster, "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, n, 1 AS one FROM t", "2BP01", "columns")
        token = cluster.ask("POST", "/v1/tokens", json.dumps({"name": "reader", "subscribe": ["*"]}), "application/json")[1]["token"]
        for statement in ("SHOW SINKS", "DROP SINK s", "ALTER SINK s PAUSE", f"CREATE SINK mine FROM v WITH ({hook})"):
            equal(cluster.sql(statement, token=token)[0], 403)
        with psycopg.connect(cluster.dsn()) as link:
            equal(link.execute("SHOW SINKS", prepare=True).fetchone()[:4], ("s", "v", "webhook", "running"))
        cluster.run("DROP TABLE t CASCADE; DROP SINK IF EXISTS other")
        equal(show_sinks(cluster), {})


def backlog():
    with Receiver() as receiver, cluster_with(receiver.secret, gateways=2) as cluster:
        cluster.run("INSERT INTO t VALUES (1, 1)")
        send(cluster, f"CREATE SINK s FROM v WITH ({receiver.options('s')}, snapshot = false)")
        receiver.status = 307
        cluster.run("INSERT INTO t VALUES (2, 2)")
        comes_to(cluster, "s", "waiting", "307")
        cluster.run("ALTER SINK s PAUSE")
        cluster.run("DELETE FROM t WHERE id = 2")
        cluster.restart()
        assert cluster.settles(60)
        for via in ("g1", "g2"):
            assert until(lambda via=via: show_sinks(cluster, via=via).get("s", {}).get("backlog_bytes"), 60)
        assert 'freshet_sink_state{sink="s",state="paused"} 1' in cluster.open("GET", "/metrics").read().decode()
        receiver.status = 204
        equal(receiver.requests, [])
        send(cluster, f"ALTER SINK s SET (webhook_url = '{receiver.url}/moved')", "ALTER SINK s RESUME")
        equal(taken(receiver, "moved"), [(None, (2, 2)), ((2, 2), None)])

        cluster.run("ALTER SINK s PAUSE; ALTER SINK s SET (max_backlog = '2 seconds')")
        cluster.run("INSERT INTO t VALUES (3, 3)")
        comes_to(cluster, "s", "stopped", "max_backlog")
        refused(cluster, "ALTER SINK s RESUME", "55000", "max_backlog")
        send(cluster, "ALTER SINK s SET (max_backlog = INTERVAL '1 day'); ALTER SINK s RESUME FROM NOW", "UPDATE t SET n = 4 WHERE id = 3")
        equal(taken(receiver, "moved"), [((3, 3), (3, 4))])


def changing_views():
    with Receiver() as receiver, cluster_with(receiver.secret) as cluster:
        cluster.run("INSERT INTO t VALUES (1, 1)")
        send(cluster, f"""CREATE MATERIALIZED VIEW shares AS SELECT id, 12 / n AS share FROM t;
            CREATE SINK s FROM shares WITH ({receiver.options('s')})""")
        equal(taken(receiver, "s"), [(None, (1, 12))])
        cluster.run("UPDATE t SET n = 0")
        comes_to(cluster, "s", "waiting", "in error")
        send(cluster, "UPDATE t SET n = 2", "INSERT INTO t VALUES (2, 12)")
        equal(taken(receiver, "s"), [((1, 12), (1, 6)), (None, (2, 1))])
        comes_to(cluster, "s", "running")

        send(
            cluster,
            "ALTER SINK s PAUSE",
            "CREATE OR REPLACE MATERIALIZED VIEW shares AS SELECT id, 14 / n AS share FROM t",
            "CREATE MATERIALIZED VIEW next AS SELECT id, 16 / n AS share FROM t",
            "ALTER MATERIALIZED VIEW shares RENAME TO former",
            "ALTER MATERIALIZED VIEW next RENAME TO shares",
            "DROP MATERIALIZED VIEW former",
            "DELETE FROM t WHERE id = 2",
            "DROP MATERIALIZED VIEW shares; CREATE MATERIALIZED VIEW shares AS SELECT id, 18 / n AS share FROM t",
            "TRUNCATE t",
            "ALTER SINK s RESUME",
        )
        equal(taken(receiver, "s"), [((1, 6), (1, 7)), ((1, 7), (1, 8)), ((2, 1), None), ((1, 8), (1, 9)), ((1, 9), None)])

        # Each aggregate has its keys in other vnodes.
        totals = "AS SELECT id, max(n) AS n FROM t GROUP BY id"
        cluster.run(f"INSERT INTO t SELECT n, n FROM generate_series(1, 50) n; DROP SINK s; CREATE MATERIALIZED VIEW totals {totals}")
        send(
            cluster,
            f"CREATE MATERIALIZED VIEW next {totals.replace('max(n)', 'least(max(n), 49)')}",
            f"CREATE SINK s FROM totals WITH ({receiver.options('s')}, snapshot = false)",
            "DROP MATERIALIZED VIEW totals; ALTER MATERIALIZED VIEW next RENAME TO totals",
            f"DROP MATERIALIZED VIEW totals; CREATE MATERIALIZED VIEW totals {totals}",
        )
        equal(taken(receiver, "s"), [((50, 50), (50, 49)), ((50, 49), (50, 50))])

        # The view that loses the name goes on changing.
        successor = f"CREATE MATERIALIZED VIEW totals {totals}"
        send(cluster, f"BEGIN; ALTER MATERIALIZED VIEW totals RENAME TO former; {successor}; INSERT INTO t VALUES (1, 9); COMMIT")
        equal(taken(receiver, "s"), [((1, 1), (1, 9))])


def teams():
    with Receiver() as receiver, cluster_with(receiver.secret, gateway=["--teams-from=4"], workers=6) as cluster:
        views = [f"CREATE MATERIALIZED VIEW {table}{n} AS SELECT n + {n} AS n FROM {table}" for table in "ab" for n in range(2)]
        cluster.run(";".join(["CREATE TABLE a (n INT); CREATE TABLE b (n INT)", *views]))
        assert until(lambda: [(team["views"], team["state"]) for team in cluster.status()["teams"]][:1] == [(1, "healthy")], 90)
        assert until(lambda: "taking over" not in str(cluster.status()["teams"]), 90)
        for table in "ab":
            create = f"CREATE SINK {table} FROM {table}0 WITH ({receiver.options(table)}, snapshot = false)"
            send(cluster, f"INSERT INTO {table} VALUES (1)", f"BEGIN; {create}; INSERT INTO {table} VALUES (2); COMMIT")
            equal(taken(receiver, table), [(None, (2,))])


def forks():
    with Receiver() as receiver, cluster_with(receiver.secret, workers=2) as cluster:
        send(cluster, f"""CREATE MATERIALIZED VIEW alerts AS SELECT id, n FROM t WHERE length(md5(repeat(md5(id::text), n))) = 32 * n;
            CREATE SINK s FROM alerts WITH ({receiver.options('s')})""")
        for is_down in (False, True):
            receiver.status = 503 if is_down else 204
            cluster.run(f"INSERT INTO t SELECT 10000 * {1 + is_down} + generate_series(1, 4000), 12000")
            assert until(lambda: cluster.forked() == {"alerts"}, 60)
            for _ in range(3):
                cluster.run("INSERT INTO t VALUES (1, 1)")
                cluster.run("DELETE FROM t WHERE id = 1")
            assert until(lambda: not cluster.forked(), 180)
            if is_down:
                assert "a sink has yet to send" in str(cluster.status()["teams"])
                cluster.restart()
                assert cluster.settles(60)
                receiver.status = 204
            send(cluster)
            equal(taken(receiver, "s"), 3 * [(None, (1, 1)), ((1, 1), None)])
            assert until(lambda: len(cluster.status()["teams"]) == 1, 60), cluster.status()["teams"]


# A row with a large n is costly, and is no alert.
# A row with n = 12,000 takes a millisecond. One with n = -900,000 spins.
ALERTS = """SELECT id, n FROM t
    WHERE length(md5(repeat(md5(id::text), n)) || translate(repeat('a', -n), repeat('b', -n), '')) = 32 * n"""


def run_patiently(cluster, statement):
    """Beside a costly view, slow cores may hold a write back with 429, which applies nothing, and a backfill takes long."""
    deadline = time.time() + rig.PATIENCE
    while (reply := cluster.sql(statement, timeout=rig.PATIENCE))[0] == 429 and time.time() < deadline:
        time.sleep(1)
    assert reply[0] == 200, (statement, reply)


def come_and_go(cluster, key):
    """One alert comes and goes, and another takes the place of the one before it. Returns the four events."""
    run_patiently(cluster, "INSERT INTO t VALUES (0, 1)")
    run_patiently(cluster, "DELETE FROM t WHERE id = 0")
    run_patiently(cluster, f"INSERT INTO t VALUES ({key}, 1)")
    run_patiently(cluster, f"DELETE FROM t WHERE id = {key - 1}")
    return [(None, (0, 1)), ((0, 1), None), (None, (key, 1)), ((key - 1, 1), None)]


@contextlib.contextmanager
def cluster_with_alerts():
    with Receiver() as receiver, cluster_with(receiver.secret, workers=2) as cluster:
        sink = f"CREATE SINK s FROM alerts WITH ({receiver.options('s')}, snapshot = false)"
        send(cluster, "INSERT INTO t VALUES (1, 1)", f"CREATE MATERIALIZED VIEW alerts AS {ALERTS}; {sink}")
        yield receiver, cluster
        assert until(lambda: len(cluster.status()["teams"]) == 1, 180), cluster.status()["teams"]


def replaced_in_forks():
    with cluster_with_alerts() as (receiver, cluster):
        run_patiently(cluster, "INSERT INTO t SELECT generate_series(101, 4100), 12000")
        assert until(lambda: cluster.forked() == {"alerts"}, 60)
        events = come_and_go(cluster, 2)
        run_patiently(cluster, "CREATE OR REPLACE MATERIALIZED VIEW alerts AS SELECT id, n FROM t WHERE n = 1 OR id = 101")
        events += [(None, (101, 12000)), *come_and_go(cluster, 3)]
        assert have_sent(cluster, within=300), show_sinks(cluster)
        equal(taken(receiver, "s"), events)

        run_patiently(cluster, f"CREATE OR REPLACE MATERIALIZED VIEW alerts AS {ALERTS}")
        events = [((101, 12000), None), *come_and_go(cluster, 4)]
        assert have_sent(cluster, within=300), show_sinks(cluster)
        equal(taken(receiver, "s"), events)


def stopped_in_forks():
    with cluster_with_alerts() as (receiver, cluster):
        for key, waits_for_max_lag in ((2, True), (3, False)):
            rows = "101, -900000" if waits_for_max_lag else "generate_series(101, 200000), 12000"
            run_patiently(cluster, f"INSERT INTO t SELECT {rows}")
            events = come_and_go(cluster, key)
            run_patiently(cluster, "DELETE FROM t WHERE id > 100")
            assert until(lambda: any(fork["lag_ms"] > 2000 for fork in cluster.status()["forks"]), 60)
            assert not waits_for_max_lag or cluster.stop_spinners("alerts")
            run_patiently(cluster, "ALTER MATERIALIZED VIEW alerts RESUME")
            send(cluster)
            equal(sorted(taken(receiver, "s"), key=str), sorted(events[2:], key=str))
            comes_to(cluster, "s", "running", "was stopped at the epochs")
            run_patiently(cluster, "ALTER SINK s RESUME")


def postgres():
    with Postgres() as server, cluster_with() as cluster:
        to = postgres_options(server)
        for columns, sqlstate in [
            ("id INT PRIMARY KEY, n SMALLINT", "42804"), ("id INT PRIMARY KEY", "42804"),
            ("id INT PRIMARY KEY, n INT, more INT NOT NULL", "42804"), ("id INT, n INT", "42P10"),
        ]:
            server.sql(f"DROP TABLE IF EXISTS v; CREATE TABLE v ({columns})")
            refused(cluster, f"CREATE SINK s FROM v WITH ({to})", sqlstate)
        server.sql("DROP TABLE v; CREATE TABLE v (note TEXT DEFAULT 'x', n NUMERIC CHECK (n < 9), id BIGINT PRIMARY KEY); INSERT INTO v VALUES ('', 0, 0)")
        refused(cluster, f"CREATE SINK s FROM v WITH ({to})", "55000", "would delete")
        equal(server.sql("DELETE FROM v; SELECT to_regclass('freshet_sinks')"), "")

        create_all_types(cluster)
        odd = '"by ""n""; --"'
        cluster.run(f"""CREATE MATERIALIZED VIEW {odd} AS SELECT n AS {odd}, count(*) FROM t GROUP BY n;
            CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t; INSERT INTO t VALUES (1, NULL), (2, 2), (3, NULL)""")
        send(
            cluster,
            f"CREATE SINK s FROM v, {odd}, total, all_types WITH ({to})",
            f"CREATE SINK log FROM v WITH ({postgres_options(server, 'Log')}, emit = 'inserts')",
        )
        refused(cluster, f"CREATE SINK again FROM v WITH ({to})", "42710")
        texts = ", ".join(f"c{at}::text" for at in range(len(VALUES)))
        got = server.sql(f"SET TimeZone = 'UTC'; SELECT json_agg(json_build_array({texts}) ORDER BY id) FROM all_types")
        equal(json.loads(got), [list(VALUES.values()), [None] * len(VALUES)])

        def tables():
            return server.sql(f"SELECT id, n FROM v ORDER BY 1; TABLE {odd} ORDER BY 1; TABLE total").split()

        send(cluster, "DELETE FROM t WHERE id < 3", "INSERT INTO t VALUES (2, 5)")
        equal(tables(), ["2|5", "3|", "5|1", "|1", "2"])
        equal(server.sql('SELECT id, n FROM "Log".v ORDER BY 1, 2').split(), ["1|", "2|2", "2|5", "3|"])
        cluster.run("INSERT INTO t VALUES (4, 9)")
        comes_to(cluster, "s", "waiting", "v_n_check")
        equal(tables(), ["2|5", "3|", "5|1", "|1", "2"])
        send(cluster, "UPDATE t SET n = 5")
        equal(tables(), ["2|5", "3|5", "4|5", "5|3", "3"])

        # As if the database had been put back to an earlier state.
        server.sql("""UPDATE freshet_sinks SET receipt = jsonb_set(receipt::jsonb, '{commits}', '1')""")
        cluster.run("DELETE FROM t WHERE id = 2")
        comes_to(cluster, "s", "waiting", "lacks changes")
        send(cluster, f"DROP SINK s; CREATE SINK s FROM v, {odd}, total WITH ({to})")
        equal(tables(), ["3|5", "4|5", "5|2", "2"])

        names = ["excluded", "x" * 63 + "a", "x" * 63 + "b"]
        cluster.run(";".join(f"CREATE MATERIALIZED VIEW {name} AS SELECT id FROM t" for name in names))
        refused(cluster, f"CREATE SINK named FROM {', '.join(names)} WITH ({to})", "42710", "same table")
        send(cluster, f"CREATE SINK named FROM {', '.join(names[:2])} WITH ({to})")
        refused(cluster, f"CREATE SINK again FROM {names[2]} WITH ({to})", "42710")
        equal([server.sql(f"TABLE {name} ORDER BY 1").split() for name in names[:2]], [["3", "4"]] * 2)


def kafka():
    with Broker() as broker, Registry() as registry, cluster_with() as cluster:
        create_all_types(cluster)
        avro = f"format = 'avro', schema_registry = '{registry.url}'"
        cluster.run('CREATE MATERIALIZED VIEW spaced AS SELECT id AS "the id" FROM t')
        refused(cluster, f"CREATE SINK s FROM spaced WITH ({broker.options('s')}, {avro})", "42804")
        refused(cluster, f"CREATE SINK s FROM v WITH (kafka_brokers = '{cluster.host}:10999', kafka_topic = 's')", "08001", "refused")
        sinks = {envelope: f"envelope = '{envelope}'" for envelope in ("upsert", "debezium", "none")}
        sinks |= {f"avro_{name}": f"{options}, {avro}" for name, options in sinks.items()} | {"inserts": "emit = 'inserts'"}
        creations = [f"CREATE SINK {name} FROM v WITH ({broker.options(name)}, {options})" for name, options in sinks.items()]
        creations.append(f"CREATE SINK typed FROM all_types WITH ({broker.options('typed')}, {avro})")
        send(cluster, *creations, "INSERT INTO t VALUES (1, 1)", "UPDATE t SET n = 2", "DELETE FROM t")

        def decode(data):
            if data and data[0] == 0:
                return fastavro.schemaless_reader(io.BytesIO(data[5:]), registry.schemas[int.from_bytes(data[1:5])])
            return data and json.loads(data)

        def values(topic):
            records = {id: (decode(key), decode(value)) for id, key, value in broker.records(topic)}.values()
            return [value for key, value in records if key == {"id": 1}]

        one, two = {"id": 1, "n": 1}, {"id": 1, "n": 2}
        equal(values("inserts"), [one])
        for prefix in ("", "avro_"):
            equal(values(f"{prefix}upsert"), [one, two, None])
            equal(values(f"{prefix}none"), [row | {"_diff": diff} for row in (one, two) for diff in (1, -1)])
            changes = [(it["op"], it["before"], it["after"]) for it in values(f"{prefix}debezium")]
            equal(changes, [("c", None, one), ("u", one, two), ("d", two, None)])
        check_typed(values("typed")[0], array="['a', None, 'b c']")

        # More records than the producer can queue.
        send(cluster, f"""CREATE MATERIALIZED VIEW many AS SELECT * FROM generate_series(1, 150000) n;
            CREATE SINK many FROM many WITH ({broker.options('many')}, emit = 'inserts')""")
        equal(len({value for _, _, value in broker.records("many")}), 150000)


def kafka_takeover():
    with Broker() as broker, cluster_with() as cluster:
        def held():
            return {key: value for key, value in {key: value for _, key, value in broker.records("prices")}.items() if value}

        create = f"CREATE SINK s FROM prices WITH ({broker.options('prices')})"
        cluster.run("CREATE TABLE p (k NUMERIC PRIMARY KEY); CREATE MATERIALIZED VIEW prices AS SELECT k FROM p")
        send(cluster, create, f"CREATE SINK other FROM v WITH ({broker.options('other')})", "INSERT INTO p VALUES (1), (2)")
        refused(cluster, f"CREATE SINK again FROM v WITH ({broker.options('prices')})", "42710")

        # The other sink's gateway dies in a transaction, wherever that sink keeps its position.
        cluster.run("ALTER SINK other PAUSE; ALTER SINK s PAUSE")
        dead = confluent_kafka.Producer({"bootstrap.servers": broker.address, "transactional.id": "freshet/other/other"})
        dead.init_transactions(30)
        dead.begin_transaction()
        for topic in dead.list_topics(timeout=30).topics:
            if "prices" not in topic:
                dead.produce(topic, key="unfinished", partition=0)
        dead.flush(30)
        cluster.run("DELETE FROM p WHERE k = 2")
        cluster.run(f"DROP SINK s; DROP SINK other; {create}")
        send(cluster, "INSERT INTO p VALUES (3)")
        equal(sorted(json.loads(key)["k"] for key in held()), [row[0] for row in cluster.run("SELECT k FROM p ORDER BY k")])

        cluster.kill("g1")
        admin = confluent_kafka.admin.AdminClient({"bootstrap.servers": broker.address})
        admin.delete_topics(["prices"])["prices"].result(30)
        cluster.start("g1")
        assert cluster.settles(60)
        comes_to(cluster, "s", "waiting", "its topic is gone")


def check_typed(row, array):
    """Compares what a Python library has decoded with VALUES."""
    in_python = {"BOOLEAN": "True", "FLOAT8": "-inf", "BYTEA": "b'\\x00\\xff'", "TIME": "23:59:59.500000", "TEXT[]": array}
    expected = VALUES | in_python | {"TIMESTAMPTZ": VALUES["TIMESTAMPTZ"] + ":00"}
    equal([str(row[f"c{at}"]) for at in range(len(VALUES))], list(expected.values()))


def parquet():
    with cluster_with() as cluster:
        create_all_types(cluster)
        cluster.run("CREATE MATERIALIZED VIEW bag AS SELECT n FROM t; INSERT INTO t VALUES (1, 7), (2, 7), (3, 7)")
        for view in ("all_types", "bag"):
            (cluster.folder / view).mkdir()
            cluster.run(f"CREATE SINK {view} FROM {view} WITH (parquet_path = '{cluster.folder / view}', commit_interval = '1 second')")
        send(cluster)
        check_typed(next(row for row in parquet_rows(cluster.folder / "all_types") if row["id"] == 1), array=VALUES["TEXT[]"])
        cluster.restart("g1")
        assert cluster.settles(60)
        send(cluster, "DELETE FROM t WHERE id > 1")
        rows = parquet_rows(cluster.folder / "bag")
        equal([(row["n"], row["_diff"]) for row in rows], [(7, 1)] * 3 + [(7, -1)] * 2)
        equal([row["_id"] for row in rows], sorted({row["_id"] for row in rows}))


def guide():
    """Runs the commands of the guide, with these destinations in place of its own."""
    page = (ROOT / "docs/how-to/sinks.md").read_text()
    with Receiver() as receiver, Postgres() as server, Broker() as broker, tempfile.TemporaryDirectory() as folder:
        secrets, lake = Path(folder, "secrets"), Path(folder, "lake")
        secrets.mkdir()
        lake.mkdir()
        (secrets / "pg").write_text("unused")
        ours = [receiver.url, f"postgres@127.0.0.1:{server.port}/postgres", broker.address, str(lake)]
        for shown, real in zip(["https://example.com", "freshet@db:5432/shop", "kafka:9092", "s3://lake/by_port"], ours, strict=True):
            page = page.replace(shown, real)
        with rig.Cluster(flags={"gateway": ["--secrets", secrets]}) as cluster:
            for language, code in re.findall(r"```(\w+)\n(.*?)```", page, re.DOTALL):
                if language == "sh":
                    subprocess.run(["bash", "-euc", code], cwd=folder, check=True)
                    receiver.secret = (secrets / "hook").read_text().strip()
                elif language == "json":
                    [(_, event)] = dict(receiver.accepted("alerts")).items()
                    equal(event["data"] | {"epoch": 3001}, json.loads(code)["data"])
                else:
                    cluster.run(code)
                    assert "CREATE SINK" not in code or have_sent(cluster), show_sinks(cluster)
        equal(server.sql("TABLE live.by_port"), "Oslo|1")
        equal(broker.records("ports")[0][1:], (b'{"port":"Oslo"}', b'{"port":"Oslo","trucks":1}'))
        equal([(row["port"], row["_diff"]) for row in parquet_rows(lake)], [("Oslo", 1)])


if __name__ == "__main__":
    rig.options.bin = sys.argv[1]
    globals()[sys.argv[2]]()
