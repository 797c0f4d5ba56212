"""Checks what sinks of events send of the epochs at which their views were in error. Usage: sink_errors.py BINARY CHECK"""

import json
import random
import sys
from collections import Counter

from sinks import (
    Broker,
    Postgres,
    Receiver,
    cluster_with,
    comes_to,
    equal,
    parquet_rows,
    postgres_options,
    rig,
    send,
    show_sinks,
    taken,
    until,
)

# isort: split
from screens import named_epochs

POSTGRES_TABLES = """DROP TABLE t CASCADE; CREATE TABLE t (id INT PRIMARY KEY, g INT, n INT, note INT);
    CREATE TABLE d (id INT PRIMARY KEY, m INT); INSERT INTO d SELECT id, id FROM generate_series(0, 3) AS s(id)"""
TABLES = f"{POSTGRES_TABLES}; ALTER TABLE t SET (on_conflict = 'replace')"
# Each fails on a row with n = 0. The second query gives the values of its first column that such rows may put in doubt.
BY_ID, BY_GROUP, ALL = "SELECT id FROM {t} WHERE n = 0", "SELECT g FROM {t} WHERE n = 0", "SELECT generate_series(0, 99) FROM {t} WHERE n = 0"
VIEWS = {
    "filtered": ("SELECT id, n FROM {t} WHERE 12 / n > 1", BY_ID),
    "projected": ("SELECT id, 12 / n AS x, note FROM {t}", BY_ID),
    "grouped": ("SELECT g, sum(12 / n) AS x, count(*) FROM {t} GROUP BY g", BY_GROUP),
    "computed": ("SELECT id % 3 AS k, count(*) FROM {t} WHERE 12 / n > 1 GROUP BY 1", "SELECT id % 3 FROM {t} WHERE n = 0"),
    "divided": ("SELECT g, 12 / min(n) AS x FROM {t} GROUP BY g", BY_GROUP),
    "joined": ("SELECT t.id, m + 12 / n AS x FROM {t} JOIN d ON d.id = g", BY_ID),
    "paired": ("SELECT t.id, m FROM {t} LEFT JOIN d ON d.id = g AND (m + 9) / n > 1", BY_ID),
    "unkeyed": ("SELECT g, 12 / n AS x FROM {t} UNION ALL SELECT id, m FROM d", BY_GROUP),
    "unmatched": ("SELECT id FROM d WHERE NOT EXISTS (SELECT FROM {t} WHERE g = d.id AND 12 / n > 1)", ALL),
    "ranked": ("SELECT id FROM {t} ORDER BY 12 / n DESC, id LIMIT 3", ALL),
    "counted": ("SELECT rows, count(*) FROM (SELECT count(*) AS rows FROM {t} WHERE 12 / n > 1 GROUP BY g) AS s GROUP BY 1", ALL),
}
# The planner raises their errors apart from their rows. They would share a kernel with the others.
DEFERRING = {
    "looked_up": ("SELECT t.id, m FROM {t} JOIN d ON d.id = 3 / n", ALL),
    "compared": ("SELECT id FROM {t} WHERE id * 9 > (SELECT sum(12 / n) FROM {t})", ALL),
    "correlated": ("SELECT id FROM d WHERE EXISTS (SELECT FROM {t} WHERE g = d.id AND (m + 9) / n > 1)", ALL),
}


def accept_all(cluster):
    def have_caught_up():
        sinks = show_sinks(cluster)
        for name in [name for name, sink in sinks.items() if "events may be missing" in str(sink["problem"])]:
            cluster.sql(f"ALTER SINK {name} RESUME")
        return all(sink["sent_epoch"] >= last for sink in sinks.values())

    last = cluster.acknowledged
    assert until(have_caught_up, 120), show_sinks(cluster)


def write_at_random(cluster, dice):
    """Gives each epoch with its rows."""
    rows, history = {}, []
    for turn in range(60):
        gone = [dice.randrange(12)] + [id for id, row in rows.items() if row[2] == 0 and turn % 20 == 19]
        new = {id: (id, dice.randrange(4), dice.choice([1, 2, 3, 99, 99, int(turn % 20 == 19)]), dice.choice(["NULL", 7])) for id in dice.sample(range(12), 3)}
        rows = {id: row for id, row in rows.items() if id not in gone} | new
        values = ", ".join("({}, {}, {}, {})".format(*row) for row in new.values())
        status, reply = cluster.sql(f"DELETE FROM t WHERE id = ANY(ARRAY{gone}); INSERT INTO t VALUES {values}")
        assert status == 200, reply
        history.append((reply["epoch"], rows))
    return history


def certain_events(views=VIEWS):
    """PostgreSQL gives the answers that each epoch would have had with other values in place of those that fail. No event
    may depend on which, and every row that no failed one bears on must have arrived."""
    with Postgres() as server, cluster_with() as cluster:
        cluster.run(TABLES)
        cluster.run(";".join(f"CREATE MATERIALIZED VIEW {name} AS {query.format(t='t')}" for name, (query, _) in views.items()))
        for name in views:
            (cluster.folder / name).mkdir()
        send(cluster, ";".join(f"CREATE SINK {it} FROM {it} WITH (parquet_path = '{cluster.folder / it}', commit_interval = '1 second')" for it in views))
        history = write_at_random(cluster, random.Random(1))
        accept_all(cluster)
        values = ", ".join("({}, {}, {}, {}, {}::int)".format(epoch, *row) for epoch, rows in history for row in rows.values())
        server.sql(f"CREATE TABLE t (); {POSTGRES_TABLES}; CREATE TABLE history (epoch, id, g, n, note) AS VALUES {values}")

        def answers(query, instead):
            t = f"(SELECT id, g, coalesce(nullif(n, 0), {instead}) AS n, note FROM history WHERE epoch = at) AS t"
            rows = f"(SELECT coalesce(json_agg(q), '[]') FROM ({query.format(t=t)}) AS q)"
            found = json.loads(server.sql(f"SELECT json_agg({rows} ORDER BY at) FROM (SELECT DISTINCT epoch AS at FROM history) AS epochs"))
            return [Counter(tuple(row.values()) for row in rows) for rows in found]

        for name, (query, doubts) in views.items():
            events = [(it["_epoch"], tuple(value for column, value in it.items() if column[0] != "_"), it["_diff"]) for it in parquet_rows(cluster.folder / name)]
            for (epoch, _), low, high, doubted in zip(history, answers(query, 1), answers(query, 99), answers(doubts, 0), strict=True):
                held = Counter()
                for at, row, count in events:
                    held[row] += count * (at <= epoch)
                due = {row for row in [*held, *low, *high] if row[:1] not in doubted} | {row for at, row, _ in events if at == epoch}
                equal([(name, epoch, row, held[row], low[row], high[row]) for row in due if not held[row] == low[row] == high[row]], [])


def deferred_errors():
    certain_events(DEFERRING)


def all_rows_in_doubt():
    """A sound row comes and goes while no screen has an answer. Each sink names just those epochs."""
    with Receiver() as receiver, cluster_with(receiver.secret) as cluster:
        cluster.run(TABLES)
        for name, (query, _) in DEFERRING.items():
            cluster.run(f"CREATE MATERIALIZED VIEW {name} AS {query.format(t='t')}; CREATE SINK {name} FROM {name} WITH ({receiver.options(name)})")
        first = cluster.sql("INSERT INTO t VALUES (0, 0, 0)")[1]["epoch"]
        cluster.run("INSERT INTO t VALUES (7, 1, 1)")
        equal([cluster.sql(f"TABLE {name}")[0] for name in DEFERRING], [400] * len(DEFERRING))
        mended = cluster.sql("DELETE FROM t")[1]["epoch"]
        cluster.run("INSERT INTO t VALUES (8, 2, 1)")
        for name in DEFERRING:
            # A failed sum keeps every row out of this view, so its net change lacks nothing that a wait could bring.
            comes_to(cluster, name, "running" if name == "compared" else "waiting", "was in error")
            equal(named_epochs(cluster, name), [(name, first, mended - 1)])
        equal(taken(receiver, "looked_up") + taken(receiver, "correlated"), [])
        accept_all(cluster)
        for name in DEFERRING:
            equal([list(after) for _, after in taken(receiver, name)], cluster.run(f"TABLE {name}"))


class FailingReceiver(Receiver):
    """Refuses each event the first time, so that the sink must go on from every one."""

    def __init__(self):
        self.seen = set()
        super().__init__()

    def answer(self, request, body):
        is_new = request.headers["webhook-id"] not in self.seen
        self.seen.add(request.headers["webhook-id"])
        return (503, None) if is_new else super().answer(request, body)


def sound_rows_of_a_failed_group():
    """Every kind of sink sends the other groups' events, then waits, and sends nothing twice after a restart."""
    with FailingReceiver() as receiver, Postgres() as server, Broker() as broker, cluster_with(receiver.secret) as cluster:
        def have(ids):
            equal([it["data"]["after"]["g"] for it in dict(receiver.accepted("hook")).values()], ids)
            equal([json.loads(value)["g"] for _, _, value in sorted(broker.records("topic"))], ids)
            equal([row["g"] for row in parquet_rows(cluster.folder / "files")], ids)
            equal(server.sql("SELECT g FROM sums").split(), list(map(str, ids)))

        (cluster.folder / "files").mkdir()
        sinks = {
            "hook": receiver.options("hook"),
            "topic": broker.options("topic"),
            "files": f"parquet_path = '{cluster.folder / 'files'}', commit_interval = '1 second'",
            "tables": postgres_options(server),
        }
        cluster.run(f"{TABLES}; CREATE MATERIALIZED VIEW ids AS SELECT id FROM t; CREATE MATERIALIZED VIEW sums AS {VIEWS['grouped'][0].format(t='t')}")
        send(cluster, ";".join(f"CREATE SINK {name} FROM sums{', ids' * (name == 'tables')} WITH ({to}, emit = 'inserts')" for name, to in sinks.items()))
        first = cluster.sql("INSERT INTO t VALUES (0, 0, 0)")[1]["epoch"]
        for row in ["1, 1, 1", "2, 0, 1", "3, 2, 1"]:
            cluster.run(f"INSERT INTO t VALUES ({row})")
            cluster.run("DELETE FROM t WHERE n > 0")
        mended = cluster.sql("DELETE FROM t; INSERT INTO t VALUES (4, 3, 1)")[1]["epoch"]
        for is_restarted in (False, True):
            if is_restarted:
                cluster.restart("g1")
                assert cluster.settles(60)
            for name in sinks:
                comes_to(cluster, name, "waiting", "events may be missing")
                equal(named_epochs(cluster, name), [("sums", first, mended - 1)])
            have([1, 2])
            equal(server.sql("TABLE ids").split(), list("0123"))
        accept_all(cluster)
        have([1, 2, 3])
        equal(server.sql("TABLE ids").split(), list("01234"))


def own_events_of_failed_rows():
    """The bad row comes with a sound one, or alone into an aggregate. No sink waits, and none sends its trace."""
    queries = {name: VIEWS[name][0].format(t="t") for name in ("projected", "divided", "joined", "paired")}
    queries["total"] = "SELECT count(*), sum(12 / n) FROM u"
    with Receiver() as receiver, cluster_with(receiver.secret) as cluster:
        cluster.run(f"{TABLES}; CREATE TABLE u (n INT PRIMARY KEY)")
        send(cluster, ";".join(f"CREATE MATERIALIZED VIEW {it} AS {query}; CREATE SINK {it} FROM {it} WITH ({receiver.options(it)})" for it, query in queries.items()))
        receiver.requests.clear()
        send(cluster, "INSERT INTO t VALUES (0, 0, 0), (1, 1, 1); INSERT INTO u VALUES (0)", "DELETE FROM t WHERE n = 0; DELETE FROM u", "INSERT INTO u VALUES (1)")
        for name in queries:
            equal([list(after) for _, after in taken(receiver, name)], cluster.run(f"TABLE {name}"))


def sound_row_beside_failed_one():
    """Both come and go together, and bear on the same row of the view."""
    queries = {
        "grouped": "SELECT g, count(*) FROM t WHERE 12 / n > 1 GROUP BY g",
        "first": "SELECT id FROM t WHERE 12 / n > 1 ORDER BY id LIMIT 1",
    }
    with Receiver() as receiver, cluster_with(receiver.secret) as cluster:
        cluster.run(TABLES)
        send(cluster, ";".join(f"CREATE MATERIALIZED VIEW {it} AS {query}; CREATE SINK {it} FROM {it} WITH ({receiver.options(it)})" for it, query in queries.items()))
        cluster.run("INSERT INTO t VALUES (0, 1, 0), (1, 1, 1)")
        cluster.run("DELETE FROM t")
        for name in queries:
            comes_to(cluster, name, "waiting", "events may be missing")


def mended_by_replacement():
    """The second view has its rows in other vnodes."""
    with Receiver() as receiver, cluster_with(receiver.secret) as cluster:
        send(cluster, f"CREATE MATERIALIZED VIEW w AS SELECT id, 12 / n AS x FROM t; CREATE SINK s FROM w WITH ({receiver.options('s')})")
        writes = ["INSERT INTO t VALUES (1, 1)", "INSERT INTO t VALUES (1, 0), (2, 2)", "DELETE FROM t WHERE id = 2"]
        send(cluster, *writes, "CREATE OR REPLACE MATERIALIZED VIEW w AS SELECT id, min(n + 5) AS x FROM (TABLE t UNION ALL TABLE t) AS u GROUP BY id")
        equal(taken(receiver, "s"), [(None, (1, 12)), (None, (2, 6)), ((2, 6), None), ((1, 12), (1, 5))])


def too_many_failed_rows():
    with Receiver() as receiver, cluster_with(receiver.secret) as cluster:
        send(cluster, f"CREATE MATERIALIZED VIEW w AS SELECT id, 12 / n AS x FROM t; CREATE SINK s FROM w WITH ({receiver.options('s')})")
        writes = ["INSERT INTO t SELECT id, (id < 3)::int FROM generate_series(1, 270000) AS s(id)", "DELETE FROM t WHERE id > 1"]
        first, mended = (cluster.sql(write, timeout=120)[1]["epoch"] for write in writes)
        comes_to(cluster, "s", "waiting", "events may be missing")
        equal((named_epochs(cluster, "s"), taken(receiver, "s")), ([("w", first, mended - 1)], []))
        send(cluster, "ALTER SINK s RESUME")
        equal(taken(receiver, "s"), [(None, (1, 12))])


rig.options.bin = sys.argv[1]
globals()[sys.argv[2]]()
