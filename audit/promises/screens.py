"""Judges a sink by what a screen has shown of its view."""

import contextlib
import re
from collections import Counter
from time import sleep

import rig
from destinations import show_sinks


class Screen:
    """Records a view's rows at each epoch that a subscriber or a query is given. It subscribes again whenever that ends."""

    def __init__(self, cluster, view, via="g1"):
        self.cluster, self.view, self.via, self.shown, self.is_open = cluster, view, via, {}, True

    def __enter__(self):
        rig.spawn(self.follow)
        return self

    def __exit__(self, *_):
        self.is_open = False

    def follow(self):
        while self.is_open:
            with contextlib.suppress(AssertionError, *rig.NO_ANSWER):
                self.read(self.cluster.subscribe({"views": self.view}, via=self.via))
            sleep(0.1)

    def read(self, messages):
        rows, key = None, None
        for message in messages:
            news = message.get("views", {}).get(self.view, {})
            if "error" in news or message["type"] == "end":
                rows = None
            elif message["type"] == "snapshot":
                rows, key = Counter(map(tuple, news["rows"])), news["key"]
            elif message["type"] == "delta" and rows is not None:
                put, gone = (Counter(map(tuple, news.get(side, []))) for side in ("put", "delete"))
                if key is not None:
                    keys = set(gone) | {tuple(row[at] for at in key) for row in put}
                    gone = Counter(row for row in rows if tuple(row[at] for at in key) in keys)
                rows = rows - gone + put
            if rows is not None:
                self.shown[message["epoch"]] = rows

    def look(self):
        """Queries the view, so that what has been acknowledged is certain to have been shown."""
        status, reply = self.cluster.sql(f"TABLE {self.view}", via=self.via)
        assert status == 200, reply
        self.shown[reply["epoch"]] = Counter(map(tuple, reply["rows"]))

    def misses(self, changes, upto):
        """The shown epochs up to this one at which the changes, which are (epoch, row, count), do not add up to the rows."""
        held, rest, wrong = Counter(), sorted(changes, key=lambda change: -change[0]), []
        for epoch, rows in sorted(dict(self.shown).items()):
            while rest and rest[-1][0] <= epoch:
                _, row, count = rest.pop()
                held[row] += count
            if epoch <= upto and held != rows:
                wrong.append(f"at epoch {epoch}, {self.view} had {dict(rows - held)} where the destination has {dict(held - rows)}")
        return wrong


def named_epochs(cluster, sink, cause="[a-z ]+"):
    """The epochs for which the sink says that it has only a net change, as (view, first, last)."""
    found = re.findall(rf'"([^"]+)" was {cause} at the epochs (\d+) to (\d+)', show_sinks(cluster).get(sink, {}).get("problem") or "")
    return [(view, int(first), int(last)) for view, first, last in found]
