"""A client of PostgreSQL's protocol. It turns `SUBSCRIBE` into the messages that HTTP would carry for a bag."""
import asyncio
import contextlib
import struct

PARSERS = {16: "t".__eq__, 20: int, 21: int, 23: int, 701: float}
TYPES = {1082: "date", 1114: "timestamp", 1700: "numeric"}


class Refused(ConnectionError):
    """An ErrorResponse."""


class Connection:
    def __init__(self, reader, writer):
        self.reader, self.writer, self.columns = reader, writer, []

    def send(self, kind, body):
        self.writer.write(kind + struct.pack("!i", len(body) + 4) + body)

    async def rows(self, copy_in=""):
        """The rows of the answer, until the server is ready for the next statement."""
        while True:
            # Not `wait_for`: in Python 3.11 it swallows a cancellation that comes together with the bytes.
            try:
                async with asyncio.timeout(6):
                    kind, length = struct.unpack("!ci", await self.reader.readexactly(5))
                    body = await self.reader.readexactly(length - 4)
            except asyncio.IncompleteReadError as error:
                raise ConnectionError("closed") from error
            match kind:
                case b"Z":
                    return
                case b"E":
                    raise Refused(body)
                case b"T":
                    self.columns = description(body)
                case b"D":
                    yield list(values(self.columns, body))
                case b"G":
                    self.send(b"d", copy_in.encode())
                    self.send(b"c", b"")

    def stream(self, sql, copy_in=""):
        self.send(b"Q", sql.encode() + b"\0")
        return self.rows(copy_in)

    async def run(self, sql, copy_in=""):
        return [row async for row in self.stream(sql, copy_in)]


@contextlib.asynccontextmanager
async def connect(address):
    connection = Connection(*await asyncio.open_connection(*address))
    with contextlib.closing(connection.writer):
        connection.send(b"", struct.pack("!i", 3 << 16) + b"user\0audit\0\0")
        await anext(connection.rows(), None)
        yield connection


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
        yield None if length < 0 else PARSERS.get(oid, str)(text)


async def subscribe(address, params):
    """Takes the parameters of an HTTP subscription to one view."""
    view, after = params["views"], params.get("after")
    filters = [f"{name[len('filter.'):]} = {value!r}" for name, value in params.items() if name.startswith("filter.")]
    options = [f"{name} = {params[name]}" for name in ("after", "every_ms") if name in params]
    query = f"SUBSCRIBE {view}"
    query += f" WHERE {' AND '.join(filters)}" if filters else ""
    query += f" WITH ({', '.join(options)})" if options else ""
    rows = {"snapshot": [], "insert": [], "delete": []}
    async with connect(address) as connection:
        async for epoch, what, reason, *row in connection.stream(query):
            if what in rows:
                rows[what].append(row)
                continue
            if what == "end":
                reason, _, error = reason.partition(":")
                yield {"type": "end", "epoch": epoch, "reason": reason, "error": error}
            elif rows["snapshot"]:
                described = [{"name": name, "type": TYPES.get(oid, "")} for name, oid in connection.columns[3:]]
                contents = {"columns": described, "key": None, "rows": rows["insert"]}
                yield {"type": "snapshot", "epoch": epoch, "views": {view: contents}}
            elif rows["insert"] or rows["delete"]:
                change = {"put": rows["insert"], "delete": rows["delete"]}
                yield {"type": "delta", "after": after, "epoch": epoch, "views": {view: change}}
            else:
                yield {"type": "progress", "epoch": epoch}
            after, rows = epoch, {kind: [] for kind in rows}
