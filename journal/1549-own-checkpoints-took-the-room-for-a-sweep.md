# 1549: The cluster's own checkpoints took the room for a sweep

Case: `durability.own_checkpoints_take_the_room_for_a_sweep`.

**How it showed.** Views were made until a store of 128 MiB had 9 MiB left. All but one were then dropped, and minutes later nothing was free and batches were still refused. No node had failed, and no other file was on the disk.

**Cause.** A backfill needs no batches, so it goes on when those are refused. Its small checkpoints could leave as little as a quarter of the reserve, and [a sweep](1461-a-full-store-is-swept.md) had to leave five sixteenths.
Even the two checkpoints after which a worker lets go of dropped state were refused.

**Fix.** A checkpoint that frees room has a lower floor than all others, of a sixteenth of the reserve. It is one that a worker takes during a sweep, or while it holds enough dropped state to begin one.
In the case, the room is back after about a minute. It also came back with three workers, and while nodes were killed and lost their caches.

**Tests.** Those of the case's name, in `store/src/directory.rs` and `worker/src/checkpoint/sweep.rs`.

**Cost.** During a sweep the log may have only 4 MiB to itself, in place of 16.

**What is left.** Other programs can still take that room too ([1563](1563-a-drop-frees-nothing-without-the-reserve.md)). Sorted runs, and the checkpoints of a worker that has little to free, keep the higher floor.
