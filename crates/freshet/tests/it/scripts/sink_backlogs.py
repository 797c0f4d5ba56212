"""Checks that a sink's backlog outlasts a full disk and a pool's outage. Usage: sink_backlogs.py BINARY CHECK"""

import os
import sys

from sinks import cluster_with, equal, parquet_rows, rig, send, until


def backlog_beyond_the_disk():
    """The view has 400 kB, and its backlog comes to several times the worker's disk."""
    with cluster_with(workers=1, environment={"FRESHET_CACHE_SIZE": "16MiB"}) as cluster:
        cluster.commands["w1"][cluster.commands["w1"].index("1GiB")] = "32MiB"
        cluster.restart("w1")
        assert cluster.settles(60)
        (lake := cluster.folder / "lake").mkdir()
        send(cluster, f"""CREATE TABLE notes (id INT PRIMARY KEY, note TEXT); CREATE MATERIALIZED VIEW w AS TABLE notes;
            CREATE SINK s FROM w WITH (parquet_path = '{lake}', commit_interval = '1 second')""")
        cluster.run("ALTER SINK s PAUSE")
        for _ in range(80):
            rows = [{"id": id, "note": os.urandom(2000).hex()} for id in range(100)]
            assert until(lambda rows=rows: cluster.send("notes", rows)[0] == 200, 60), cluster.status()["bottleneck"]
        send(cluster, "ALTER SINK s RESUME")
        equal(len(parquet_rows(lake)), 159 * 100)


rig.options.bin = sys.argv[1]
globals()[sys.argv[2]]()
