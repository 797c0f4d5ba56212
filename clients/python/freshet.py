"""A client for Freshet that counts every batch once and keeps views exact, whichever gateways fail."""

from __future__ import annotations

import base64
import functools
import http.client
import itertools
import json
import logging
import multiprocessing
import multiprocessing.util
import os
import queue
import random
import re
import sys
import threading
import time
import uuid
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from decimal import Decimal, InvalidOperation
from urllib.error import HTTPError, URLError
from urllib.parse import quote, urlencode
from urllib.request import Request, urlopen

RETRY_PAUSE_SECONDS = 0.2
# Overload may hold an acknowledgement back for 10 s. A longer silence is a lost gateway.
ACK_WAIT_SECONDS = 15
# A gateway refuses a batch that comes more slowly than this.
UPLOAD_BYTES_PER_SECOND_MIN = 64 * 1024
# With more than both of these unread, a live collection hangs up, and the next delta merges the rest.
UNREAD_MESSAGES_MAX, UNREAD_BYTES_MAX = 32, 16 * 1024 * 1024
# A subscription gets some message every second, or every `every_ms`. A longer silence is a lost gateway.
SILENCE_SECONDS_MAX = 3
# Its first message may have to wait for a snapshot. Hanging up cancels that work, so each wait in vain is followed by the next.
FIRST_MESSAGE_SECONDS = (10, 40, 160)
# A token's function may need a moment to learn that the token has expired.
RENEWALS_MAX = 3
# All the subscribers of a gateway lose it together, and should not come back together.
RECONNECT_SPREAD_SECONDS = 0.8

_LOG = logging.getLogger("freshet")
_LATE = "behind the watermark, and are only in the table of late rows"
_NDJSON = "application/x-ndjson"
# A gateway gives the first only once it knows that a batch is not stored, and the second before it reads the batch.
_UNSTORED_STATUSES, _UNREAD_BATCH_STATUSES = (400, 404, 409, 413, 415), (401, 403)


class Error(Exception):
    """The cluster refused a request, or ended a subscription. Trying again will not help."""

    def __init__(self, code: str, message: str, hint: str = "", status: int | None = None):
        super().__init__(f"{message} {hint}".strip())
        self.code, self.hint, self.status = code, hint, status


class Unavailable(Error):
    """The cluster is overloaded or did not answer. The request may or may not have been applied."""

    pause_seconds = RETRY_PAUSE_SECONDS


class Query:
    """SQL with the values of its `$1`, `$2` and so on. They travel apart from it, so no value can change its meaning."""

    def __init__(self, text: str, *values):
        self.text, self.params = text, f"[{', '.join(map(_parameter, values))}]"


def identifier(name: str) -> str:
    """A name as SQL, for what can't be a value: the column to sort by, say."""
    return '"' + name.replace('"', '""') + '"'


class Client:
    def __init__(self, gateways: Sequence[str] = ("127.0.0.1:7878",), token: str | Callable[[], str] | None = None):
        """A function for `token` is called before every request, so it should keep its token while that is valid."""
        self._gateways = [url.rstrip("/") if "://" in url else f"http://{url}" for url in gateways]
        self._token, self._can_renew = token if callable(token) else lambda: token, callable(token)
        self._current = 0

    def sql(self, text: str | Query, min_epoch: int = 0) -> list[dict]:
        """Runs statements, and gives the last one's rows."""
        query = _as_query(text)
        for untried in reversed(range(len(self._gateways))):
            try:
                parameters = {"min_epoch": min_epoch, "params": query.params}
                reply = self._post("sql", parameters, query.text.encode(), "text/plain", None)
                if late := reply.get("late_rows"):
                    _LOG.warning("%d of the rows were %s", late, _LATE)
                return _named(reply["columns"], reply["rows"])
            except Unavailable as error:
                if error.code != "connection_refused" or not untried:
                    raise

    def producer(self, name: str | None = None, seq: int = 1, hash: str | None = None) -> Producer:
        """A named producer may start at any `seq`, with the `hash` that it had there."""
        return Producer(self, name, seq, hash)

    def subscribe(
        self,
        views: Sequence[str] = (),
        after: int | None = None,
        every_ms: int = 0,
        filters: Mapping | None = None,
        queries: Mapping[str, str | Query] | None = None,
    ) -> Iterator[dict]:
        """Gives every message, across any interruption. When the cluster ends it, raises `Error` with the reason.

        Each of `queries` is a live query, which appears under its name as a view does.
        """
        yield from filter(None, self._follow(views, after, every_ms, filters, queries))

    def _follow(
        self,
        views: Sequence[str],
        after: int | None,
        every_ms: int,
        filters: Mapping | None,
        queries: Mapping[str, str | Query] | None,
        read: Callable[[Iterator[bytes]], Iterator[bytes]] = iter,
    ) -> Iterator[dict | None]:
        """As `subscribe`, with a `None` for each interruption."""
        query = {"views": ",".join(views), "every_ms": every_ms}
        for name, text in (queries or {}).items():
            query |= {f"query.{name}": _as_query(text).text, f"params.{name}": _as_query(text).params}
        for column, value in (filters or {}).items():
            if value is None:
                raise Error("invalid_value", f"The filter on {column} has no value.", "Use a live query with IS NULL.")
            query[f"filter.{column}"] = json.loads(text) if (text := _parameter(value)).startswith('"') else text
        misses, silence = 0, SILENCE_SECONDS_MAX + every_ms / 1000
        last_token, renewals, needs_snapshot = None, 0, after is None
        while True:
            token = self._token()
            if last_token is not None and _user(last_token) != _user(token):
                needs_snapshot = True  # Another user may see other rows, which no delta would tell.
            last_token, pause = token, RETRY_PAUSE_SECONDS
            resume = {} if after is None else {"after": after, "snapshot": json.dumps(needs_snapshot)}
            first_wait, began, has_heard = FIRST_MESSAGE_SECONDS[misses] + every_ms / 1000, time.monotonic(), False
            try:
                for line in read(self._lines("subscribe", query | resume, token, first_wait, silence=silence)):
                    misses, has_heard = 0, True
                    if not line.endswith(b"\n"):
                        break
                    message = _loads(line)
                    if message["type"] == "end":
                        why = message.get("error", {}).get("message", message["reason"])
                        raise Error(message["reason"], f"The subscription has ended: {why}.")
                    # Progress before the first snapshot only says that the gateway is alive.
                    if not needs_snapshot or message["type"] == "snapshot":
                        after, renewals, needs_snapshot = _epoch_after(message, after or 0), 0, False
                        yield message
            except Unavailable as error:
                pause = error.pause_seconds
                if not has_heard and time.monotonic() - began >= first_wait:
                    misses = min(misses + 1, len(FIRST_MESSAGE_SECONDS) - 1)
            except Error as error:
                if error.code != "unauthorized" or not self._can_renew or renewals == RENEWALS_MAX:
                    raise
                renewals += 1
            yield None
            time.sleep(pause + random.uniform(0, RECONNECT_SPREAD_SECONDS))

    def live(
        self,
        views: Sequence[str] = (),
        every_ms: int = 0,
        filters: Mapping | None = None,
        queries: Mapping[str, str | Query] | None = None,
    ) -> Iterator[Live]:
        """Gives one and the same collection with all messages that have come, so at least every second, and when `connected` turns false."""
        live, was_connected, inbox = Live(every_ms), False, _Inbox()
        try:
            for message in self._follow(views, None, every_ms, filters, queries, inbox.read):
                if message:
                    live.apply(message)
                    live._heard_at = inbox.came_at
                else:
                    live.disconnect()
                if not inbox.unread if message else was_connected:
                    yield live
                was_connected = bool(message)
        finally:
            live.disconnect()

    def _post(self, path, query, body, content_type, timeout):
        tried = self._current
        reply = b"".join(self._lines(path, query, self._token(), timeout, body, {"Content-Type": content_type}))
        try:
            if isinstance(answer := _loads(reply), dict) and "epoch" in answer:
                return answer
        except (json.JSONDecodeError, UnicodeDecodeError):
            pass
        self._current = (tried + 1) % len(self._gateways)
        raise Unavailable("no_answer", "The reply was cut off, or is not a gateway's.")

    def _lines(self, path, query, token, timeout, body=None, headers=None, silence=None):
        """One attempt. If the gateway fails it, the next goes to another. `silence` is the timeout after one line."""
        tried = self._current
        url = f"{self._gateways[tried]}/v1/{path}?{urlencode(query)}"
        request = Request(url, body, headers or {})
        if token:
            # A redirect may lead to another host, or away from TLS.
            request.add_unredirected_header("Authorization", f"Bearer {token}")
        try:
            with urlopen(request, timeout=timeout) as response:
                if silence:
                    yield response.readline()
                    if response.fp:
                        response.fp.raw._sock.settimeout(silence)  # urllib has no other way to change it.
                yield from response
                if response.length:
                    raise http.client.IncompleteRead(b"", response.length)
        except (OSError, http.client.HTTPException) as cause:
            error = _explain(cause)
            if isinstance(error, Unavailable):
                self._current = (tried + 1) % len(self._gateways)
            raise error from cause


class _Inbox:
    """Reads a subscription on a thread, so that messages do not grow old unseen in a socket while the program is busy."""

    def __init__(self):
        # The lines that wait, and when the last one that was given had come.
        self.unread, self.came_at = deque(), 0.0

    def read(self, lines: Iterator[bytes]) -> Iterator[bytes]:
        arrivals, is_left, taken_bytes = queue.SimpleQueue(), False, 0
        self.unread = unread = deque()

        def receive() -> None:
            ending, received_bytes = None, 0
            try:
                for line in lines:
                    if is_left or len(unread) > UNREAD_MESSAGES_MAX and received_bytes - taken_bytes > UNREAD_BYTES_MAX:
                        break
                    received_bytes += len(line)
                    unread.append(line)
                    arrivals.put(time.time())
            except Exception as error:
                ending = error
            lines.close()
            arrivals.put(ending)

        threading.Thread(target=receive, daemon=True).start()
        try:
            while isinstance(arrival := arrivals.get(), float):
                self.came_at, taken_bytes = arrival, taken_bytes + len(unread[0])
                yield unread.popleft()
        finally:
            is_left = True
        if arrival:
            raise arrival


# A table, whether the rows are keys to delete, the rows, and a digest.
_Batch = tuple[str, bool, bytes, "str | None"]


class Producer:
    """Sends one batch at a time, in order."""

    def __init__(self, client: Client, name: str | None, seq: int, hash: str | None = None):
        self.name, self.seq, self._is_named = name or uuid.uuid4().hex, seq, bool(name)
        # A program that names its producer may send an earlier run's batches, which must then prove to be the same.
        self._may_replay = self._is_named
        # A number that no earlier run has used, since this one has stored the batch before it.
        self._unused_seq = 0
        self._hash, self._hash_seq = hash, seq
        # While the last acknowledgement is unverified, this would fail the process at its exit.
        self._unproven: multiprocessing.util.Finalize | None = None
        # After a fork, only the process that takes this lock first may replay.
        self._replay_claim = None
        self._client, self._turn = client, threading.Lock()
        # The batch that may have used up `seq`. Another in its place would be refused.
        self._in_doubt, self._batch_id = None, 0
        _PRODUCERS.add(self)

    @property
    def hash(self) -> str | None:
        """The running hash of the batches before `seq`. Save the two together, to start there after a restart."""
        return self._hash if self._hash_seq == self.seq else None

    def send(self, table: str, rows: Iterable[Mapping], delete: bool = False, digest: str | None = None) -> dict:
        """Returns once the rows are durable, however long that takes. They are in every result from `epoch` on.

        A replay is compared by the `digest`, if the batch has one, and otherwise by its table and its rows."""
        batch = (table, delete, "".join(_dumps(row) + "\n" for row in rows).encode(), digest)
        with self._turn:
            if self.hash is None:
                # The program may have moved `seq`, and then no later batch vouches for the earlier ones.
                self._finish()
            if claim := self._replay_claim:
                self._may_replay, self._replay_claim = self._may_replay and claim.acquire(False), None
            if self._in_doubt is None:
                self._batch_id = random.SystemRandom().randrange(1, 2**63)
            elif self._in_doubt != batch:
                raise Error("in_doubt", "The last batch may or may not have arrived.", "Send it again first.")
            proof = {} if digest is None else {"digest": digest}
            if self._replays():
                proof["replay"] = self.hash or ""
            try:
                ack = self._persist(batch, proof, batch[2], _NDJSON)
            except Error as error:
                if error.code == "seq_taken":
                    self._set_unproven(False)
                if not (ack := self._in_doubt and self._ask_if_stored(batch)):
                    raise
            if not ack["duplicate"] or self.seq == self._unused_seq:
                self._unused_seq = self.seq + 1
            self.seq, self._in_doubt = self.seq + 1, None
            self._hash, self._hash_seq = ack.get("hash"), self.seq
            self._set_unproven(ack.get("unverified", False))
        if "warning" in ack:
            _warn_once(table, ack["warning"])
        if "late_rows" in ack:
            _warn_once(table, f"some rows were {_LATE}")
        return ack

    def finish(self) -> None:
        """Fails if a replay ends among batches that were too old to be compared, since other rows may have their numbers.

        A process that ends so without this call exits with the status 1."""
        with self._turn:
            self._finish()

    def _finish(self) -> None:
        if self._unproven:
            self._set_unproven(False)
            raise _unproven_replay(self.name)

    def _set_unproven(self, is_unproven: bool) -> None:
        if self._unproven:
            self._unproven.cancel()
        self._unproven = None
        if is_unproven:
            # Unlike `atexit`, this also runs in a child of `multiprocessing`. The priority puts it after the library's own.
            self._unproven = multiprocessing.util.Finalize(None, _exit_unproven, (self.name,), exitpriority=-1000)

    def _ask_if_stored(self, batch: _Batch) -> dict | None:
        """A request without a format is a duplicate if the batch with its id is stored, and is otherwise refused."""
        try:
            return self._persist(batch, {}, b"", "application/octet-stream") | {"rows": batch[2].count(b"\n")}
        except Error:
            return None

    def _replays(self) -> bool:
        return self._may_replay and self.seq != self._unused_seq

    def _persist(self, batch: _Batch, proof: dict[str, str], body: bytes, content_type: str) -> dict:
        """Sends the body under the batch's number until it is acknowledged or refused."""
        (table, delete, *_), timeout, began = batch, ACK_WAIT_SECONDS, time.monotonic()
        while True:
            query = {"producer": self.name, "seq": self.seq, "batch": self._batch_id} | proof | ({"op": "delete"} if delete else {})
            doubt_before, self._in_doubt, sent_at = self._in_doubt, batch, time.monotonic()
            try:
                return self._client._post(f"tables/{quote(table, safe='')}/rows", query, body, content_type, timeout)
            except Unavailable as error:
                # The time limit covers the upload too.
                if time.monotonic() - sent_at >= timeout:
                    timeout = min(2 * timeout, ACK_WAIT_SECONDS + len(body) / UPLOAD_BYTES_PER_SECOND_MIN)
                if time.monotonic() - began >= ACK_WAIT_SECONDS:
                    _warn_once(table, f"a batch is not acknowledged yet, and is sent again: {error}")
                time.sleep(error.pause_seconds)
            except Error as error:
                status = None if error.code == "http_error" else error.status
                if status in _UNSTORED_STATUSES + _UNREAD_BATCH_STATUSES:
                    self._in_doubt = None if status in _UNSTORED_STATUSES else doubt_before
                if error.code != "seq_taken" or self._is_named:
                    raise
                self._rename()
                if doubt_before:
                    raise

    def _rename(self) -> None:
        """Leaves the random name to the copy of this process that shares it."""
        self.name, self.seq, self._in_doubt = uuid.uuid4().hex, 1, None


def _unproven_replay(name: str) -> Error:
    message = f'The replay of "{name}" ends unproven, so its rows may not be stored.'
    return Error("replay_unproven", message, "Replay up to the producer's newest batches, or send new rows under a new name.")


def _exit_unproven(name: str) -> None:
    """An exception would not change the status of a process that is exiting."""
    try:
        print(f"freshet: {_unproven_replay(name)}", file=sys.stderr, flush=True)
        sys.stdout.flush()
    finally:
        os._exit(1)


_PRODUCERS: weakref.WeakSet[Producer] = weakref.WeakSet()


def _before_fork() -> None:
    for producer in list(_PRODUCERS):
        if producer._replays() and not producer._replay_claim:
            producer._replay_claim = multiprocessing.get_context("fork").Lock()


def _after_fork() -> None:
    for producer in _PRODUCERS:
        producer._may_replay &= bool(producer._replay_claim) and not producer._turn.locked()
        producer._turn = threading.Lock()
        if not producer._is_named:
            producer._rename()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_child=_after_fork)


class Live:
    """Views as they are at `epoch`, which was sealed `lag_ms` before it came."""

    def __init__(self, every_ms: int = 0):
        self.epoch, self.lag_ms = 0, 0
        # How long ago the slowest source of the views was last known to be read to its end. It is 0 if all are.
        self.source_lag_ms = 0
        self._silence_max, self._heard_at = SILENCE_SECONDS_MAX + every_ms / 1000, 0.0
        # The views whose query fails at this epoch, each with its `code` and `message`. They heal by themselves.
        self.errors: dict[str, dict] = {}
        self._views = {}

    @property
    def connected(self) -> bool:
        """Whether messages are coming. If not, the rows are those of the last one, and may be of any age."""
        # A monotonic clock would stand still while the machine sleeps.
        return time.time() - self._heard_at < self._silence_max

    def disconnect(self) -> None:
        """Makes `connected` false until the next message."""
        self._heard_at = 0.0

    def rows(self, view: str) -> list[dict]:
        """Raises `Error` while the view is in `errors`."""
        if error := self.errors.get(view):
            raise Error(error["code"], error["message"])
        columns, _, held = self._views[view]
        return _named(columns, itertools.chain.from_iterable(held.values()))

    def apply(self, message: dict) -> None:
        for name, change in message.get("views", {}).items():
            if "error" in change:
                self.errors[name] = change["error"]
                continue
            if message["type"] == "snapshot":
                self.errors.pop(name, None)
                self._views[name] = (change["columns"], change["key"], {})
            # By identity, the copies of a row. Only a bag, which has no key, has more than one.
            _, key, held = self._views[name]
            for identity in map(_identity, change.get("delete", ())):
                held[identity].pop()
                if not held[identity]:
                    del held[identity]
            for row in change.get("rows") or change.get("put", ()):
                if key is None:
                    held.setdefault(_identity(row), []).append(row)
                else:
                    held[_identity([row[column] for column in key])] = [row]
        self.epoch, self.lag_ms = _epoch_after(message, self.epoch), message["lag_ms"]
        self.source_lag_ms, self._heard_at = message.get("source_lag_ms", 0), time.time()


@functools.lru_cache(maxsize=256)
def _warn_once(table: str, warning: str) -> None:
    _LOG.warning("%s: %s", table, warning)


def _user(token: str | None) -> object:
    """It is the same for a JWT and its renewals, of which a gateway knows whether they see the same rows."""
    try:
        _, payload, _ = (token or "").split(".")
        claims = json.loads(base64.urlsafe_b64decode(payload + "=="))
        return [claims["sub"], claims.get("role")] if claims["sub"] else token
    except (ValueError, LookupError, TypeError):
        return token


def _epoch_after(message: dict, held: int) -> int:
    """A snapshot's epoch may be lower than the one that is held, if it is from a restored cluster."""
    return message["epoch"] if message["type"] == "snapshot" else max(held, message["epoch"])


def _as_query(text: str | Query) -> Query:
    return text if isinstance(text, Query) else Query(text)


_LONG_NUMBER = re.compile(rb"\d[\d.]{15}|\d[eE][+-]?\d{3}")
_TOKEN = re.compile(rb'"[^"\\]*(?:\\.[^"\\]*)*"|[\[\]{}]|[^\[\]{}",:\s]+')
# Stands before a number that passes through `json.dumps` as a string. Nobody who writes a string can guess it.
_MARK = uuid.uuid4().hex
_MARKED = re.compile(f'"{_MARK}([^"]*)"')
_STRING_OR_NOT_FINITE = re.compile(r'("[^"\\]*(?:\\.[^"\\]*)*")|NaN|-?Infinity')


def _loads(text: bytes) -> dict:
    """As `json.loads`, but a number that a float would round becomes a `Decimal`."""
    numbers = {"parse_float": _fraction, "parse_int": _integer} if _LONG_NUMBER.search(text) else {}
    try:
        return json.loads(text, **numbers)
    except RecursionError:
        unfinished = [[]]
        for token in _TOKEN.findall(text):
            if token in (b"[", b"{"):
                unfinished.append([])
                continue
            value = unfinished.pop() if token in (b"]", b"}") else json.loads(token, **numbers)
            unfinished[-1].append(dict(zip(value[::2], value[1::2])) if token == b"}" else value)
        return unfinished[0][0]


def _integer(text: str) -> int | Decimal:
    try:
        return int(text)
    except ValueError:  # Python limits their digits.
        return Decimal(text)


def _fraction(text: str) -> float | Decimal | str:
    rounded = float(text)
    try:
        return rounded if repr(rounded) == text or Decimal(repr(rounded)) == Decimal(text) else Decimal(text)
    except InvalidOperation:  # No type of Python's has such an exponent.
        return text


def _identity(row: list) -> str:
    """As `repr`, at any depth."""
    try:
        return repr(row)
    except RecursionError:
        # A tuple holds punctuation.
        pieces, rest = [], [row]
        while rest:
            value = rest.pop()
            if not isinstance(value, (list, dict)):
                pieces.append(value[0] if isinstance(value, tuple) else repr(value))
                continue
            is_list = isinstance(value, list)
            pieces.append("[" if is_list else "{")
            rest.append(("]" if is_list else "}",))
            for at, item in reversed(list(enumerate(value))):
                rest += [item] if is_list else [value[item], (f"{item!r}: ",)]
                rest.append((", " if at else "",))
        return "".join(pieces)


def _dumps(value: object) -> str:
    """As `json.dumps`, but a `Decimal` is a number with all its digits, and NaN and the infinities are strings."""
    text = json.dumps(value, default=_marked)
    if "NaN" in text or "Infinity" in text:
        text = _STRING_OR_NOT_FINITE.sub(lambda found: found[1] or f'"{found[0]}"', text)
    return _MARKED.sub(r"\1", text)


def _marked(value: object) -> object:
    """What is sent for a value that `json` does not know. NumPy's and pandas' are recognized without importing them."""
    if isinstance(value, Decimal) and value.is_finite():
        return f"{_MARK}{value}"
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, (set, frozenset)):
        return list(value)
    if type(value).__name__ in ("NAType", "NaTType"):
        return None
    kind = getattr(getattr(value, "dtype", None), "kind", None)
    if kind and isinstance(value, Iterable) and getattr(value, "ndim", 1) > 0:
        return list(value)
    if kind == "b":
        return bool(value)
    if kind in ("i", "u", "f"):
        return Decimal(str(value))
    return None if kind in ("m", "M") and str(value) == "NaT" else _text(value)


def _text(value) -> str:
    """A value that JSON has no form for, as PostgreSQL would write it."""
    return "\\x" + value.hex() if isinstance(value, (bytes, bytearray, memoryview)) else str(value)


def _parameter(value) -> str:
    """As JSON. A number or a boolean stays one, and anything else is read like a quoted literal."""
    if isinstance(value, (float, Decimal)):
        number = Decimal(str(value))
        return str(number) if number.is_finite() else f'"{number}"'
    return _dumps(value)


def _named(columns, rows):
    names = [column["name"] for column in columns]
    return [dict(zip(names, row)) for row in rows]


def _explain(cause: Exception) -> Error:
    if not isinstance(cause, HTTPError):
        refused = isinstance(cause, URLError) and isinstance(cause.reason, ConnectionRefusedError)
        return Unavailable("connection_refused" if refused else "no_answer", f"The gateway did not answer: {cause}.")
    try:
        said = json.load(cause)["error"]
        code, message, hint = said["code"], said["message"], said["hint"]
    except (OSError, http.client.HTTPException, ValueError, KeyError, TypeError):
        code, message, hint = "http_error", str(cause), ""  # A proxy's own words.
    # A gateway's own 500 is a bug, which the next attempt would meet again.
    is_passing = cause.code in (408, 429) or cause.code >= 500 and (cause.code > 500 or code == "http_error")
    error = (Unavailable if is_passing else Error)(code, message, hint, cause.code)
    if (seconds := cause.headers.get("Retry-After", "")).isdigit():
        error.pause_seconds = int(seconds)
    return error
