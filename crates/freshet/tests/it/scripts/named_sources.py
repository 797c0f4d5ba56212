"""Checks of named sources, with the statements of their guide. Usage: named_sources.py BINARY CHECK"""

import contextlib
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
ROOT = Path(__file__).resolve().parents[5]
sys.path += [str(ROOT / "audit" / folder) for folder in ("cases", "promises")]

import psycopg  # noqa: E402
import rig  # noqa: E402
from confluent_kafka import Producer, admin, schema_registry, serialization  # noqa: E402
from confluent_kafka.schema_registry import avro, protobuf  # noqa: E402
from destinations import Broker, Server  # noqa: E402
from google.protobuf import (  # noqa: E402
    descriptor_pb2,
    descriptor_pool,
    message_factory,
    text_format,
)
from rig import spawn, until  # noqa: E402
from sources import Postgres  # noqa: E402

GUIDE = dict(re.findall(r'```sql title="(.*?)"\n(.*?)```', (ROOT / "docs/how-to/sources.md").read_text(), re.DOTALL))

OPS = """
    CREATE SCHEMA ops; CREATE TYPE ops.state AS ENUM ('new', 'loaded', 'delivered'); CREATE DOMAIN ops.weight AS NUMERIC(9, 2);
    CREATE TABLE ops.ports (id INT PRIMARY KEY, "Name" VARCHAR(9), code CHAR(5), host INET, tags TEXT[], "order" JSONB);
    CREATE TABLE ops.loads (id INT, leg INT2, state ops.state, kg ops.weight, due TIMESTAMPTZ, PRIMARY KEY (id, leg)) PARTITION BY HASH (id);
    CREATE TABLE ops.even PARTITION OF ops.loads FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE ops.odd PARTITION OF ops.loads FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE TABLE ops.audit_log (id INT PRIMARY KEY); CREATE TABLE ops.keyless (n INT);
    INSERT INTO ops.ports VALUES (1, 'Oslo', 'NOOSL', NULL, '{a,NULL}', '{"a": 1}');
    INSERT INTO ops.loads SELECT n, 1, (enum_range(NULL::ops.state))[1 + n % 3], n, 'infinity' FROM generate_series(1, 999) n;"""


def refusal(cluster, statement):
    """The SQLSTATE with which it fails."""
    try:
        with psycopg.connect(cluster.dsn(), autocommit=True) as connection:
            connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def comes_to(cluster, query, expected):
    assert until(lambda: cluster.sql(query)[1].get("rows") == expected, 90), (query, cluster.sql(query), problems(cluster))


def problems(cluster):
    return str(cluster.ask("GET", "/v1/status")[1].get("problems"))


def agrees(cluster, server, queries=("TABLE ops.ports ORDER BY 1", "TABLE ops.loads ORDER BY 1")):
    psql = ["psql", "-qAtX", "-c", "SET timezone = 'UTC'", *(f"--command={query}" for query in queries)]
    expected = server.program(*psql, *server.client)

    def here():
        return subprocess.run([server.programs / psql[0], *psql[1:], cluster.dsn()], capture_output=True, text=True).stdout.strip()

    assert until(lambda: here() == expected, 90), (here()[:300], expected[:300], problems(cluster))


@contextlib.contextmanager
def restored(cluster, **layout):
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run([rig.options.bin, "backup", "--store", cluster.store, "--to", f"{folder}/backup"], check=True)
        subprocess.run([rig.options.bin, "restore", "--from", f"{folder}/backup", "--store", f"{folder}/store"], check=True)
        yield lambda: rig.Cluster(store=f"{folder}/store", **layout)


def import_and_move():
    with Postgres() as server, Postgres() as other, tempfile.TemporaryDirectory() as secrets:
        for name in ("erp", "erp-new"):
            Path(secrets, name).write_text("choose-one")
        for each in (server, other):
            each.sql(OPS + GUIDE["in PostgreSQL"])

        def guide(title, port):
            return re.sub(r"db-\d.example.com/logistics", f"127.0.0.1:{port}/postgres", GUIDE[title])

        layout = {"gateways": 2, "flags": {"gateway": ["--secrets", secrets]}}
        with rig.Cluster(**layout) as cluster:
            status, reply = cluster.sql(guide("import", server.port))
            assert status == 200 and all(word in str(reply["notices"]) for word in ("keyless", "inet")), reply
            assert cluster.run("SELECT count(*) FROM ops.loads") == [[999]]
            cluster.run(f"BEGIN; {GUIDE['one table']} COMMIT")
            assert [name for name, _ in cluster.run("SHOW TABLES")] == ["ops.loads", "ops.ports", "ports"]
            cluster.run("DROP TABLE ports;" + cluster.run("SHOW CREATE TABLE ports")[0][1])
            done = threading.Event()

            def write():
                while not done.wait(0.02):
                    server.sql("UPDATE ops.loads SET kg = kg + 1 WHERE random() < 0.1")

            writer = spawn(write)
            for nodes in (["w1", "g2"], ["c1"], ["g1"]):
                time.sleep(1)
                cluster.restart(*nodes)
            done.set()
            writer.join()
            agrees(cluster, server)

            assert refusal(cluster, guide("move PostgreSQL", other.port)) == "55000"
            server.sql("CREATE DATABASE twin")
            assert refusal(cluster, guide("move PostgreSQL", server.port).replace("/postgres'", "/twin'")) == "55000"
            assert refusal(cluster, "ALTER SOURCE erp SET (postgres_publication = 'other')") == "0A000"
            assert refusal(cluster, "DROP SOURCE erp") == "2BP01"
            server.stop()
            server.port = rig.free_port()
            server.client[3] = str(server.port)
            assert refusal(cluster, guide("move PostgreSQL", server.port)) == "08001"
            server.start("data")
            server.sql("INSERT INTO ops.loads VALUES (0, 1, 'new', 1, '-infinity')")
            cluster.run(guide("move PostgreSQL", server.port))
            comes_to(cluster, "SELECT count(*) FROM ops.loads", [[1000]])
            # The crash has reset this count, and a copy would raise it.
            assert server.sql("SELECT sum(seq_scan) FROM pg_stat_user_tables") == "0"
            agrees(cluster, server)
            assert ["erp", "postgres_password_secret", "erp-new"] in cluster.run("SHOW SOURCES")

            with restored(cluster, **layout) as start:
                cluster.run("DROP SOURCE erp CASCADE")
                assert until(lambda: not server.sql("TABLE pg_replication_slots"), 60) and server.sql("TABLE pg_publication")
                server.sql("DELETE FROM ops.loads WHERE id < 9")
                with start() as second:
                    agrees(second, server)


ORDERINGS = """
    SELECT id, state FROM ops.loads WHERE due > now() ORDER BY state DESC, id LIMIT 4
    SELECT state, count(*) FROM ops.loads GROUP BY 1 ORDER BY 1
    SELECT state::text FROM ops.loads GROUP BY state ORDER BY 1
    SELECT state::varchar FROM ops.loads GROUP BY ROLLUP (state) ORDER BY 1
    SELECT state FROM ops.loads GROUP BY ROLLUP (state) ORDER BY 1
    SELECT DISTINCT state FROM ops.loads ORDER BY state
    SELECT DISTINCT ON (state) state, id FROM ops.loads ORDER BY state, id
    SELECT min(state), max(state), min(state::text), max(state) > 'loaded', mode() WITHIN GROUP (ORDER BY state) FROM ops.loads
    SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY state), (array_agg(state ORDER BY state))[1] FROM ops.loads
    SELECT id % 6, min(state) FROM ops.loads GROUP BY 1 ORDER BY 2, 1
    SELECT state < 'loaded', 'loaded' <= state, state BETWEEN 'new' AND 'loaded', (state, id) > ('loaded', 2) FROM few ORDER BY id
    SELECT greatest(state, 'loaded'), least(state, 'loaded') < 'delivered', state IN ('new', 'loaded'), state < NULL FROM few ORDER BY id
    SELECT id FROM few ORDER BY coalesce(state, 'new'), CASE WHEN id > 2 THEN state END, nullif(state, 'new'), id
    SELECT rank() OVER (ORDER BY state), max(state) OVER (ORDER BY id), lag(state) OVER (ORDER BY id) < state FROM few ORDER BY id
    SELECT state < ALL (SELECT state FROM few WHERE id < 3), state < (SELECT max(state) FROM few) FROM few ORDER BY id
    SELECT (SELECT state FROM ops.loads l WHERE l.id = few.id) FROM few ORDER BY 1
    SELECT (SELECT max(state) FROM ops.loads l WHERE l.id = few.id) FROM few ORDER BY 1
    SELECT state FROM few UNION SELECT 'new' ORDER BY 1
    SELECT state FROM few a FULL JOIN few b USING (state) ORDER BY 1
    SELECT a.id, b.id FROM few a JOIN few b ON a.state < b.state ORDER BY 1, 2
    WITH c AS (SELECT array_agg(state) AS states FROM few) SELECT s FROM c, unnest(states) s ORDER BY 1
    SELECT string_agg(id::text, ',' ORDER BY state, id) FROM few
    SELECT id, past FROM ops.trips ORDER BY past, id
    SELECT min(past), max(past), max(past) > '{loaded}', min(past[1]), max(array_remove(past, 'loaded')) FROM ops.trips
    SELECT past < '{loaded}', greatest(past, '{loaded}'), past[1:1] >= past, 'new' = ANY (past), past::text[] < '{loaded}' FROM ops.trips ORDER BY id
    SELECT s FROM ops.trips, unnest(past) s ORDER BY 1
    SELECT id FROM few ORDER BY ARRAY[state], id
    SELECT array_agg(state ORDER BY id) FROM few GROUP BY id % 4 ORDER BY 1
    SELECT ARRAY(SELECT state FROM ops.loads l WHERE l.id = few.id) FROM few ORDER BY 1
    SELECT id FROM whole ORDER BY state, id LIMIT 5
    SELECT * FROM latest WHERE state > 'new' ORDER BY state"""


def orders_alike(cluster, server):
    for query in ORDERINGS.strip().splitlines():
        here = subprocess.run([server.programs / "psql", "-qAtXc", query, cluster.dsn()], capture_output=True, text=True)
        assert here.stdout.strip() == server.sql(query), (here, server.sql(query))


def enums():
    views = """CREATE VIEW few AS SELECT id, state FROM ops.loads WHERE id < 8;
               CREATE MATERIALIZED VIEW whole AS SELECT id, state FROM ops.loads; CREATE INDEX ON whole (state);
               CREATE MATERIALIZED VIEW latest AS SELECT id % 3 AS n, max(state) AS state FROM ops.loads GROUP BY 1"""
    with Postgres() as server, rig.Cluster() as cluster:
        server.sql(f"{OPS} INSERT INTO ops.loads VALUES (0, 0); {views}")
        server.sql("""CREATE TABLE ops.trips (id INT PRIMARY KEY, past ops.state[]); INSERT INTO ops.trips VALUES
            (1, '{new,loaded}'), (2, '{delivered}'), (3, '{new,NULL}'), (4, '{}'), (5, NULL), (6, '{new,delivered}')""")
        server.sql("ALTER TYPE ops.state ADD VALUE 'it''s a \\'")
        source = f"CREATE SOURCE erp WITH (postgres_url = 'postgresql://postgres@127.0.0.1:{server.port}')"
        cluster.run(f"{source}; CREATE SCHEMA ops; IMPORT FOREIGN SCHEMA ops LIMIT TO (loads, trips) FROM SERVER erp INTO ops")
        cluster.run(f"DROP TABLE ops.loads; {cluster.run('SHOW CREATE TABLE ops.loads')[0][1]}; {views}")
        orders_alike(cluster, server)
        server.sql("ALTER TYPE ops.state ADD VALUE 'lost' BEFORE 'new'")
        server.sql("UPDATE ops.loads SET state = 'lost' WHERE id = 1")
        comes_to(cluster, "SELECT id FROM few WHERE state = 'lost'", [[1]])
        assert refusal(cluster, "SELECT id FROM few ORDER BY state") == refusal(cluster, "SELECT min(state) FROM few") == "22P02"
        assert refusal(cluster, "SELECT array_agg(DISTINCT state ORDER BY state) FROM few") == "0A000"
        assert refusal(cluster, "TABLE latest") and refusal(cluster, "CREATE TABLE own (e ENUM ('a'))") == "0A000"
        assert refusal(cluster, "SELECT 'new' < ANY (past) FROM ops.trips") == "0A000"
        assert refusal(cluster, "ALTER TABLE ops.loads ALTER kg TYPE ENUM ('a')") == "0A000"
        cluster.run("ALTER TABLE ops.loads ALTER state TYPE ENUM ('lost', 'new', 'loaded', 'delivered')")
        server.sql("REFRESH MATERIALIZED VIEW latest; REFRESH MATERIALIZED VIEW whole")
        orders_alike(cluster, server)


def publications():
    """Whatever keeps a publication from sending a change refuses the table, or has it copied again."""
    with Postgres() as server, rig.Cluster() as cluster:
        server.sql(OPS + GUIDE["in PostgreSQL"] + "CREATE TABLE ops.secret (id INT PRIMARY KEY)")
        url = f"postgresql://freshet@127.0.0.1:{server.port}/postgres"

        def follow(table, publication, columns="*"):
            options = f"postgres_url = '{url}', postgres_table = 'ops.{table}', postgres_publication = '{publication}'"
            return f'CREATE TABLE "{publication}" ({columns}) WITH ({options})'

        assert refusal(cluster, follow("ports", "p")) == "42704"
        for table, columns, members, sqlstate in [
            ("none", "*", "TABLE ops.ports", "42P01"),
            ("ports", "*", "TABLE ops.loads", "55000"),
            ("ports", "id INT PRIMARY KEY", "TABLE ops.ports WHERE (id > 1)", "55000"),
            ("ports", "*, code TEXT", "TABLE ops.ports (id)", "55000"),
            ("ports", "*", "TABLE ops.ports WITH (publish = 'insert')", "55000"),
            ("loads", "*", "TABLE ops.loads WITH (publish_via_partition_root)", "55000"),
            ("loads", "*", "TABLE ops.loads, ops.odd WHERE (id > 1)", "55000"),
            ("secret", "*", "ALL TABLES", "42501"),
        ]:
            server.sql(f"DROP PUBLICATION IF EXISTS p; CREATE PUBLICATION p FOR {members}")
            assert refusal(cluster, follow(table, "p", columns)) == sqlstate, members
        server.sql("ALTER TABLE ops.audit_log ENABLE ROW LEVEL SECURITY")
        assert refusal(cluster, follow("audit_log", "p")) == "42501"

        server.sql('CREATE PUBLICATION "A, b" FOR TABLE ops.ports (id, code)')
        gaps = {
            "A, b": ('ALTER PUBLICATION "A, b" DROP TABLE ops.ports', 'ALTER PUBLICATION "A, b" ADD TABLE ops.ports (id, code)'),
            "p": ("ALTER TABLE ops.ports SET UNLOGGED", "ALTER TABLE ops.ports SET LOGGED"),
            "for_freshet": ("ALTER TABLE ops.ports SET SCHEMA public", "ALTER TABLE ports SET SCHEMA ops"),
        }
        for number, (publication, (leave, enter)) in enumerate(gaps.items(), 1):
            cluster.run(follow("ports", publication))
            server.sql(f"INSERT INTO ops.ports VALUES ({2 * number})")
            comes_to(cluster, f'SELECT count(*) FROM "{publication}"', [[2 * number]])
            server.sql(f"SET search_path = ops, public; {leave}; INSERT INTO ports VALUES ({2 * number + 1}); {enter}")
            comes_to(cluster, f'SELECT count(*) FROM "{publication}"', [[2 * number + 1]])
            cluster.run(f"ALTER TABLE \"{publication}\" SET (postgres_url = '{url}?sslmode=disable')")
            cluster.run(f'DROP TABLE "{publication}"')
            server.sql(f'DROP PUBLICATION "{publication}"')


def publications_18():
    os.environ["PATH"] = f"{os.environ['POSTGRES_18_BIN']}:{os.environ['PATH']}"
    publications()


PROTO = """syntax = "proto3"; import "google/protobuf/timestamp.proto";
    message Ping {
        int64 truckId = 1; optional double speed = 2; repeated string tags = 3; State state = 4; google.protobuf.Timestamp at = 5; Place place = 6;
        enum State { IDLE = 0; MOVING = 1; } message Place { sint32 truckId = 1; }
    }"""
# The same, as protoc would compile it.
DESCRIPTOR = """name: "ping.proto" syntax: "proto3" dependency: "google/protobuf/timestamp.proto"
    message_type { name: "Ping" oneof_decl { name: "_speed" }
        field { name: "truckId" number: 1 type: TYPE_INT64 }
        field { name: "speed" number: 2 type: TYPE_DOUBLE proto3_optional: true oneof_index: 0 }
        field { name: "tags" number: 3 type: TYPE_STRING label: LABEL_REPEATED }
        field { name: "state" number: 4 type: TYPE_ENUM type_name: ".Ping.State" }
        field { name: "at" number: 5 type: TYPE_MESSAGE type_name: ".google.protobuf.Timestamp" }
        field { name: "place" number: 6 type: TYPE_MESSAGE type_name: ".Ping.Place" }
        enum_type { name: "State" value { name: "IDLE" number: 0 } value { name: "MOVING" number: 1 } }
        nested_type { name: "Place" field { name: "truckId" number: 1 type: TYPE_SINT32 } } }"""
FARE_FIELDS = {"id": "long", "stops": ["null", {"type": "array", "items": "int"}], "day": {"type": "int", "logicalType": "date"}}
FARE = json.dumps({"type": "record", "name": "Fare", "fields": [{"name": name, "type": ty} for name, ty in FARE_FIELDS.items()]})


class Registry(Server):
    """A stand-in, which knows beforehand the texts that a real one would make of what is registered."""

    def answer(self, request, _):
        if "associations" in request.path:
            return 200, []
        if "fares" in request.path or "/ids/2" in request.path:
            return 200, {"id": 2, "version": 1, "schema": FARE}
        if "extra" in request.path:
            return 200, {"schemaType": "PROTOBUF", "schema": 'syntax = "proto3"; message Extra {}'}
        references = [{"name": "a/extra.proto", "subject": "extra", "version": 1}]
        return 200, {"id": 1, "version": 1, "schemaType": "PROTOBUF", "schema": PROTO + 'import "a/extra.proto";', "references": references}


def kafka():
    file = descriptor_pool.Default().AddSerializedFile(text_format.Parse(DESCRIPTOR, descriptor_pb2.FileDescriptorProto()).SerializeToString())
    ping = message_factory.GetMessageClass(file.message_types_by_name["Ping"])
    with Broker() as broker, Broker() as other, Registry() as registry, rig.Cluster(gateways=2) as cluster:
        client, producer = schema_registry.SchemaRegistryClient({"url": registry.url}), Producer({"bootstrap.servers": broker.address})

        def send(message, topic="pings", **record):
            serializer = protobuf.ProtobufSerializer(type(message), client) if topic == "pings" else avro.AvroSerializer(client, FARE)
            producer.produce(topic, serializer(message, serialization.SerializationContext(topic, "value")), **{"partition": 0} | record)
            assert producer.flush(30) == 0

        create = GUIDE["topic"].replace("kafka-1:9092", broker.address).replace("http://registry:8081", registry.url)
        assert refusal(cluster, create) == "42P01"
        for each in (broker, other):
            manager = admin.AdminClient({"bootstrap.servers": each.address})
            for made in manager.create_topics([admin.NewTopic(name, 2, 1) for name in ("pings", "fares")]).values():
                made.result()
        # Tansu looks a time up by when the records arrived, so these two have no timestamps of their own.
        send(ping(truckId=1))
        between = time.strftime("%F %TZ", time.gmtime(time.time() + 1))
        time.sleep(1.1)
        send(ping(truckId=2), key="k", headers={"a": "b", "c": b"\xff", "d": None})
        cluster.run(create)
        send(ping(truckId=3, tags=["x"], state=1, at={"seconds": 60}, place={"truckId": -1}), timestamp=1_760_000_000_000)
        row = [3, None, ["x"], "MOVING", "1970-01-01T00:01:00Z", {"truckId": -1}, "2025-10-09T08:53:20Z"]
        comes_to(cluster, "TABLE pings", [row])

        cluster.run(f"""CREATE TABLE since (truckid INT, k TEXT) FROM bus TOPIC 'pings' INCLUDE KEY AS k, PARTITION AS p, OFFSET AS o, HEADERS AS h
                       WITH (format = 'protobuf', kafka_start = '{between}')""")
        cluster.run("DROP TABLE since;" + cluster.run("SHOW CREATE TABLE since")[0][1])
        comes_to(cluster, "TABLE since ORDER BY 1", [[2, "k", 0, 1, {"a": "b", "c": "\\xff", "d": None}], [3, None, 0, 2, {}]])
        cluster.run("""CREATE TABLE checked (truckid INT CHECK (truckid <> 2), o BIGINT, absent INT DEFAULT 7,
                       total BIGINT GENERATED ALWAYS AS (truckid + o + absent) STORED)
                       FROM bus TOPIC 'pings' INCLUDE OFFSET AS o WITH (format = 'protobuf')""")
        comes_to(cluster, "SELECT truckid, total, (SELECT count(*) FROM checked_errors) FROM checked ORDER BY 1", [[1, 8, 1], [3, 12, 1]])
        send({"id": 1, "stops": [2], "day": 1}, "fares")
        cluster.run("CREATE TABLE fares (*, PRIMARY KEY (id)) FROM bus TOPIC 'fares' WITH (format = 'avro')")
        comes_to(cluster, "SELECT id, stops[1], day + 1 FROM fares", [[1, 2, "1970-01-03"]])
        assert refusal(cluster, "CREATE TABLE plain (*) FROM bus TOPIC 'fares'") == "0A000"

        assert refusal(cluster, GUIDE["move Kafka"].replace("kafka-2:9092", other.address)) == "55000"
        cluster.run(GUIDE["move Kafka"].replace("kafka-2:9092", broker.address.replace("127.0.0.1", "localhost")))
        for truck, nodes in enumerate((["w1", "g2"], ["c1"], ["g1"]), 4):
            send(ping.Place(truckId=truck), partition=truck % 2)
            cluster.restart(*nodes)
        comes_to(cluster, "SELECT truckid FROM pings ORDER BY 1", [[3], [4], [5], [6]])
        with restored(cluster) as start:
            send(ping(truckId=7))
            with start() as second:
                comes_to(second, "SELECT truckid FROM pings ORDER BY 1", [[3], [4], [5], [6], [7]])


class Issuer(Server):
    """Gives out tokens that last for eight seconds, and are their own times of expiry."""

    def answer(self, request, body):
        is_known = request.headers["Authorization"] == "Basic YXBwOnNlc2FtZQ==" and body == b"grant_type=client_credentials&scope=a+b"
        return (200, {"access_token": str(time.time() + 8), "expires_in": 8}) if is_known else (401, {})


def guard(client, broker, tokens):
    """Stands in for a broker's OAUTHBEARER, for Freshet's connections. All other requests go on to the broker."""
    host, port = broker.address.split(":")
    with client, socket.create_connection((host, int(port))) as server, contextlib.suppress(OSError):
        requests, answers, expiry = client.makefile("rb"), server.makefile("rb"), 0
        while request := requests.read(int.from_bytes(requests.read(4))):
            if (key := request[1]) == 17:
                answer = request[4:8] + bytes(6)
            elif key == 36:
                login = re.search(rb"n,,\x01auth=Bearer ([\d.]+)\x01pool=p\x01\x01$", request)
                tokens.add(expiry := float(login[1]) if login else 0)
                answer = request[4:8] + (bytes(8) if login else bytes(7) + b"\x02{}") + bytes(8 * request[3])
            elif key == 18 or time.time() < expiry or b"freshet" not in request:
                server.sendall(len(request).to_bytes(4) + request)
                answer = answers.read(int.from_bytes(answers.read(4)))
            else:
                return
            client.sendall(len(answer).to_bytes(4) + answer)


def oauth():
    front, tokens = socket.create_server(("127.0.0.1", 0)), set()
    address = f"127.0.0.1:{front.getsockname()[1]}"
    with Broker(address) as broker, Issuer() as issuer, tempfile.TemporaryDirectory() as secrets:

        def accept():
            while True:
                threading.Thread(target=guard, args=(front.accept()[0], broker, tokens), daemon=True).start()

        spawn(accept)
        Path(secrets, "app").write_text("sesame")
        manager, producer = admin.AdminClient({"bootstrap.servers": address}), Producer({"bootstrap.servers": address})
        for topic in "tu":
            manager.create_topics([admin.NewTopic(topic, 1, 1)])[topic].result()
        login = f"""kafka_brokers = '{address}', kafka_security_protocol = 'SASL_PLAINTEXT',
            kafka_sasl_mechanism = 'OAUTHBEARER', kafka_sasl_username = 'app', kafka_sasl_password_secret = 'app',
            kafka_oauth_token_url = '{issuer.url}', kafka_oauth_scope = 'a b', kafka_oauth_extensions = 'pool=p'"""
        create = f"CREATE SOURCE bus WITH ({login}); CREATE TABLE t (n INT) FROM bus TOPIC 't'"
        with rig.Cluster(flags={"gateway": ["--secrets", secrets]}) as cluster:
            assert refusal(cluster, create.replace("pool=p", "pool=q")) == "28P01"
            assert refusal(cluster, create.replace("'a b'", "'c'")) == "08001"
            cluster.run(create)
            cluster.run(f"""CREATE MATERIALIZED VIEW v AS TABLE t; CREATE SINK s FROM v WITH ({login}, kafka_topic = 'u', emit = 'inserts');
                CREATE TABLE u (n INT) WITH ({login}, kafka_topic = 'u')""")
            for number in range(150):
                producer.produce("t", json.dumps({"n": number}))
                time.sleep(0.1)
            comes_to(cluster, "SELECT count(*), count(DISTINCT n) FROM t", [[150, 150]])
            comes_to(cluster, "SELECT count(DISTINCT n) FROM u", [[150]])
            assert len(tokens) >= 5 and "can't read topic" not in "".join(log.read_text() for log in cluster.folder.glob("*.log"))


rig.options.bin = sys.argv[1]
globals()[sys.argv[2]]()
