# 0549: An exact covariance

**How it showed.** `corr` was 1.147 or 0 where it should be 0.9956, if its arguments differed much in scale (`covariance_cancels`, `correlation_loses_all_digits`).

**Cause.** The covariance was the difference of the variances of `x + y` and `x - y`. Both the sums and the variances were rounded.

**Fix.** The new aggregate `CovarPop` keeps exact sums of `x`, `y` and their product, and rounds once.

**Test.** The records under these names in `sql/tests/slt/consistency.slt`, whose answers are PostgreSQL's.

**Cost.** The pairs are added one at a time, and not in the vectorized loop. Plans have a new aggregate function.
