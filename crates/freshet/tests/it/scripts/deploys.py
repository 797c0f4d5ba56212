"""Checks of deploys with dbt and pg_dump, each on a cluster of its own. Usage: deploys.py BINARY CHECK"""

import asyncio
import collections
import contextlib
import json
import os
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
ROOT = Path(__file__).resolve().parents[5]
sys.path += [str(ROOT / "audit" / folder) for folder in ("cases", "promises")]

import jwt  # noqa: E402
import psycopg  # noqa: E402
import rig  # noqa: E402
from cryptography.hazmat.primitives.asymmetric import ed25519  # noqa: E402
from destinations import Receiver, have_sent, show_sinks  # noqa: E402
from rig import spawn, until  # noqa: E402
from sources import Postgres  # noqa: E402

ADMINISTRATOR = "administrator-of-the-test"
DISPATCHERS = 1000
GUIDE = re.findall(r'```(\w+)(?: title="(.*?)")?\n(.*?)```', (ROOT / "docs/how-to/dbt.md").read_text(), re.DOTALL)


def with_dbt(command, folder, **environment):
    """Runs a shell command that can use dbt and the adapter."""
    environment |= {"PATH": f"{os.environ['DBT_BIN']}:{os.environ['PATH']}", "PYTHONPATH": str(ROOT / "clients/dbt-freshet")}
    environment |= {"FRESHET_TOKEN": ADMINISTRATOR, "DO_NOT_TRACK": "1", "PYTHONDONTWRITEBYTECODE": "1"}
    done = subprocess.run(["bash", "-euc", command], cwd=folder, env=os.environ | environment, capture_output=True, text=True)
    assert done.returncode == 0, (done.stdout + done.stderr)[-6000:]


def write_project(folder, cluster, replacements):
    """Writes the files of the guide."""
    replacements |= {"host: 127.0.0.1": f"host: {cluster.host}", "5433": str(cluster.ports["g1"] + 1)}
    (folder / "models").mkdir(exist_ok=True)
    for _, name, text in GUIDE:
        if name:
            pattern = "|".join(map(re.escape, replacements))
            (folder / name).write_text(re.sub(pattern, lambda found: replacements[found[0]], text))


def create_token(cluster, name, **rights):
    return cluster.ask("POST", "/v1/tokens", json.dumps({"name": name} | rights), "application/json")[1]["token"]


class Screens:
    """Each dispatcher's subscription to prod.board. One that loses its gateway resumes on the other."""

    def __init__(self, cluster, key):
        self.cluster, self.key = cluster, key
        self.rows = [{} for _ in range(DISPATCHERS)]
        self.types, self.faults, self.closed = collections.Counter(), [], threading.Event()

    def __enter__(self):
        self.thread = spawn(lambda: asyncio.run(self.follow_all()))
        return self

    def __exit__(self, *_):
        self.closed.set()
        self.thread.join()

    async def follow_all(self):
        tasks = [asyncio.create_task(self.follow(number)) for number in range(DISPATCHERS)]
        await asyncio.to_thread(self.closed.wait)
        for task in tasks:
            task.cancel()

    async def follow(self, number):
        claims = {"sub": f"d{number}", "realm": {"roles": ["staff", "dispatcher"]}, "aud": "freshet", "exp": int(time.time()) + 3600}
        token, epoch, turn = jwt.encode(claims, self.key, "EdDSA", {"kid": "k"}), 0, number
        while True:
            turn += 1
            with contextlib.suppress(OSError):
                reader, writer = await asyncio.open_connection(self.cluster.host, self.cluster.ports[f"g{1 + turn % 2}"])
                writer.write(f"GET /v1/subscribe?views=prod.board&after={epoch} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
                async for line in reader:
                    if line.startswith(b'{"type"') and line.endswith(b"\n"):
                        epoch = self.apply(number, json.loads(line))
                writer.close()
            await asyncio.sleep(0.5)

    def apply(self, number, message):
        self.types[message["type"]] += 1
        rows, board = self.rows[number], message.get("views", {}).get("prod.board", {})
        if message["type"] == "snapshot":
            rows.clear()
        for (key,) in board.get("delete", []):
            del rows[key]
        rows |= {row[0]: row for row in board.get("rows", []) + board.get("put", [])}
        if message["type"] == "end" or any(row[1] != f"d{number}" for row in rows.values()):
            self.faults.append((number, message))
        return message["epoch"]

    def come_to_show(self, kg, limit):
        """Each dispatcher has two loads, of which the first weighs `kg`."""
        expected = [{2 * n: [2 * n, f"d{n}", kg > limit], 2 * n + 1: [2 * n + 1, f"d{n}", False]} for n in range(DISPATCHERS)]
        assert until(lambda: self.faults or self.rows == expected, 120), (self.rows[:3], self.types)
        assert not self.faults, self.faults[:3]


def weigh(cluster, kg):
    rows = [{"id": n, "dispatcher": f"d{n // 2}", "kg": 1 if n % 2 else kg} for n in range(2 * DISPATCHERS)]
    assert until(lambda: cluster.send("loads", rows)[0] == 200, 90)


def views(cluster):
    return {view["name"]: view for view in cluster.ask("GET", "/v1/catalog")[1]["views"]}


def deploy(cluster, folder, command):
    """Returns the names of the views that it has backfilled from their queries."""
    before = {view["id"] for view in views(cluster).values()}
    with_dbt(command, folder)
    return {name for name, view in views(cluster).items() if view["id"] not in before and view["materialized"] and not view["copy_of"]}


def screens():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    key = ed25519.Ed25519PrivateKey.generate()
    with tempfile.TemporaryDirectory() as name, Receiver() as receiver:
        folder, hook = Path(name), {"https://example.com": receiver.url}
        (folder / "keys").write_text(json.dumps({"keys": [jwt.algorithms.OKPAlgorithm.to_jwk(key.public_key(), as_dict=True) | {"kid": "k"}]}))
        (folder / "hook").write_text(receiver.secret)
        flags = {"gateway": ["--jwt-keys", folder / "keys", "--jwt-audience", "freshet", "--jwt-role-claim", "realm.roles", "--secrets", folder]}
        layout = {"gateways": 2, "flags": flags, "token": ADMINISTRATOR}
        with rig.Cluster(**layout) as cluster:
            cluster.run(GUIDE[0][2])
            create_token(cluster, "dispatcher")
            weigh(cluster, 700)
            write_project(folder, cluster, hook)
            [commands] = [text for language, _, text in GUIDE if language == "sh"]
            for_prod, for_dev = commands.splitlines()
            assert deploy(cluster, folder, for_prod) == {"prod.board", "prod.heavy_loads", "prod.totals"}
            with Screens(cluster, key) as open_screens:
                open_screens.come_to_show(700, 1000)
                assert deploy(cluster, folder, for_dev) == set()
                version = cluster.ask("GET", "/v1/catalog")[1]["version"]
                with_dbt(for_prod, folder)
                assert cluster.ask("GET", "/v1/catalog")[1]["version"] == version
                assert open_screens.types["snapshot"] == DISPATCHERS and list(show_sinks(cluster)) == ["prod.totals"]

                def kill_during_the_backfill():
                    until(lambda: cluster.ask("GET", "/v1/catalog")[1]["version"] > version, 120)
                    cluster.restart("w1", "g2")

                killer = spawn(kill_during_the_backfill)
                write_project(folder, cluster, hook | {"1000": "500"})
                assert deploy(cluster, folder, for_prod) == {"prod.board", "prod.heavy_loads"}
                killer.join()
                open_screens.come_to_show(700, 500)

                # The developer's schema still has the earlier query.
                cluster.run("ALTER SCHEMA dbt_ann SWAP WITH prod")
                cluster.restart("c1", "w2")
                open_screens.come_to_show(700, 1000)
                weigh(cluster, 1200)
                open_screens.come_to_show(1200, 1000)
            assert have_sent(cluster) and len(dict(receiver.accepted("totals"))) == 1
            subprocess.run([rig.options.bin, "backup", "--store", cluster.store, "--to", folder / "backup"], check=True)
        subprocess.run([rig.options.bin, "restore", "--from", folder / "backup", "--store", folder / "restored"], check=True)
        with rig.Cluster(store=str(folder / "restored"), **layout) as cluster, Screens(cluster, key) as open_screens:
            open_screens.come_to_show(1200, 1000)
            write_project(folder, cluster, hook | {"1000": "2000"})
            assert deploy(cluster, folder, for_dev) == {"dbt_ann.board", "dbt_ann.heavy_loads"}
            cluster.run("ALTER SCHEMA dbt_ann SWAP WITH prod")
            open_screens.come_to_show(1200, 2000)
            print(dict(open_screens.types))


def edits():
    with rig.Cluster(workers=1, token=ADMINISTRATOR) as cluster:
        cluster.run(GUIDE[0][2] + "INSERT INTO loads VALUES (1, 'ann', 1), (2, 'bob', 1)")
        cluster.run("CREATE TABLE moves (port INT) WITH (retention = '1 day')")
        folder, token = cluster.folder, create_token(cluster, "ann", subscribe=["prod.guarded"])
        write_project(folder, cluster, {})
        shutil.rmtree(folder / "models")

        def build(version, column, seeded):
            attached = {"policies": {"own": f"{column} = current_user", column: f"{column} = ''"}, "indexes": [{"columns": [column]}]}
            ports = {"column_types": {"fee": "numeric(6, 2)", "due": "timestamptz(0)", "code": "CHAR(3)", "tags": "varchar(2)[]"}}
            files = {f"models/{name}.sql": f"select id, kg * {version} as {name} from public.loads" for name in "abc"}
            files |= {f"seeds/{name}.csv": f"id,{name}\n{seeded}" for name in "de"}
            files |= {
                "models/joined.sql": "select * from {{ ref('a') }}" + "".join(f" join {{{{ ref('{it}') }}}} using (id)" for it in "bcde"),
                "models/guarded.sql": f"{{{{ config({attached}) }}}} select id, dispatcher as {column} from public.loads",
                "models/busy.sql": "select port, count(*) from public.moves join {{ ref('ports') }} using (port) group by 1",
                "seeds/ports.csv": "port,Name,fee,depth,since,seen,open,none,due,code,tags\n"
                + "1,O'slo 5%,1.5,0.1,2020-01-02,2020-01-02 03:04:05,true,,2020-01-02 03:04:05.6+01,NO,{a}\n"
                + "2,,2,3,,,false,,,OSLO,{abc}\n" * 2,
                "seeds/ports.yml": json.dumps({"seeds": [{"name": "ports", "config": ports}]}),
            }
            for name, text in files.items():
                (folder / name).parent.mkdir(exist_ok=True)
                (folder / name).write_text(text)
            with_dbt("dbt build --target prod", folder)
            assert cluster.run(f"SELECT {column} FROM prod.guarded", token=token) == [["ann"]]
            assert cluster.run("SELECT count(*) FROM pg_indexes WHERE tablename = 'guarded'") == [[1]]
            return cluster.ask("GET", "/v1/catalog")[1]["version"], cluster.run("TABLE prod.joined")

        assert build(1, "who", "1,x\n") == build(1, "who", "1,x\n")
        assert build(2, "agent", "1,X\n")[1] == [[1, 2, 2, 2, "X", "X"]]
        cluster.run("DROP MATERIALIZED VIEW prod.busy; INSERT INTO prod.ports SELECT * FROM prod.ports WHERE port = 2")
        (folder / "seeds/d.yml").write_text("seeds: [{name: d, config: {meta: {policies: {own: id = 1}}}}]")
        with_dbt("dbt seed --target prod | grep 'have policies'", folder)
        assert cluster.run("SELECT count(*) FROM prod.ports") == [[3]]


def suite():
    with rig.Cluster() as cluster:
        target = {"type": "freshet", "host": cluster.host, "port": cluster.ports["g1"] + 1, "user": "ann", "pass": "", "dbname": "freshet"}
        command = f"cp {Path(__file__).resolve().with_name('dbt_suite.py')} . && pytest -q --tb=short --show-capture=no dbt_suite.py"
        with_dbt(command, cluster.folder, FRESHET_DBT_TARGET=json.dumps(target))


def plain_dbt():
    with rig.Cluster(token=ADMINISTRATOR) as cluster:
        cluster.run(GUIDE[0][2] + "INSERT INTO loads VALUES (1, 'ann', 1), (2, 'bob', 1)")
        token = create_token(cluster, "ann", subscribe=["prod.board*", "*"])
        policy = "DROP POLICY IF EXISTS own ON {{ this }}; CREATE POLICY own ON {{ this }} USING (dispatcher = current_user)"
        write_project(cluster.folder, cluster, {"type: freshet": "type: postgres"})
        (cluster.folder / "models/board.sql").write_text(f'{{{{ config(post_hook="{policy}") }}}} select *, true as is_heavy from public.loads')
        seen, done = set(), threading.Event()

        def poll():
            while not done.wait(0.01):
                for name in ("prod.board", "prod.board__dbt_tmp", "prod.board__dbt_backup", "dbt_ann.board"):
                    seen.update(row[0] for row in cluster.sql(f"SELECT dispatcher FROM {name}", token=token)[1].get("rows", []))

        poller = spawn(poll)
        with_dbt("dbt run --target prod; dbt run --target prod --full-refresh --select board; dbt run", cluster.folder)
        done.set()
        poller.join()
        assert seen == {"ann"}, seen


DUMPED = """
    CREATE ROLE reader; CREATE SCHEMA ops; COMMENT ON SCHEMA ops IS 'Operations';
    CREATE TABLE ops.ports (id SERIAL PRIMARY KEY, code CHAR(5) NOT NULL UNIQUE, name VARCHAR(40) DEFAULT 'unknown', tags TEXT[] DEFAULT '{}');
    CREATE TABLE ops.loads (
        id UUID PRIMARY KEY DEFAULT gen_random_uuid(), port INT REFERENCES ops.ports, kg NUMERIC(9, 2) CHECK (kg > 0),
        state VARCHAR(9) DEFAULT 'new' CHECK (state IN ('new', 'done')), tonnes NUMERIC GENERATED ALWAYS AS (kg / 1000) STORED,
        due TIMESTAMPTZ DEFAULT 'infinity', made TIMESTAMP DEFAULT CURRENT_TIMESTAMP, notes JSONB DEFAULT '{}');
    CREATE TABLE "Pings" (n BIGINT GENERATED ALWAYS AS IDENTITY, day DATE DEFAULT CURRENT_DATE);
    CREATE INDEX ON ops.loads (port); COMMENT ON COLUMN ops.loads.kg IS 'It''s gross';
    CREATE VIEW open_loads AS SELECT l.id, p.code FROM ops.loads l JOIN ops.ports p ON p.id = l.port WHERE state <> 'done';
    INSERT INTO ops.ports (code) VALUES ('NOOSL'), ('SEGOT'); INSERT INTO "Pings" DEFAULT VALUES;
    INSERT INTO ops.loads (port, kg) SELECT 1 + n % 2, n FROM generate_series(1, 20000) n;
    CREATE MATERIALIZED VIEW ops.by_port AS SELECT code, count(*) FROM open_loads GROUP BY code;
    GRANT USAGE ON SCHEMA ops TO reader; GRANT SELECT ON ops.by_port TO reader"""


def dump():
    """All loads but sequences, and constraints that would not be enforced."""
    with Postgres() as server:
        server.sql(DUMPED)
        for programs in (server.programs, Path(os.environ["POSTGRES_18_BIN"])):
            script = subprocess.run([programs / "pg_dump", *server.client], capture_output=True, text=True, check=True).stdout
            with rig.Cluster(token=ADMINISTRATOR) as cluster:
                token = create_token(cluster, "reader")
                load = [programs / "psql", "-Xqb", "-v", "VERBOSITY=verbose", cluster.dsn()]
                complaints = subprocess.run(load, input=script, capture_output=True, text=True, check=True).stderr
                for error in complaints.split("ERROR:")[1:]:
                    statement = error.split("STATEMENT:")[1]
                    assert "_seq" in statement or ("0A000" in error and re.search("UNIQUE|FOREIGN KEY", statement)), error
                with psycopg.connect(cluster.dsn()) as here, psycopg.connect(f"host=127.0.0.1 port={server.port} user=postgres") as there:
                    for connection in (here, there):  # Python has no infinite time.
                        connection.adapters.register_loader("timestamptz", psycopg.types.string.TextLoader)
                        connection.execute("SET timezone = 'UTC'")
                    for name in ("ops.ports", "ops.loads", '"Pings"', "open_loads", "ops.by_port"):
                        query = f"SELECT * FROM {name} ORDER BY 1"
                        rows, expected = here.execute(query).fetchall(), there.execute(query).fetchall()
                        assert rows == expected, (name, rows[:3], expected[:3])
                cluster.run("INSERT INTO ops.loads (port, kg) VALUES (1, 1); DELETE FROM ops.ports WHERE id = 2")
                assert cluster.run("TABLE ops.by_port", token=token) == [["NOOSL", 10001]]
                back = subprocess.run([programs / "pg_dump", "--schema-only", "--no-owner", cluster.dsn()], capture_output=True, text=True)
                assert all(part in back.stdout for part in ("CREATE SCHEMA ops", "DEFAULT gen_random_uuid()", "loads_kg_check", "gross")), back


rig.options.bin = sys.argv[1]
globals()[sys.argv[2]]()
