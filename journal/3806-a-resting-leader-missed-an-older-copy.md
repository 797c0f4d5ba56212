# 3806: A resting leader did not notice an older copy of its store

The case `operators.resting_cluster_misses_older_copy` found it. A resting leader only checked that the log had no entry after its own, which holds for an older copy too.

Every 10 s, that watch now also needs the store's identity and the leader's last entry. If it fails, so do the following ones, and the rest ends. That costs two reads in 10 s.

The test is `resting::resting_cluster_misses_older_copy`.
