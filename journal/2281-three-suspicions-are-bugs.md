# 2281: Three suspicions are bugs

[The page on verification](../docs/explanation/verification.md) listed three bugs as suspected. All three reproduce, and are now [known issues](../docs/reference/known-issues.md) with cases in `audit/cases/caveats.py`.
None loses a row or gives a wrong answer. No case's control stands.

## `spinner_on_swapped_memory_holds_up_its_pool`

**How it shows.** On a worker of 32 MiB, a view compares all pairs of 70,000 rows of 4 kB. It had not been stopped after 60 s, and its pool waited. With 2 GiB it is stopped after 2.3 s. That breaks P58.

**Cause.** The time that goes into swapping is not charged to a view, except that a 64th of all time is ([1172](1172-a-runaway-that-swaps.md)).

**What was tried.** With an eighth in place of a 64th, the case still stood. With all of the time charged, the view was stopped after 7.2 s, and six cases in which sound views swap still passed.
But a view would then be stopped for its worker's shortage, even one that its neighbours had caused, which P57 forbids. Our few trials showed no such stop. There was no time to show that there is none, so the change was not kept.

## `full_disk_stops_star_sharer`

**How it shows.** Two views share a star join, and one of them wants a single fact. The other's facts fill the disk, and the small view is stopped first. Alone, it is not stopped. That breaks P57.

**Cause.** The fix of [1403](1403-a-shared-join-gives-back-its-disk.md) samples and purges only ordinary joins. A star join's state is still divided equally among its views.

**No fix was built, for lack of time.** Naming the right view would not be enough. The star join would keep that view's facts, and the small view would be stopped next. It must also be narrowed and purged.

## `early_deaths_never_stop_view`

**How it shows.** A worker is killed whenever it has grown by 20 MiB. It dies 15 times in one view's epoch, and the view is not stopped. With 200 MiB it is stopped after three deaths. That breaks P58.
A `DROP` of the view gets through between the deaths, and the other views then answer.

**Cause.** The leader counts deaths only under a suspect, and a worker names one only after 32 MiB or 200 ms ([0220](0220-a-way-past-every-epoch.md)). It takes a limit that is below `--memory` plus 200 MiB, and just above what the worker already uses.

**No fix was built, for lack of time.** A lower threshold would only move the bug, and put more sound views under suspicion. The leader would have to find the view without the worker's help, by replaying with half of the views at a time.
