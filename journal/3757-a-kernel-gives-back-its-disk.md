# 3757: A kernel that filled the disk got the wrong view stopped

**Found by.** An independent review, with the case `full_disk_stops_star_sharer`. See [2281](2281-three-suspicions-are-bugs.md).

**How it showed.** Two views shared a kernel, and one wanted a single fact. The other's facts filled the disk, and the small view was stopped first.

**Cause.** A kernel's state was divided equally among its views. Nor could it give back the facts of a stopped view, as a join can since [1403](1403-a-shared-join-gives-back-its-disk.md).

**Fix.** A store of facts counts as a join with one input. So a sample tells which views want its facts, a worker can ask for it to be narrowed, and it then deletes the others. It is narrowed only on that request or when it is restored, so that forks and other stops leave shared kernels as they are.

The kernel writes each block again without those facts, and changes only its own tables. So the copies of dimension rows stay, and so does one fact of each block. A store that keeps all rows of a table with a retention for later views is never narrowed.

We rejected a replan of the remaining views, since a worker whose disk is full is fed no backfill.

**Cost.** A kernel that a merge or a `RESUME` has copied now tests each fact against its views' filters, if all of them have one. We have not measured that.

**Tests.** `full_disk_stops_star_sharer`, in `crates/dataflow/tests/it/full_disk.rs`. The fuzzer's `stops` now also has kernels narrowed. The case now goes on until rows are taken again, and checks the small view.
