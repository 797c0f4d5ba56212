"""Nodes that run on a clone. CONTROL=1 leaves each trigger out."""

from contextlib import nullcontext

from durability import Bucket, BucketRequest
from rig import CONTROL, Cluster, bug, main, until
from sources import Postgres, agrees


def second_door(bucket, other):
    """The environment of a node that has the address of `bucket`, and is served by `other`."""
    class Request(BucketRequest):
        def parse_request(self):
            is_parsed = super().parse_request()
            if is_parsed and "Credential=other/" in self.headers.get("Authorization", ""):
                self.server = other
            return is_parsed

    bucket.RequestHandlerClass = Request
    return bucket.environment | {"AWS_ACCESS_KEY_ID": "other"}


@bug
def clone_reads_original_while_both_refuse_writes():
    """P110. Neither a store nor its clone takes writes, and a gateway on the clone reads from the original cluster. In the control
    the clone takes them."""
    original, clone, refused = Bucket(), Bucket(), []

    def refuse(key):
        if key and not key.endswith("/"):
            refused.append(key)
            raise ConnectionError

    with Cluster(workers=1, store="s3://bucket/store", environment=original.environment) as c:
        c.run("CREATE TABLE t (n INT PRIMARY KEY); INSERT INTO t VALUES (7)")
        original.before = refuse
        assert until(lambda: any("/log/" in key for key in refused), 60)
        clone.objects = original.objects.copy()
        if not CONTROL:
            clone.before = refuse
        c.environment |= clone.environment
        c.add("gateway", "g2")
        is_read = until(lambda: c.sql("TABLE t", via="g2", timeout=5)[1].get("rows") == [[7]], 25)
        return is_read, f"the gateway on the clone, which has no worker, {'gave the row' if is_read else 'gave no row in 25 s'}"


@bug
def clone_takes_originals_slot():
    """P76, P110. A clone with a coordinator of its own reads from the original's replication slot while the original's gateway
    restarts. The original's table then lags for as long as the clone runs. The control has no clone."""
    bucket, copy = Bucket(), Bucket()
    as_clone = second_door(bucket, copy)
    store = "s3://bucket/store"
    with Postgres() as postgres, Cluster(workers=1, store=store, environment=bucket.environment) as original:
        postgres.sql("CREATE TABLE t (id INT PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'before')")
        original.run(postgres.follow("t"))
        assert agrees(original, postgres, "t")
        original.kill("g1")
        copy.objects = bucket.objects.copy()
        with nullcontext() if CONTROL else Cluster(workers=1, store=store, environment=as_clone):
            until(lambda: postgres.sql("SELECT bool_or(active) FROM pg_replication_slots") == "t", 0 if CONTROL else 30)
            original.start("g1")
            assert original.settles(30)
            postgres.sql("INSERT INTO t VALUES (2, 'after')")
            has_row = agrees(original, postgres, "t", 25)
            return not has_row, f"the original {'has' if has_row else 'lacks'} the row; its problems: {original.status()['problems']}"


if __name__ == "__main__":
    main()
