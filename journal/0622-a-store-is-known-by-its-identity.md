# 0622: A store is known by its identity, and a log by its last entry

**How it showed.** Nodes made a new directory while theirs was away, and acknowledged batches into it (`absent_store_is_made_again`). An old leader deleted
the segments of a new cluster at the same place (`old_leader_deletes_new_cluster`), and appended to the log of a restored one, whose coordinators then
panicked (`old_leader_wedges_restored_store`). A store that was swapped for an older copy took batches too.

**Cause.** A node checked its store once, when it started. After that it trusted the path.

**Fix.** A check can always be followed by a pause, so names do what checks can't:

- Every object's stored name ends with its cluster's id. A request of another cluster can't hit it, however late it lands.
- A directory is never created after it has been opened. Each write and deletion opens it, compares its identity, and goes through that handle.
- An entry counts only if the store has the cluster's identity and the previous entry, with the right nonce. Each entry names that nonce, so two histories
  can't be joined. The collector makes the same check before it deletes. A coordinator that finds the store replaced keeps its ledger, and waits.
- Gateways and workers may have written to the wrong store meanwhile. So the first entry afterwards says `Interrupted`. Segments and catalogs from before it
  are refused, and the workers start afresh from the last checkpoint.

**Tests.** Those of the cases' names, in `store/tests/it` and `coordinator/src/log/tests.rs`, `a_log_does_not_go_on_in_an_older_copy` there, and
`nothing_is_acknowledged_into_an_older_copy_of_the_store` in `freshet/tests/it/stores.rs`.

**Cost.** All names in the store changed, and so did `Entry`, `Ledger` and `Order`. An append makes two more reads, beside the one that it made already, and in
a directory two more before it. So does a standby's poll. In a bucket, an old leader may leave one entry in an older copy, which is then refused for its hole.
