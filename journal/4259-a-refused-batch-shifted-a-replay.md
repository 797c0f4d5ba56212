# 4259: A refused batch shifted a replay, or cost the next batch

**Found by** an independent test of the clients, as `replay_after_refused_batch_doubles_rows` and `late_attempt_of_refused_batch_loses_next`.

**How it showed.** A program sent three batches, and skipped the second, which was bad. Run again, it stored the third twice. And if an attempt arrived after another had been refused, the next batch was acknowledged and lost.

**Cause.** A refused batch leaves its number to the next. In a replay it therefore passed for a duplicate, as a batch must that was stored before its table was altered. After a gateway's refusal, a named producer also went on without ids.

**Fix.** A gateway's refusal shows that no earlier run has used the number, so the next batch has an id. Once that is stored, a named producer stores an empty one under `NAME:refused:SEQ:HASH`, with a hash of the refused batch. So a note proves that another batch has the number.
A replay that is told `duplicate` for a batch which the gateway could not read asks for that name. If it exists, the batch is refused as it was, and keeps its number.

**What lost.** Using the number up would lose the batch of a program that ends at the error, and runs again on a corrected file. Refusing each unreadable duplicate would shift the numbers the other way after an `ALTER TABLE`.
The first note had only the number, and a test of the fix found `note_of_refusal_loses_new_batch`: a stored batch that a later check would refuse was taken for the refused one. The second had the error's column or constraint, and was made at once. It mended more, but was still a guess.

**Cost.** The ledger keeps one more name for each noted batch. The Rust producer only got the id, since `freshet ingest` ends at a refusal.

**What stands.** Without a note, a replay is shifted as before. That is so if the batch's bytes differ, after 64 refusals in a row, if the token has no names left, or if the run ends first, as in `restart_after_refusal_leaves_no_note`.
It is also shifted if the table has come to accept the batch, as in `replay_of_once_refused_batch_doubles_rows`. The first run's error can't be had again then, and a program that acts otherwise on another error would lose a batch.

**Tests.** The two cases that found it, `note_of_refusal_loses_new_batch`, `long_name_doubles_rows_after_refusal`, `typescript_replay_after_refused_batch_doubles_rows` and `replay_mixes_up_refused_and_outdated_batches`.
