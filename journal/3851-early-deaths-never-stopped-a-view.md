# Early deaths never stopped a view

Found by the case `caveats.early_deaths_never_stop_view` ([2281](2281-three-suspicions-are-bugs.md)).

**How it showed.** A worker that was killed whenever it had grown by 20 MiB died 15 times in one view's epoch, and the view was not stopped.

**Cause.** The leader counts a death only against a suspect, and a worker named one only after 32 MiB or 200 ms. The report also raced with the allocation.

**Fix.** After three deaths without a checkpoint, the leader orders the members to beware. A stage then names what takes the most memory at 1 MiB and at each doubling, and waits until that report has left.
Those first three deaths count towards the twelve that stop a suspect. The case now ends with a stop after twelve deaths.
A search by halves would have needed a replay for each half, and would not tell a death by chance from one that a view causes either.

**Cost.** A new order and a new kind of evidence. Until the next checkpoint, a wary stage waits some 10 ms whenever its suspect changes. A worker that dies before a stage has taken 1 MiB still stops no view.

**Test.** `early_deaths_stop_the_view_that_causes_them`.
