"""Everything that the clients of one scenario sent and got back. It is judged only after the cluster is gone."""
import collections
import time
from dataclasses import dataclass, field


@dataclass(eq=False)
class View:
    """One life of a materialized view: a name that is dropped and used again gets another of these."""

    name: str
    sql: str
    reads: tuple = ()  # Other views.
    in_duckdb: str | None = None  # The same query, if DuckDB needs other words.
    fails: bool = False  # At exactly the epochs in which a fuse is at zero.
    explodes: bool = False
    live: bool = False  # It is no view, but a query that each of its subscribers brings along.
    asked: float = 0  # When the CREATE was sent.
    covers: dict | None = None  # What the catalog said then: the first epoch of each table with a retention.
    created: float = 0  # When the CREATE was answered.
    dropped: int | None = None  # The epoch of the answer to the DROP.
    # If it is replaced: each of its definitions. Every row of one has its position in this list as its first column.
    versions: list | None = None
    swapped: tuple = (0, 0)  # Of such a definition: an epoch before its request was sent, and the epoch of the answer.


@dataclass
class Batch:
    table: str
    rows: list
    delete: bool
    sent: float
    acknowledged: float
    epoch: int


@dataclass
class Stream:
    """One subscriber's messages over all its connections, as (arrival time, message)."""

    views: list
    transport: str
    options: dict
    messages: list = field(default_factory=list)
    asked: list = field(default_factory=list)  # For each message, when its connection was opened.

    @property
    def epoch(self):
        return self.messages[-1][1]["epoch"] if self.messages else None

    @property
    def ended(self):
        return bool(self.messages) and self.messages[-1][1]["type"] == "end"

    def __str__(self):
        return f"{self.transport} {','.join(view.name for view in self.views)} {self.options or ''}"


class Record:
    def __init__(self):
        self.began = time.time()
        self.batches = []  # Each producer's are in its order.
        self.streams = []
        self.selects = []  # (view, reply)
        self.blackouts = []
        self.clocks_agree = True  # Otherwise spans of time, as in lag, retention and resuming, are not judged.
        self.late_rows = None  # As the last status counted them.
        self.late_ids = None  # Those in the tables of late rows at the end, if the clocks do not agree.
        self.timeline = []
        self.breaches = []
        self.counts = collections.Counter()

    def note(self, text):
        self.timeline.append(f"{time.strftime('%T')} +{time.time() - self.began:.1f}s {text}")

    def breach(self, promise, text):
        self.breaches.append((promise, text))

    def longest_stall(self):
        """The longest time, in seconds, in which no subscriber got a new epoch."""
        messages = (each for stream in self.streams for each in stream.messages)
        arrivals = sorted((at, message["epoch"]) for at, message in messages if message["type"] != "end")
        longest, since, newest = 0, None, 0
        for at, epoch in arrivals:
            if epoch > newest:
                longest, since, newest = max(longest, at - (since or at)), at, epoch
        return longest
