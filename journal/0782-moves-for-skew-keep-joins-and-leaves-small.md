# 0782: Moves for skew keep joins and leaves small

**How it showed.** After moves for skew, one leave of four workers moved 1,298 vnodes where 1,229 may (`leave_after_skew_moves_too_much`). A join beside a worker that had given up vnodes moved 2,564 where 2,253 may (`join_after_skew_moves_too_much`).

**Cause.** Nothing limited what a worker was given, for skew or as an heir. A joiner got the initial weight, however small the others' weights had become.

**Fix.** A move for skew gives no worker more than 196 vnodes beyond its even share. Each change of members keeps the heirs to the same limit, and gives a joiner the mean weight for its threads.

**Test.** The two tests of these names, in `coordinator/src/steer/target.rs`.

**Cost.** A small pool is evened out less. An overloaded worker keeps at least 45% of the vnodes among two workers, 24% among three, and 11% among four. A worker that is `slow` still gives up all.
