# 5021: A replay proves itself

This supersedes [4259](4259-a-refused-batch-shifted-a-replay.md), [4454](4454-what-a-number-cannot-tell-of-a-batch.md) and [4455](4455-a-replay-went-on-at-a-number-in-doubt.md).

**The problem.** A batch was known by its number alone. So a namesake's rows were acknowledged and dropped, and a replay that had one batch more than its first run stored its last one twice. The clients' notes of refusals mended some instances, and 4454 shows that no answer mends all under that contract.

**The design.** The gateway takes a digest of each numbered batch, and the log folds it into the producer's running hash. It keeps that hash after the first batch, and after each of the newest 65. A client passes the hash from each acknowledgement to its next request for as long as it may be replaying. The coordinator applies no batch behind a hash that is not its own. That is the one invariant, and `Replays::apply` asserts it.

- The clients compute nothing. The hash is written once, in Rust, and the clients still have no dependencies.
- An unreadable batch that is not the stored one gets its refusal again. So a program that skips bad batches replays as it ran, which is all that the notes were for.
- `seq_taken` has no `expected_seq`. The manual told programs to go on from that number, which would store a restamped retry twice.
- `freshet ingest` carries no hash, since it has up to eight batches in flight. Its producer's name is already a digest of its files. It sends no new batch until the stored ones are acknowledged, so the newest 64 show that it cuts as before.

**What lost.**

| Option | Why |
| --- | --- |
| `duplicate` only for the newest batch | It refuses the retries of a program with several batches in flight. The manual also lets a program send any old batch again, and programs that follow it do. |
| A digest of every batch | It closes the gap below, but takes 7 MB a day in the coordinators' memory for a producer that sends ten batches a second. |
| The newest hashes alone, without the first | A namesake begins at 1. Beside a long history, a short run of it would have ended without ever reaching a batch that can be compared. |
| A refused batch uses its number up | The replay would be told `duplicate` for rows that were never stored, and a corrected file could not be run again. |
| The table's id in the digest | `TRUNCATE` changes it, and a dropped table has none. Without any table, one file that is sent to two tables under one name would be dropped. |
| Taking batches of format 4 by their numbers, in a replay | Without the notes, a skipped batch would double rows again. Taking only the newest, as a likely retry, loses a batch of a program that skips errors. So such a replay is refused, and the changelog has the step. |

**What stands.** Other rows under a number that is neither the first nor among the newest 64 are acknowledged as `unverified`. A replay with the hash fails later, unless it ends first. A program without it fails only if it also differs in one of the newest 64. For batches of format 4, a request without `replay` is a duplicate by its number, since it may be a retry.

**Cost.** One pass of XXH3 over each numbered body, beside the copy that receiving it takes. A log entry has the producer's name once more for each batch, and 16 bytes. The ledger takes up to 520 bytes more for a producer, which a token's limit on names does not count. A new batch needs no further round trip.

**Tests.** The three known cases, and all that the notes had, pass unchanged. `a_replay_stores_something_only_if_all_its_earlier_batches_are_the_stored_ones` changes each batch of histories around the window's size. `a_used_number_is_a_duplicate_only_for_the_batch_that_has_it` has the answers over HTTP, and `a_long_replay_proves_itself_or_stores_nothing` both clients. `replay_across_upgrade_doubles_rows` starts from a store of format 4.
