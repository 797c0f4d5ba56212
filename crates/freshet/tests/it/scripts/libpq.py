"""Checks that Freshet agrees with libpq and psql 18, as a client and as a server. Usage: libpq.py BINARY CHECK"""

import itertools
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[5] / "audit/cases"))

import psycopg  # noqa: E402
import rig  # noqa: E402
from rig import until  # noqa: E402
from sources import Postgres  # noqa: E402


def psql(address, script):
    command = [f"{os.environ['POSTGRES_18_BIN']}/psql", address, "-qAtX", "-v", "ON_ERROR_STOP=1"]
    return subprocess.run(command, input=script, capture_output=True, text=True)


def openssl(words, folder, **owner):
    subprocess.run(["openssl", *words.split()], cwd=folder, capture_output=True, check=True, **owner)


def as_client():
    """A source accepts a certificate where psql does, but only `verify-ca` spares a checked one its alternative name."""
    with Postgres() as server, rig.Cluster() as cluster:
        for words in (
            "req -new -x509 -nodes -subj /CN=root -keyout root.key -out root",
            "req -new -x509 -nodes -subj /CN=root -keyout other.key -out other",
            "req -new -nodes -subj /CN=localhost -keyout data/server.key -out request",
        ):
            openssl(words, server.folder, **server.owner)
        (server.folder / "names").write_text("subjectAltName = DNS:localhost")
        server.sql("ALTER SYSTEM SET ssl = on")
        server.sql("CREATE SCHEMA empty; CREATE TABLE t (id INT PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1)")
        roots = ("", f"&sslrootcert={server.folder}/root", f"&sslrootcert={server.folder}/other")
        # The first is made as PostgreSQL's manual says.
        for extensions, modes in (("", ("require", "verify-ca")), ("-extfile names", ("prefer", "require", "verify-full"))):
            openssl(f"x509 -req -in request -CA root -CAkey root.key -CAcreateserial -out data/server.crt {extensions}", server.folder, **server.owner)
            server.stop()
            server.start("data")
            for host, mode, root in itertools.product(("localhost", "127.0.0.1"), modes, roots):
                url = f"postgresql://postgres@{host}:{server.port}/postgres?sslmode={mode}{root}"
                connects = f"CREATE SOURCE s WITH (postgres_url = '{url}'); IMPORT FOREIGN SCHEMA empty FROM SERVER s INTO public; DROP SOURCE s"
                lacks_name = root and mode != "verify-ca" and not (extensions and host == "localhost")
                assert (cluster.sql(connects)[0] == 200) == (psql(url.replace("prefer", "require"), "").returncode == 0 and not lacks_name), (url, cluster.sql(connects))
        cluster.run(server.follow("t"))
        assert cluster.run("TABLE t") == [[1, None]]


def as_server():
    script = r"""
        CREATE TABLE t (id INT PRIMARY KEY, city TEXT); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t;
        INSERT INTO t VALUES (1, 'Bergen'); INSERT INTO t VALUES (1, 'Oslo') ON CONFLICT (id) DO UPDATE SET id = excluded.id, city = excluded.city;
        UPDATE t SET id = id, city = city || ',';
        COPY t TO STDOUT WITH (FORMAT csv, QUOTE '"', ESCAPE '"', ENCODING 'utf-8');
        \d t \d+ v \dx"""
    with tempfile.TemporaryDirectory() as folder, rig.Cluster() as cluster:
        openssl("req -new -x509 -nodes -subj /CN=g2 -keyout key -out chain", folder)
        cluster.add("gateway", "g2", "--tls-cert", f"{folder}/chain", "--tls-key", f"{folder}/key")
        address = cluster.dsn("g2") + " sslmode=require"
        assert until(lambda: psql(address, "SELECT 1").returncode == 0, 60)
        done = psql(address + " sslnegotiation=direct", script)
        assert done.returncode == 0 and done.stdout.startswith('1,"Oslo,"\n'), done
        for statement in ("INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 2", "COPY t TO STDOUT WITH (FORMAT csv, QUOTE '|')"):
            assert "not supported" in psql(address, statement).stderr
        with psycopg.connect(address) as connection:
            connection.cancel_safe()


rig.options.bin = sys.argv[1]
globals()[sys.argv[2]]()
