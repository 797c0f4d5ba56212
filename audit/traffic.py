"""The load under which every scenario runs: producers, subscribers, SELECTs, and views that come and go."""
import asyncio
import contextlib
import random
import time
from functools import partial

import workload
import writers
from clients import TRANSPORTS
from record import View
from workload import electricity, hospital

CATCH_UP_S = 60


class Traffic:
    def __init__(self, clients, seed):
        self.clients, self.record, self.seed = clients, clients.record, seed
        self.views = electricity.standing_views() | hospital.standing_views(self.rng("charts"))
        self.senders, self.readers = [], []
        self.stopping = False
        self.churning = True  # Whether late views come and go. A replan waits for a time without builds.

    def rng(self, purpose):
        return random.Random(f"{self.seed} {purpose}")

    def watch(self, *views, transport=None, **options):
        stream = self.clients.stream([self.views.get(view, view) for view in views], transport, **options)
        self.readers.append(asyncio.create_task(self.clients.follow(stream)))
        return stream

    async def start(self):
        await self.clients.must(";".join([*workload.schema(), writers.SCHEMA]))
        await self.clients.create(*self.views.values())
        for transport in TRANSPORTS:
            self.watch("usage", "ranked", "ledger", "debtors", "tripped", "quiet", "mix", transport=transport)
            self.watch("totals", "stragglers", "takings", "panel", transport=transport)
            self.watch("usage", "sites", "mix", transport=transport, **{"filter.district": "old town"})
        for view in ("usage", "debtors", "mix"):
            self.watch(view, transport="postgres")
        self.watch("sites", "ranked", **{"filter.tariff": 2})
        self.watch("usage", "sites", "mix", transport="lines", every_ms=1500)
        self.watch("clock", "recent", transport="lines")
        self.watch("clock", "recent", transport="fetch")
        charts = [name for name in self.views if name.startswith("chart")]
        for transport in TRANSPORTS:
            self.watch(*self.rng(transport).sample(charts, 4), "shifts", "load_of_nurses", transport=transport)
        self.watch(*charts, transport="websocket", every_ms=700)
        self.watch("sites", transport="postgres", every_ms=900, **{"filter.district": "north", "filter.tariff": 1})
        for seconds in (20, 45, 70):
            napper = self.clients.stream([self.views[name] for name in ("debtors", "sites", "mix")])
            self.readers.append(asyncio.create_task(self.clients.follow(napper, nap=partial(self.nap, seconds))))
        work = [self.produce(source) for source in (electricity.events, electricity.changes, electricity.payments)]
        work += [self.produce(source, careless=True) for source in (hospital.care, hospital.admissions)]
        work += [self.produce(hospital.swaps, suffix) for suffix in "abc"]
        work += [self.churn("a", electricity), self.churn("b", electricity), self.churn("c", hospital)]
        work += [self.ask(), writers.clerk(self), writers.conveyor(self)]
        self.senders = [asyncio.create_task(each) for each in work]

    async def produce(self, source, suffix="", careless=False):
        producer = source.__name__ + suffix
        rng, send = self.rng(producer), self.clients.send_carelessly if careless else self.clients.send
        for batch in source(rng):
            if self.stopping:
                return
            await send(producer, *batch)
            await asyncio.sleep(rng.uniform(0, 0.5))

    async def nap(self, seconds):
        wake = time.time() + seconds
        while time.time() < wake and not self.stopping:
            await asyncio.sleep(0.2)

    async def add_ballast(self):
        for batch in electricity.ballast(self.rng("ballast")):
            await self.clients.send("ballast", *batch)

    async def ask(self):
        rng = self.rng("ask")
        views = [view for view in self.views.values() if "now()" not in view.sql and "rota" not in view.sql]
        views += [View(table, f"SELECT * FROM {table}") for table in ("meters", "fuses", "beds", "patients")]
        queries = [
            "SELECT count(*) AS n, sum(balance) AS s FROM accounts",
            "SELECT * FROM accounts WHERE account IN (7, 70, 700, 7000)",
            "SELECT wing, count(*) AS n FROM beds JOIN wards USING (ward) GROUP BY wing",
        ]
        views += [View(f"({sql}) once", sql) for sql in queries]
        while not self.stopping:
            await self.clients.select(rng.choice(views))
            await asyncio.sleep(0.3)

    async def churn(self, suffix, schema):
        """Gives one name to one late view after another. A sleeper of each resumes when another has the name."""
        rng, sleeper, long_sleepers = self.rng(suffix), None, []
        while not self.stopping:
            while not (self.churning or self.stopping):
                await asyncio.sleep(0.2)
            view = schema.later_view(f"late_{suffix}", rng, self.views)
            if rng.random() < 0.3:
                await self.drop_while_building(schema.later_view(f"brief_{rng.randrange(10**9)}", rng, self.views))
            await self.clients.create(view)
            self.record.counts["late views"] += 1
            if sleeper and rng.random() < 0.3:
                long_sleepers.append(sleeper)
            elif sleeper:
                await self.clients.follow(sleeper)
            # The judge learns an epoch's time from the clock in the same message.
            views = [self.views["clock"], view] if "now()" in view.sql else [view]
            streams, sleeper = [self.watch(*views, "totals")], self.clients.stream(views)
            if len(views) == 1:
                streams.append(self.watch(view, transport="postgres"))
            await self.clients.follow(sleeper, until=lambda: sleeper.messages)
            await asyncio.sleep(rng.uniform(1, 5))
            # Whoever has no snapshot yet would rightly get one of the next view to have the name.
            for stream in streams:
                await self.reach(stream, max(self.clients.acknowledged, 1))
            await self.clients.drop(view)
        await asyncio.gather(*map(self.clients.follow, [sleeper, *long_sleepers]))

    async def drop_while_building(self, view):
        create = asyncio.create_task(self.clients.sql(f"CREATE MATERIALIZED VIEW {view.name} AS {view.sql}"))
        while not create.done():
            status, _ = await self.clients.sql(f"DROP MATERIALIZED VIEW {view.name}")
            if status == 200:
                self.record.counts["drops during a build"] += not create.done()
                break
            await asyncio.sleep(0.05)
        await create
        await self.clients.drop(view)

    async def reach(self, stream, epoch):
        while not stream.ended and (stream.epoch or 0) < epoch:
            await asyncio.sleep(0.1)

    async def finish(self):
        """With the faults over, every request must be answered, and every subscriber must get the last batch."""
        self.stopping, began = True, time.time()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CATCH_UP_S):
                await asyncio.gather(*self.senders)
                await self.clients.send("last", "fuses", [[99, 1]])
                await self.clients.select(View("accounts", "SELECT * FROM accounts"))
                for stream in self.record.streams:
                    await self.reach(stream, self.clients.acknowledged)
                await asyncio.sleep(1)
                self.record.late_rows = (await self.clients.call("GET", "/v1/status"))[1]["late_rows"]
                if not self.record.clocks_agree:
                    late = await self.clients.must("SELECT reading FROM readings_late UNION ALL SELECT alarm FROM alarms_late")
                    self.record.late_ids = {int(number) for number, in late["rows"]}
                return
        waiting = [task.get_coro().__name__ for task in self.senders if task.cancelled()]
        last = self.clients.acknowledged
        behind = [f"{s} at {s.epoch}" for s in self.record.streams if not s.ended and (s.epoch or 0) < last]
        self.record.breach("liveness", f"{time.time() - began:.0f} s after the last fault: {waiting} {behind[:5]}")
