"""Bugs that a migration meets: views that are replaced or added, and DDL within transactions. CONTROL=1 leaves each trigger out."""

import time
from itertools import islice

import psycopg
from rig import CONTROL, Cluster, bug, main, spawn, until

FUSE = "CREATE TABLE fuse (id INT PRIMARY KEY, size INT); INSERT INTO fuse VALUES (0, 1)"


def costly(query):
    """The query's rows, at a cost that follows the size in `fuse`."""
    burn = "SELECT max(length(translate(repeat('a', size), repeat('b', size), ''))) AS burnt FROM fuse"
    return f"SELECT q.* FROM ({query}) q, ({burn}) f WHERE burnt >= 0"


def connect(cluster):
    return psycopg.connect(cluster.dsn(), autocommit=True)


def attempt(link, sql):
    """A statement's sorted rows, or else its tag, or else its SQLSTATE."""
    try:
        result = link.execute(sql)
        return sorted(result.fetchall()) if result.description else result.statusmessage
    except psycopg.Error as error:
        assert error.sqlstate, error
        return error.sqlstate


def await_checkpoint(cluster):
    """Returns just after a checkpoint that has all epochs so far."""
    sealed = cluster.status()["sealed_epoch"]
    assert until(lambda: cluster.status().get("checkpoint_epoch", 0) > sealed, 60)


@bug
def repeated_migration_erases_update():
    """Two sessions send ADD COLUMN IF NOT EXISTS and update one row. Both commit, and the first one's value becomes NULL."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        migration = "ALTER TABLE loads ADD COLUMN IF NOT EXISTS crane TEXT"
        link.execute("CREATE TABLE loads (id INT PRIMARY KEY, kg INT); INSERT INTO loads VALUES (1, 700)")
        if CONTROL:
            link.execute(migration)
        link.execute(f"BEGIN; {migration}; UPDATE loads SET kg = kg + 1")
        cluster.run(f"{migration}; UPDATE loads SET crane = 'north'")
        outcome, rows = attempt(link, "COMMIT"), attempt(link, "TABLE loads")
        return rows[0][2] != "north", f"COMMIT gave {outcome}, and the table has {rows}"


@bug
def truncate_before_copy_loses_batch():
    """A transaction truncates a table, and then saves a view of it. A batch that comes after that read is no conflict, and is lost."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        link.execute("""CREATE TABLE sales (amount INT); CREATE TABLE closings (total BIGINT);
            CREATE MATERIALIZED VIEW totals AS SELECT sum(amount) FROM sales; INSERT INTO sales VALUES (5)""")
        statements = ["TRUNCATE sales", "INSERT INTO closings SELECT * FROM totals"]
        link.execute(";".join(["BEGIN", *(statements[::-1] if CONTROL else statements)]))
        assert cluster.send("sales", [{"amount": 100}])[0] == 200
        outcome, rows = attempt(link, "COMMIT"), cluster.run("TABLE closings UNION ALL TABLE sales")
        return sum(amount for amount, in rows) != 105, f"COMMIT gave {outcome}, and of 5 and 100 both tables together have {rows}"


@bug
def failed_move_commits_its_writes():
    """A transaction writes a row and moves a view to a pool that then stops it. COMMIT fails, as if nothing was applied, but the row stays."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        cluster.add("worker", "s1", "--pool", "side")
        assert cluster.settles(30)
        link.execute("""CREATE TABLE sales (amount INT); CREATE MATERIALIZED VIEW totals AS SELECT sum(amount) FROM sales;
            ALTER POOL side SET (max_lag = '3 seconds')""")
        link.execute("BEGIN; INSERT INTO sales VALUES (100); ALTER MATERIALIZED VIEW totals SET (pool = 'side')")
        if CONTROL:
            link.execute("COMMENT ON TABLE sales IS 'With more DDL, the request waits for its move'")
        cluster.pause("s1")
        outcome, rows = attempt(link, "COMMIT"), attempt(link, "TABLE sales")
        pools = cluster.ask("GET", "/v1/catalog")[1]["views"][0]["pools"]
        assert pools == ["default"], (outcome, pools)
        return bool(rows), f"COMMIT gave {outcome}, the view is in {pools}, and the table has {rows}"


@bug
def history_ignores_own_transaction():
    """FOR SYSTEM_TIME AS OF a later time finds no row of a table whose history the transaction has begun, so wrong rows are committed."""
    with Cluster(workers=1) as cluster:
        cluster.run("""CREATE TABLE rates (lane INT PRIMARY KEY, price INT); CREATE TABLE loads (lane INT, at TIMESTAMPTZ);
            CREATE TABLE quotes (price INT); INSERT INTO rates VALUES (1, 100); INSERT INTO loads VALUES (1, now() + INTERVAL '1 day')""")
        quote = "INSERT INTO quotes SELECT price FROM loads LEFT JOIN rates FOR SYSTEM_TIME AS OF loads.at ON rates.lane = loads.lane"
        for change in ("ALTER TABLE rates SET (history = '1 day')", "UPDATE rates SET price = 200"):
            _, reply = cluster.sql(f"{change}; {'COMMIT;' * CONTROL} {quote}")
            if "lacks this transaction's changes" in reply.get("error", {}).get("message", ""):
                cluster.run(f"{change}; COMMIT; {quote}")
        quotes = cluster.run("SELECT price FROM quotes ORDER BY price NULLS FIRST")
        return quotes != [[100], [200]], f"the quotes are {quotes}, where the prices were 100 and 200"


@bug
def reordered_plain_view_leaves_readers_wrong():
    """A plain view is replaced by one with another ORDER BY. The materialized views over it keep the old order for good."""
    with Cluster(workers=1) as cluster:
        queries = {"leader": "SELECT name FROM ranked LIMIT 1", "names": "SELECT array_agg(name) FROM ranked"}
        cluster.run("""CREATE TABLE ports (name TEXT PRIMARY KEY, tonnes INT, calls INT);
            CREATE VIEW ranked AS SELECT name, tonnes, calls FROM ports ORDER BY tonnes DESC;
            INSERT INTO ports VALUES ('Oslo', 9, 1), ('Lima', 1, 9)""")
        cluster.run(";".join(f"CREATE MATERIALIZED VIEW {name} AS {query}" for name, query in queries.items()))
        condition = "WHERE calls > 0" if CONTROL else ""
        cluster.run(f"CREATE OR REPLACE VIEW ranked AS SELECT name, tonnes, calls FROM ports {condition} ORDER BY calls DESC")
        cluster.run("INSERT INTO ports VALUES ('Kiel', 20, 5)")
        held, right = [cluster.run(f"TABLE {name}") for name in queries], [cluster.run(query) for query in queries.values()]
        return held != right, f"the views have {held}, and their queries give {right}"


@bug
def reply_names_later_epoch_than_its_rows():
    """A request writes and then selects. Its reply has the commit's epoch with older rows, so a client that follows on from there lacks rows."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE orders (id INT PRIMARY KEY); CREATE TABLE visits (n INT); CREATE MATERIALIZED VIEW board AS TABLE orders")
        acknowledged, stop = [], []

        def produce():
            while not stop:
                acknowledged.append(cluster.send("orders", [{"id": len(acknowledged)}])[1]["epoch"])
        producer, replies = spawn(produce), []
        for _ in range(30):
            time.sleep(0.02)
            replies.append(cluster.sql(f"INSERT INTO visits VALUES (1); {'COMMIT;' * CONTROL} SELECT id FROM board")[1])
        stop.append(True)
        producer.join()
        wrong = [reply for reply in replies if len(reply["rows"]) != sum(epoch <= reply["epoch"] for epoch in acknowledged)]

        def is_disowned(reply):
            """So it is if the commit's epoch can't be read within 2 s."""
            messages = cluster.subscribe({"views": "board", "after": reply["epoch"]})
            return next(it for it in messages if it["type"] != "progress" or it["epoch"] > reply["epoch"])["type"] == "snapshot"
        wrong = [reply for reply in wrong if not is_disowned(reply)]
        reply = (wrong or replies)[0]
        held = {row[0] for row in reply["rows"]}
        for message in cluster.subscribe({"views": "board", "after": reply["epoch"]}):
            change = message.get("views", {}).get("board", {})
            held |= {row[0] for row in change.get("put", []) + change.get("rows", [])}
            if message["epoch"] >= acknowledged[-1]:
                break
        lacking = sorted(set(range(len(acknowledged))) - held)
        return bool(wrong or lacking), f"{len(wrong)} of 30 replies lack rows of their epoch, and a subscriber who goes on from one never gets {lacking}"


@bug
def resumed_subscribe_follows_namesake():
    """SUBSCRIBE resumes after its view was dropped. It gets no `end`, but the deltas of a namesake further along the search_path."""
    def follow(link, options, upto):
        link.execute(f"DECLARE feed CURSOR FOR SUBSCRIBE board {options}")
        rows = []
        while not rows or rows[-1][1] != "end" and (rows[-1][1] != "progress" or rows[-1][0] < upto):
            rows += link.execute("FETCH ALL FROM feed").fetchall()
        link.execute("CLOSE feed")
        return rows[-1][0], [(row[1], row[-1]) for row in rows if row[1] != "progress"]

    with Cluster(workers=1) as cluster, connect(cluster) as link:
        cluster.run("""CREATE SCHEMA dev; CREATE TABLE loads (kg INT); INSERT INTO loads VALUES (700);
            CREATE MATERIALIZED VIEW dev.board AS SELECT sum(kg) AS n FROM loads;
            CREATE MATERIALIZED VIEW board AS SELECT count(*) AS n FROM loads""")
        link.execute("SET search_path = dev" + ", public" * (not CONTROL))
        epoch, first = follow(link, "", cluster.acknowledged)
        cluster.run("DROP MATERIALIZED VIEW dev.board")
        cluster.run("INSERT INTO loads VALUES (50)")
        _, later = follow(link, f"WITH (after = {epoch})", cluster.acknowledged)
        return later[0][0] not in ("end", "snapshot"), f"she got {first}, and on resuming {later}"


@bug
def truncating_transaction_archives_empty_view():
    """A transaction truncates a table and saves a view of it. An unrelated CREATE makes that view look empty, so nothing is saved."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        link.execute("""CREATE TABLE sales (shop INT, amount INT); CREATE TABLE closings (shop INT, total BIGINT);
            CREATE MATERIALIZED VIEW totals AS SELECT shop, sum(amount) FROM sales GROUP BY shop; INSERT INTO sales VALUES (1, 5), (2, 7)""")
        link.execute("BEGIN")
        if not CONTROL:
            link.execute("CREATE MATERIALIZED VIEW IF NOT EXISTS best AS SELECT max(total) FROM closings")
        for statement in ("TRUNCATE sales", "INSERT INTO closings SELECT * FROM totals", "COMMIT"):
            link.execute(statement)
        saved = attempt(link, "TABLE closings")
        return saved != [(1, 5), (2, 7)], f"closings has {saved}, and sales has {attempt(link, 'TABLE sales')}"


@bug
def swap_with_drop_ends_subscriptions():
    """One request swaps a schema in and drops the old release. Every screen gets `view_dropped`, although its name has a view throughout."""
    with Cluster(workers=1) as cluster:
        cluster.run("""CREATE SCHEMA prod; CREATE SCHEMA green; CREATE TABLE loads (kg INT); INSERT INTO loads VALUES (700);
            CREATE MATERIALIZED VIEW prod.board AS SELECT sum(kg) AS n FROM loads;
            CREATE MATERIALIZED VIEW green.board AS SELECT count(*) AS n FROM loads""")
        connected = cluster.subscribe({"views": "prod.board"})
        epoch = next(connected)["epoch"]
        cluster.run(f"ALTER SCHEMA green SWAP WITH prod; {'COMMIT;' * CONTROL} DROP SCHEMA green CASCADE")
        streams = connected, cluster.subscribe({"views": "prod.board", "after": epoch})
        kinds = [next(it.get("reason", it["type"]) for it in islice(stream, 30) if it["type"] != "progress") for stream in streams]
        return "view_dropped" in kinds, f"a connected subscriber gets {kinds[0]}, and one who resumes gets {kinds[1]}"


@bug
def failing_last_query_leaves_writes():
    """A request to /v1/sql ends with a query of a table that guards its write. On a large table it is committed before the guard fails."""
    with Cluster(workers=1) as cluster:
        cluster.run(f"""CREATE TABLE accounts (id INT PRIMARY KEY, balance INT);
            INSERT INTO accounts SELECT n, 100 FROM generate_series(1, {10 if CONTROL else 200_000}) n""")
        status, reply = cluster.sql("UPDATE accounts SET balance = balance - 500 WHERE id = 1; SELECT id, 1 / (balance >= 0)::int FROM accounts")
        balance = cluster.run("SELECT balance FROM accounts WHERE id = 1")[0][0]
        return balance != 100, f"the reply's status is {status} {reply.get('error', {}).get('code')}, and the balance is {balance}"


@bug
def new_history_beside_replacement_panics():
    """One request gives a table a history, and replaces a view by one that reads it. Every worker panics, and the request fails."""
    with Cluster(workers=1) as cluster:
        cluster.run("""CREATE TABLE rates (lane INT PRIMARY KEY, price INT); CREATE TABLE loads (lane INT, at TIMESTAMPTZ);
            CREATE MATERIALIZED VIEW invoices AS SELECT price FROM loads JOIN rates USING (lane)""")
        status, reply = cluster.sql(f"""ALTER TABLE rates SET (history = '1 day'); {'COMMIT;' * CONTROL}
            CREATE OR REPLACE MATERIALIZED VIEW invoices AS
            SELECT price FROM loads JOIN rates FOR SYSTEM_TIME AS OF loads.at ON rates.lane = loads.lane""")
        panics = [line for line in cluster.log("w1").splitlines() if "panicked" in line]
        has_failed = status != 200 and "has its history" not in reply["error"]["message"]
        return has_failed or bool(panics), f"the reply is {status} {reply.get('error', {}).get('code')}, and the worker logs {panics[:1]}"


@bug
def transaction_with_ddl_passes_new_check():
    """Another session adds a check to a table that a transaction has written. If that has any DDL, it still commits a row that fails the check."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        link.execute("CREATE TABLE loads (kg INT)")
        link.execute("BEGIN; INSERT INTO loads VALUES (-1)")
        if not CONTROL:
            link.execute("CREATE TABLE notes (note TEXT)")
        cluster.run("ALTER TABLE loads ADD CHECK (kg > 0) NOT VALID")
        before, outcome = cluster.run("TABLE loads"), attempt(link, "COMMIT")
        return outcome != "40001", f"the table had {before} once it had its check, COMMIT gave {outcome}, and it has {attempt(link, 'TABLE loads')}"


@bug
def failed_query_keeps_its_settings():
    """A simple query fails and is rolled back, but its SET stays. The next DELETE then empties a table of another schema."""
    with Cluster(workers=1) as cluster, connect(cluster) as link:
        link.execute("""CREATE SCHEMA prod; CREATE TABLE jobs (id INT PRIMARY KEY); CREATE TABLE prod.jobs (id INT PRIMARY KEY);
            INSERT INTO jobs VALUES (1); INSERT INTO prod.jobs VALUES (2)""")
        assert attempt(link, f"{'BEGIN;' * CONTROL} SET search_path = prod; SELECT 1 / 0") == "22012"
        link.execute("ROLLBACK")
        link.execute("DELETE FROM jobs")
        left = [attempt(link, f"TABLE {schema}.jobs") for schema in ("public", "prod")]
        return left != [[], [(2,)]], f"public.jobs has {left[0]}, and prod.jobs has {left[1]}"


@bug
def fork_of_new_view_stops_older_views():
    """A new view over a retention turns costly just as it joins the older views' kernel. It is forked off, and all of them are stopped."""
    with Cluster(workers=1) as cluster:
        cluster.run(f"""CREATE TABLE sales (shop INT, item INT, amount INT) WITH (retention = '1 second');
            CREATE TABLE shops (shop INT PRIMARY KEY, region INT); CREATE TABLE items (item INT PRIMARY KEY, kind INT); {FUSE}""")
        cluster.run(";".join(f"CREATE MATERIALIZED VIEW by_{call} AS SELECT region, {call}(amount) FROM sales JOIN shops USING (shop) GROUP BY 1"
                             for call in ("sum", "min", "max", "count", "avg")))
        cluster.run("INSERT INTO shops VALUES (1, 1); INSERT INTO items VALUES (1, 1); INSERT INTO sales VALUES (1, 1, 5)")
        time.sleep(2)
        await_checkpoint(cluster)
        cluster.run("CREATE MATERIALIZED VIEW untested AS " + costly("SELECT kind, sum(amount) FROM sales JOIN items USING (item) GROUP BY 1"))
        time.sleep(4 * CONTROL)
        cluster.send("fuse", [{"id": 0, "size": 900_000}])
        # The next catalog joins the kernels. A gateway makes one within two seconds, and this statement makes it at once.
        cluster.run("COMMENT ON TABLE items IS 'What we sell'")
        assert until(cluster.forked, 30)
        until(lambda: cluster.status().get("stopped_views"), 5)
        stops = {stop["name"]: stop["code"] for stop in cluster.status()["stops"]}
        return bool(stops), f"{cluster.forked()} is forked off, and these are stopped: {stops}"


@bug
def fork_of_older_view_stops_new_view():
    """A kernel's only view turns costly just as a newer view joins that kernel. It is forked off, and the newer one is stopped for some seconds."""
    with Cluster(workers=1) as cluster:
        cluster.run(f"""CREATE TABLE sales (shop INT, item INT, amount INT) WITH (retention = '1 second');
            CREATE TABLE shops (shop INT PRIMARY KEY, region INT); CREATE TABLE items (item INT PRIMARY KEY, kind INT); {FUSE}""")
        cluster.run(";".join(f"CREATE MATERIALIZED VIEW by_{call} AS " + costly(f"SELECT region, {call}(amount) FROM sales JOIN shops USING (shop) GROUP BY 1")
                             for call in ("sum", "min", "max", "count", "avg")))
        cluster.run("INSERT INTO shops VALUES (1, 1); INSERT INTO items VALUES (1, 1); INSERT INTO sales VALUES (1, 1, 5)")
        time.sleep(2)
        await_checkpoint(cluster)
        cluster.run("CREATE MATERIALIZED VIEW sound AS SELECT kind, sum(amount) FROM sales JOIN items USING (item) GROUP BY 1")
        time.sleep(4 * CONTROL)
        cluster.send("fuse", [{"id": 0, "size": 900_000}])
        cluster.run("COMMENT ON TABLE items IS 'What we sell'")
        cluster.send("sales", [{"shop": 1, "item": 1, "amount": 7}])
        is_stopped = until(lambda: "sound" in cluster.status().get("stopped_views", []), 8)
        is_right = until(lambda: cluster.sql("TABLE sound")[1].get("rows") == [[1, 7]], 60)
        return is_stopped or not is_right, f"the newer view was stopped: {bool(is_stopped)}; it has its rows in the end: {is_right}"


if __name__ == "__main__":
    main()
