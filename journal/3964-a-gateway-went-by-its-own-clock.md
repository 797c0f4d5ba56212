# 3964: A gateway went by its own clock

**Found by.** An independent test of operations, with the five cases whose names begin with `gateway_ahead` and `gateway_behind`.

**How it showed.** A gateway that was 25 s ahead stamped batches with its own time, and took a transaction's own row for expired. At a cold start, one that was a day behind acknowledged rows that had already expired, and let an expired token write.

**Cause.** Its clock for lags errs towards later, and is this machine's until a leader has told the time. It was used for data and for tokens too.

**Fix.** Batches and Kafka's records take their time as transactions do ([3950](3950-a-transaction-has-one-now.md)). They, JWTs and tokens that expire wait until a leader has told the time once.

**Cost.** After a start, such a request waits for up to 15 s, and then gets 503.

**Tests.** `gateway_ahead_stamps_its_own_time`. The cold start needs processes with wrong clocks, so only its three cases cover it.
