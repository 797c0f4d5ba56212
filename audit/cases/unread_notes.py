"""A backup that should refuse a shortened log by a coordinator's note. CONTROL=1 leaves each trigger out."""

import subprocess
from pathlib import Path

from rig import CONTROL, Cluster, bug, main, options, until


def shorten_log(cluster):
    """Stops the nodes, and takes four acknowledged batches out of the store. Gives the coordinator's note, which shows that."""
    store, note = Path(cluster.store), next(cluster.folder.glob("cache/freshet/*/log-end"))
    cluster.run("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
    cluster.pause("c1")
    earlier, entries = set(store.glob("*/*")), len(list(store.glob("log/*")))
    cluster.wake("c1")
    for n in range(4):
        assert cluster.send("t", [{"n": n}])[0] == 200
    assert until(lambda: int.from_bytes(note.read_bytes()[-8:], "little") > entries, 60), "the note stays behind"
    for name in cluster.nodes:
        cluster.kill(name)
    for path in set(store.glob("*/*")) - earlier:
        path.unlink()
    return note


def back_up(cluster, cache):
    command = [options.bin, "backup", "--store", cluster.store, "--to", cluster.folder / "backup", "--cache", cache]
    done = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    is_silent = done.returncode == 0 and "WARN" not in done.stderr
    return is_silent, f"the backup exited with {done.returncode}, and said {(done.stdout or done.stderr)[-200:]!r}"


@bug
def backup_ignores_cache_that_it_cannot_open():
    """P52, P184. `--cache` names something that the backup can't open, here a file. It makes no test, and says nothing."""
    with Cluster(workers=1) as cluster:
        note = shorten_log(cluster)
        return back_up(cluster, note.parents[1] if CONTROL else note)


@bug
def lost_identity_hides_note_from_backup():
    """The guide says that a note shows lost entries in a store that has lost its `identity`. The backup does not read it."""
    with Cluster(workers=1) as cluster:
        note = shorten_log(cluster)
        if not CONTROL:
            Path(cluster.store, "identity").unlink()
        return back_up(cluster, note.parents[1])


if __name__ == "__main__":
    main()
