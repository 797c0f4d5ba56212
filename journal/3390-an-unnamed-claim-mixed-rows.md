# 3390: An unnamed claim mixed two sets of rows

**Found by.** An independent test of journal 4056, as `unnamed_claim_mixes_rows`.

**How it showed.** A policy had a subquery, and compared all claims with a column by `@>`. A subscriber resumed with another port in her JWT, got a delta, and kept the old port's rows. The hole was older than 4056, but the clients used to ask for a snapshot there.

**Cause.** Such a policy can't be folded, so the claims whose names occur in its text stood for it.

**Fix.** All claims stand for it, except the four that every renewal changes. The cost is a snapshot at each renewal under such a policy, if the provider changes other claims too.

**Test.** The case.
