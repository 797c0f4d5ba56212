"""Batches under numbers that are too old to be compared. CONTROL=1 leaves each trigger out."""

import json
import subprocess
import sys

from handovers import old_cluster
from libraries import address, node
from replays_and_fields import numbers
from rig import CHECKOUT, CONTROL, Cluster, bug, main

# The log can compare all of so many batches but those from 65 to 68.
HISTORY = list(range(1, 133))


def in_python(cluster, name, ns, ending):
    program = f"""
import freshet
def run():
    producer = freshet.Client([{address(cluster)!r}]).producer({name!r})
    for n in {ns}:
        producer.send("t", [dict(n=n)])
    if {ending == "finish"}:
        try:
            producer.finish()
        except freshet.Error as error:
            print(error.code)
run()"""
    done = subprocess.run([sys.executable, "-B", "-c", program], cwd=CHECKOUT / "clients/python", capture_output=True, text=True)
    return done.returncode == 0 and done.stdout.strip()


def in_typescript(cluster, name, ns, ending):
    try:
        return node(cluster, f"""
            const producer = new freshet.Client(["{address(cluster)}"]).producer("{name}");
            for (const n of {json.dumps(ns)}) await producer.send("t", [{{ n }}]);
            const code = {json.dumps(ending == "finish")} && await producer.finish().catch((error) => error.code);
            console.log(JSON.stringify(code || ""));""", timeout=600)
    except subprocess.CalledProcessError:
        return False


@bug
def short_replay_ends_in_false_success():
    """A program sends a changed, shorter file under its old name. It ends before any batch that could show the change, so its
    new rows are dropped and it exits with 0. Each run gives False if it fails, and otherwise the code of `finish`'s error."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT)")
        outcomes, changed = [], HISTORY if CONTROL else [*HISTORY[:65], -1]
        for run in in_python, in_typescript:
            assert run(c, run.__name__, HISTORY, "exit") == ""
            outcomes += [run(c, run.__name__, changed, ending) for ending in ("exit", "finish")]
            assert run(c, run.__name__, HISTORY, "exit") == ""
        assert len(numbers(c)) == 2 * len(HISTORY)
        return outcomes != (["", ""] if CONTROL else [False, "replay_unproven"]) * 2, f"the changed runs gave {outcomes}"


def drops_other_rows(c, seq):
    status, reply = c.send("t", [{"n": 1000}], f"producer=job&seq={seq}")
    return status == 200 and 1000 not in numbers(c), f"other rows under seq {seq} got {status} {reply}"


@bug
def old_number_drops_other_rows():
    """Other rows under a `seq` that is among neither the producer's first 64 nor its newest 64 are acknowledged and dropped."""
    with Cluster(workers=1) as c:
        c.run("CREATE TABLE t (n INT)")
        for n in HISTORY:
            assert c.send("t", [{"n": n}], f"producer=job&seq={n}")[0] == 200
        return drops_other_rows(c, 64 if CONTROL else 66)


@bug
def number_from_format_4_drops_other_rows():
    """So are other rows under a `seq` that was used before the upgrade, since format 4 kept no hashes."""
    with old_cluster("FRESHET_FORMAT_4") as (c, upgrade):
        c.run("CREATE TABLE t (n INT)")
        assert c.send("t", [{"n": 1}], "producer=job&seq=1")[0] == 200
        upgrade()
        return drops_other_rows(c, 2 if CONTROL else 1)


if __name__ == "__main__":
    main()
