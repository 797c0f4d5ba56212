# 1181: Copies of a store that can be told from the original

**How it showed.** Nodes started on a bucket that was copied to another endpoint, and on an older copy that was put back at the store's path. On the latter they used the lost epochs' numbers again,
so a subscriber who held rows 1 and 2 got a delta, while the view had rows 1 and 3 (`older_copy_is_taken_for_original`).

**Cause.** A store's identity named only the bucket and prefix, or the host and path.

**Fix.** For a bucket, the identity has the first endpoint, and the time at which the service says that the object `origin` was written. If both differ, the bucket is a copy. Another name of the same service gives the same time.

A copy at the same path can't simply be refused, because one that lacks nothing works today, and the audit's scenario `backup` relies on that. Nothing in a store shows that it is old. So a coordinator keeps a bookmark under its `--cache`,
with the number of entries that it has written, and does not go on from a shorter log. The bookmark has a checksum, is written after the entry is durable, and may be lost without harm.

**Tests.** `older_copy_is_taken_for_original_no_more` and `a_bucket_is_recognized_under_another_endpoint_and_its_copy_is_refused`, in `crates/freshet/tests/it/stores.rs`.

**Cost.** A coordinator has one more thread, which writes 21 bytes for each entry, and a folder in the cache. A new bucket takes three more requests. Going back to an older copy now takes `freshet restore`.

**What is left.** If the bookmark goes back with the store, as in a snapshot of the whole disk, or is lost, nothing remains that knows of the later epochs (`whole_disk_snapshot_is_taken_for_original`).
It is also lost when another cluster's worker clears a shared cache while this cluster is stopped. Replication that keeps the objects' times makes a bucket that can't be told from its original.
Making every cold start skip epoch numbers would protect subscribers in these cases, but would renumber the ledger under workers that may still run. We did not try that.
