"""Time zones and downtime."""

import time

from rig import CONTROL, Cluster, bug, main, until


@bug
def null_time_fails_for_its_zone():
    """`AT TIME ZONE` of a NULL time is NULL whatever the zone. A row with neither a time nor a zone now fails its whole view."""
    zone = "UTC" if CONTROL else ""
    with Cluster(workers=1) as cluster:
        cluster.run("""CREATE TABLE users (id INT PRIMARY KEY, seen TIMESTAMPTZ, zone TEXT);
            CREATE MATERIALIZED VIEW local_times AS SELECT id, seen AT TIME ZONE zone FROM users;
            CREATE MATERIALIZED VIEW local_days AS SELECT id, date_trunc('day', seen, zone) FROM users""")
        cluster.run(f"INSERT INTO users VALUES (1, '2024-01-01', 'Asia/Tokyo'), (2, NULL, '{zone}')")
        replies = [cluster.sql(f"TABLE {view}")[1] for view in ("local_times", "local_days")]
        return any("error" in reply for reply in replies), str([reply.get("rows") or reply["error"]["message"] for reply in replies])


@bug
def nested_nullif_doubles():
    """Outside UTC, each `nullif(timestamp, timestamptz)` doubles its first argument, so a short query takes seconds and gigabytes."""
    value = "at"
    for day in range(1, 19):
        value = f"nullif({value}, TIMESTAMPTZ '2020-01-{day:02}')"
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE TABLE t (at TIMESTAMP PRIMARY KEY)")
        start = time.time()
        cluster.sql(f"CREATE VIEW v WITH (timezone = '{'UTC' if CONTROL else 'Europe/Oslo'}') AS SELECT {value} FROM t")
        status, _ = cluster.sql("TABLE v")
        peak = cluster.peak_mib("g1")
        return peak > 300, f"status {status} after {time.time() - start:.1f} s, and the gateway had {peak} MiB"


@bug
def downtime_holds_an_idle_watermark_back():
    """With `idle`, each epoch's own time counts as the greatest. After downtime the watermark lags by that downtime, so windows close late."""
    with Cluster(workers=1) as cluster:
        cluster.run("""CREATE TABLE pings (at TIMESTAMPTZ, WATERMARK FOR at AS at - INTERVAL '20 seconds') WITH (idle = '1 second');
            CREATE MATERIALIZED VIEW closed AS SELECT date_trunc('second', at), count(*) FROM pings GROUP BY 1 EMIT ON WINDOW CLOSE""")
        cluster.run("INSERT INTO pings VALUES (now() + INTERVAL '2 seconds')")
        start = time.time()
        if not CONTROL:
            for name in cluster.nodes:
                cluster.kill(name)
            time.sleep(18)
            cluster.restart()
            assert cluster.settles(30)
        up = time.time() - start
        until(lambda: cluster.run("TABLE closed"), 40)
        took = time.time() - start
        return took > max(up, 23) + 7, f"the window is due after 23 s, the cluster ran from {up:.0f} s on, and it closed after {took:.0f} s"


if __name__ == "__main__":
    main()
