"""`SUBSCRIBE` over PostgreSQL's protocol, turned into the messages that HTTP would carry for a bag."""
import asyncio
import contextlib
import struct

INTEGERS, NUMERIC = (20, 21, 23), 1700


async def packets(host, port, query):
    reader, writer = await asyncio.open_connection(host, port)
    with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError):
        startup, query = struct.pack("!i", 3 << 16) + b"user\0audit\0\0", query.encode() + b"\0"
        writer.write(struct.pack("!i", len(startup) + 4) + startup)
        while True:
            # Not `wait_for`: in Python 3.11 it swallows a cancellation that comes together with the bytes.
            async with asyncio.timeout(6):
                kind, length = struct.unpack("!ci", await reader.readexactly(5))
                body = await reader.readexactly(length - 4)
            yield kind, body
            if kind == b"Z":
                writer.write(b"Q" + struct.pack("!i", len(query) + 4) + query)


def description(body):
    """The name and the type of each column."""
    columns, body = [], body[2:]
    while body:
        name, _, body = body.partition(b"\0")
        columns.append((name.decode(), struct.unpack_from("!i", body, 6)[0]))
        body = body[18:]
    return columns


def values(columns, body):
    at = 2
    for _, oid in columns:
        [length] = struct.unpack_from("!i", body, at)
        text = body[at + 4 : at + 4 + max(length, 0)].decode()
        at += 4 + max(length, 0)
        yield None if length < 0 else int(text) if oid in INTEGERS else text


async def subscribe(host, port, view, after):
    query = f"SUBSCRIBE {view}" + (f" WITH (after = {after})" if after else "")
    rows = {"snapshot": [], "insert": [], "delete": []}
    async with contextlib.aclosing(packets(host, port, query)) as incoming:
        async for kind, body in incoming:
            if kind == b"E":
                raise ConnectionError(body)
            if kind == b"T":
                columns = description(body)
            if kind != b"D":
                continue
            epoch, what, reason, *row = values(columns, body)
            if what in rows:
                rows[what].append(row)
                continue
            if what == "end":
                reason, _, error = reason.partition(":")
                yield {"type": "end", "epoch": epoch, "reason": reason, "error": error}
            elif rows["snapshot"]:
                described = [{"name": name, "type": "numeric" if oid == NUMERIC else ""} for name, oid in columns[3:]]
                contents = {"columns": described, "key": None, "rows": rows["insert"]}
                yield {"type": "snapshot", "epoch": epoch, "views": {view: contents}}
            elif rows["insert"] or rows["delete"]:
                change = {"put": rows["insert"], "delete": rows["delete"]}
                yield {"type": "delta", "after": after, "epoch": epoch, "views": {view: change}}
            else:
                yield {"type": "progress", "epoch": epoch}
            after, rows = epoch, {kind: [] for kind in rows}
