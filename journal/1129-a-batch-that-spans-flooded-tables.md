# 1129: A batch that spans flooded tables gets in

**How it showed.** With floods into six tables, a batch of one row for each of them waited for 6 s and was refused.

**Cause.** Since 0784 a batch needs room in all its tables at once. Each table's room came free in another epoch, and a later batch of its flood took it.

**Fix.** A batch that has waited for a second keeps later batches out of its tables, until all of them have room.

**Test.** `floods_do_not_shut_out_a_batch_that_spans_their_tables`, in `coordinator/src/seal/tests.rs`.

**Cost.** Meanwhile the producers of one such table wait for another's backlog.
