"""Tables that follow PostgreSQL or Kafka, and more of the sinks. CONTROL=1 leaves each trigger out."""

import base64
import collections
import json
import os
import shutil
import struct
import subprocess
import time

import pyarrow.parquet
from connectors_rig import Broker, Http, Postgres, Producer, have_sent, psycopg, sinks
from rig import CONTROL, PATIENCE, Cluster, bug, free_port, main, spawn, until
from sources_rig import RelayedBroker, SlowBucket, follow, problems, records_of


def parquet_sink(cluster, view):
    (folder := cluster.folder / "files").mkdir()
    cluster.run(f"CREATE SINK s FROM {view} WITH (parquet_path = '{folder}', commit_interval = '1 second')")
    return folder


@bug
def other_views_error_loses_inserts():
    """A sink of two views with emit = 'inserts' never sends the rows that passed through one while the other was in error."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u (n INT PRIMARY KEY)")
        cluster.run("CREATE MATERIALIZED VIEW alerts AS SELECT id FROM t; CREATE MATERIALIZED VIEW shares AS SELECT n, 100 / n AS x FROM u")
        status, reply = cluster.sql(f"CREATE SINK s FROM alerts, shares WITH ({postgres.options}, emit = 'inserts')")
        if status != 200:
            assert 400 <= status < 500, reply
            return False, f"refused: {reply}"
        assert have_sent(cluster)
        cluster.run(f"INSERT INTO u VALUES ({int(CONTROL)})")
        for id in range(10):
            cluster.run(f"INSERT INTO t VALUES ({id})")
            assert cluster.run("TABLE alerts") == [[id]]
            cluster.run("DELETE FROM t")
        cluster.run("DELETE FROM u")
        assert have_sent(cluster)
        rows = postgres.run("TABLE alerts")
        return len(rows) != 10, f"queries saw 10 alerts, and PostgreSQL has {len(rows)}"


@bug
def latest_skips_records_after_creation():
    """With kafka_start = 'latest', CREATE TABLE answers before the offsets are stored if a leader is out of reach."""
    with Cluster(workers=1) as cluster, RelayedBroker() as broker:
        def produce(ids):
            broker.produce("pings", [(None, json.dumps({"id": id})) for id in ids])

        broker.create("pings")
        produce([-1])
        broker.is_cut = not CONTROL
        status, reply = cluster.sql(f"CREATE TABLE t (id INT) WITH ({broker.options('pings')}, kafka_start = 'latest')", timeout=80)
        if status != 200:
            assert not CONTROL, reply
            return False, f"not acknowledged: {status} {reply}"
        for id in range(20):
            produce([id])
        broker.is_cut = False
        assert until(lambda: not problems(cluster), 30), problems(cluster)
        time.sleep(2)
        produce([100])
        assert until(lambda: cluster.run("SELECT 1 FROM t WHERE id = 100"), 30), "the topic is not read"
        [[rows]] = cluster.run("SELECT count(*) FROM t WHERE id BETWEEN 0 AND 19")
        return rows != 20, f"the table has {rows} of the 20 records that were sent after the reply {reply}; problems: {problems(cluster)}"


@bug
def other_tables_problem_skips_records():
    """With kafka_start = 'latest', CREATE TABLE answers too early if another table's problem happens to quote its name."""
    with Cluster(workers=1) as cluster, Broker() as broker:
        broker.create("pings")
        producer = Producer(broker.settings | {"linger.ms": 0})

        def produce(id):
            producer.produce("pings", value=json.dumps({"id": id}))
            assert producer.flush(20) == 0

        produce(-1)
        cluster.run(f"CREATE TABLE old (id INT) WITH (kafka_brokers = '127.0.0.1:{free_port()}', kafka_topic = '{'pongs' if CONTROL else 'pings'}')")
        assert until(lambda: problems(cluster), 60)
        cluster.run(f"CREATE TABLE pings (id INT) WITH ({broker.options('pings')}, kafka_start = 'latest')")
        for id in range(20):
            produce(id)
        time.sleep(5)
        produce(100)
        assert until(lambda: cluster.run("SELECT 1 FROM pings WHERE id = 100"), 30), "the topic is not read"
        [[rows]] = cluster.run("SELECT count(*) FROM pings WHERE id BETWEEN 0 AND 19")
        return rows != 20, f"the table has {rows} of the 20 records that were sent after the reply"


@bug
def printable_key_deletes_another_row():
    """The tombstone of a four-byte integer key whose bytes are digits, or of a text key in quotes, deletes another row."""
    tables = {"numbers": ("INT", 1234, 825_000_000 if CONTROL else 825_373_492), "tags": ("TEXT", "a1", "b1" if CONTROL else '"a1"')}
    with Cluster(workers=1) as cluster, Broker() as broker:
        lost = []
        for name, (kind, kept, gone) in tables.items():
            key, last = (str.encode, "end") if kind == "TEXT" else (struct.Struct(">i").pack, 7)
            rows = [(key(id), json.dumps({"id": id})) for id in (gone, kept, last)]
            broker.create(name)
            broker.produce(name, [*rows[:2], (key(gone), None), rows[2]])
            cluster.run(f"CREATE TABLE {name} (id {kind} PRIMARY KEY) WITH ({broker.options(name)})")
            assert until(lambda last=last, name=name: [last] in cluster.run(f"TABLE {name}"), 30), "the topic was not read"
            lost += [f"the tombstone of {gone} deleted {kept}"] * ([kept] not in cluster.run(f"TABLE {name}"))
        return bool(lost), "; ".join(lost) or "no other row was deleted"


@bug
def sink_sends_rows_of_incomplete_copy():
    """A sink sends its view's rows while a column or a table that it reads has yet to be copied, so false alerts go out."""
    with Cluster(workers=1) as cluster, Postgres() as postgres, Http() as hook:
        postgres.run("""CREATE TABLE orders (id int PRIMARY KEY, paid date); INSERT INTO orders SELECT n, now() FROM generate_series(1, 50) n;
            CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments SELECT id FROM orders""")
        cluster.run(follow(postgres, "orders", "id INT PRIMARY KEY"))
        cluster.run("CREATE MATERIALIZED VIEW unpaid AS SELECT id FROM orders WHERE id < 0")
        cluster.run(f"CREATE SINK s FROM unpaid WITH (webhook_url = '{hook.url}', emit = 'inserts')")
        migrations, alerts = {
            "a column": ("ALTER TABLE orders ADD COLUMN paid DATE", "paid IS NULL"),
            "a table": (follow(postgres, "payments", "id INT PRIMARY KEY"), "NOT EXISTS (SELECT FROM payments p WHERE p.id = orders.id)"),
        }, {}
        for what, (first, condition) in migrations.items():
            statements, before = [first, f"CREATE OR REPLACE MATERIALIZED VIEW unpaid AS SELECT id FROM orders WHERE {condition}"], len(hook.posts)
            spawn(lambda: postgres.run("SELECT pg_current_xact_id(), pg_sleep(3)"))  # The copy takes so long, as a large one would.
            time.sleep(0.3)
            for request in statements if CONTROL else ["; ".join(statements)]:
                status, reply = cluster.sql(request)
                assert status in (200, 400), reply
            assert until(lambda: cluster.sql("TABLE unpaid")[1].get("rows") == [], 60) and have_sent(cluster)
            alerts[what] = len(hook.posts) - before
        return any(alerts.values()), f"all 50 orders were always paid; alerts after adding {alerts}"


@bug
def added_column_is_null_in_snapshot():
    """A transaction under REPEATABLE READ that began during the copy of an added column reads it as NULL once that is done."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        postgres.run("CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL); INSERT INTO t VALUES (1, 5)")
        cluster.run(follow(postgres, "t", "id INT PRIMARY KEY"))
        spawn(lambda: postgres.run("SELECT pg_current_xact_id(), pg_sleep(2)"))  # The copy takes so long, as a large one would.
        time.sleep(0.3)
        adding = spawn(lambda: cluster.sql("ALTER TABLE t ADD COLUMN n INT"))
        adding.join(30 if CONTROL else 1)
        with psycopg.connect(cluster.dsn(), autocommit=True) as link:
            link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            link.execute("SELECT id FROM t")
            adding.join(30)
            try:
                rows = link.execute("SELECT n FROM t").fetchall()
            except psycopg.Error as error:
                return False, f"refused with {error.sqlstate}"
        return rows != [(5,)], f"PostgreSQL has 5, and the query gives {rows}"


@bug
def enum_label_stays_after_rollback():
    """If an enum's label is renamed and renamed back while no gateway runs, the rows written between keep the passing label."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        postgres.run("CREATE TYPE state AS ENUM ('open', 'done'); CREATE TABLE t (id int PRIMARY KEY, s state); INSERT INTO t VALUES (1, 'open')")
        cluster.run(follow(postgres, "t", "id INT PRIMARY KEY, s ENUM ('open', 'done')"))
        cluster.kill("g1")
        postgres.run("ALTER TYPE state RENAME VALUE 'open' TO 'booked'")
        postgres.run("INSERT INTO t VALUES (2, 'booked')")
        if not CONTROL:
            postgres.run("ALTER TYPE state RENAME VALUE 'booked' TO 'open'")
        cluster.start("g1")
        assert cluster.settles(30)
        query = "SELECT id, s::text FROM t ORDER BY id"
        is_equal = until(lambda: cluster.run(query) == postgres.run(query), 20)
        return not is_equal and not problems(cluster), f"PostgreSQL has {postgres.run(query)}, and the table {cluster.run(query)}"


@bug
def rewrite_leaves_keys_in_old_partition():
    """After a topic has gained partitions, a sink of upserts that is created again sends its tombstones to the wrong ones."""
    with Cluster(workers=1) as cluster, RelayedBroker() as broker:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id FROM t")
        cluster.send("t", [{"id": id} for id in range(100)])
        broker.create("upserts", 4)
        broker.narrow = None if CONTROL else "upserts"
        create = f"CREATE SINK s FROM v WITH (kafka_brokers = '{broker.leader}', kafka_topic = 'upserts')"
        cluster.run(create)
        assert have_sent(cluster), sinks(cluster)
        cluster.run("DROP SINK s")
        assert CONTROL or {it[0] for it in records_of(broker, "upserts", 1)} == {0}
        broker.narrow = None
        cluster.run("DELETE FROM t WHERE id >= 10")
        cluster.run(create)
        assert have_sent(cluster, 60), sinks(cluster)
        compacted = {(partition, key): value for partition, key, value in records_of(broker, "upserts", 4)}
        ids = [json.loads(value)["id"] for value in compacted.values() if value]
        return sorted(ids) != list(range(10)), f"the view has 10 rows, and the compacted topic {len(ids)}, of which {sum(id >= 10 for id in ids)} were deleted"


@bug
def killed_gateway_leaves_extra_parquet_file():
    """A Parquet sink writes each file under a visible name first, which stays in the folder if the gateway dies."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY, note TEXT); CREATE MATERIALIZED VIEW v AS SELECT id, note FROM t")
        assert cluster.send("t", [{"id": id, "note": os.urandom(2000).hex()} for id in range(2000)])[0] == 200
        folder, deadline = parquet_sink(cluster, "v"), time.time() + 30
        while not (names := [it for it in os.listdir(folder) if it[0] not in "._"]) and time.time() < deadline:
            pass
        assert names and (not CONTROL or have_sent(cluster))
        cluster.restart("g1")
        assert cluster.settles(30) and have_sent(cluster, 40)
        time.sleep(3)
        try:
            rows = pyarrow.parquet.read_table(folder).num_rows
        except (pyarrow.ArrowException, OSError) as error:
            rows = f"an error ({str(error)[-70:]})"
        files = {it.name[-22:]: it.stat().st_size for it in folder.iterdir()}
        return rows != 2000, f"the view has 2000 rows, and reading the folder gives {rows}: {files}"


@bug
def sink_misses_first_epoch_of_new_view():
    """If a request gives a sink's name to a new view, the files still sum to the old view at the epoch of its reply."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT id, id + 0 AS x FROM t")
        cluster.run("INSERT INTO t VALUES (0)")
        folder, answers = parquet_sink(cluster, "v"), []
        for n in range(1, 9):
            start = "CREATE OR REPLACE" if CONTROL else "DROP MATERIALIZED VIEW v CASCADE; CREATE"
            cluster.run(f"{start} MATERIALIZED VIEW v AS SELECT id, id + {n} AS x FROM t")
            answers.append(cluster.sql("SELECT x FROM v")[1])
            time.sleep(0.3)
        cluster.run("INSERT INTO t VALUES (100)")
        assert have_sent(cluster)
        events, wrong = pyarrow.parquet.read_table(sorted(folder.glob("*.parquet"))).to_pylist(), []
        for answer in answers:
            sums = collections.Counter()
            for event in events:
                sums[event["x"]] += event["_diff"] * (event["_epoch"] <= answer["epoch"])
            if (files := [[x] for x in sums.elements()]) != answer["rows"]:
                wrong.append(f"at epoch {answer['epoch']} SELECT gave {answer['rows']}, and the files {files}")
        return bool(wrong), f"{len(wrong)} of 8 differ {wrong[:1]}"


@bug
def pending_detach_stalls_all_tables():
    """After an interrupted DETACH PARTITION CONCURRENTLY, all tables of that database stand still, and no problem is listed."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        postgres.run("""CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE u (id int PRIMARY KEY);
            CREATE TABLE old PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE new PARTITION OF t FOR VALUES FROM (10) TO (20);
            INSERT INTO t VALUES (1), (11)""")
        for table in "tu":
            cluster.run(follow(postgres, table, "id INT PRIMARY KEY"))
        with psycopg.connect(postgres.url) as report, psycopg.connect(postgres.url, autocommit=True) as upkeep:
            report.execute("SELECT 1" if CONTROL else "TABLE t")
            upkeep.execute("SET lock_timeout = '1s'")
            try:
                upkeep.execute("ALTER TABLE t DETACH PARTITION old CONCURRENTLY")
                assert CONTROL
            except psycopg.errors.LockNotAvailable:
                assert not CONTROL
        postgres.run("INSERT INTO u VALUES (1)")
        is_sound = until(lambda: cluster.run("TABLE u") or problems(cluster), 30)
        return not is_sound, f"the other table has {cluster.run('TABLE u')} for [[1]], and the problems are {problems(cluster)}"


@bug
def slow_bucket_stalls_parquet_sink():
    """A Parquet sink gives up each request after 30 s, so it never gets past a full file on a link of under about 1 MB/s."""
    with SlowBucket(20_000_000 if CONTROL else 500_000) as bucket:
        keys = {"AWS_ENDPOINT": bucket.url, "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b", "AWS_REGION": "us-east-1"}
        with Cluster(workers=1, environment=keys) as cluster:
            cluster.run("CREATE TABLE t (id INT PRIMARY KEY, note TEXT); CREATE MATERIALIZED VIEW v AS SELECT id, note FROM t")
            for first in range(0, 8000, 1000):
                rows = [{"id": first + n, "note": base64.b64encode(os.urandom(3000)).decode()} for n in range(1000)]
                assert cluster.send("t", rows)[0] == 200
            cluster.run("CREATE SINK s FROM v WITH (parquet_path = 's3://lake/v', commit_interval = '1 second')")
            # A gateway that can't renew its lease for 3 s rightly begins again, and reads the footer of a file that has arrived.
            is_sent = have_sent(cluster, PATIENCE)
            return not is_sent or bucket.downloaded > 1 << 20, f"32 MB need 64 s; the requests and their MiB were {bucket.requests}: {str(sinks(cluster)['s']['problem'])[-45:]}"


@bug
def small_records_outgrow_topics_limit():
    """A sink never gets its snapshot of 1 KB rows into a topic whose max.message.bytes is 256 KiB."""
    with Cluster(workers=1) as cluster, RelayedBroker() as broker:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY, note TEXT); CREATE MATERIALIZED VIEW v AS SELECT id, note FROM t")
        cluster.send("t", [{"id": id, "note": os.urandom(500).hex()} for id in range(100 if CONTROL else 3000)])
        broker.strict = "upserts"
        broker.create("upserts")
        status, reply = cluster.sql(f"CREATE SINK s FROM v WITH (kafka_brokers = '{broker.leader}', kafka_topic = 'upserts')")
        if status != 200:
            assert 400 <= status < 500, reply
            return False, f"refused: {reply}"
        return not have_sent(cluster, 45), f"the sink is {sinks(cluster)['s']['state']}: {sinks(cluster)['s']['problem']}"


@bug
def standby_is_accepted_and_never_read():
    """CREATE TABLE accepts a standby of PostgreSQL without a notice and makes a slot there, but can never follow it."""
    with Cluster(workers=1) as cluster, Postgres() as primary, Postgres() as standby:
        primary.run("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR ALL TABLES")
        standby.crash()
        for entry in standby.folder.iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
        subprocess.run([primary.bin / "pg_basebackup", "-d", primary.url, "-D", standby.folder, "-RN", "-c", "fast"], check=True, **primary.user)
        standby.start()
        create, replies = follow(primary if CONTROL else standby, "t", "id INT PRIMARY KEY", ", postgres_publication = 'p'"), []
        spawn(lambda: replies.append(cluster.sql(create, timeout=70)))
        # A slot on a standby begins at such a record, which a busy primary writes every 15 s.
        assert until(lambda: primary.run("SELECT pg_log_standby_snapshot()") and replies, 75) and replies[0][0]
        is_sound = replies[0][0] != 200 or until(lambda: primary.run("SELECT pg_log_standby_snapshot()") and cluster.sql("TABLE t")[0] == 200, 15)
        return not is_sound, f"the reply was {replies[0]}, and the problems are {problems(cluster)}"


@bug
def log_grows_while_tables_wait():
    """Tables that wait for a free replication slot, to be copied again, keep PostgreSQL's log without limit."""
    with Cluster(workers=1) as cluster, Postgres() as postgres:
        postgres.run("ALTER SYSTEM SET max_wal_size = '32MB'"), postgres.run("SELECT pg_reload_conf()")
        postgres.run("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE other (note text)")
        cluster.run(follow(postgres, "t", "id INT PRIMARY KEY, n INT"))
        if not CONTROL:  # These slots keep no log themselves.
            postgres.run("SELECT pg_create_physical_replication_slot('standby' || n) FROM generate_series(2, current_setting('max_replication_slots')::int) n")
        postgres.run("ALTER TABLE t DROP n" if CONTROL else "ALTER TABLE t ALTER n SET NOT NULL")
        assert until(lambda: problems(cluster), 60), "the table does not wait"
        for _ in range(8):
            postgres.run("INSERT INTO other SELECT repeat('y', 1000) FROM generate_series(1, 20000)")

        def behind():
            return postgres.run("SELECT max(pg_current_wal_lsn() - confirmed_flush_lsn)::bigint >> 20 FROM pg_replication_slots")[0][0]
        return not until(lambda: behind() <= 64, 60), f"max_wal_size is 32 MiB, and the slot is {behind()} MiB behind: {problems(cluster)[-1:]}"


if __name__ == "__main__":
    main()
