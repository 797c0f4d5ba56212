# 4455: A replay went on at a number in doubt

An independent test of the fix in [4259](4259-a-refused-batch-shifted-a-replay.md) found four more ways in which a named producer lost its count.

| Case | How it showed | Cause |
| --- | --- | --- |
| `replay_after_migration_loses_new_batch` | TypeScript replayed a stored batch after a new check or a `DROP TABLE`. The first new batch was acknowledged and lost. | It took every unreadable duplicate for a refused batch. It asked whether its doubt had ended, as Python does, but had never marked the batch as in doubt. |
| `forbidden_replay_loses_new_batch` | A stored batch got 403 in a replay, with the same loss. | A 401 or a 403 says nothing of the number, which the next batch took all the same. |
| `first_batch_refused_by_policy_doubles_rows` | A replay stored its last batch twice. | After a 403 of a run's first batch, the number was not known to be unused, so no note was made. |
| `many_refusals_double_rows` | The same. | The notes ended in silence after 64 refusals in a row. |

**Fix.** A number passes from a refused batch to another only if it is known to be unused, or a note says that it did so in the earlier run. After a 401 or a 403 the producer asks for both, by way of the next batch's table. Otherwise it fails with `in_doubt` until the refused batch is sent again.
The 65th refusal leaves one note for all further ones. A replay that finds it, and has an unreadable duplicate without a note of its own, fails with `in_doubt` too. TypeScript marks a batch before each attempt, and both clients go by the note itself.

**What lost.** Leaving every 403 in doubt would stop a new producer whose first batch is forbidden. Noting every refusal would have a producer write thousands of notes after a table's long stop.

**Cost.** A replay asks once more for each duplicate that can't be read. One that skips a forbidden batch of a run from before the upgrade fails with `in_doubt`, since that run made no notes.

**What stands.** A note that is itself refused, as when the token has no names left, is missing as in `restart_after_refusal_leaves_no_note`.

**Tests.** The four cases and `batch_that_was_always_forbidden_stops_replay`, each in both clients.
