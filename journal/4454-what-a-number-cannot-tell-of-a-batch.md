# 4454: What a number can't tell of a batch

We looked once more at the three open cases of named producers, from [4255](4255-named-producers-and-their-namesakes.md) and [4259](4259-a-refused-batch-shifted-a-replay.md), for a clear refusal in place of the false `duplicate`. No code changed.
The second release's manual promises two things. Batches are recognized "only by their numbers", so a replay may have other bytes. And a program may correct the row that an error names, and send the batch with the same `seq`.

| Case | The program that is harmed | One that follows the manual, and sends the same requests |
| --- | --- | --- |
| `namesakes_first_batch_is_dropped` | A second program sends other rows under a used number. | A restarted program has stamped its rows anew. |
| `replay_of_once_refused_batch_doubles_rows` | X is refused and skipped, and Y takes its number. The table comes to accept X, which is replayed. | X is refused and corrected to Y. The table comes to accept X, which is replayed. |
| The same, if the bytes differ | X is refused, and Y takes its number. An X with other bytes is replayed, and can't be read. | X is refused, stamped anew as Y, and stored after a migration. It is replayed after another. |

In each row the first program needs a refusal and the second needs `duplicate`, so no answer serves both. In the second row the first run's own error would, but the log has no place for an error, which may quote a user's values.
Any other error stops the correcting program at each start, or has it skip X, after which its numbers are one too low and a new batch is lost.

`restart_after_refusal_leaves_no_note` can be narrowed, but not closed. These designs lost:

- **A note at the refusal itself** was built in 4259, and was a guess: a later run may store that very batch.
- **Such a note, and a second from the run that stores another batch**, is no guess. But that run can end between its batch and its note, and a note can't be written while its table is missing or stopped, which are common causes of a refusal. Each refusal would also wait for the log, and take up to four names for ever.
- **A gateway that refuses an unreadable duplicate if its table is unaltered** would need the epoch of every batch, where the log keeps each producer's newest. A check on `now()` also refuses a stored batch without any change to the table.

What closes all three is a protocol in which a refused batch uses its number up, and a replay must have the same bytes. That breaks both promises.
