"""Scenarios for sinks. They record what the destinations hold while nodes fail, and judge it epoch by epoch."""

import json
import subprocess
import tempfile
from collections import Counter
from itertools import groupby
from pathlib import Path
from time import sleep, time

import rig
import sources
from destinations import (
    Broker,
    Receiver,
    have_sent,
    parquet_rows,
    postgres_options,
    show_sinks,
)
from judge import Oracle, difference
from record import Cluster
from rig import until
from scenarios import SCENARIOS, harass, scenario

SECRETS = tempfile.TemporaryDirectory(prefix="secrets-")


def with_secrets(script):
    scenario(workers=3)(script)
    SCENARIOS[script.__name__][1]["flags"]["gateway"] += ["--secrets", SECRETS.name]


def first_of_each(run, name, items, may_repeat):
    """The items, each of which begins with its id, without repeats. Those must be equal, and the others in order."""
    firsts = {}
    for item in items:
        run.check("P113", firsts.setdefault(item[0], item) == item, lambda item=item: f"{name}: {firsts[item[0]]} came again as {item}")
    run.check("P113", may_repeat or len(firsts) == len(items), f"{name} has {len(items) - len(firsts)} repeats")
    run.check("P113", list(firsts) == sorted(firsts), f"{name} got its ids out of order")
    run.note(f"{name}: {len(firsts):,} events, {len(items) - len(firsts):,} repeats")
    return list(firsts.values())


def judge_changes(run, name, view, changes, promises="P112"):
    """Changes are (epoch, row, count). They must add up to the view's answer at each of their epochs, and at each batch's."""
    oracle, held, by_epoch = Oracle(run), Counter(), {epoch: list(of) for epoch, of in groupby(changes, lambda change: change[0])}
    run.check("P112", by_epoch, f"{name} has got nothing")
    for epoch in sorted(by_epoch.keys() | {batch.epoch for batch in run.batches if batch.epoch > min(by_epoch, default=0)}):
        oracle.advance(epoch)
        for _, row, count in by_epoch.get(epoch, []):
            held[row] += count
            if not held[row]:
                del held[row]
        if not judge_rows(run, promises, oracle, name, view, epoch, held):
            return


def judge_rows(run, promises, oracle, name, view, epoch, held):
    """A replacement takes effect at the epoch that its reply names."""
    right = oracle.rows(next(version for version in reversed(run.versions) if version.epoch <= epoch).definitions[view])
    return run.check(promises, dict.__eq__(held, right), lambda: f"{name}: {view} at epoch {epoch}: {difference(held, right)}")


def judge_parquet(run, view, rows, promises="P112"):
    first_of_each(run, "Parquet", [(row["_id"], row) for row in rows], may_repeat=False)
    changes = [(row["_epoch"], tuple(value for name, value in row.items() if name[0] != "_"), row["_diff"]) for row in rows]
    judge_changes(run, "Parquet", view, changes, promises)


def of_envelopes(envelopes):
    sides = [("before", -1), ("after", 1)]
    return [(epoch, tuple(it[side].values()), count) for epoch, it in envelopes for side, count in sides if it[side]]


def tables_of(postgres):
    """One consistent reading: the epoch, and the rows of each table."""
    rows = "(SELECT coalesce(json_agg(t), '[]') FROM {} t)"
    found = f"(SELECT max(epoch) FROM freshet_sinks), {rows.format('heavy')}, {rows.format('by_home')}"
    epoch, *tables = json.loads(postgres.sql(f"SELECT json_build_array({found})"))
    return epoch, {view: Counter(tuple(row.values()) for row in rows) for view, rows in zip(["heavy", "by_home"], tables, strict=True)}


def restored_copy(cluster, meanwhile):
    backup, store = str(cluster.folder / "backup"), str(cluster.folder / "restored")
    subprocess.run([rig.options.bin, "backup", "--store", cluster.store, "--to", backup], check=True, capture_output=True)
    meanwhile()
    subprocess.run([rig.options.bin, "restore", "--from", backup, "--store", store], check=True, capture_output=True)
    return Cluster(workers=2, gateways=2, coordinators=2, flags=cluster.flags, store=store)


@with_secrets
def sinks(run, rng):
    """Sinks to all four kinds of destination, while nodes and destinations fail and a view is replaced. Then a restored copy takes over."""
    cluster, files, readings = run.cluster, run.cluster.folder / "files", []
    with Receiver() as receiver, Broker() as broker, sources.Postgres() as postgres:
        files.mkdir()
        Path(SECRETS.name, "hook").write_text(receiver.secret)
        subprocess.run(["tansu", "topic", "create", "changes", "--partitions=1", f"--broker=tcp://{broker.address}"], check=True)
        run.begin(rate=5000)
        for definition in [
            f"hook FROM heavy WITH ({receiver.options('hook')})",
            f"tables FROM heavy, by_home WITH ({postgres_options(postgres)})",
            f"changes FROM by_port WITH ({broker.options('changes')}, envelope = 'debezium')",
            f"upserts FROM heavy WITH ({broker.options('upserts')})",
            f"files FROM kinds WITH (parquet_path = '{files}', commit_interval = '2 seconds')",
        ]:
            run.must(f"CREATE SINK IF NOT EXISTS {definition}")
        assert have_sent(cluster), show_sinks(cluster)

        def read_tables(seconds):
            for _ in range(seconds * 2):
                readings.append(tables_of(postgres))
                sleep(0.5)

        wait = harass(run, rng, 50)
        read_tables(15)
        receiver.status = 503
        postgres.stop()
        sleep(5)
        postgres.start("data")
        read_tables(10)
        receiver.status = 204
        read_tables(15)
        wait()
        for gateway in cluster.named("g"):
            cluster.freeze(gateway, seconds=7)
            read_tables(2)
        run.settle()
        lighter = "SELECT id, port, load FROM trucks WHERE load > 400"
        run.change(f"CREATE OR REPLACE MATERIALIZED VIEW heavy AS {lighter}", {"heavy": lighter})
        cluster.crash("w1", "g1")
        read_tables(5)

        def end_load():
            sleep(3)
            run.end_load()
            run.check("P112", have_sent(cluster), lambda: f"the sinks do not catch up: {show_sinks(cluster)}")

        def upserted():
            values = {key: value for _, key, value in broker.records("upserts")}.values()
            return Counter(tuple(json.loads(value).values()) for value in values if value)

        copy = restored_copy(cluster, end_load)
        hooks = first_of_each(run, "the webhook", receiver.accepted("hook"), may_repeat=True)
        judge_changes(run, "the webhook", "heavy", of_envelopes((event["data"]["epoch"], event["data"]) for _, event in hooks))
        at_swap = [event["data"] for _, event in hooks if event["data"]["epoch"] == run.versions[-1].epoch]
        unchanged = [it for it in at_swap if it["before"] == it["after"]]
        run.check("P116", 0 < len(at_swap) < 500 and not unchanged, f"the replacement sent {len(at_swap)} events")
        records = [json.loads(value) for _, _, value in first_of_each(run, "Kafka", broker.records("changes"), may_repeat=True)]
        judge_changes(run, "Kafka", "by_port", of_envelopes((it["source"]["epoch"], it) for it in records))
        judge_parquet(run, "kinds", parquet_rows(files))
        oracle = Oracle(run)
        readings.append(tables_of(postgres))
        for epoch, tables in readings:
            oracle.advance(epoch)
            for view, held in tables.items():
                judge_rows(run, "P114", oracle, "PostgreSQL", view, epoch, held)
        oracle.advance(cluster.acknowledged)
        for name, held in [("PostgreSQL", readings[-1][1]["heavy"]), ("Kafka's upserts", upserted())]:
            judge_rows(run, "P112", oracle, name, "heavy", cluster.acknowledged, held)

        with copy:
            requests = len(receiver.requests)
            copy.run("DELETE FROM trucks WHERE id % 3 = 0")
            sleep(8)
            is_still = (tables_of(postgres), len(receiver.requests)) == (readings[-1], requests)
            run.check("P117", is_still and {it["state"] for it in show_sinks(copy).values()} == {"paused"}, "a restored cluster has sent")
            run.check("P117", copy.sql("ALTER SINK hook RESUME")[0] == 400, "a sink of events resumed without FROM NOW")
            copy.run("ALTER SINK tables RESUME; ALTER SINK upserts RESUME")
            run.check("P117", have_sent(copy, "tables", "upserts"), lambda: f"no rewrite: {show_sinks(copy)}")
            run.send("fleet", "trucks", [(3, 3, 999), (6, 6, 999)])
            is_fenced = until(lambda: all("taken the destination over" in str(show_sinks(cluster)[name]) for name in ("tables", "upserts")), 60)
            run.check("P117", is_fenced, lambda: f"the original goes on: {show_sinks(cluster)}")
            right = Counter(map(tuple, copy.run("SELECT * FROM heavy")))
            for name, held in [("PostgreSQL", tables_of(postgres)[1]["heavy"]), ("Kafka", upserted())]:
                run.check("P117", held == right, f"{name} after the rewrite: {difference(held, right)}")


def fall_silent_twice(run, cluster, receiver, down_seconds):
    began, receiver.status = time(), 503
    receiver.requests.clear()

    def ping():
        trucks = "INSERT INTO sightings SELECT n, now() FROM generate_series(1, 1000) n"
        assert until(lambda: cluster.sql(trucks)[0] == 200, 60)

    def are_silent():
        return cluster.sql("SELECT count(*) FROM silent_trucks")[1].get("rows") == [[1000]]

    for victims in (["w1", "g1"], ["w2", "g2", cluster.status()["coordinator"]]):
        ping()
        sleep(2.5)
        cluster.crash(*victims)
        assert until(are_silent, 60) and cluster.settles(60)
    cluster.run("DELETE FROM sightings")
    calm = time()
    sleep(max(5, began + down_seconds - time()))
    run.check("P115", show_sinks(cluster)["alerts"]["state"] == "waiting", f"it shows {show_sinks(cluster)}")
    if cluster is run.cluster:
        run.fresh("P115", "while the receiver was down", calm + 2, 2)
    receiver.status = 204
    until(lambda: len(receiver.requests) > 500, 30)
    cluster.crash("g1", "g2")
    run.check("P112", have_sent(cluster), lambda: f"the sink does not catch up: {show_sinks(cluster)}")
    alerts = [event["data"]["after"]["truck"] for _, event in first_of_each(run, "the alerts", receiver.accepted("alerts"), may_repeat=True)]
    run.check("P112", sorted(alerts[:1000]) == sorted(alerts[1000:]) == list(range(1, 1001)), f"{len(alerts)} alerts arrived")


@with_secrets
def silent_trucks(run, rng):
    """1,000 trucks each fall silent twice, while a webhook's receiver is down for five minutes and nodes are killed. Then again in a restored copy."""
    with Receiver() as receiver:
        Path(SECRETS.name, "hook").write_text(receiver.secret)
        run.begin(rate=1000)
        run.must(f"""CREATE TABLE sightings (truck INT PRIMARY KEY, at TIMESTAMPTZ) WITH (on_conflict = 'replace');
            CREATE MATERIALIZED VIEW silent_trucks AS SELECT truck, at FROM sightings WHERE at < now() - INTERVAL '3 seconds';
            CREATE SINK alerts FROM silent_trucks WITH ({receiver.options('alerts')}, emit = 'inserts')""")
        fall_silent_twice(run, run.cluster, receiver, 300)
        with restored_copy(run.cluster, run.finish) as copy:
            copy.run("ALTER SINK alerts RESUME FROM NOW")
            fall_silent_twice(run, copy, receiver, 30)
