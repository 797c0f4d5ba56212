"""A team whose newest changes have only been relayed to its successors, and a store that has little room for them."""

import base64
import os
import shutil
import time
from pathlib import Path

from durability import SmallStore
from rig import CONTROL, PATIENCE, bug, main, until

# The view `large` takes 200 MB of memory, so that the team relays, and next to nothing in the store.
SCHEMA = """
CREATE TABLE few (id INT); CREATE TABLE t (id INT PRIMARY KEY, x TEXT);
CREATE MATERIALIZED VIEW large AS SELECT count(DISTINCT repeat(id::text || '.', 2000)) FROM few;
CREATE MATERIALIZED VIEW copies AS SELECT count(DISTINCT n::text || x) FROM t, generate_series(1, {copies}) n"""


def small_cluster():
    return SmallStore(workers=3, flags={"worker": ["--memory", "2GiB"], "coordinator": ["--checkpoint-interval", "1s"] * CONTROL})


def checkpoint(c):
    return c.status().get("checkpoint_epoch", 0)


def free_mib(c):
    return shutil.disk_usage(c.mount).free >> 20


def random_rows(ids):
    """Each takes about a KiB, also when it is compressed."""
    return [{"id": id, "x": base64.b64encode(os.urandom(1024)).decode()} for id in ids]


def await_relays(c, copies):
    """Returns once the checkpoint is older than it gets without relays."""
    c.run(SCHEMA.format(copies=copies), timeout=PATIENCE)
    assert c.send("few", [{"id": id} for id in range(20_000)])[0] == 200
    loaded, deadline, last, since = c.acknowledged, time.time() + PATIENCE, None, time.time()
    while time.time() < since + 7:
        assert time.time() < deadline, "the team does not relay"
        is_taken, newest = c.send("few", [{"id": 0}])[0] == 200, checkpoint(c)
        if not is_taken or newest < loaded or (newest != last and not CONTROL):
            last, since = newest, time.time()
        time.sleep(0.2)


@bug
def relayed_view_outlasts_its_drop():
    """A view outgrows the store between two checkpoints, and is dropped. Its relayed changes still go into every later checkpoint, so
    none fits, and the team never saves again. Control: no relays."""
    with small_cluster() as c:
        await_relays(c, copies=60)
        Path(c.mount, "others").write_bytes(bytes(max(0, free_mib(c) - 24) << 20))
        assert c.send("t", random_rows(range(1500)))[0] == 200
        assert until(lambda: "can't write checkpoints" in str(c.status()), PATIENCE), "the store has had room"
        c.run("DROP MATERIALIZED VIEW copies", timeout=PATIENCE)
        is_saved = until(lambda: checkpoint(c) >= c.acknowledged and not c.status().get("bottleneck"), 90)
        rows = c.run("SELECT (SELECT * FROM large), count(*) FROM t", timeout=PATIENCE)
        return not is_saved or rows != [[20_000, 1500]], f"the rows are {rows}, and the bottleneck is {c.status().get('bottleneck')!r}"


@bug
def relays_outgrow_the_store():
    """A table of 20 MiB is overwritten again and again. Its batches fill the store between two checkpoints, and leave no room for the
    checkpoint that would let go of them, so it stays full. Control: a checkpoint each second."""
    with small_cluster() as c:
        await_relays(c, copies=0)
        for batch in range(150):
            if c.send("t", random_rows(range(batch % 20 * 1000, (batch % 20 + 1) * 1000)))[0] != 200:
                break
            time.sleep(0.12)
        is_saved = until(lambda: checkpoint(c) >= c.acknowledged, 120)
        return not is_saved, f"after {batch} batches, {free_mib(c)} MiB are free, and the bottleneck is {c.status().get('bottleneck')!r}"


if __name__ == "__main__":
    main()
