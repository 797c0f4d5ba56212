"""Checks a record against the promises: every message and every SELECT, at its own epoch."""
from collections import Counter
from datetime import datetime

from oracle import NEVER, Oracle, decode
from record import View
from workload import RETENTION_S

RESUME_S = 60
LAG_SLACK_S = 1
BLOWN = View("blown", "SELECT fuse FROM fuses WHERE amps = 0")


class Breach(Exception):
    """A promise, and how it was broken."""


def require(holds, promise, text):
    if not holds:
        raise Breach(promise, text)


class Panel:
    """What a subscriber holds of one view."""

    def __init__(self, snapshot):
        self.error = snapshot.get("error")
        require(not self.error or "rows" not in snapshot, "healing", f"rows beside an error: {snapshot}")
        if not self.error:
            self.columns, self.key = snapshot["columns"], snapshot["key"]
            self.rows = Counter(decode(self.columns, row) for row in snapshot["rows"])

    def apply(self, change):
        if self.error or "error" in change:
            require(set(change) == {"error"}, "healing", f"rows of a view in error: {change}")
            self.error = change["error"]
            return
        puts = [decode(self.columns, row) for row in change.get("put", [])]
        if self.key is None:
            deletes = [decode(self.columns, row) for row in change.get("delete", [])]
        else:
            held = {tuple(row[at] for at in self.key): row for row in self.rows}
            require(len(held) == self.rows.total(), "deltas", "two rows have one key")
            keys = [decode([self.columns[at] for at in self.key], key) for key in change.get("delete", [])]
            require(all(key in held for key in keys), "deltas", f"deletes a key that is not there: {keys}")
            keys += [tuple(row[at] for at in self.key) for row in puts]
            deletes = [held[key] for key in set(keys) if key in held]
        require(Counter(deletes) <= self.rows, "deltas", f"deletes a row that is not there: {deletes}")
        require(puts or deletes, "deltas", "an empty change")
        require(not set(puts) & set(deletes), "deltas", f"not a net change: {change}")
        self.rows = self.rows - Counter(deletes) + Counter(puts)


def shifts_seen(record):
    messages = (message for stream in record.streams for _, message in stream.messages)
    contents = (message["views"]["shifts"] for message in messages if "shifts" in message.get("views", ()))
    return {tuple(row) for content in contents for row in content.get("rows", []) + content.get("put", [])}


def times_seen(record):
    messages = (message for stream in record.streams for _, message in stream.messages)
    contents = ((message["epoch"], message["views"]["clock"]) for message in messages if "clock" in message.get("views", ()))
    return {epoch: datetime.fromisoformat(time) for epoch, content in contents for time, in content.get("rows", []) + content.get("put", [])}


class Judge:
    def __init__(self, record, folder):
        self.record = record
        self.oracle = Oracle(record.batches, shifts_seen(record), times_seen(record), record.late_ids, folder)
        self.batch_of = {batch.epoch: batch for batch in record.batches}
        self.clock = {}  # now() at each epoch, as the first subscriber to that epoch saw it.
        self.versions = {}  # The definition of the replaced views at each epoch, as its first subscriber saw it.

    def run(self):
        for stream in self.record.streams:
            self.attempt(stream, self.retention, stream)
            self.attempt(stream, self.stream, stream)
            if self.record.clocks_agree:
                self.attempt(stream, self.lag, stream)
        for view, reply in self.record.selects:
            rows = Counter(decode(reply["columns"], row) for row in reply["rows"])
            self.attempt("SELECT", self.compare, view, reply["epoch"], rows, self.oracle.rows(view, reply["epoch"]))
            self.record.counts["SELECTs"] += 1
        late = self.oracle.late_rows()
        self.record.counts["late rows"] += late
        if self.record.late_rows not in (None, late):
            self.record.breach("late rows", f"the status counts {self.record.late_rows}, and there are {late}")
        versions = [self.versions[epoch] for epoch in sorted(self.versions)]
        if versions != sorted(versions):
            self.record.breach("replacing", "an older definition came back")
        times = [self.clock[epoch] for epoch in sorted(self.clock)]
        if times != sorted(times):
            self.record.breach("answers", "now() went backwards")

    def attempt(self, subject, check, *arguments):
        try:
            check(*arguments)
        except Breach as breach:
            self.record.breach(breach.args[0], f"{subject}: {breach.args[1]}")

    def compare(self, view, epoch, got, right):
        self.record.counts["answers compared"] += 1
        if got != right:
            extra, missing = list(got - right)[:4], list(right - got)[:4]
            raise Breach("answers", f"{view.name} at epoch {epoch} has {extra} and lacks {missing}; it is {view.sql}")

    def retention(self, stream):
        """A late view on `payments` names its oldest batch. The catalog must agree, and no retained one be missing."""
        view = next((view for view in stream.views if "oldest" in view.sql), None)
        if not view or view in self.oracle.since:
            return
        contents = [each["views"][view.name] for _, each in stream.messages if view.name in each.get("views", ())]
        rows = [row for content in contents for row in content.get("rows", []) + content.get("put", [])]
        oldest = next((row[0] for row in rows if row[0] is not None), NEVER)
        payments = [batch for batch in self.record.batches if batch.table == "payments"]
        self.oracle.since[view] = payments[oldest].epoch if oldest < len(payments) else NEVER
        self.record.counts["views on expired history"] += 0 < oldest < NEVER
        if oldest < len(payments) and payments[oldest].acknowledged < view.asked:
            said = (view.covers or {}).get("payments", NEVER)
            first = next((number for number, batch in enumerate(payments) if batch.epoch >= said), None)
            require(first == oldest, "catalog", f"covers {view.covers}, but begins at {self.oracle.since[view]}")
        for batch in payments[:oldest] if self.record.clocks_agree else ():
            lost = batch.sent > view.created - RETENTION_S and batch.epoch <= (stream.epoch or 0)
            require(not (lost and contents), "retention", f"leaves out the retained batch of epoch {batch.epoch}")

    def lag(self, stream):
        """An epoch was sealed after its batches were sent and before they were acknowledged. That bounds its lag."""
        for asked, (arrived, message) in zip(stream.asked, stream.messages):
            if "lag_ms" in message and (batch := self.batch_of.get(message["epoch"])):
                least, most = asked - batch.acknowledged, arrived - batch.sent
                holds = least - LAG_SLACK_S <= message["lag_ms"] / 1000 <= most + LAG_SLACK_S
                require(holds, "lag", f"{str(message)[:90]} was between {least:.1f} and {most:.1f} s old")
                self.record.counts["lags checked"] += 1

    def stream(self, stream):
        panels, epoch, arrived = None, 0, 0
        for time, message in stream.messages:
            kind = message["type"]
            self.record.counts[f"messages by {stream.transport}"] += 1
            require(message["epoch"] >= epoch, "order", f"{kind} of epoch {message['epoch']} after {epoch}")
            if kind == "end":
                return self.end(stream, message)
            if kind == "snapshot":
                restarted = any(arrived - RESUME_S < blackout < time for blackout in self.record.blackouts)
                may = not panels or restarted or time - arrived > RESUME_S
                may = may or any(self.calls_for_snapshot(view, epoch, message["epoch"]) for view in stream.views)
                if not may and self.record.clocks_agree:
                    text = f"{stream}: a snapshot of {message['epoch']}, {time - arrived:.0f} s after epoch {epoch}"
                    self.record.breach("resume", text)
                panels = {name: Panel(snapshot) for name, snapshot in message["views"].items()}
            elif kind == "delta":
                require(message["after"] == epoch < message["epoch"], "order", f"after {epoch} came {message}")
                require(message["views"], "deltas", "an empty delta")
                for name, change in message["views"].items():
                    panels[name].apply(change)
            if panels:
                # Progress may repeat an epoch, which does not make it any younger.
                epoch, arrived = message["epoch"], arrived if message["epoch"] == epoch else time
                self.panels(stream, panels, epoch)
        require(not any(v.dropped or v.explodes for v in stream.views), "end", "no end marker came")

    def is_in_error(self, view, epoch):
        return view.fails and bool(self.oracle.rows(BLOWN, epoch))

    def calls_for_snapshot(self, view, held, epoch):
        """Whether the view was in error at the epoch held, or may have been replaced since."""
        swaps = (version.swapped for version in view.versions or ())
        return self.is_in_error(view, held) or any(held < answered and asked < epoch for asked, answered in swaps)

    def version(self, view, panel, epoch):
        """The definition that a replaced view shows. All subscribers of all such views must be shown the same one."""
        [number] = {row[0] for row in panel.rows}
        require(self.versions.setdefault(epoch, number) == number, "replacing", f"epoch {epoch} has two definitions")
        (asked, _), later = view.versions[number].swapped, view.versions[number + 1 :]
        is_due = asked < epoch and all(epoch < version.swapped[1] for version in later)
        require(is_due, "replacing", f"definition {number} of {view.name} at epoch {epoch}")
        self.record.counts["answers of replaced views"] += 1
        return view.versions[number]

    def panels(self, stream, panels, epoch):
        now = None
        for view in stream.views:
            panel = panels[view.name]
            require(epoch <= (view.dropped or NEVER), "end", f"epoch {epoch} of a view dropped by {view.dropped}")
            is_in_error = self.is_in_error(view, epoch)
            require(bool(panel.error) == is_in_error, "healing", f"{view.name} has {panel.error} at epoch {epoch}")
            if is_in_error:
                require(panel.error["code"] == "division_by_zero", "healing", f"{view.name} has {panel.error}")
                self.record.counts["answers in error"] += 1
                continue
            if view.versions:
                view = self.version(view, panel, epoch)
            if view.name == "clock":
                [[now]] = panel.rows
                require(self.clock.setdefault(epoch, now) == now, "answers", f"epoch {epoch} has two times")
                continue
            right = self.oracle.rows(view, epoch, now)
            for at, column in enumerate(panel.columns):
                if (value := stream.options.get(f"filter.{column['name']}")) is not None:
                    right = Counter({row: copies for row, copies in right.items() if row[at] == value})
            self.compare(view, epoch, panel.rows, right)

    def end(self, stream, message):
        self.record.counts[message["reason"]] += 1
        if message["reason"] == "view_failed":
            due = any(view.explodes for view in stream.views)
            require(message.get("error"), "end", f"no error in {message}")
        else:
            due = message["reason"] == "view_dropped" and any(view.dropped for view in stream.views)
        require(due, "end", f"nothing calls for {message}")
