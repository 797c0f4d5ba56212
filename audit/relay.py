"""Stands at a node's advertised address, so that its peers' connections to it can be cut or reset."""
import asyncio
import contextlib
from functools import partial


class Relay:
    def __init__(self, host, port):
        self.target = (host, port)
        self.cut = set()  # "in", "out" or both: bytes going that way wait, as they do when packets are lost.
        self.shunned = set()  # The addresses of peers whose bytes wait both ways.
        self.writers = set()

    def reset(self):
        for writer in self.writers:
            writer.transport.abort()

    async def serve(self, peer_reader, peer_writer):
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(peer_writer):
            node_reader, node_writer = await asyncio.open_connection(*self.target)
            pump = partial(self.pump, peer_writer.get_extra_info("peername")[0])
            await asyncio.gather(pump(peer_reader, node_writer, "in"), pump(node_reader, peer_writer, "out"))

    async def pump(self, peer, reader, writer, way):
        self.writers.add(writer)
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 18):
                while way in self.cut or peer in self.shunned:
                    await asyncio.sleep(0.05)
                writer.write(data)
                await writer.drain()
        self.writers.discard(writer)
