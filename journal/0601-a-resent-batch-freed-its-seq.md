# 0601: A resent batch freed its seq

**How it showed.** A batch was applied and its reply was lost. After an `ALTER TABLE` or a `DROP`, the retry got 400 or 404, so the producer used the `seq` again, and its next batch was dropped as a duplicate.
The cases are `resent_batch_frees_its_seq`, `retry_refused_after_alter` and `producer_loses_next_batch`.

**Cause.** The gateway refused a batch that it could not decode without asking the coordinator, which alone knows whether the number is used.

**Fix.** Before it answers a numbered batch with 400, 404, 413 or 415, the gateway offers an empty batch that can never apply. If the verdict is that the number is used, the reply is an acknowledgement of a duplicate. If there is no verdict, the reply is 429 or 503.
That mends every producer at once, in whatever language.
Other refusals, such as 401, say nothing of the number. After one of those and an unanswered attempt, the Rust producer now takes only the same batch again, as the other two did.

**Test.** `resent_batch_frees_its_seq`, in the gateway's `writes.rs`, and `producer_loses_next_batch`, in the client's `producer.rs`.

**Cost.** The refusal of a numbered batch takes as long as an acknowledgement, and needs a leader.
