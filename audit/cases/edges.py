"""Finds at the edges of a cluster: its sources, its sinks, PostgreSQL's protocol and the clients."""

import json
import select
import socket
import subprocess
import sys
import threading
import time

from connectors_rig import (
    Broker,
    Postgres,
    Producer,
    have_sent,
    psycopg,
    sinks,
)
from rig import CHECKOUT, CONTROL, Cluster, bug, main, spawn, until
from sources_rig import follow, problems

sys.path.insert(0, str(CHECKOUT / "clients/python"))
import freshet  # noqa: E402

# A source looks at the catalog every 100 ms, so each of these tables is altered at another moment of that time.
TRIES = [f"docs{number}" for number in range(10)]


def address(cluster):
    return f"{cluster.host}:{cluster.ports['g1']}"


def node(cluster, script, argument):
    """What a script prints. It may import the TypeScript client and the hooks."""
    out, modules = cluster.folder / "node", (CHECKOUT / ".tools/node/node_modules").resolve()
    out.mkdir()
    (out / "node_modules").symlink_to(modules)
    (out / "package.json").write_text('{"type": "module"}')
    (out / "main.js").write_text(script)
    for name in ("freshet.ts", "react.ts"):
        (out / name).write_text((CHECKOUT / "clients/typescript/src" / name).read_text())
    flags = ["--target", "es2022", "--module", "nodenext", "--skipLibCheck", "--noCheck"]
    subprocess.run(["node", modules / "typescript/bin/tsc", *flags, "react.ts"], cwd=out, check=True, timeout=60)
    return subprocess.check_output(["node", "main.js", argument], cwd=out, timeout=60, text=True).strip()


def start_expiry(cluster, table):
    time.sleep(0.5 + 0.013 * TRIES.index(table))
    cluster.run(f"ALTER TABLE {table} SET (ttl_expiration_expression = $$seen + INTERVAL '1 day'$$)")
    time.sleep(1 if CONTROL else 0)


def judge_bodies(cluster):
    time.sleep(3)
    lost = [table for table in TRIES if cluster.run(f"SELECT 1 FROM {table} WHERE body IS NULL")]
    return bool(lost), f"{len(lost)} of {len(TRIES)} tables have NULL for the body, with {len(problems(cluster))} problems"


@bug
def included_column_lets_foreign_record_erase_row():
    """With INCLUDE, a Kafka record with no field for any column is a row of NULLs, which replaces a sound row, and no error."""
    with Broker() as broker, Cluster(workers=1) as cluster:
        broker.create("readings")
        include = "" if CONTROL else "INCLUDE KEY AS sensor"
        cluster.run(f"CREATE TABLE readings (sensor TEXT PRIMARY KEY, celsius REAL) {include} WITH ({broker.options('readings')})")
        broker.produce("readings", [("a", '{"celsius": 21.5}'), ("a", '{"heartbeat": true}'), ("z", '{"celsius": 1}')])
        assert until(lambda: cluster.run("SELECT 1 FROM readings WHERE sensor = 'z'"), 60)
        rows, errors = cluster.run("SELECT * FROM readings WHERE sensor = 'a'"), cluster.run("SELECT error FROM readings_errors")
        return rows != [["a", 21.5]], f"the table has {rows}, errors {errors}"


@bug
def two_publications_split_transactions():
    """Two tables with one URL and two publications get a slot each, without a notice, so their views show parts of transactions."""
    with Postgres() as postgres, Cluster(workers=1) as cluster:
        notices = []
        for table in ("debits", "credits"):
            postgres.run(f"CREATE TABLE {table} (id int PRIMARY KEY, n int); INSERT INTO {table} VALUES (1, 0)")
            postgres.run(f"CREATE PUBLICATION of_{table} FOR TABLE {table}")
        postgres.run("CREATE PUBLICATION of_both FOR TABLE debits, credits")
        for table in ("debits", "credits"):
            publication = f", postgres_publication = 'of_{'both' if CONTROL else table}'"
            status, reply = cluster.sql(follow(postgres, table, "id INT PRIMARY KEY, n INT", publication))
            if status == 400:
                return False, f"it is refused: {reply}"
            notices += reply.get("notices", [])
        cluster.run("CREATE MATERIALIZED VIEW books AS SELECT d.n AS debit, c.n AS credit FROM debits d JOIN credits c USING (id)")
        messages, shown = cluster.subscribe({"views": "books"}), []
        next(messages)
        for turn in (1, 2, 3):
            postgres.run(f"""UPDATE debits SET n = {turn}; UPDATE credits SET n = {turn} WHERE id = 1;
                             INSERT INTO credits SELECT {turn} * 100000 + i, 0 FROM generate_series(1, 100000) i""")
            deadline = time.time() + 30
            while [turn, turn] not in shown:
                assert time.time() < deadline, shown
                shown += next(messages).get("views", {}).get("books", {}).get("put", [])
        torn = [row for row in shown if row[0] != row[1]]
        return bool(torn), f"{len(torn)} of {len(shown)} states had half a transaction, such as {torn[:2]}; notices {notices}"


HOOKS = """
import React from "react";
import Renderer from "react-test-renderer";
import { Client } from "./freshet.js";
import { useLiveQuery } from "./react.js";
const [address, gateway, switches] = JSON.parse(process.argv[2]);
const [client, sleep] = [new Client([address]), (ms) => new Promise((done) => setTimeout(done, ms))];
let shown;
function Page({ desk }) {
  shown = useLiveQuery(client, `SELECT id FROM open WHERE desk = ${desk}`);
  return null;
}
const page = Renderer.create(React.createElement(Page, { desk: 1 }));
for (let turn = 0; turn < 200 && !shown?.connected; turn++) await sleep(50);
process.kill(gateway, "SIGSTOP");
for (const desk of switches) {
  page.update(React.createElement(Page, { desk }));
  await sleep(4000);
}
await sleep(15000);
console.log(JSON.stringify(shown));
process.exit(0);
"""


@bug
def hook_calls_old_rows_connected():
    """If a hook's query changes and changes back while the gateway is silent, it shows the old rows as connected for the whole outage."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY, desk INT) WITH (on_conflict = 'replace'); CREATE MATERIALIZED VIEW open AS TABLE t; INSERT INTO t VALUES (7, 1)")
        given = json.dumps([address(cluster), cluster.nodes["g1"].pid, [] if CONTROL else [2, 1]])
        shown = json.loads(node(cluster, HOOKS, given))
        return shown["connected"] or not shown["loading"], f"after 15 s or more without a message, the hook gives {shown}"


def follow_live(client, view):
    """Follows a view with the Python client. The list has its newest rows, or the exception that has ended it."""
    newest = [None]

    def read():
        try:
            for live in client.live([view]):
                newest[0] = sorted(row["id"] for row in live.rows(view))
        except Exception as error:
            newest[0] = error
    spawn(read)
    assert until(lambda: isinstance(newest[0], list), 60), newest
    return newest


@bug
def one_json_value_ends_python_subscribers():
    """One accepted `json` value, with a long integer or a huge exponent, ends every Python subscriber of its view, and each later one."""
    with Cluster(workers=1) as cluster:
        outcomes = {}
        for table, value in {"digits": "7" * 5000, "exponent": "1e99999999999999999999", "depth": "[" * 2000 + "]" * 2000}.items():
            cluster.run(f"CREATE TABLE {table} (id INT PRIMARY KEY, doc JSON); CREATE MATERIALIZED VIEW of_{table} AS TABLE {table}")
            newest = follow_live(freshet.Client([address(cluster)]), f"of_{table}")
            if cluster.sql(f"INSERT INTO {table} VALUES (1, '{7 if CONTROL else value}')")[0] == 200:
                until(lambda newest=newest: newest[0], 10)
                outcomes[table] = repr(newest[0])[:60]
        return any(it != "[1]" for it in outcomes.values()), f"the subscribers have {outcomes}"


@bug
def caseless_table_merges_sinks_keys():
    """A sink accepts a table whose key ignores letter case. Two keys then share a row, and deleting one deletes the other's."""
    with Postgres() as postgres, Cluster(workers=1) as cluster:
        postgres.run("CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)")
        postgres.run(f"CREATE TABLE logins (name text {'' if CONTROL else 'COLLATE caseless'} PRIMARY KEY, n int)")
        cluster.run("CREATE TABLE t (name TEXT PRIMARY KEY, n INT); CREATE MATERIALIZED VIEW logins AS TABLE t")
        status, reply = cluster.sql(f"CREATE SINK s FROM logins WITH ({postgres.options})")
        if status != 200:
            return False, f"it is refused: {reply}"
        for statement in ("INSERT INTO t VALUES ('ann', 1)", "INSERT INTO t VALUES ('Ann', 2)", "DELETE FROM t WHERE name = 'Ann'"):
            cluster.run(statement)
            have_sent(cluster, 10)
        here, there, state = cluster.run("TABLE logins"), postgres.run("TABLE logins"), sinks(cluster)["s"]["state"]
        return here != there and state == "running", f"the view has {here}, PostgreSQL {there}, and the sink is {state}"


@bug
def failed_query_keeps_its_set():
    """A SET outlives the failure of the query that it is part of, so later statements delete the rows of another schema."""
    def left_by(dsn):
        with psycopg.connect(dsn, autocommit=True) as link:
            link.execute("CREATE SCHEMA archive; CREATE TABLE archive.jobs (id INT PRIMARY KEY); CREATE TABLE jobs (id INT PRIMARY KEY)")
            link.execute("INSERT INTO archive.jobs VALUES (1); INSERT INTO jobs VALUES (2)")
            try:
                link.execute("BEGIN;" * CONTROL + "SET search_path = archive; INSERT INTO jobs VALUES (NULL); RESET search_path")
            except psycopg.Error:
                link.rollback()
            link.execute("DELETE FROM jobs")
            return {schema: link.execute(f"TABLE {schema}.jobs").fetchall() for schema in ("archive", "public")}

    with Postgres() as postgres, Cluster(workers=1) as cluster:
        here, there = left_by(cluster.dsn()), left_by(postgres.url)
        return here != there, f"the statements leave {here}, and in PostgreSQL {there}"


@bug
def subscribe_takes_column_for_text():
    """In SUBSCRIBE's WHERE, a column or a function such as `current_user` is read as a quoted text, so other rows are sent."""
    with Cluster(workers=1) as cluster, psycopg.connect(cluster.dsn(), autocommit=True) as link:
        link.execute("CREATE TABLE t (id INT PRIMARY KEY, owner TEXT, author TEXT); CREATE MATERIALIZED VIEW v AS TABLE t")
        link.execute("INSERT INTO t VALUES (1, 'ann', 'ann'), (2, 'author', 'bo'), (3, current_user, 'bo')")
        wrong = {}
        for value in ["'ann'"] if CONTROL else ["author", "current_user"]:
            selected = [id for id, in link.execute(f"SELECT id FROM v WHERE owner = {value}")]
            try:
                link.execute(f"CLOSE ALL; DECLARE feed CURSOR FOR SUBSCRIBE v WHERE owner = {value}")
            except psycopg.Error:
                continue
            if (sent := [row[3] for row in link.execute("FETCH ALL feed") if row[1] == "insert"]) != selected:
                wrong[value] = f"SUBSCRIBE {sent}, SELECT {selected}"
        return bool(wrong), f"these differ: {wrong}"


@bug
def copy_out_has_generated_column():
    """`COPY t TO STDOUT` has the generated columns, unlike PostgreSQL's and unlike `COPY t FROM`, so it can't be loaded again."""
    with Cluster(workers=1) as cluster, psycopg.connect(cluster.dsn(), autocommit=True) as link:
        generated = "" if CONTROL else "twice INT GENERATED ALWAYS AS (2 * id) STORED,"
        link.execute(f"CREATE TABLE t (id INT PRIMARY KEY, {generated} n INT); INSERT INTO t (id, n) VALUES (1, 5)")
        with link.cursor().copy("COPY t TO STDOUT CSV") as copy:
            data = b"".join(copy)
        return data != b"1,5\n", f"it gives {data}"


def cutting_relay(cluster, mark):
    """The address of a TCP proxy to g1. It closes one connection in place of the first reply to a request that has `mark`."""
    server, cuts = socket.create_server((cluster.host, 0)), [] if CONTROL else [True]

    def serve(near):
        with near, socket.create_connection((cluster.host, cluster.ports["g1"])) as far:
            is_marked = False
            while data := (source := select.select([near, far], [], [])[0][0]).recv(65536):
                is_marked |= source is near and mark in data
                if source is far and is_marked and cuts and cuts.pop():
                    return
                (far if source is near else near).sendall(data)

    def accept():
        while True:
            threading.Thread(target=serve, args=server.accept()[:1], daemon=True).start()

    spawn(accept)
    return f"{cluster.host}:{server.getsockname()[1]}"


PAGE = """
import { readFileSync } from "node:fs";
import { chromium } from "playwright-core";
const address = process.argv[2];
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, chromiumSandbox: false });
const page = await browser.newPage();
await page.goto(`http://${address}/healthz`);
console.log(await page.evaluate(async ([address, source]) => {
  const { Client } = await import(URL.createObjectURL(new Blob([source], { type: "text/javascript" })));
  const client = new Client([address]);
  await client.sql("SELECT 1");
  return client.sql("UPDATE accounts SET balance = balance - 30").then(() => "succeeded", (error) => `failed with ${error.code}`);
}, [address, readFileSync("freshet.js", "utf8")]));
await browser.close();
"""


@bug
def browser_runs_statement_twice():
    """If a connection closes before the reply to `client.sql`, Chromium sends the statement again. It counts twice, and the call succeeds."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT); INSERT INTO accounts VALUES (1, 100)")
        outcome = node(cluster, PAGE, cutting_relay(cluster, b"UPDATE"))
        cluster.run("INSERT INTO accounts VALUES (2, 0)")
        [[balance]] = cluster.run("SELECT balance FROM accounts WHERE id = 1")
        return balance != 70, f"one call that takes 30 from 100 {outcome}, and left {balance}"


@bug
def renewed_token_ends_subscription_to_renamed_view():
    """A client forgets its epoch when it renews its token, so a subscription that has followed a rename then fails."""
    with Cluster(workers=1, token="administrator-" * 3) as cluster:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS TABLE t")
        tokens = [cluster.ask("POST", "/v1/tokens", json.dumps({"name": name, "subscribe": ["*"]}), "application/json")[1]["token"]
                  for name in ("first", "second")]
        newest = follow_live(freshet.Client([address(cluster)], lambda: tokens[0]), "v")
        cluster.run(("" if CONTROL else "ALTER MATERIALIZED VIEW v RENAME TO w;") + "INSERT INTO t VALUES (1)")
        assert until(lambda: newest[0] == [1], 60), newest
        tokens.pop(0)
        assert cluster.open("DELETE", "/v1/tokens/first").status < 300
        time.sleep(2)
        cluster.run("INSERT INTO t VALUES (2)")
        return not until(lambda: newest[0] == [1, 2], 10), f"after the renewal, the subscriber has {newest[0]!r}"


@bug
def new_expiry_nulls_large_value():
    """An update in PostgreSQL just after a followed table has got an expiry brings an expired row back with NULL for its large value."""
    with Postgres() as postgres, Cluster(workers=1) as cluster, psycopg.connect(postgres.url, autocommit=True) as link:
        for table in TRIES:
            link.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, seen timestamptz, body text)")
            link.execute(f"INSERT INTO {table} SELECT 1, '2020-01-01', string_agg(md5(i::text), '') FROM generate_series(1, 500) i")
        cluster.run(";".join(follow(postgres, table, "id INT PRIMARY KEY, seen TIMESTAMPTZ, body TEXT") for table in TRIES))
        for table in TRIES:
            start_expiry(cluster, table)
            link.execute(f"UPDATE {table} SET seen = '2100-01-01'")
            assert until(lambda table=table: cluster.run(f"SELECT 1 FROM {table} WHERE seen > now()"), 30)
        return judge_bodies(cluster)


@bug
def new_expiry_nulls_debeziums_large_value():
    """As `new_expiry_nulls_large_value`, for an event of Debezium, which should have gone to the table of errors."""
    with Broker() as broker, Cluster(workers=1) as cluster:
        producer = Producer(broker.settings)

        def send(topic, op, seen, body):
            producer.produce(topic, json.dumps({"op": op, "after": {"id": 1, "seen": seen, "body": body}}), '{"id": 1}')
            assert producer.flush(20) == 0
        for table in TRIES:
            broker.create(table)
            send(table, "c", "2020-01-01T00:00:00Z", "text")
            cluster.run(f"CREATE TABLE {table} (id INT PRIMARY KEY, seen TIMESTAMPTZ, body TEXT) "
                        f"WITH ({broker.options(table)}, envelope = 'debezium')")
        for table in TRIES:
            assert until(lambda table=table: cluster.run(f"TABLE {table}"), 30)
            start_expiry(cluster, table)
            send(table, "u", "2100-01-01T00:00:00Z", "__debezium_unavailable_value")
        return judge_bodies(cluster)


@bug
def wider_tombstone_deletes_another_row():
    """A tombstone whose key has a field beyond the table's key deletes a row that has another value in that field's column."""
    with Broker() as broker, Cluster(workers=1) as cluster:
        broker.create("orders")
        key = "tenant, id" if CONTROL else "id"
        cluster.run(f"CREATE TABLE orders (tenant TEXT, id INT, PRIMARY KEY ({key})) WITH ({broker.options('orders')})")
        ours, theirs, last = (json.dumps({"tenant": tenant, "id": id}) for tenant, id in [("a", 1), ("b", 1), ("a", 2)])
        broker.produce("orders", [(ours, ours), (theirs, None), (last, last)])
        assert until(lambda: cluster.run("SELECT 1 FROM orders WHERE id = 2 UNION ALL SELECT 1 FROM orders_errors"), 60)
        rows, errors = cluster.run("TABLE orders"), cluster.run("SELECT error FROM orders_errors")
        return ["a", 1] not in rows and not errors, f"after a tombstone for (b, 1), the table has {rows}, errors {errors}"


@bug
def sink_alters_values_that_fit():
    """A sink takes `jsonb` for `json`, which drops members with one name, and `float8` for `real`, where it writes another number."""
    with Postgres() as postgres, Cluster(workers=1) as cluster:
        altered = {}
        for ty, wider, value in [("json", "jsonb", '{"a": 1, "a": 2}'), ("real", "float8", "0.1")]:
            view, wider = f"of_{ty}", ty if CONTROL else wider
            postgres.run(f"CREATE TABLE {view} (id int PRIMARY KEY, v {wider})")
            cluster.run(f"CREATE TABLE t_{ty} (id INT PRIMARY KEY, v {ty}); INSERT INTO t_{ty} VALUES (1, '{value}')")
            cluster.run(f"CREATE MATERIALIZED VIEW {view} AS TABLE t_{ty}")
            if cluster.sql(f"CREATE SINK {view} FROM {view} WITH ({postgres.options})")[0] == 200:
                assert have_sent(cluster)
                here, there = (side.run(f"SELECT v{'::float8' * (ty == 'real')}::text FROM {view}") for side in (cluster, postgres))
                altered |= {ty: (here, there)} if here != there else {}
        return bool(altered), f"the view's and PostgreSQL's values differ for {altered}"


@bug
def late_isolation_level_loses_update():
    """SET TRANSACTION ISOLATION LEVEL is accepted after a query, and does not cover it. So REPEATABLE READ overwrites another's update."""
    with Cluster(workers=1) as cluster, psycopg.connect(cluster.dsn(), autocommit=True) as link:
        link.execute("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT); INSERT INTO accounts VALUES (1, 100)")
        try:
            link.execute("BEGIN" + CONTROL * " ISOLATION LEVEL REPEATABLE READ")
            [(balance,)] = link.execute("SELECT balance FROM accounts")
            link.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            cluster.run("UPDATE accounts SET balance = balance + 5")
            link.execute(f"UPDATE accounts SET balance = {balance - 30}; COMMIT")
        except psycopg.Error as error:
            return False, f"it fails with {error.sqlstate}"
        return True, f"+5 and -30 have both committed, and left {link.execute('SELECT balance FROM accounts').fetchall()} of 100"


if __name__ == "__main__":
    main()
