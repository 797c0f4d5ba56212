# 1461: A DROP left the store full

**How it showed.** A dropped view had 77 MB in a store of 128 MB, beside 23 MB of state that stayed. Minutes later batches were still refused (`drop_leaves_store_full`, [1203](1203-a-drop-can-leave-the-store-full.md)).

**Cause.** Nothing was freed before all state that stays had been written again, for which there was no room. A checkpoint that tried held up all later ones. Vnodes with little waste were not written again for hours.

**Fix.** The state moves in steps, and each step makes room for the next.

- In a directory, a checkpoint's links are cut into objects of 1 to 8 MiB, each with a range of vnodes. None is written until there is room for all.
- A worker knows its share of the directory's room, and rewrites and merges only as much as fits. If the store refuses a checkpoint all the same, the leader orders one without rewrites.
- Once a worker's waste is more than the room that is left for batches, it *sweeps*: it rewrites all its chains, in the order in which they lie in their objects. The collector deletes what the sweep has passed.
- For four seconds after a change of the catalog, an idle cluster takes checkpoints at the usual interval. Workers let go of dropped state only at the second one, which took 20 s.

In the case, 6 MB of room are enough, and 90 MB are free 34 to 42 s after the `DROP`, with one worker or three. Most of that is the collector's two rounds for each step.

**Tests.** `drop_leaves_store_full` in `worker/src/checkpoint/sweep.rs`, `a_checkpoint_that_takes_all_its_room_is_written_and_so_is_a_small_one_after_it` in `store/src/directory.rs`,
and `checkpoint_fills_store_until_its_view_is_dropped` in `coordinator/src/steer/tests_of_room.rs`, which now expects the order without rewrites too.

**Cost.** A checkpoint of over 1 MiB is several files in a directory, each with its own sync. A worker asks for the file system's free space with each heartbeat. A store with ample room is never swept, and nor is a bucket.
A step must pass at least one whole object, so a sweep needs room for the state that stays of one object's vnodes.
