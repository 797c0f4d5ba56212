"""Shapes on their way in and out: over HTTP, PostgreSQL's protocol, a followed PostGIS table and sinks."""

import io
import json
import math
import os
import random
import struct
from pathlib import Path

import psycopg
import pyarrow
import pyarrow.parquet
from connectors_rig import TOOLS, Http, Postgres, have_sent
from durability import freshet, move_nodes, until_saved
from psycopg.types import TypeInfo
from rig import Cluster, bug, main, until

POSTGIS = Path(os.environ.get("POSTGIS_BIN") or TOOLS / "postgis/bin")
# POINT(4.5 52) with the SRID 4326 as EWKB, and without it as big-endian WKB.
EWKB = struct.pack("<BIIdd", 1, 0x20000001, 4326, 4.5, 52)
WKB = struct.pack(">BIdd", 0, 1, 4.5, 52)
HEX = EWKB.hex().upper()


@bug
def shapes_are_altered_over_http():
    """A point arrives in each format and encoding, or a malformed, vast or unfitting shape is accepted."""
    with Cluster(workers=1) as cluster:
        cluster.run("CREATE EXTENSION IF NOT EXISTS postgis; CREATE TABLE t (id INT PRIMARY KEY, at public.geometry(Point, 4326))")
        geojson = {"coordinates": [4.5, 52], "type": "Point"}
        spellings = ["POINT(4.5 52)", "SRID=4326;point (4.5 52.0)", HEX, WKB.hex(), geojson, json.dumps(geojson)]
        file = io.BytesIO()
        pyarrow.parquet.write_table(pyarrow.table({"id": [10, 11], "at": [WKB, EWKB]}), file)
        replies = [
            cluster.send("t", [{"id": id, "at": at} for id, at in enumerate(spellings)]),
            cluster.ask("POST", "/v1/tables/t/rows", b"id,at\n20,POINT(4.5 52)\n", "text/csv"),
            cluster.ask("POST", "/v1/tables/t/rows", file.getvalue(), "application/vnd.apache.parquet"),
        ]
        refused = {
            "POINT(4.5": "parse error",
            "POINT(NaN 1)": "must be a number",
            "LINESTRING(0 0,1 1)": "does not match column type",
            "SRID=3857;POINT(1 1)": "does not match column SRID",
            "CIRCULARSTRING(0 0,1 1,2 0)": "not supported",
            "0102000000FFFFFFFF": "ends too early",
            "GEOMETRYCOLLECTION(" * 10_000: "nested",
            "LINESTRING(" + "1 1," * 1_100_000 + "0 0)": "16 MiB",
        }
        unclear = [cause for at, cause in refused.items() if cause not in str(cluster.send("t", [{"id": 30, "at": at}])[1])]
        found = cluster.run("SELECT at, ST_AsGeoJSON(at)::json, count(*) FROM t GROUP BY 1")
        return found != [[HEX, geojson, 9]] or bool(unclear), f"{found} after {replies}; no message says {unclear}"


@bug
def drivers_lack_shapes():
    """A driver can't find the types by name, or their text or binary form is not PostGIS's."""
    def observe(link):
        link.execute("CREATE TABLE t (id INT PRIMARY KEY, at geometry(Point, 4326), place geography)")
        oids = [TypeInfo.fetch(link, name).oid for name in ("geometry", "geography")]
        insert = b"INSERT INTO t VALUES (1, $1, $2)"
        assert link.pgconn.exec_params(insert, [WKB, EWKB], param_types=oids, param_formats=[1, 1]).command_tuples == 1
        link.execute("INSERT INTO t VALUES (2, %s, ST_Point(%s, %s))", ["POINT(4.5 52)", 4.5, 52])
        near = "SELECT at, place FROM t WHERE ST_DWithin(place, %s, 100) ORDER BY at <-> 'SRID=4326;POINT(0 0)'"
        results = [link.execute(near, ["POINT(4.501 52)"], binary=binary) for binary in (False, True)]
        assert [column.type_code for column in results[0].description] == oids
        types = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 1 ORDER BY attnum"
        return [result.fetchall() for result in results], link.execute(types).fetchall()

    with Cluster(workers=1) as cluster, Postgres(POSTGIS) as postgres:
        postgres.run("CREATE EXTENSION postgis")
        with psycopg.connect(cluster.dsn(), autocommit=True) as ours, psycopg.connect(postgres.url, autocommit=True) as theirs:
            found, expected = observe(ours), observe(theirs)
        assert expected[0] == [[(HEX, HEX)] * 2, [(EWKB, EWKB)] * 2]
        return found != expected, f"{found}"


@bug
def shapes_are_altered_between_databases():
    """Shapes that are followed from PostGIS, joined and sent back through a sink differ from those that it joins itself."""
    join = "SELECT t.id AS truck, f.id AS fence, t.at, f.shape FROM trucks t JOIN fences f ON ST_Covers(f.shape, t.at::geometry)"
    with Cluster(workers=2) as cluster, Postgres(POSTGIS) as postgres, Http() as receiver:
        postgres.run("""CREATE SCHEMA gis; CREATE EXTENSION postgis SCHEMA gis; ALTER DATABASE postgres SET search_path = public, gis;
            CREATE TABLE trucks (id INT PRIMARY KEY, at gis.geography(PointZ), bend gis.geometry(CircularString));
            CREATE TABLE fences (id INT PRIMARY KEY, shape gis.geometry(Polygon, 4326))""")
        postgres.run("""INSERT INTO trucks SELECT i, ST_MakePoint(i % 7 / 3.0, i % 11 / 3.0, i) FROM generate_series(1, 60) i;
            INSERT INTO fences SELECT i, ST_Buffer(ST_Point(i / 2.0, 1, 4326), 1, 200) FROM generate_series(1, 3) i""")
        for table in "trucks", "fences":
            cluster.run(f"CREATE TABLE {table} (*) WITH ({postgres.options}, postgres_table = 'public.{table}')")
        cluster.run(f"CREATE MATERIALIZED VIEW inside AS {join}")
        cluster.run(f"CREATE SINK back FROM inside WITH ({postgres.options})")
        cluster.run(f"CREATE SINK hook FROM inside WITH (webhook_url = '{receiver.url}')")

        def agrees():
            sent, joined = (postgres.run(f"{query} ORDER BY 1, 2") for query in ("SELECT truck, fence, at, shape FROM inside", join))
            return len(joined) > 10 and sent == joined
        at_first = until(lambda: postgres.run("SELECT to_regclass('inside')") != [[None]] and agrees(), 60)
        postgres.run("""UPDATE trucks SET at = ST_MakePoint(1, id / 20.0, 0) WHERE id % 2 = 0; DELETE FROM fences WHERE id = 1;
            UPDATE fences SET shape = ST_MakeEnvelope(0, 0, 1, 2, 4326) WHERE id = 2""")
        later = until(agrees, 60) and have_sent(cluster, 60)
        types = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = '{}'::regclass AND attnum > {} ORDER BY attnum"
        named = [name for [name] in cluster.run(types.format("trucks", 1)) + postgres.run(types.format("inside", 2))]
        is_named = named == ["geography(PointZ,4326)", "text", "geography(PointZ,4326)", "geometry(Polygon,4326)"]
        [[redrawn]] = postgres.run("SELECT shape FROM fences WHERE id = 2")
        is_posted = until(lambda: redrawn in str(receiver.posts), 60)
        return not (at_first and later and is_named and is_posted), f"equal: {at_first}, {later}; {named}; posted: {is_posted}"


@bug
def nearest_trucks_go_wrong_through_changes():
    """A view of the nearest trucks, which calls a function over a table with versions, differs from its definition or from its
    sink's table once it was replaced, forked off, recovered or restored."""
    burnt = "(SELECT max(length(translate(repeat('a', size), repeat('b', size), ''))) FROM fuse) > 0"
    draws, trucks, wrong = random.Random(1), {}, []
    loads = {load: (draws.random(), draws.random()) for load in range(20)}

    def define(count):
        cluster.run(f"""CREATE OR REPLACE FUNCTION nearest_to(here geometry) RETURNS TABLE (truck INT) LANGUAGE sql
                        AS 'SELECT id FROM trucks ORDER BY place <-> here LIMIT {count}'""")

    def move():
        pings = [(draws.randrange(300), draws.random(), (draws.random(), draws.random())) for _ in range(300)]
        rows = [{"id": truck, "version": int(when * 1e15), "place": "POINT({} {})".format(*place)} for truck, when, place in pings]
        assert until(lambda: cluster.send("trucks", rows)[0] == 200, 60)
        trucks.update({truck: (when, place) for truck, when, place in sorted(pings) if when >= trucks.get(truck, (0,))[0]})

    def first(here, count):
        return sorted(trucks, key=lambda truck: math.dist(here, trucks[truck][1]))[:count]

    def sent(query):
        return postgres.run("SELECT to_regclass('nearest')") != [[None]] and [[*map(int, row)] for row in postgres.run(query)]

    def check(when, count):
        move()
        wanted, query = sorted([load, truck] for load, here in loads.items() for truck in first(here, count)), "TABLE nearest ORDER BY 1, 2"
        is_right = until(lambda: cluster.sql(query)[1].get("rows") == wanted, 120)
        if not is_right or when != "restored" and not until(lambda: sent(query) == wanted, 60):
            wrong.append(when)

    with Cluster(workers=2) as cluster, Postgres(POSTGIS) as postgres:
        cluster.run("""CREATE TABLE trucks (id INT PRIMARY KEY, version BIGINT, place geometry(Point)) WITH (version_column = 'version');
            CREATE TABLE loads (id INT PRIMARY KEY, place geometry(Point));
            CREATE TABLE fuse (id INT PRIMARY KEY, size INT); INSERT INTO fuse VALUES (0, 1)""")
        cluster.send("loads", [{"id": load, "place": "POINT({} {})".format(*place)} for load, place in loads.items()])
        define(2)
        cluster.run(f"CREATE MATERIALIZED VIEW nearest AS SELECT id, truck FROM loads, nearest_to(place) WHERE {burnt}")
        cluster.run(f"CREATE SINK back FROM nearest WITH ({postgres.options})")
        check("at first", 2)
        define(3)
        check("replaced", 3)
        cluster.send("fuse", [{"id": 0, "size": 55_000}])
        assert until(lambda: move() or cluster.forked(), 60), "the view was not forked off"
        cluster.send("fuse", [{"id": 0, "size": 1}])
        check("forked", 3)
        cluster.kill("w1")
        check("recovered", 3)
        until_saved(cluster)
        assert freshet("backup", "--store", cluster.store, "--to", cluster.folder / "backup")[0] == 0
        assert freshet("restore", "--from", cluster.folder / "backup", "--store", cluster.folder / "restored")[0] == 0
        move_nodes(cluster, cluster.folder / "restored")
        assert cluster.settles(60)
        define(4)
        check("restored", 4)
        return bool(wrong), f"wrong: {wrong}"


if __name__ == "__main__":
    main()
