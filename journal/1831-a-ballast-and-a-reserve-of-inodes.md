# 1831: A full directory keeps the room that it needs to free itself

## Other programs took the reserve

Cases: `durability.drop_frees_nothing_without_reserve` ([1563](1563-a-drop-frees-nothing-without-the-reserve.md)) and `durability.drop_frees_nothing_on_full_disk`.

**How it showed.** Other files left 5 MiB on the store's file system, or nothing at all. A `DROP` of a view of 77 MB gave no room back.

**Cause.** [A sweep](1461-a-full-store-is-swept.md) must write before it can delete. The reserve for that was only a rule that Freshet kept.

**Fix.** Once less than 4 GiB is free, the workers allocate half of the reserve to a file `ballast`. All rules count it as free, so the store holds as much as before. A write that finds too little room shrinks it by what it needs, and it grows again when there is room.
Its blocks lie beyond its end, so its size is zero and copies do without it. In both cases over 70 MiB are free within 50 s of the `DROP`.

**Test.** `drop_frees_nothing_without_reserve` in `store/src/directory.rs` covers the sizes. The file itself is covered by the cases, which need user namespaces.

**Cost.** Other programs have up to 32 MiB less. Each write takes up to two more system calls.

**Limits.** There is no ballast without Linux and `fallocate`, or if over 4 GiB are taken between two heartbeats. A program that goes on taking every byte that becomes free also takes what a sweep frees.

## Small batches took all inodes

Case: `durability.small_batches_take_all_inodes`, which an independent review found.

**How it showed.** Each batch of one row is a file. They used up the file system's inodes while nearly all of its bytes were free. No log entry could be written, so neither a retention nor a `DROP` freed any.

**Fix.** Batches leave 16,384 inodes, or a quarter of them if that is less, as [they leave bytes](0634-batches-leave-room-in-a-directory.md).

**Test.** `small_batches_take_all_inodes` in `store/src/directory.rs`.

**Cost.** Those inodes are not used for batches. Nothing keeps other programs from taking them.
