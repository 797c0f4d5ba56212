"""Tries the judge: spoils a good record in one way after another. The judge must object to each."""
import pickle
import sys
from pathlib import Path

from judge import Judge


def batch(record, table):
    return next(each for each in record.batches[len(record.batches) // 2 :] if each.table == table and not each.delete)


def delta(record, view):
    """A stream of the view, and the position of its first delta for it."""
    return next(
        (stream, at)
        for stream in record.streams
        for at, (_, message) in enumerate(stream.messages)
        if message["type"] == "delta" and view in message["views"]
    )


def a_row_lost(record):
    batch(record, "payments").rows.append([0, 1])


def a_batch_doubled(record):
    record.batches.append(batch(record, "readings"))


def a_batch_too_early(record):
    batch(record, "payments").epoch += 3


def a_winner_that_nobody_wrote(record):
    for row in batch(record, "rota").rows:
        row[2] += 1


def a_delta_skipped(record):
    stream, at = delta(record, "totals")
    del stream.messages[at]


def a_view_left_out_of_a_delta(record):
    stream, at = delta(record, "totals")
    del stream.messages[at][1]["views"]["totals"]


def an_end_removed(record):
    next(stream for stream in record.streams if stream.ended).messages.pop()


def a_row_missing_from_a_select(record):
    next(reply for _, reply in record.selects if reply["rows"]).get("rows").pop()


def a_false_lag(record):
    for _, message in delta(record, "totals")[0].messages:
        message["lag_ms"] += 30_000


SPOILERS = [
    a_row_lost, a_batch_doubled, a_batch_too_early, a_winner_that_nobody_wrote, a_delta_skipped,
    a_view_left_out_of_a_delta, an_end_removed, a_row_missing_from_a_select, a_false_lag,
]


def objects(folder, spoil):
    record = pickle.loads((folder / "record.pickle").read_bytes())
    spoil(record)
    Judge(record, folder).run()
    print(f"{spoil.__name__}: {str(record.breaches[:1])[:120]}")
    return bool(record.breaches)


if __name__ == "__main__":
    kept = Path(sys.argv[1])
    assert not objects(kept, lambda _: None), "the record is not a good one"
    sys.exit(not all([objects(kept, spoil) for spoil in SPOILERS]))
