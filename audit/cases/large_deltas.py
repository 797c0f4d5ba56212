#!/usr/bin/env python3
"""Bugs in deltas that are larger than their gateway."""

import contextlib

from rig import CONTROL, NO_ANSWER, Cluster, bug, main


@bug
def crash_cuts_large_delta():
    """A gateway hangs up in a large delta when one worker dies, although nothing has changed since its epoch."""
    with Cluster(workers=2, flags={"gateway": ["--memory", "256MiB"], "worker": ["--memory", "3GiB"]}) as cluster:
        cluster.run("CREATE TABLE t (id INT PRIMARY KEY) WITH (on_conflict = 'replace')")
        cluster.run(";".join(f"CREATE MATERIALIZED VIEW v{i} AS SELECT id, repeat('x', {4000 + i}) FROM t" for i in range(4)))
        reply, rest = cluster.open("GET", "/v1/subscribe?views=v0,v1,v2,v3", timeout=60), b""
        reply.readline()
        cluster.run("INSERT INTO t SELECT generate_series(1, 10000)")
        while b'"progress"' in (head := reply.readline(1000)):
            pass
        assert b'"delta"' in head, head
        if not CONTROL:
            cluster.kill("w2")
        cluster.run("SELECT id FROM v3 WHERE id = 1")
        with contextlib.suppress(*NO_ANSWER):
            rest = reply.readline()
        is_whole = rest.endswith(b"\n")
        return not is_whole, f"her delta was {'whole' if is_whole else 'cut off'} after {len(rest) // 1_000_000} MB"


if __name__ == "__main__":
    main()
