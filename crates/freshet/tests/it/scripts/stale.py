"""The Python client and `freshet watch`, whose tokens end and whose gateway freezes. See clients.rs."""

import json
import os
import pty
import signal
import subprocess
import sys
import termios
from urllib.request import Request, urlopen

import freshet

gateway, gateway_id, binary = sys.argv[1].rstrip("/"), int(sys.argv[2]), sys.argv[3]
signal.alarm(120)  # It only keeps a failure from hanging.
admin = freshet.Client([gateway], "sesame")
admin.sql("""CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE MATERIALIZED VIEW v AS TABLE t;
    CREATE POLICY first ON v TO ann USING (id = 1); CREATE POLICY second ON v TO bob USING (id = 2)""")


def tokens(method, path, description=None):
    body = description and json.dumps(description).encode()
    request = Request(f"{gateway}/v1/tokens{path}", body, {"Authorization": "Bearer sesame"}, method=method)
    return json.load(urlopen(request)).get("token")


def until(connected, ids):
    return next(live for live in states if (live.connected, [row["id"] for row in live.rows("v")]) == (connected, ids))


def watch_shows(text):
    seen = b""
    while text not in seen:
        seen += os.read(screen, 4096)


ann, bob = (tokens("POST", "", {"name": name, "subscribe": ["v", "w"]}) for name in ("ann", "bob"))
token = ann
states = freshet.Client([gateway], lambda: token).live(["v"])
screen, terminal = pty.openpty()
termios.tcsetwinsize(terminal, (40, 120))
watch = subprocess.Popen([binary, "watch", "v", "-g", gateway], stdout=terminal, env=os.environ | {"FRESHET_TOKEN": ann})
try:
    assert until(True, [1]).source_lag_ms == 0
    watch_shows(b"ms behind")
    os.kill(gateway_id, signal.SIGSTOP)
    until(False, [1])
    watch_shows(b"No gateway answers")
    os.kill(gateway_id, signal.SIGCONT)
    until(True, [1])
    watch_shows(b"ms behind")

    # The next token sees other rows, and none of the last one's may stay.
    admin.sql("ALTER MATERIALIZED VIEW v RENAME TO w")  # renewed_token_ends_subscription_to_renamed_view
    token = bob
    tokens("DELETE", "/ann")
    live = until(True, [2])
    watch_shows(b"has ended, so the rows are old")
finally:
    watch.kill()

tokens("DELETE", "/bob")
try:
    list(states)
    raise AssertionError("a refused token ended the subscription silently")
except freshet.Error as error:
    assert error.code == "unauthorized" and not live.connected, error
