# 0623: A store that lacks its log or its identity is refused

**How it showed.** Without `log/`, a cluster started as healthy from its snapshot, with 412 of 520 rows (`missing_log_is_not_noticed`). Without `identity`, the next
node made up a new secret, and could talk to nobody (`missing_identity_is_made_anew`).

**Cause.** An object that was missing was taken for one that had not been written yet.

**Fix.** A log must reach its newest snapshot, unless a backup or a restore wrote that, and it must reach the term of the last leader that has published its
address. A coordinator that starts also requires it to reach the epoch of the newest checkpoint or catalog in the store. So only the loss of entries
after that, about the last second's, leaves no trace. An identity is made only in a store that has nothing of a cluster. Since the objects' names have the cluster's id, `freshet restore` can make a new cluster
of a store that has lost its identity, and the error says so.

**Tests.** `missing_log_is_not_noticed` in `coordinator/src/log/tests.rs`, and `missing_identity_is_made_anew` in `store/tests/it`.

**Cost.** A running cluster now waits while its `identity` is missing. A coordinator lists two more folders when it starts.
