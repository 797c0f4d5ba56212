#!/usr/bin/env python3
"""Bugs in going on with a renewed JWT."""

from admitted_rig import Provider, token
from delivery import python_client
from rig import CONTROL, Cluster, bug, main

CLAIMS = "current_setting('request.jwt.claims', true)::jsonb"


def follow(messages, held, epoch):
    """Applies a client's messages to the set of ids that she holds, up to this epoch."""
    for message in messages:
        change = message.get("views", {}).get("v", {})
        held = set() if message["type"] == "snapshot" else held - {key[0] for key in change.get("delete", [])}
        held |= {row[0] for row in change.get("rows", []) + change.get("put", [])}
        if message["epoch"] >= epoch:
            break
    return held


@bug
def unnamed_claim_mixes_rows():
    """A policy with a subquery reads a claim that it does not spell out. With a renewed JWT, the client keeps the old claim's rows."""
    provider = Provider()
    is_staff = "true" if CONTROL else "desk IN (SELECT desk FROM staff WHERE name = current_user)"
    with Cluster(workers=1, token="root", flags=provider.flags) as cluster:
        cluster.run(f"""CREATE TABLE t (id INT PRIMARY KEY, needs JSONB, desk INT DEFAULT 1); CREATE TABLE staff (name TEXT PRIMARY KEY, desk INT);
            CREATE MATERIALIZED VIEW v AS SELECT * FROM t; CREATE POLICY fits ON v USING ({CLAIMS} @> needs AND {is_staff})""")
        cluster.run("INSERT INTO staff VALUES ('ann', 1), ('reader', 1)")
        cluster.send("t", [{"id": 1, "needs": {"port": "Oslo"}}, {"id": 2, "needs": {"port": "Riga"}}])
        token(cluster, "reader", subscribe=["v"])
        cluster.run("TABLE v")
        expiry = int(cluster.run("SELECT extract(epoch FROM now())::bigint")[0][0]) + 20
        jwts = [provider.sign(role="reader", sub="ann", port="Oslo", exp=expiry)]
        messages = python_client().Client([f"{cluster.host}:{cluster.ports['g1']}"], token=lambda: jwts[-1]).subscribe(["v"])
        held = follow(messages, set(), cluster.acknowledged)
        assert held == {1}, held
        jwts.append(provider.sign(role="reader", sub="ann", port="Riga"))
        assert list(cluster.subscribe({"views": "v"}, token=jwts[0]))[-1]["reason"] == "unauthorized"
        cluster.send("t", [{"id": 3, "needs": {"port": "Riga"}}])
        held = follow(messages, held, cluster.acknowledged)
        right = {row[0] for row in cluster.run("TABLE v", token=jwts[-1])}
        return held != right, f"she holds {held}, and a SELECT gives her {right}"


if __name__ == "__main__":
    main()
