"""Views and queries whose rows are not PostgreSQL's. See answers.md."""

import time

from rig import CONTROL, Cluster, bug, main, until


def insert_slowly(cluster, table, *rows):
    """Each in an epoch of its own, with time for the workers to forget."""
    for row in rows:
        cluster.run(f"INSERT INTO {table} VALUES {row}")
        time.sleep(0.5)
    assert cluster.run(f"SELECT * FROM {table}_late") == []


@bug
def hop_over_join_splits_windows():
    """`HOP` over a join of two tables with watermarks forgets windows that are still open, and shows each several times with a part of its count."""
    watermark = "" if CONTROL else ", WATERMARK FOR at AS at - INTERVAL '1 minute'"
    with Cluster(workers=1) as cluster:
        cluster.run(f"CREATE TABLE orders (at TIMESTAMP, id INT{watermark}); CREATE TABLE payments (at TIMESTAMP, id INT{watermark})")
        cluster.run("""CREATE VIEW paid AS SELECT o.at, o.id FROM orders o JOIN payments p ON p.id = o.id AND p.at > o.at;
            CREATE MATERIALIZED VIEW paid_orders AS
            SELECT window_start, count(DISTINCT id) FROM HOP(paid, at, INTERVAL '1 hour', INTERVAL '2 hours') GROUP BY 1""")
        for n in range(4):
            cluster.run(f"INSERT INTO orders VALUES ('2025-01-01 10:0{n}', {n}); INSERT INTO payments VALUES ('2025-01-01 10:1{n}', {n})")
            time.sleep(0.5)
        windows = sorted((start[11:16], count) for start, count in cluster.run("SELECT * FROM paid_orders"))
        return windows != [("09:00", 4), ("10:00", 4)], f"two windows have 4 orders each, and the view has {windows}"


@bug
def daily_frame_keeps_deleted_rows():
    """A window over `RANGE INTERVAL '1 day' PRECEDING`, in a zone whose clocks change, keeps rows that its table has lost."""
    zone = "UTC" if CONTROL else "Europe/Berlin"
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE readings (id INT PRIMARY KEY, at TIMESTAMPTZ)")
        cluster.run(f"""CREATE MATERIALIZED VIEW last_day WITH (timezone = '{zone}') AS
            SELECT at, count(*) OVER (ORDER BY at RANGE INTERVAL '1 day' PRECEDING) FROM readings""")
        cluster.run("INSERT INTO readings SELECT n, TIMESTAMPTZ '2024-10-25 22:00Z' + n * INTERVAL '15 min' FROM generate_series(0, 119) n")
        for oldest in range(120):
            cluster.run(f"DELETE FROM readings WHERE id = {oldest}")
        left = cluster.run("SELECT * FROM last_day")
        return bool(left), f"the table is empty, and its view has {len(left)} rows: {left[:1]}"


@bug
def subquery_window_is_an_hour_off():
    """In a subquery, `a - b <= INTERVAL '30 days'` is judged by local days, so it is an hour off when the clocks change in between."""
    zone = "UTC" if CONTROL else "America/New_York"
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE orders (id INT, at TIMESTAMPTZ); CREATE TABLE refunds (id INT, at TIMESTAMPTZ)")
        cluster.run(f"""CREATE MATERIALIZED VIEW in_time WITH (timezone = '{zone}') AS
            SELECT (SELECT count(*) FROM refunds r WHERE r.id = o.id AND r.at - o.at <= INTERVAL '30 days') FROM orders o""")
        cluster.run("INSERT INTO orders VALUES (1, '2025-03-01 12:00Z'); INSERT INTO refunds VALUES (1, '2025-03-31 11:30Z')")
        [[count]] = cluster.run("SELECT * FROM in_time")
        return count != 1, f"one refund came after 29 days and 23.5 hours, and the view counts {count} within 30 days"


@bug
def unequal_bound_drops_whole_pane():
    """In a sliding aggregate, `at <> date_trunc('day', now())` drops all of that day's rows, and not only those of its midnight."""
    watermark = "" if CONTROL else ", WATERMARK FOR at AS at - INTERVAL '1 hour'"
    with Cluster(workers=1) as cluster:
        cluster.run(f"CREATE TABLE pings (at TIMESTAMPTZ{watermark})")
        cluster.run("""CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM pings
            WHERE at >= date_trunc('day', now()) - INTERVAL '7 days' AND at <> date_trunc('day', now())""")
        # Yesterday, today and tomorrow, so that the answer is the same if midnight passes.
        cluster.run("INSERT INTO pings SELECT current_date + day + INTERVAL '1 minute' FROM generate_series(-1, 1) day")
        [[count]] = cluster.run("SELECT * FROM recent")
        return count != 3, f"none of the 3 rows is at midnight, and the view counts {count}"


@bug
def day_that_starts_twice_misses_change():
    """Where midnight comes twice, a view over `PARTITION BY date_trunc('day', at, zone)` forgets a group that can still change."""
    zone = "UTC" if CONTROL else "Atlantic/Azores"
    query = f"""SELECT date_trunc('hour', at) AS hour, sum(place) FROM
        (SELECT at, rank() OVER (PARTITION BY date_trunc('day', at, '{zone}') ORDER BY price) AS place FROM bids) ranked GROUP BY 1"""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE bids (at TIMESTAMPTZ, price INT, WATERMARK FOR at AS at - INTERVAL '1 minute')")
        cluster.run(f"CREATE MATERIALIZED VIEW places AS {query}")
        insert_slowly(cluster, "bids", "('2024-10-27 00:30Z', 5)", "('2024-10-27 12:30Z', 6)", "('2024-10-27 12:31Z', 7)", "('2024-10-27 12:32Z', 1)")
        held, right = sorted(cluster.run("SELECT * FROM places")), sorted(cluster.run(query))
        return held != right, f"the view has {held}, and its query gives {right}"


@bug
def day_that_returns_splits_group():
    """Where the clocks went back across midnight, `GROUP BY date_trunc('day', at)` forgets a day too soon, and shows it twice."""
    zone = "America/New_York" if CONTROL else "America/St_Johns"
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE pings (at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '1 second')")
        cluster.run(f"CREATE MATERIALIZED VIEW daily WITH (timezone = '{zone}') AS SELECT date_trunc('day', at), count(*) FROM pings GROUP BY 1")
        insert_slowly(cluster, "pings", *(f"('2010-11-07 {at}Z')" for at in ("02:00", "02:30:30", "02:30:31", "02:40")))
        days = sorted(cluster.run("SELECT * FROM daily"))
        return len({day for day, _ in days}) < len(days), f"the view has {days}"


@bug
def local_date_closes_hours_late():
    """`GROUP BY at::date EMIT ON WINDOW CLOSE` shows a day only two hours after the watermark has passed it, if the zone has summer time."""
    day = "date_trunc('day', at)" if CONTROL else "at::date"
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE pings (at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '1 minute')")
        cluster.run(f"CREATE MATERIALIZED VIEW daily WITH (timezone = 'Europe/Oslo') AS SELECT {day}, count(*) FROM pings GROUP BY 1 EMIT ON WINDOW CLOSE")
        insert_slowly(cluster, "pings", "('2025-01-15 12:00+01')", "('2025-01-16 01:50+01')", "('2025-01-16 01:51+01')")
        is_shown = until(lambda: cluster.run("SELECT * FROM daily"), 5)
        return not is_shown, f"the watermark is 110 minutes past the end of January 15, and that day is {'shown' if is_shown else 'not shown'}"


if __name__ == "__main__":
    main()
