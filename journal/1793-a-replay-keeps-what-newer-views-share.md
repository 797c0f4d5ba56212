# 1793: A replay keeps what newer views share

Case: `workers.drop_in_replay_stops_sharer`.

**How it showed.** A view was dropped while its slow epochs were replayed after a crash. A newer view that had taken over its state was stopped ([1412](1412-a-drop-in-a-replay-stopped-a-sharer.md)).

**Cause.** A dropped view is left out from the catalog of the first unfinished epoch on. In a replay, that can be older than the catalog which has the newer view.

**Fix.** The log records the newest catalog under which each pool has finished an epoch, so a new leader knows it too. The record goes into an entry that seals an epoch, and costs no write.
Until a replay has got back to that catalog, being slow is no reason to leave anything out. Those epochs have finished once, so they will finish again unless something is broken.

A `DROP` must still free a replay that is broken. So it does take effect there once workers have died in six generations, or one has not been able to read an object for 10 s. A view that passes a limit there is stopped as ever.
A newer view that shares its state is then stopped too, and can be resumed.

We did not build the fix that 1412 proposed, which leaves out the dropped view's own operators and keeps the shared ones. In the case all operators are shared, so the pool would wait just as long.

**Test.** `drop_in_replay_stops_sharer_never_since_the_replay_first_gets_to_the_newest_views`, in `coordinator/src/steer/warden.rs`.

**Cost.** The ledger has a new field, and the log a new record. If the catalog changed between the last checkpoint and a crash, a `DROP` no longer shortens the replay of the epochs before that change.
