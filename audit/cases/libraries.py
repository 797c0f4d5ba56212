"""Finds in what runs on the user's side: the clients, the command line, dbt and PostgreSQL's drivers.

They try the clients of this checkout.
"""

import asyncio
import atexit
import json
import os
import socket
import subprocess
import sys
import time

from rig import CHECKOUT, CONTROL, PATIENCE, Cluster, bug, main, options, spawn, until

sys.path.insert(0, str(CHECKOUT / "clients/python"))
import freshet  # noqa: E402


def address(cluster):
    return f"{cluster.host}:{cluster.ports['g1']}"


def command(cluster, *words):
    done = subprocess.run([options.bin, *words, "--gateway", address(cluster)], capture_output=True, text=True, timeout=60)
    return done.returncode, " ".join((done.stdout + done.stderr).split())


def node(cluster, script, timeout=60):
    """What a script prints last, as JSON, or None if it does not end. It has the TypeScript client as `freshet`."""
    out = cluster.folder / "node"
    if not out.exists():
        compiler = CHECKOUT / ".tools/node/node_modules/typescript/bin/tsc"
        flags = ["--target", "es2022", "--module", "es2022", "--skipLibCheck", "--outDir", out]
        subprocess.run(["node", compiler, *flags, CHECKOUT / "clients/typescript/src/freshet.ts"], cwd=cluster.folder, check=True)
        (out / "package.json").write_text('{"type": "module"}')
    (out / "main.js").write_text('import * as freshet from "./freshet.js";\n' + script)
    try:
        return json.loads(subprocess.check_output(["node", out / "main.js"], timeout=timeout).splitlines()[-1])
    except subprocess.TimeoutExpired:
        return None


def relay(cluster, reply_for=lambda reply: reply, bytes_per_second=None):
    """The address of a proxy that passes one request a connection on to g1, and answers with what `reply_for` makes of the reply."""
    server = socket.create_server((cluster.host, 0))

    def serve(near):
        with near, socket.create_connection((cluster.host, cluster.ports["g1"])) as far, near.makefile("rb") as request:
            try:
                head = list(iter(lambda: request.readline().rstrip(), b""))
                left = sum(int(line[15:]) for line in head if line.lower().startswith(b"content-length:"))
                head = [line for line in head if not line.lower().startswith(b"connection:")]
                far.sendall(b"\r\n".join([*head, b"Connection: close", b"", b""]))
                due = time.time()
                while left:
                    if not (piece := request.read(min(left, 16384))):
                        return
                    far.sendall(piece)
                    left -= len(piece)
                    due += len(piece) / bytes_per_second if bytes_per_second else 0
                    time.sleep(max(0, due - time.time()))
                if head:
                    near.sendall(reply_for(far.makefile("rb").read()))
            except OSError:
                pass

    def accept():
        while True:
            near, _ = server.accept()
            spawn(lambda near=near: serve(near))

    spawn(accept)
    return "{}:{}".format(*server.getsockname())


@bug
def proxy_500_loses_next_batch():
    """After a proxy has answered 500 in place of a lost reply, a producer's next batch is acknowledged and not stored."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE py (id INT); CREATE TABLE ts (id INT)")

        def flaky():
            faults = [b"HTTP/1.1 %d Error\r\nContent-Length: 0\r\nConnection: close\r\n\r\n" % (502 if CONTROL else 500)]
            return relay(cluster, lambda reply: faults.pop() if faults else reply)

        producer, acked = freshet.Client([flaky()]).producer(), {"py": []}
        for id in (1, 2, 3):
            try:
                producer.send("py", [{"id": id}])
                acked["py"].append(id)
            except freshet.Error:
                pass
        acked["ts"] = node(cluster, f"""
            const [producer, acked] = [new freshet.Client(["{flaky()}"]).producer(), []];
            for (const id of [1, 2, 3]) await producer.send("ts", [{{ id }}]).then(() => acked.push(id), () => {{}});
            console.log(JSON.stringify(acked));""")
        cluster.send("py", [{"id": 0}])
        stored = {table: [id for id, in cluster.run(f"SELECT id FROM {table} WHERE id > 0 ORDER BY id")] for table in acked}
        return any(set(acked[table]) - set(stored[table]) for table in acked), f"acknowledged {acked}, stored {stored}"


@bug
def forked_producer_loses_batches():
    """A Python producer without a name, made before a fork, has the batches of all but one process acknowledged and dropped."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE events (id INT)")
        program = f"""
import multiprocessing, freshet
client = freshet.Client([{address(cluster)!r}])
producer = client.producer()
def store(id):
    try:
        return bool({'client.producer()' if CONTROL else 'producer'}.send("events", [dict(id=id)]))
    except freshet.Error:
        return False
with multiprocessing.get_context("fork").Pool(4) as pool:
    print(sum(pool.map(store, range(1, 101))))
"""
        acked = int(subprocess.check_output([sys.executable, "-B", "-c", program], cwd=CHECKOUT / "clients/python", timeout=60))
        cluster.send("events", [{"id": 0}])
        [[stored]] = cluster.run("SELECT count(*) FROM events WHERE id > 0")
        return stored < acked, f"{acked} batches were acknowledged, and {stored} are stored"


@bug
def named_load_skips_new_table_in_schema():
    """`freshet ingest --producer` into a table outside `public` that was made anew reports success, and stores nothing."""
    with Cluster(workers=1) as cluster:
        table, file = "pings" if CONTROL else "ops.pings", cluster.folder / "pings.csv"
        file.write_text("id\n1\n2\n3\n")
        cluster.run(f"CREATE SCHEMA ops; CREATE TABLE {table} (id INT)")
        assert command(cluster, "ingest", table, file, "--producer", "history")[0] == 0
        cluster.run(f"DROP TABLE {table}")
        cluster.run(f"CREATE TABLE {table} (id BIGINT)")
        code, said = command(cluster, "ingest", table, file, "--producer", "history")
        cluster.send(table, [{"id": 0}])
        [[stored]] = cluster.run(f"SELECT count(*) FROM {table} WHERE id > 0")
        return code == 0 and stored != 3, f"exit {code}, {said[:110]!r}, and the table has {stored} rows"


@bug
def prepared_select_swaps_columns():
    """After a view is replaced by one with its columns in another order, asyncpg gives each value under the other's name."""
    import asyncpg

    async def read(cluster):
        link = await asyncpg.connect(host=cluster.host, port=cluster.ports["g1"] + 1, user="freshet")
        if not CONTROL:
            await link.fetchrow("SELECT * FROM totals")
        cluster.run("CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT sum(owed) AS owed, sum(paid) AS paid FROM bills")
        try:
            return dict(await link.fetchrow("SELECT * FROM totals"))
        except asyncpg.FeatureNotSupportedError:
            return None
        finally:
            await link.close()

    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE bills (paid INT, owed INT); INSERT INTO bills VALUES (1, 900)")
        cluster.run("CREATE MATERIALIZED VIEW totals AS SELECT sum(paid) AS paid, sum(owed) AS owed FROM bills")
        row = asyncio.run(read(cluster))
        return row not in (None, {"paid": 1, "owed": 900}), f"paid is 1 and owed is 900, and the driver gives {row}"


@bug
def clients_never_finish_on_slow_link():
    """The Python and TypeScript producers send a batch for ever, without a word, if its upload takes over 15 s."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE py (id INT, note TEXT); CREATE TABLE ts (id INT, note TEXT)")
        slow = relay(cluster, bytes_per_second=None if CONTROL else 700_000)
        program = f"import freshet; freshet.Client([{slow!r}]).producer().send('py', [dict(id=id, note='x' * 10000) for id in range(2500)])"
        python = subprocess.Popen([sys.executable, "-B", "-c", program], cwd=CHECKOUT / "clients/python")
        atexit.register(python.kill)
        ended = node(cluster, f"""
            const rows = Array.from({{ length: 2500 }}, (_, id) => ({{ id, note: "x".repeat(10000) }}));
            await new freshet.Client(["{slow}"]).producer().send("ts", rows).catch(() => {{}});
            console.log('["ts"]');""", timeout=PATIENCE) or []
        ended += ["py"] * until(lambda: python.poll() is not None, 150 if ended else 1)
        python.kill()
        stored = cluster.run("SELECT (SELECT count(*) FROM py), (SELECT count(*) FROM ts)")[0]
        return len(ended) < 2, f"25 MB need 36 s on the slow link; the sends that ended are {ended}, and {stored} rows are stored"


def dbt(cluster, models, threads=4):
    """Writes these models, and runs dbt with the guide's profile. Gives its first error, or None."""
    folder = cluster.folder / "dbt"
    (folder / "models").mkdir(parents=True, exist_ok=True)
    output = {"type": "freshet", "host": cluster.host, "port": cluster.ports["g1"] + 1, "schema": "prod", "threads": threads}
    output |= {"dbname": "freshet", "user": "freshet", "password": ""}
    (folder / "profiles.yml").write_text(json.dumps({"p": {"target": "prod", "outputs": {"prod": output}}}))
    (folder / "dbt_project.yml").write_text(json.dumps({"name": "p", "profile": "p", "models": {"+materialized": "materialized_view"}}))
    for name, text in models.items():
        (folder / f"models/{name}.sql").write_text(text)
    environment = os.environ | {"PYTHONPATH": str(CHECKOUT / "clients/dbt-freshet"), "DO_NOT_TRACK": "1", "PYTHONDONTWRITEBYTECODE": "1"}
    words = [CHECKOUT / ".tools/dbt/bin/dbt", "--no-use-colors", "build"]
    done = subprocess.run(words, cwd=folder, env=environment, capture_output=True, text=True, timeout=90)
    return " ".join(done.stdout.split("Database Error", 1)[-1].split())[:200] if done.returncode else None


@bug
def dbt_threads_conflict_over_a_reader():
    """With the guide's four threads, `dbt run` fails with 40001 when two edited models have a reader in common."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE loads (id INT PRIMARY KEY, kg INT); INSERT INTO loads VALUES (1, 5)")
        reader = {"board": "select * from {{ ref('a') }} join {{ ref('b') }} using (id)"}
        for version in range(1, 5):
            models = {name: f"select id, kg * {version} as {name} from public.loads" for name in "ab"}
            error = dbt(cluster, models | reader, 1 if CONTROL else 4)
            assert version > 1 or not error, error
            if error:
                return True, f"edit {version - 1} is half deployed, as {cluster.run('SELECT * FROM prod.board')}: {error}"
        return False, "three edits were deployed"


@bug
def dbt_cannot_rename_a_guarded_column():
    """dbt can't deploy a model that renames a column together with the policy or the index that reads it."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE loads (id INT PRIMARY KEY, dispatcher TEXT)")
        configs = {"policed": "policies={'own': 'NAME = current_user'}", "indexed": "indexes=[{'columns': ['NAME']}]"}

        def model(name, column):
            head = "" if CONTROL else f"{{{{ config({configs[name]}) }}}}"
            return {name: f"{head} select id, dispatcher as NAME from public.loads".replace("NAME", column)}

        assert not (error := dbt(cluster, model("policed", "who") | model("indexed", "who"))), error
        errors = [dbt(cluster, model("policed", a) | model("indexed", b)) for a, b in (("agent", "who"), ("who", "agent"))]
        return any(errors), f"the errors are {errors}"


@bug
def null_partition_gets_the_default():
    """`freshet ingest` gives the rows of a NULL partition the column's default, and not NULL."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE sales (id INT, country TEXT %s)" % ("" if CONTROL else "DEFAULT 'US'"))
        for id, value in enumerate(["NO", "__HIVE_DEFAULT_PARTITION__"], 1):
            (folder := cluster.folder / "lake" / f"country={value}").mkdir(parents=True)
            (folder / "part-0.csv").write_text(f"id\n{id}\n")
        code, said = command(cluster, "ingest", "sales", cluster.folder / "lake")
        cluster.send("sales", [{"id": 0}])
        rows = cluster.run("SELECT * FROM sales WHERE id > 0 ORDER BY id")
        return code == 0 and rows != [[1, "NO"], [2, None]], f"exit {code}, {said[:80]!r}, and the rows are {rows}"


@bug
def slow_loop_shows_old_rows_as_fresh():
    """A loop over `client.live` that takes a second a turn falls ever further behind, while it is `connected` with no lag."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE ticks (id INT PRIMARY KEY, at FLOAT8); CREATE MATERIALIZED VIEW last AS SELECT max(at) AS at FROM ticks")
        end, turn, seen = time.time() + 32, 0 if CONTROL else 1, {}

        def write():
            while time.time() < end + 3:
                cluster.send("ticks", [{"id": 1, "at": time.time()}])
                time.sleep(0.1)

        def read():
            for live in freshet.Client([address(cluster)]).live(["last"]):
                seen["py"] = [round(time.time() - live.rows("last")[0]["at"]), live.connected, live.lag_ms]
                if time.time() > end:
                    return
                time.sleep(turn)

        cluster.send("ticks", [{"id": 1, "at": time.time()}])
        threads = [spawn(write), spawn(read)]
        seen["ts"] = node(cluster, """
            for await (const live of new freshet.Client(["%s"]).live(["last"])) {
              console.log(JSON.stringify([Math.round(Date.now() / 1000 - live.rows("last")[0].at), live.connected, live.lagMs]));
              if (Date.now() > %d) break;
              await new Promise((resolve) => setTimeout(resolve, %d));
            }""" % (address(cluster), end * 1000, turn * 1000))  # noqa: UP031
        [thread.join(10) for thread in threads]
        return any(age - lag / 1000 > 10 and connected for age, connected, lag in seen.values()), f"[seconds old, connected, lag_ms] is {seen}"


@bug
def changed_result_error_lacks_its_routine():
    """After ADD COLUMN, a prepared `SELECT *` fails without the field by which postgres.js knows to prepare it again."""
    import asyncpg

    async def read(cluster):
        link = await asyncpg.connect(host=cluster.host, port=cluster.ports["g1"] + 1, user="freshet")
        prepared = await link.prepare("SELECT * FROM bills")
        await link.execute("SELECT 1" if CONTROL else "ALTER TABLE bills ADD COLUMN note TEXT")
        try:
            return False, f"the rows are {await prepared.fetch()}"
        except asyncpg.FeatureNotSupportedError as error:
            return error.server_source_function != "RevalidateCachedQuery", f"0A000, with the routine {error.server_source_function}"
        finally:
            await link.close()

    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE bills (id INT)")
        return asyncio.run(read(cluster))


@bug
def surplus_parameter_is_ignored():
    """A statement that is bound to more values than it has parameters runs, where PostgreSQL refuses it with 08P01."""
    import psycopg

    with Cluster(workers=1) as cluster, psycopg.connect(cluster.dsn(), autocommit=True) as link:
        link.execute("CREATE TABLE bills (id INT PRIMARY KEY, owed INT); INSERT INTO bills VALUES (1, 10), (2, 20)")
        result = link.pgconn.exec_params(b"UPDATE bills SET owed = $1" + b" WHERE id = $2" * CONTROL, [b"0", b"2"])
        rows = link.execute("SELECT * FROM bills ORDER BY id").fetchall()
        return rows[0] != (1, 10), f"the reply is {result.command_status or result.error_message}, and the rows are {rows}"


@bug
def python_client_cannot_send_nan():
    """The Python producer writes a float NaN or infinity as a bare word, which is not JSON, so the batch is refused."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE readings (value FLOAT8)")
        rows = [{"value": float(text)} for text in (["1"] if CONTROL else ["nan", "inf"])]
        try:
            return False, str(freshet.Client([address(cluster)]).producer().send("readings", rows))
        except freshet.Error as error:
            return True, str(error)


@bug
def dbt_build_fails_on_unchanged_seed():
    """The second `dbt build` of an unchanged project fails, if a model joins a seed to a table with a retention."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE moves (port INT)" + ("" if CONTROL else " WITH (retention = '7 days')"))
        (cluster.folder / "dbt/seeds").mkdir(parents=True)
        (cluster.folder / "dbt/seeds/ports.csv").write_text("port,name\n1,Oslo\n")
        models = {"busy": "select name, count(*) from public.moves join {{ ref('ports') }} using (port) group by name"}
        assert not (error := dbt(cluster, models)), error
        error = dbt(cluster, models)
        return bool(error), f"the second build's error is {error}"


@bug
def proxy_500_doubles_named_load():
    """If a proxy answers 500 for a batch that was stored, running `freshet ingest --producer` again stores it twice."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE pings (id INT)")
        (file := cluster.folder / "pings.csv").write_text("id\n1\n2\n3\n")
        faults = [b"HTTP/1.1 %d Error\r\nContent-Length: 0\r\nConnection: close\r\n\r\n" % (502 if CONTROL else 500)] * 2
        flaky = relay(cluster, lambda reply: faults.pop() if faults and b'"rows":3' in reply else reply)
        words = [options.bin, "ingest", "pings", file, "--producer", "history", "--gateway", flaky]
        codes = [subprocess.run(words, capture_output=True, timeout=60).returncode for _ in range(3)]
        assert not faults and codes[-1] == 0, (faults, codes)
        cluster.send("pings", [{"id": 0}])
        stored = [id for id, in cluster.run("SELECT id FROM pings WHERE id > 0 ORDER BY id")]
        return stored != [1, 2, 3], f"the runs exit with {codes}, and the table has {stored}"


if __name__ == "__main__":
    main()
