# 1563: A DROP frees nothing once others have taken the store's reserve

Case: `durability.drop_frees_nothing_without_reserve`. [1831](1831-a-ballast-and-a-reserve-of-inodes.md) has since fixed it.

**How it showed.** Another file left 10 MiB free on a store's file system of 128 MiB. A view of 77 MB was dropped, and three minutes later batches were still refused. With 16 MiB free, the room came back, also while nodes crashed.

**Cause.** [A sweep](1461-a-full-store-is-swept.md) must write the state that stays before it can delete anything. It leaves five sixteenths of the reserve to the log and to small checkpoints, which is at most 20 MiB.
Freshet's batches stop well before that, but other programs need not.

**Not fixed, and no fix was tried.** A lower floor would only move the limit. A file that holds the reserve, and is given up for a sweep, would protect it until the other program writes again.

[1549](1549-own-checkpoints-took-the-room-for-a-sweep.md) has since moved that limit, and the case now leaves 5 MiB.
