# 1201: A handover on a full store stopped all epochs for good

**How it showed.** A worker joined while the next checkpoint did not fit into a directory store. Results stood still and the status said `rebalancing`. A `DROP` of the large view was acknowledged, and changed nothing
(`handover_on_full_store_stops_epochs`).

**Cause.** A planned move dispatches no epoch until its last checkpoint is written. So the workers never got the epoch with the `DROP`, and the later checkpoint of [1027](1027-checkpoints-filled-the-store.md) was never ordered.

**Fix.** If the store has refused that checkpoint for 5 s, the epochs go on, and the handover begins again once a checkpoint has been written.

**Test.** `handover_on_full_store_stops_epochs` in `coordinator/src/steer/tests_of_room.rs`. By hand, on a file system of 128 MB, results came back after 6 s, and the worker joined within 2 s of the `DROP`.

**Cost.** Such a move pauses the results twice.
