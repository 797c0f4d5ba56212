"""Kafka keys of eight bytes. CONTROL=1 leaves the trigger out."""

import struct

from connectors_rig import Broker, Http
from keys_and_imports import avro, avro_schema
from rig import CONTROL, Cluster, bug, main, until


@bug
def integer_key_hides_avro_keys():
    """A batch begins with an integer key, so the schema of its Avro keys of eight bytes is not fetched. No row then shows that
    the keys' `id` is not the table's, and a tombstone deletes another row."""
    schemas = dict.fromkeys("12", avro_schema("land", "shop", "id"))
    with Broker() as broker, Http(schemas) as registry, Cluster(workers=1) as c:
        broker.create("t")
        c.run(f"""CREATE TABLE t (land INT, shop INT, id INT, PRIMARY KEY (land, shop, id))
            WITH ({broker.options('t')}, format = 'avro', schema_registry = '{registry.url}')""")
        first, key = None if CONTROL else struct.pack(">q", 77 << 24), avro(2, 1, 1, 7)
        for id, records in (
            (8, [(first, avro(1, 1, 1, 7)), (key, avro(1, 1, 1, 8))]),
            (10, [(key, None), (None, avro(1, 1, 1, 10))]),
        ):
            broker.produce("t", records)
            assert until(lambda id=id: [id] in c.run("SELECT id FROM t"), 60)
        ids = sorted(c.run("SELECT id FROM t"))
        return [7] not in ids, f"the table has {ids}, and {len(c.run('TABLE t_errors'))} errors"


if __name__ == "__main__":
    main()
