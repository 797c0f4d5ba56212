# 0679: An ended channel is not reused

**How it showed.** After a stopped view was moved to a working pool, or a table was resumed, subscribers were ended for as long as anybody tried again
within 20 s (`rescued_view_stays_failed`, `resumed_table_stays_failed`).

**Cause.** A gateway gave new subscribers the channel that had ended, and each of them kept it alive.

**Fix.** A new subscriber gets a new channel, and a new instance of her live query. The workers end those too if the stop still holds.

**Test.** `rescued_view_stays_failed`, in `delivery/tests/it/streams.rs`.

**Cost.** Each attempt to follow a stopped view costs a question to the workers.
