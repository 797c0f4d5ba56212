"""Memory, threads and the store's end: what must stay within bounds. CONTROL=1 leaves each trigger out."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from durability import Bucket
from handovers import freshet
from rig import CONTROL, WIDE_COLUMNS, Cluster, bug, cramped, main, until, wide_batch

SLACK_MIB = 200


def wide_rows(columns):
    """Sends 240 MB of rows that compress to nearly nothing, to a worker with 32 MiB of memory and as much disk."""
    width = 1 if CONTROL else 60_000
    with Cluster(workers=1, flags={"worker": cramped(), "gateway": ["--memory", "8GiB"]}) as cluster:
        cluster.run(f"""CREATE TABLE t ({columns}, x INT, pad TEXT GENERATED ALWAYS AS (repeat('x', x)) STORED);
            CREATE MATERIALIZED VIEW v AS SELECT max(length(pad)) FROM t""")
        assert cluster.send("t", [{"id": 0, "x": width}] * 4096, timeout=120)[0] == 200
        answer = cluster.sql("TABLE v", timeout=120)[1]
        peak = cluster.peak_mib("w1")
        return peak > 32 + SLACK_MIB or answer.get("rows") != [[width]], f"the worker took {peak} MiB, and the view gives {str(answer)[:200]}"


@bug
def wide_rows_pass_memory():
    """P30. A worker decodes 4,096 rows at once, however wide they are."""
    return wide_rows("id INT")


@bug
def wide_rows_stop_table():
    """P30, P126. The same rows stop a keyed table, though each of them is small."""
    return wide_rows("id INT PRIMARY KEY")


@bug
def huge_row_passes_memory():
    """P30. A worker unpacks a row of 250 MB before that stops its table."""
    with Cluster(workers=1, flags={"worker": cramped(), "gateway": ["--memory", "16GiB"]}) as cluster:
        again = "".join(f", pad{n} TEXT GENERATED ALWAYS AS (pad) STORED" for n in range(4))
        cluster.run(f"CREATE TABLE t ({WIDE_COLUMNS}{again})")
        assert cluster.ask("POST", "/v1/tables/t/rows", wide_batch(1 if CONTROL else 50_000_000), "text/csv", timeout=120)[0] == 200
        status, peak = cluster.sql("SELECT count(*) FROM t", timeout=120)[0], cluster.peak_mib("w1")
        return peak > 32 + SLACK_MIB, f"the worker took {peak} MiB, and a query of the table gets {status}"


@bug
def reads_multiply_threads():
    """A gateway starts a thread for each read of its store that finds the others busy, and steady use keeps them all."""
    with Cluster(workers=1) as cluster, ThreadPoolExecutor(8) as clients:
        cluster.run("CREATE TABLE t (n INT)")
        for n in range(200):
            assert cluster.send("t", [{"n": n}])[0] == 200

        def threads_after_query(_):
            assert cluster.run("SELECT count(n) FROM t", timeout=120) == [[200]]
            return len(list(Path(f"/proc/{cluster.nodes['g1'].pid}/task").iterdir()))

        cluster.environment["LD_PRELOAD"] = slow_segments(cluster, 0 if CONTROL else 30_000)
        cluster.restart("g1")
        assert cluster.settles(60)
        threads = max(clients.map(threads_after_query, range(16)))
        return threads > 128, f"the gateway had {threads} threads"


def slow_segments(cluster, micros):
    """Builds a library under which it takes this long to open a segment."""
    source = r"""
        #include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int open64(const char *path, int flags, int mode) {
            if (strstr(path, "/segments/")) usleep(MICROS);
            return syscall(SYS_openat, -100, path, flags, mode);
        }"""
    library = cluster.folder / "slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-w", f"-DMICROS={micros}", "-xc", "-", "-o", library], input=source.encode(), check=True)
    return str(library)


@bug
def backup_misses_last_batches():
    """The log has lost its last entries, and no checkpoint shows that. The coordinator's note does, but a backup succeeds."""
    with Cluster(workers=1) as cluster:
        store, note = Path(cluster.store), next(cluster.folder.glob("cache/freshet/*/log-end"))
        cluster.run("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
        cluster.pause("c1")
        earlier = set(store.glob("*/*"))
        entries = len(list(store.glob("log/*")))
        cluster.wake("c1")
        for n in range(4):
            assert cluster.send("t", [{"n": n}])[0] == 200
        assert until(lambda: int.from_bytes(note.read_bytes()[-8:], "little") > entries, 60), "the note stays behind"
        for name in cluster.nodes:
            cluster.kill(name)
        for path in () if CONTROL else set(store.glob("*/*")) - earlier:
            path.unlink()
        done = freshet(cluster, "backup", "--store", store, "--to", cluster.folder / "backup")
        is_refused = done.returncode != 0 and "missing" in done.stderr
        return is_refused == CONTROL, f"the backup said {(done.stdout + done.stderr)[-200:]!r}"


@bug
def clone_reads_original_in_outage():
    """P110. A store is cloned while it takes no writes, and a gateway on the clone reads from the original cluster."""
    original, clone, refused = Bucket(), Bucket(), []

    def refuse(key):
        if key and not key.endswith("/"):
            refused.append(key)
            raise ConnectionError

    with Cluster(workers=1, store="s3://bucket/store", environment=original.environment) as cluster:
        cluster.run("CREATE TABLE t (n INT PRIMARY KEY); INSERT INTO t VALUES (7)")
        if not CONTROL:
            original.before = refuse
            assert until(lambda: any("/log/" in key for key in refused), 60)
        clone.objects = original.objects.copy()
        cluster.environment |= clone.environment
        cluster.add("gateway", "g2")

        def is_judged():
            status = cluster.status(via="g2")
            return "copies of the store" in str(status.get("problems")) or status.get("workers")

        assert until(is_judged, 90), "it was neither admitted nor refused"
        answer = cluster.sql("TABLE t", via="g2", timeout=5)
        return answer[0] == 200, f"the gateway on the clone answered {str(answer)[:200]}"


if __name__ == "__main__":
    main()
