"""Checks JWTs and policies from outside, with PyJWT and psycopg.

    policies.py CHECK KEYS_FILE PG_ADDRESS GATEWAY_URL.. 

The gateways have the token `root`, and read their JWKS from KEYS_FILE, which this writes. PG_ADDRESS is the first one's.
"""

import base64
import hashlib
import hmac
import itertools
import json
import os
import socket
import re
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import jwt
import psycopg
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa

check, keys_file, pg_address, *gateways = sys.argv[1:]
KEYS = {"RS256": rsa.generate_private_key(65537, 2048), "ES256": ec.generate_private_key(ec.SECP256R1())}
CLAIMS = "current_setting('request.jwt.claims', true)::json"
OWN_PORT = f"port = ({CLAIMS} ->> 'port')::int"


def publish(keys):
    jwks = [jwt.get_algorithm_by_name(name[:5]).to_jwk(key.public_key(), as_dict=True) | {"kid": name} for name, key in keys.items()]
    with open(keys_file + ".part", "w") as file:
        json.dump({"keys": jwks + [{"kty": "oct", "k": "c2VjcmV0", "kid": "shared"}]}, file)
    os.rename(keys_file + ".part", keys_file)


def claims_of(**claims):
    usual = dict(iss="issuer", aud="freshet", role="dispatcher", sub="ann", exp=int(time.time()) + 600)
    return {name: value for name, value in (usual | claims).items() if value is not None}


def sign(kid="ES256", key=None, **claims):
    return jwt.encode(claims_of(**claims), key or KEYS[kid], kid[:5], {"kid": kid})


def request(token, path, body=None, method=None, gateway=0):
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/x-ndjson" if "/rows" in path else "text/plain"}
    try:
        return urllib.request.urlopen(urllib.request.Request(gateways[gateway] + path, body and body.encode(), headers, method=method), timeout=60)
    except urllib.error.HTTPError as error:
        return error


def call(*args, **options):
    response = request(*args, **options)
    return response.status, json.load(response)


def rows(token, query, min_epoch=0):
    status, body = call(token, f"/v1/sql?min_epoch={min_epoch}", query)
    assert status == 200, (query, body)
    return sorted(body["rows"], key=repr)


def admin(statements):
    """Returns an epoch from which on the statements have taken effect."""
    status, body = call("root", "/v1/sql", statements)
    assert status == 200, (statements, body)
    return body["epoch"]


def make_token(name, **rights):
    status, body = call("root", "/v1/tokens", json.dumps(dict(name=name, **rights)))
    assert status == 200, body
    return body["token"]


def connect(token):
    host, port = pg_address.split(":")
    return psycopg.connect(host=host, port=port, user="anybody", password=token, autocommit=True)


def subscribe(token, gateway=0, **parameters):
    """Gives the messages other than `progress`."""
    response = request(token, "/v1/subscribe?" + urllib.parse.urlencode(parameters), gateway=gateway)
    assert response.status == 200, response.read()
    return (message for message in map(json.loads, response) if message["type"] != "progress")


def expiring_streams(seconds):
    """Gives the first time of expiry, and a stream past its snapshot for each kind of token. If they expire before that, they last longer."""
    ends, name = time.time() + seconds, f"short{seconds}"
    short = [sign(sub=name, exp=ends), make_token(name, subscribe=["v"], expires_in=seconds), sign(role=name)]
    try:
        streams = {token: subscribe(token, views="v") for token in short}
        assert [next(stream)["type"] for stream in streams.values()] == ["snapshot"] * 3
    except AssertionError:
        if time.time() < ends or seconds > 20:
            raise
        return expiring_streams(2 * seconds)
    return ends, streams


def tokens():
    admin("CREATE TABLE t (n INT PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT n FROM t")
    make_token("dispatcher", subscribe=["v"], ingest=["t"], max_connections=2)
    make_token("boss", admin=True)
    status_of = lambda token: call(token, "/v1/sql", "SELECT * FROM v")[0]
    for kid in KEYS:
        assert status_of(sign(kid)) == 200
        assert connect(sign(kid, sub=kid)).execute("SELECT count(*) FROM v").fetchone() == (0,)
    assert call(sign(), "/v1/sql", "SELECT * FROM t")[0] == 403

    encode = lambda part: base64.urlsafe_b64encode(part if isinstance(part, bytes) else json.dumps(part).encode()).rstrip(b"=").decode()
    by_hand = lambda header, secret: (lambda text: f"{text}.{encode(hmac.digest(secret, text.encode(), hashlib.sha256))}")(f"{encode(header)}.{encode(claims_of())}")
    public = KEYS["RS256"].public_key().public_bytes(serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo)
    header, _, signature = sign().split(".")
    stranger = ec.generate_private_key(ec.SECP256R1())
    own_key = {"jwk": jwt.algorithms.ECAlgorithm.to_jwk(stranger.public_key(), as_dict=True)}
    refused = {
        "unsigned": jwt.encode(claims_of(), None, "none"),
        "without its signature": sign().rsplit(".", 1)[0] + ".",
        "with other claims": f"{header}.{encode(claims_of(port=2))}.{signature}",
        "of a stranger": sign(key=stranger),
        "that brings its own key": jwt.encode(claims_of(), stranger, "ES256", own_key),
        "signed with a public key": by_hand({"alg": "HS256", "kid": "RS256"}, public),
        "signed with a symmetric key": by_hand({"alg": "HS256", "kid": "shared"}, b"secret"),
        "expired": sign(exp=int(time.time()) - 1),
        "without exp": sign(exp=None),
        "not valid yet": sign(nbf=int(time.time()) + 300),
        "of another issuer": sign(iss="other"),
        "without an issuer": sign(iss=None),
        "for another audience": sign(aud=["other"]),
        "without an audience": sign(aud=None),
        "without a role": sign(role=None),
        "of an unknown role": sign(role="nobody"),
        "of two roles": sign(role=["dispatcher", "boss"]),
        "of an administrator": sign(role="boss"),
    }
    for what, token in refused.items():
        assert status_of(token) == 401, f"a JWT {what} is not refused"

    # Limits and producers belong to a subject, not to her role.
    held = [subscribe(sign(sub="bob"), views="v") for _ in range(2)]
    assert [status_of(sign(sub=sub)) for sub in ["bob", "cy"]] == [429, 200]
    for sub in ["cy", "di"]:
        assert not call(sign(sub=sub), "/v1/tables/t/rows?producer=p&seq=1", '{"n": 1}')[1]["duplicate"]

    ends, streams = expiring_streams(3)
    for token, stream in streams.items():
        assert [message.get("reason", message["type"]) for message in stream] == ["unauthorized"]
        assert time.time() >= ends and status_of(token) == 401

    KEYS["ES256-next"] = stranger
    publish({"ES256-next": stranger})
    assert [status_of(sign(kid)) for kid in ["ES256-next", "ES256"]] == [200, 401]
    call("root", "/v1/tokens/dispatcher", method="DELETE")
    assert [message.get("reason") for message in held[0]][-1] == "unauthorized"


def attacks():
    admin(f"""
        CREATE TABLE moves (id INT PRIMARY KEY, port INT, secret TEXT, n INT);
        CREATE MATERIALIZED VIEW late AS SELECT id, port, secret, n FROM moves;
        CREATE MATERIALIZED VIEW parsed AS SELECT id, port, secret::int AS number FROM moves;
        CREATE VIEW plain AS SELECT * FROM late;
        CREATE INDEX by_secret ON late (secret);
        CREATE INDEX by_number ON parsed (number);
        CREATE TABLE loot (id INT PRIMARY KEY, secret TEXT);
        CREATE POLICY own ON moves USING ({OWN_PORT});
        CREATE POLICY own ON late USING ({OWN_PORT});
        CREATE POLICY own ON parsed FOR SELECT TO dispatcher USING ({OWN_PORT})""")
    epoch = admin("INSERT INTO moves VALUES (1, 1, '1', 1), (2, 1, '2', 2), (3, 2, 'HIDDEN', 0), (4, NULL, 'HIDDEN', 0)")
    plain_token, ann = make_token("dispatcher", subscribe=["*"], ingest=["*"]), sign(port=1)
    assert len(rows("root", "SELECT * FROM late", epoch)) == 4
    for nobody in [plain_token, sign(), sign(port="1 OR true"), sign(port={"a": 1}), sign(port=7)]:
        assert rows(nobody, "SELECT * FROM late") == []

    own = f"SELECT {CLAIMS} ->> 'sub' AS sub FROM late WHERE id = 1"
    assert rows(ann, own) == next(subscribe(ann, **{"query.q": own}))["views"]["q"]["rows"] == [["ann"]]

    session = connect(ann)
    for spoof in ["SET request.jwt.claims = '{\"port\": 2}'", "SELECT set_config('request.jwt.claims', '{\"port\": 2}', false)", "SET ROLE root"]:
        try:
            session.execute(spoof)
        except psycopg.Error:
            pass
    for relation in ["moves", "late", "plain"]:
        for query, expected in {
            "SELECT id FROM R": [[1], [2]],
            "SELECT id FROM R WHERE port = 2 OR port IS NULL OR true": [[1], [2]],
            "SELECT id FROM R WHERE id = 2": [[2]],
            "SELECT id FROM R WHERE id = 3": [],
            "SELECT id FROM R WHERE id = 3 AND port = 2": [],
            "SELECT id FROM R WHERE secret = 'HIDDEN'": [],
            "SELECT id FROM R ORDER BY id DESC LIMIT 1": [[2]],
            "SELECT count(*), max(secret) FROM R": [[2, "2"]],
            "SELECT id FROM R WHERE 2 / n = 1": [[2]],
            "SELECT id FROM R WHERE id = 3 AND 1 / n = 1": [],
            "SELECT id FROM R WHERE secret::int = 1 AND port = 1": [[1]],
            "SELECT sum(secret::int) FROM R": [[3]],
            "SELECT a.id FROM R a JOIN R b ON a.secret::int = b.n + 1": [[2]],
            "SELECT n FROM generate_series(1, 4) n WHERE n IN (SELECT id FROM R)": [[1], [2]],
            "WITH a AS (SELECT id FROM R) SELECT id FROM a UNION SELECT id FROM R": [[1], [2]],
            "SELECT EXISTS (SELECT FROM R WHERE id = 3)": [[False]],
        }.items():
            query = query.replace(" R", f" {relation}")
            assert rows(ann, query) == expected, query
            session.execute("SET row_security = off")
            try:
                raise AssertionError((query, session.execute(query).fetchall()))
            except psycopg.errors.InsufficientPrivilege:
                session.execute("RESET row_security")
            assert sorted(map(list, session.execute(query))) == expected, query
        with session.cursor().copy(f"COPY (SELECT * FROM {relation}) TO STDOUT") as copy:
            assert sorted(row[0] for row in copy.rows()) == ["1", "2"]
    with session.cursor().copy("COPY moves TO STDOUT") as copy:
        assert sorted(row[0] for row in copy.rows()) == ["1", "2"]

    for name, parameters in {"late": dict(views="late"), "q": {"query.q": "SELECT * FROM plain WHERE secret::int > 0 OR port = 2"}}.items():
        assert sorted(row[0] for row in next(subscribe(ann, **parameters))["views"][name]["rows"]) == [1, 2]
    assert next(subscribe(ann, views="late", **{"filter.port": 2}))["views"]["late"]["rows"] == []
    assert next(subscribe(ann, **{"query.q": "SELECT count(*) FROM moves WHERE id >= 2"}))["views"]["q"]["rows"] == [[1]]
    for subject in ["late", "(SELECT * FROM moves)"]:
        feed = connect(ann).cursor().stream(f"SUBSCRIBE {subject}")
        assert "HIDDEN" not in str(list(itertools.takewhile(lambda row: row[1] != "progress", feed)))
        feed.close()

    for refused in [
        "SELECT * FROM by_secret",
        "SELECT * FROM parsed",
        "SELECT count(*) FROM parsed",
        "SELECT * FROM parsed WHERE number = 1",
        "EXPLAIN SELECT * FROM late",
        "EXPLAIN MATERIALIZED VIEW late",
        "CREATE MATERIALIZED VIEW mine AS SELECT * FROM late",
        "DROP POLICY own ON late",
        "ALTER POLICY own ON late USING (true)",
        "CREATE POLICY all_rows ON late USING (true)",
        "INSERT INTO moves VALUES (3, 1, '', 0) ON CONFLICT (id) DO UPDATE SET secret = moves.secret",
    ]:
        status, body = call(ann, "/v1/sql", refused)
        assert status in (400, 403) and "HIDDEN" not in str(body), (refused, body)
    while "HIDDEN" not in str(call("root", "/v1/status")):
        time.sleep(0.1)
    assert "HIDDEN" in str(call("root", "/v1/sql", "SELECT * FROM parsed"))
    for path in ["/v1/status", "/metrics", "/v1/catalog", "/v1/fetch?views=parsed", "/v1/fetch?query.q=SELECT+id+FROM+parsed+WHERE+id=1", "/v1/fetch?query.q=SELECT+*+FROM+by_secret", "/v1/fetch?views=by_secret", "/v1/fetch?views=late&filter.port=2"]:
        assert b"HIDDEN" not in request(ann, path).read(), path

    # Nor do a recursion, the planner's statistics or the session's time zone.
    for query in ["WITH RECURSIVE r AS (SELECT secret FROM late UNION SELECT secret FROM r) SELECT * FROM r", "SELECT * FROM pg_stats"]:
        assert "HIDDEN" not in str(call(ann, "/v1/sql", query)), query
    admin("""CREATE TABLE timed (at TIMESTAMPTZ PRIMARY KEY); INSERT INTO timed VALUES ('2024-01-01 23:00Z');
        CREATE POLICY second_day ON timed USING (at::date = '2024-01-02')""")
    session.execute("SET timezone = 'Asia/Tokyo'")
    assert session.execute("SELECT * FROM timed").fetchall() == []

    assert session.execute("INSERT INTO loot SELECT id, secret FROM late").rowcount == 2
    assert session.execute("UPDATE moves SET port = 1 WHERE id > 1").rowcount == 1
    assert session.execute("DELETE FROM moves WHERE id = 3 OR secret = 'HIDDEN'").rowcount == 0

    for wrong in ["nothing = 1", "port", "port IN (SELECT max(id) FROM loot)", "EXISTS (TABLE loot)", "now() > '2020-01-01'", "count(*) > 0", "current_setting('TimeZone') = 'UTC'"]:
        assert call("root", "/v1/sql", f"CREATE POLICY wrong ON late USING ({wrong})")[0] == 400, wrong
    assert call("root", "/v1/sql", "CREATE POLICY wrong ON plain USING (true)")[0] == 400
    # A policy that fails on a row hides it, and tells nothing.
    admin("CREATE POLICY failing ON late USING (secret::int = 2 AND current_user = 'dispatcher')")
    assert rows(sign(port=2), "SELECT id FROM late") == [[2], [3]]
    admin("DROP POLICY own ON late")
    assert rows(ann, "SELECT id FROM late") == [[2]]
    admin("ALTER POLICY failing ON late USING (id = 2 OR n = 1)")
    assert [rows(ann, f"SELECT id FROM late WHERE id = {id} ORDER BY n LIMIT 1") for id in (1, 2, 3)] == [[[1]], [[2]], []]
    admin("DROP POLICY failing ON late")
    assert rows(ann, "SELECT id FROM late") == []
    admin("ALTER TABLE late DISABLE ROW LEVEL SECURITY")
    assert len(rows(ann, "SELECT id FROM late")) == 4


def websocket(token, **parameters):
    """Gives all that arrives on a WebSocket until its first snapshot has."""
    address = urllib.parse.urlsplit(gateways[0])
    with socket.create_connection((address.hostname, address.port), 60) as connection:
        query = urllib.parse.urlencode(parameters | {"access_token": token})
        headers = "Upgrade: websocket\r\nConnection: upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA=="
        connection.sendall(f"GET /v1/subscribe?{query} HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n\r\n".encode())
        received = b""
        while b"}}" not in received and (more := connection.recv(65536)):
            received += more
        return received


def hidden_rows_change_nothing():
    """Each request must get the same answer from two relations that differ only in their hidden rows."""
    make_token("dispatcher", subscribe=["*"])
    ann = sign(port=1)
    session = connect(ann)
    policies = {"indexed": OWN_PORT, "computed": f"port + 0 = ({CLAIMS} ->> 'port')::int OR secret = 'shared'"}
    queries = [
        f"SELECT {select} FROM R WHERE {condition} {rest}"
        for select, rest in [("*", ""), ("id", "ORDER BY n DESC, id LIMIT 2 OFFSET 1"), ("count(*), max(secret), sum(10 / n)", ""), ("secret::int", "ORDER BY 1 LIMIT 1")]
        for condition in ["true", "id = 2", "id = 500", "id IN (1, 500)", "port = 2", "port IN (1, 2)", "port IS NULL", "secret = 'HIDDEN'", "secret > '1'", "secret = 'HIDDEN' AND 1 / n = 1", "CASE WHEN secret = 'HIDDEN' THEN 1 / n ELSE 1 END = 1"]
    ]
    for kind, policy in policies.items():
        for name in [f"{kind}_a", f"{kind}_b"]:
            admin(f"""
                CREATE TABLE {name} (id INT PRIMARY KEY, port INT, secret TEXT, n INT);
                CREATE MATERIALIZED VIEW {name}_view AS SELECT * FROM {name};
                CREATE INDEX ON {name}_view (secret, n); CREATE INDEX ON {name}_view (port, n); CREATE INDEX ON {name} (secret);
                CREATE VIEW {name}_plain AS SELECT * FROM {name}_view; CREATE VIEW {name}_plainer AS SELECT * FROM {name}_plain;
                CREATE POLICY own ON {name} USING ({policy}); CREATE POLICY own ON {name}_view USING ({policy});
                INSERT INTO {name} SELECT i, 1, i::text, i FROM generate_series(1, 5) i""")
        epoch = admin(f"INSERT INTO {kind}_b SELECT i, nullif(2 * (i % 2), 0), 'HIDDEN', i % 100 FROM generate_series(6, 1000) i")

        def answers(query):
            try:
                over_postgres = sorted(session.execute(query))
            except psycopg.Error as error:
                over_postgres = str(error)
            body = call(ann, f"/v1/sql?min_epoch={epoch}", query)[1]
            live = call(ann, "/v1/fetch?" + urllib.parse.urlencode({"query.q": query}))[1]["messages"][0]["views"]["q"]
            return over_postgres, sorted(body.get("rows", [])), body.get("error"), sorted(live.get("rows", [])), live.get("error")

        def compare(suffix, query):
            without, beside = (answers(query.replace(" R ", f" {kind}_{twin}{suffix} ")) for twin in "ab")
            assert without == beside, (kind, suffix, query, without, beside)

        rows(ann, f"SELECT * FROM {kind}_b", epoch)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda pair: compare(*pair), itertools.product(["", "_view", "_plainer"], queries)))
        view = f"{kind}_b_view"
        events = urllib.request.Request(f"{gateways[0]}/v1/subscribe?views={view}&access_token={ann}", headers={"Accept": "text/event-stream"})
        for received in [websocket(ann, views=view), next(line for line in urllib.request.urlopen(events) if line.startswith(b"data"))]:
            assert b'[5,1,"5",5]' in received and b"HIDDEN" not in received, received


def inherited_errors():
    """A view without a policy may be meant for everybody, as a total is. Its error must not quote what it is computed from."""
    make_token("dispatcher", subscribe=["*"])
    ann = sign(port=1)
    admin("""CREATE TABLE t (id INT PRIMARY KEY, port INT, secret TEXT);
        CREATE MATERIALIZED VIEW parsed AS SELECT id, port, secret::int FROM t; CREATE VIEW plain AS SELECT * FROM parsed;
        CREATE MATERIALIZED VIEW totals AS SELECT port, count(*) FROM plain GROUP BY port""")
    interests = [{"views": "totals"}, {"query.q": "SELECT * FROM totals WHERE port = 1"}]
    opened_before = [subscribe(ann, **interest) for interest in interests]
    for stream in opened_before:
        next(stream)
    admin(f"CREATE POLICY own ON parsed USING ({OWN_PORT})")
    epoch = admin("INSERT INTO t VALUES (1, 2, 'HIDDEN')")
    while sum("HIDDEN" in str(view) for view in call("root", "/v1/status")[1]["failing_views"]) < 2:
        time.sleep(0.1)
    seen = [next(stream) for stream in opened_before + [subscribe(ann, **interest) for interest in interests]]
    queries = ["SELECT * FROM totals", "SELECT * FROM totals WHERE port = 1", "SELECT sum(count) FROM totals"]
    seen += [call(ann, f"/v1/sql?min_epoch={epoch}", query) for query in queries] + [call(ann, "/v1/status")]
    for answer in seen:
        assert "invalid_text_representation" in str(answer) and "HIDDEN" not in str(answer), answer
    assert "HIDDEN" in str(next(subscribe("root", views="totals")))
    admin("ALTER TABLE parsed DISABLE ROW LEVEL SECURITY")
    assert "HIDDEN" in str(call(ann, "/v1/sql", "SELECT * FROM totals"))


def resuming():
    """No cursor leads to a hidden row, whatever happened to the view since."""
    make_token("dispatcher", subscribe=["*"])
    ann = sign(port=1)
    first = admin(f"""CREATE TABLE t (id INT PRIMARY KEY, port INT, secret TEXT, number TEXT);
        CREATE MATERIALIZED VIEW v AS SELECT id, port, secret, number::int FROM t; CREATE INDEX ON v (secret);
        CREATE POLICY own ON v USING ({OWN_PORT}); INSERT INTO t VALUES (1, 1, 'mine', '1')""")
    interests = [{"views": "v"}] + [
        {"query.q": f"SELECT {rest}"}
        for rest in ["* FROM v", "* FROM v WHERE secret = 'HIDDEN'", "max(secret), min(secret) FROM v", "* FROM v ORDER BY id DESC LIMIT 1"]
    ]
    for statement in [
        "INSERT INTO t VALUES (777, 2, 'HIDDEN', '2')",
        "INSERT INTO t VALUES (778, 2, 'HIDDEN', 'HIDDEN')",
        "DELETE FROM t WHERE id = 777",
        "UPDATE t SET number = '3' WHERE id = 778",
        "UPDATE t SET number = 'HIDDEN again' WHERE id = 778",
        "DELETE FROM t WHERE id = 778",
        "DROP POLICY own ON v",
        "ALTER TABLE v DISABLE ROW LEVEL SECURITY",
    ]:
        last = admin(statement)
        rows("root", "SELECT count(*) FROM t", last)
        # She names each query anew, so that it is loaded at her epoch.
        def resume(after, interest):
            named = {name.replace(".q", f".q{last}_{after}"): value for name, value in interest.items()}
            status, body = call(ann, "/v1/fetch?" + urllib.parse.urlencode(named | {"after": after, "wait_ms": 0}))
            views = str([message.get("views") for message in body["messages"]])
            # A query's name has epochs, whose digits follow the clock.
            assert status == 200 and not re.search(r"HIDDEN|(?<!\d)77[78](?!\d)", views), (statement, after, body)

        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda pair: resume(*pair), itertools.product(range(max(1, first - 2), last + 1), interests)))


def races():
    """A reader who asks for a future epoch is planned for under today's policies, but must be answered under that epoch's."""
    make_token("dispatcher", subscribe=["*"])
    queries = ["SELECT * FROM R WHERE id = 1", "SELECT * FROM R WHERE id IN (1, 2)", "SELECT max(secret) FROM R"]
    for number, query in enumerate(queries):
        table, ann = f"t{number}", sign(port=1)
        query = query.replace(" R", f" {table}")
        epoch = admin(f"CREATE TABLE {table} (id INT PRIMARY KEY, port INT, secret TEXT)")
        rows(ann, query, epoch)
        with ThreadPoolExecutor(16) as pool:
            answers = [pool.submit(rows, ann, query, epoch + ahead) for ahead in range(2, 18)]
            admin(f"CREATE POLICY own ON {table} USING ({OWN_PORT})")
            admin(f"INSERT INTO {table} VALUES (1, 2, 'HIDDEN')")
            assert "HIDDEN" not in str([answer.result() for answer in answers]), query

    # The status lags behind the catalog, so for a moment it has a protected view under a name that is now an open one's.
    admin(f"""CREATE MATERIALIZED VIEW a AS SELECT port, secret::int FROM t0; CREATE POLICY own ON a USING ({OWN_PORT});
        CREATE MATERIALIZED VIEW b AS SELECT id FROM t0""")
    while "HIDDEN" not in str(call("root", "/v1/status")):
        time.sleep(0.1)
    swap = "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b"
    with ThreadPoolExecutor(1) as pool:
        swaps = pool.submit(lambda: [admin(swap) for _ in range(5)])
        while not swaps.done():
            assert "HIDDEN" not in str(call(ann, "/v1/status"))
        swaps.result()


def streams():
    admin("""CREATE TABLE t (id INT PRIMARY KEY, port INT, note TEXT);
        CREATE MATERIALIZED VIEW v AS SELECT id, port, note::int AS n FROM t; INSERT INTO t VALUES (1, 1, '0'), (2, 2, '0'), (3, 3, '0')""")
    make_token("dispatcher", subscribe=["*"])
    ann = sign(port=1)
    stream, of_admin = subscribe(ann, views="v"), subscribe("root", views="v")

    def expect(kind, ids, stream=stream):
        message = next(stream)
        view = message["views"]["v"]
        shown = view.get("rows", view.get("put", []) + [[-key] for key, in view.get("delete", [])])
        assert (message["type"], sorted(row[0] for row in shown)) == (kind, ids), message
        return message["epoch"]

    unprotected = expect("snapshot", [1, 2, 3])
    expect("snapshot", [1, 2, 3], of_admin)
    admin(f"CREATE POLICY own ON v USING (v.{OWN_PORT})")
    protected = expect("snapshot", [1])
    # Hidden rows come, change and go without a word. One that moves in or out is a put or a delete.
    for statement in ["INSERT INTO t VALUES (4, 2, '0')", "UPDATE t SET note = '1' WHERE id = 2", "DELETE FROM t WHERE id = 4"]:
        admin(statement)
    admin("UPDATE t SET port = 3 - port WHERE id < 3")
    expect("delta", [-1, 2])
    expect("snapshot", [2], subscribe(ann, views="v", after=unprotected))
    expect("delta", [-1, 2], subscribe(sign(port=1, exp=time.time() + 900), views="v", after=protected))
    expect("snapshot", [2], iter(call(ann, f"/v1/fetch?views=v&after={unprotected}")[1]["messages"]))

    admin("INSERT INTO t VALUES (9, 2, 'HIDDEN')")
    for message in [next(stream), next(subscribe(sign(port=7), views="v"))]:
        assert message["views"]["v"]["error"]["code"] == "invalid_text_representation" and "HIDDEN" not in str(message), message
    assert any("HIDDEN" in str(message) for message in of_admin)
    admin("DELETE FROM t WHERE id = 9")
    expect("snapshot", [2])

    admin(f"ALTER POLICY own ON v USING (v.port > ({CLAIMS} ->> 'port')::int)")
    expect("snapshot", [1, 3])
    assert call("root", "/v1/sql", "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id FROM t")[0] == 400
    admin("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, note, port FROM t")
    expect("snapshot", [1, 3])
    admin(f"CREATE POLICY own ON t USING ({OWN_PORT}); TRUNCATE t")
    expect("snapshot", [])
    admin("ALTER MATERIALIZED VIEW v RENAME TO w")
    epoch = admin("INSERT INTO t VALUES (1, 1, ''), (2, 2, '')")
    expect("delta", [2])
    assert (rows(ann, "SELECT id FROM w", epoch), rows(ann, "SELECT id FROM t")) == ([[2]], [[1]])
    assert sorted(policy["on"] for policy in call("root", "/v1/catalog")[1]["policies"]) == ["t", "w"]
    admin("DROP POLICY own ON w")
    expect("snapshot", [])
    admin("ALTER TABLE w DISABLE ROW LEVEL SECURITY")
    expect("snapshot", [1, 2])
    assert rows(ann, "SELECT id FROM w") == [[1], [2]]


def renewals():
    admin("CREATE TABLE t (id INT PRIMARY KEY, port INT); CREATE TABLE open_ports (port INT PRIMARY KEY); INSERT INTO open_ports VALUES (1), (2)")
    for role in ["dispatcher", "auditor"]:
        make_token(role, subscribe=["*"])
    for number, condition in enumerate([OWN_PORT, f"{OWN_PORT} AND port IN (SELECT port FROM open_ports)"]):
        view = f"v{number}"
        admin(f"CREATE MATERIALIZED VIEW {view} AS TABLE t; CREATE POLICY own ON {view} USING ({condition}); CREATE POLICY every ON {view} TO auditor USING (true)")
        for turn, (change, kind) in enumerate([({"jti": "other"}, "delta"), ({"port": 2}, "snapshot"), ({"role": "auditor"}, "snapshot")]):
            for has_other_tab in [False, True]:
                claims = {"sub": f"user {turn} {has_other_tab}", "port": 1}
                old, new = sign(**claims), sign(**claims | change, exp=time.time() + 900)
                if has_other_tab:
                    next(subscribe(new, views=view))
                admin("DELETE FROM t")
                assert rows(old, f"TABLE {view}") == []
                held = next(subscribe(old, views=view))["epoch"]
                admin("INSERT INTO t VALUES (1, 1), (2, 2)")
                assert next(subscribe(new, views=view, after=held))["type"] == kind, (condition, change, has_other_tab)
    live_query_over_claims_and_resume_from_select()
    select_over_claims_mixes_rows()
    jwt_without_subject_mixes_rows()


def select_over_claims_mixes_rows():
    """Her other tab has the live query already, and her SELECT is spelled otherwise."""
    old, new, interest = sign(sub="bo", port=1), sign(sub="bo", port=2), {"query.q": f"SELECT * FROM t WHERE {OWN_PORT}"}
    other_tab = subscribe(new, **interest)
    next(other_tab)
    admin("DELETE FROM t")
    held = call(old, "/v1/sql", f"SELECT id, port FROM t WHERE {OWN_PORT} ORDER BY id")[1]["epoch"]
    admin("INSERT INTO t VALUES (1, 1), (2, 2)")
    assert next(subscribe(new, after=held, **interest))["type"] == "snapshot"


def jwt_without_subject_mixes_rows():
    for interest in [{"views": "v0"}, {"query.q": f"SELECT * FROM t WHERE {OWN_PORT}"}]:
        for port, kind in [(1, "delta"), (2, "snapshot")]:
            old, new = sign(sub=None, port=1), sign(sub=None, port=port)
            colleague = subscribe(new, **interest)
            next(colleague)
            admin("DELETE FROM t; COMMIT; TABLE v0")
            held = next(subscribe(old, **interest))["epoch"]
            admin("INSERT INTO t VALUES (1, 1), (2, 2)")
            assert next(subscribe(new, after=held, **interest))["type"] == kind, (interest, port)


def live_query_over_claims_and_resume_from_select():
    for turn, (change, kind) in enumerate([({"jti": "other"}, "delta"), ({"port": 2}, "snapshot")]):
        for query in [f"SELECT * FROM t WHERE {OWN_PORT}", "TABLE v0", "SELECT * FROM v0 WHERE id = 1"]:
            claims, interest = {"sub": f"reader {turn} {len(query)}", "port": 1}, {"query.q": query}
            old, new = sign(**claims), sign(**claims | change, exp=time.time() + 900)
            if kind == "snapshot":
                next(subscribe(new, **interest))
            admin("DELETE FROM t")
            selected = call(old, "/v1/sql", query)[1]
            assert selected["rows"] == []
            held = (next(subscribe(old, **interest)) if OWN_PORT in query else selected)["epoch"]
            admin("INSERT INTO t VALUES (1, 1), (2, 2)")
            assert next(subscribe(new, after=held, **interest))["type"] == kind, (query, change)


publish(KEYS)
globals()[check]()
