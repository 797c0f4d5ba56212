"""What the cases of admitted.py share: tokens, logins, polls and a link that can be cut."""

import json
import socket
import tempfile
import time
from urllib.parse import urlencode

import jwt
from cryptography.hazmat.primitives.asymmetric import ec
from rig import spawn


def token(cluster, name, **rights):
    status, reply = cluster.ask("POST", "/v1/tokens", json.dumps({"name": name} | rights), "application/json")
    assert status in (200, 201), reply
    return reply["secret"] if "secret" in reply else reply["token"]


def fetch(cluster, token=None, **parameters):
    """A poll's status and messages."""
    status, reply = cluster.ask("GET", f"/v1/fetch?{urlencode({'wait_ms': 2000} | parameters)}", token=token)
    return status, reply.get("messages", [])


def apply(rows, messages, view):
    """What a subscriber holds after these messages. The view's key is its first column."""
    held = {row[0]: row for row in rows}
    for message in messages:
        held, change = {} if message["type"] in ("snapshot", "end") else held, message.get("views", {}).get(view, {})
        for key in change.get("delete", []):
            held.pop(key[0], None)
        held |= {row[0]: row for row in change.get("rows", change.get("put", []))}
    return sorted(held.values())


class Provider:
    """An identity provider, whose key set is a file."""

    def __init__(self):
        self.key, self.file = ec.generate_private_key(ec.SECP256R1()), tempfile.NamedTemporaryFile("w", suffix=".json")
        json.dump({"keys": [jwt.algorithms.ECAlgorithm.to_jwk(self.key.public_key(), as_dict=True) | {"kid": "1"}]}, self.file)
        self.file.flush()
        self.flags = {"gateway": ["--jwt-keys", self.file.name, "--jwt-audience", "freshet", "--jwt-issuer", "login"]}

    def sign(self, **claims):
        usual = {"aud": "freshet", "iss": "login", "iat": int(time.time()), "exp": int(time.time()) + 600}
        return jwt.encode(usual | claims, self.key, "ES256", {"kid": "1"})


class Relay:
    """Passes connections on to `target`, which may be set later."""

    def __init__(self):
        self.listener, self.links, self.is_open, self.target = socket.create_server(("127.0.0.1", 0)), [], True, None
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        spawn(self.serve)

    def serve(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(self.target) if self.is_open else None
            except OSError:
                far = None
            if not far:
                near.close()
                continue
            self.links.append((near, far))
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                spawn(lambda ends=ends: self.pump(*ends))

    def pump(self, source, target):
        try:
            while data := source.recv(1 << 16):
                target.sendall(data)
        except OSError:
            pass
        self.end((source, target))

    def end(self, link):
        for side in link:
            try:
                side.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def cut(self, keep):
        """Ends all connections but the first so many, and takes no new ones."""
        self.is_open = False
        for link in self.links[keep:]:
            self.end(link)
