"""What a backfill costs. With CONTROL=1 no view is forked off."""

from rig import CONTROL, PATIENCE, Cluster, bug, main, spawn, until

ROWS = 1_500_000


def cpu_seconds_to_rank(view_cpu_limit: str, most: float) -> float:
    """It gives up once the worker has taken the `most`."""
    with Cluster(workers=1, flags={"worker": ["--view-cpu-limit", view_cpu_limit]}) as c:
        c.run("CREATE TABLE t (id BIGINT, x BIGINT); CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM t")
        for first in range(0, ROWS, 4000):
            batch = "id,x\n" + "".join(f"{id},{id * 7919 % ROWS}\n" for id in range(first, first + 4000))
            assert c.ask("POST", "/v1/tables/t/rows", batch.encode(), "text/csv")[0] == 200
        before = c.cpu_seconds("w1")
        c.run("CREATE MATERIALIZED VIEW ranks AS SELECT id, rank() OVER (ORDER BY x) AS r FROM t", timeout=PATIENCE)
        replies = []
        spawn(lambda: replies.append(c.sql("SELECT r FROM ranks WHERE id = 1", timeout=PATIENCE)))
        assert until(lambda: replies or c.cpu_seconds("w1") - before > most, PATIENCE)
        assert all(status == 503 or reply["rows"] == [[7920]] for status, reply in replies), replies
        return c.cpu_seconds("w1") - before


@bug
def forked_backfill_of_ranks_is_quadratic() -> tuple[bool, str]:
    """A step that has grown gets its view forked off. In the fork the steps stay small, and each changes the ranks of all rows."""
    unforked = cpu_seconds_to_rank("600s", PATIENCE)
    forked = cpu_seconds_to_rank("600s" if CONTROL else "2s", 3 * unforked)
    return forked > 3 * unforked, f"it took at least {forked:.0f} CPU-seconds, and {unforked:.0f} if it was not forked off"


if __name__ == "__main__":
    main()
