"""A store's directory whose disk hangs. CONTROL=1 leaves each trigger out."""

import base64
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, bug, main

GATEWAY_MIB, SLACK_MIB = 256, 200


def hanging_syncs(cluster):
    """Has the nodes start again with a disk on which every sync hangs for as long as the returned file exists."""
    flag, library = cluster.folder / "hangs", cluster.folder / "disk.so"
    source = """
        #include <sys/syscall.h>
        #include <unistd.h>
        int fsync(int file) {
            while (!access(FLAG, F_OK)) usleep(50000);
            return syscall(SYS_fsync, file);
        }"""
    subprocess.run(["cc", "-shared", "-fPIC", f'-DFLAG="{flag}"', "-xc", "-", "-o", library], input=source.encode(), check=True)
    cluster.environment["LD_PRELOAD"] = str(library)
    cluster.restart()
    assert cluster.settles(60)
    return flag


@bug
def hung_store_fills_gateway():
    """P31. Producers time out and send again. Each write that was given up keeps its bytes in the queue of the store's threads."""
    with Cluster(workers=1, flags={"gateway": ["--memory", f"{GATEWAY_MIB}MiB"]}) as cluster, ThreadPoolExecutor(3) as producers:
        cluster.run("CREATE TABLE t (s TEXT) WITH (retention = '1 second')")
        flag = hanging_syncs(cluster)
        batch = b"s\n" + base64.encodebytes(os.urandom(3_500_000))
        if not CONTROL:
            flag.touch()

        def produce(name):
            statuses = []
            while len(statuses) < 50 and cluster.peak_mib("g1") <= GATEWAY_MIB + SLACK_MIB + 100:
                statuses.append(cluster.ask("POST", f"/v1/tables/t/rows?producer={name}&seq=1", batch, "text/csv", timeout=2)[0])
            return statuses

        began, statuses = time.time(), sum(producers.map(produce, "abc"), [])
        peak = cluster.peak_mib("g1")
        return peak > GATEWAY_MIB + SLACK_MIB, f"{len(statuses)} tries in {time.time() - began:.0f} s got {set(statuses)}, and the gateway took {peak} MiB"


if __name__ == "__main__":
    main()
