#!/usr/bin/env python3
"""Workers that were put out for being slow, and get well."""

import subprocess
import sys
import time

from promises import THROTTLE, send_csv
from rig import Cluster, bug, main, spawn, until


@bug
def well_straggler_stays_out() -> tuple[bool, str]:
    """A straggler has no tasks, and goes on reporting the speed of its last ones. So it is never taken back, or only with a small share."""
    with Cluster(workers=3) as c:
        c.run("CREATE TABLE t (port INT, note TEXT); CREATE MATERIALIZED VIEW v AS SELECT sum(length(md5(repeat(note, 1000)))) FROM t")
        is_loaded = True

        def produce() -> None:
            while is_loaded:
                send_csv(c, "t", "port,note", (f"{n % 20},{n:017}" for n in range(3000)))
                time.sleep(0.3)

        def share() -> int:
            return c.ask("GET", "/v1/placement")[1]["owners"].count("w1")

        assert c.settles(30)
        producer, throttle = spawn(produce), subprocess.Popen([sys.executable, "-c", THROTTLE, str(c.nodes["w1"].pid), "0.01"])
        try:
            assert until(lambda: share() == 0, 40), "it is not put out"
        finally:
            throttle.kill()
            throttle.wait()
            c.wake("w1")
            is_loaded = False
        producer.join()
        is_back = until(lambda: c.send("t", [{"port": 0, "note": ""}]) and share() > 1200, 45)
        return not is_back, f"it has {share()} of its 1365 vnodes"


if __name__ == "__main__":
    main()
