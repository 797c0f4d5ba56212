# 4259: A refused batch shifted a replay, or cost the next batch

**Found by** an independent test of the clients, as `replay_after_refused_batch_doubles_rows` and `late_attempt_of_refused_batch_loses_next`.

**How it showed.** A program sent three batches, and skipped the second, which was bad. Run again, it stored the third twice. And if an attempt arrived after another had been refused, the next batch was acknowledged and lost.

**Cause.** A refused batch leaves its number to the next. In a replay it therefore passed for a duplicate, as a batch must that was stored before its table was altered. After a gateway's refusal, a named producer also went on without ids.

**Fix.** A gateway's refusal shows that no earlier run has used the number, so the next batch has an id. Before that batch, a named producer stores an empty one under `NAME:refused:SEQ`.
A replay that is told `duplicate` for a batch which the gateway could not read asks for that name. If it exists, the batch is refused as it was, and keeps its number.

**What lost.** Using the number up would lose the batch of a program that ends at the error, and runs again on a corrected file. Refusing each unreadable duplicate would shift the numbers the other way after an `ALTER TABLE`.

**Cost.** The ledger keeps one more name for each number at which a named producer went on after a refusal. No note is made if that name is too long, or its token has no names left.
The Rust producer only got the id, since `freshet ingest` ends at a refusal.

**What stands.** A replay is still shifted if the table has come to accept the refused batch, as `replay_of_once_refused_batch_doubles_rows` shows. By its number, that batch looks like a corrected one.
A digest in the note would tell them apart, but not if the program stamps its rows anew. It would also make a replay refuse for ever a batch that the first run sent again until it was taken. That was not built.

**Tests.** Those cases, `typescript_replay_after_refused_batch_doubles_rows` and `replay_mixes_up_refused_and_outdated_batches`.
