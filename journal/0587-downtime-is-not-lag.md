# 0587: Downtime does not count against max_lag

**How it showed.** After an outage that was longer than a pool's `max_lag`, its views were stopped 10 s after the restart, and lost what they covered beyond a retention.

**Cause.** The lag was capped at 5 s times the number of waiting epochs, and not for each epoch. So a few seconds of new epochs let the whole outage count.

**Fix.** Each gap between two epochs counts as 5 s at most. That also covers the restore of an old backup.

**Test.** `downtime_does_not_count_against_max_lag`.

**Cost.** While a pool lags across an outage, the coordinator sums its waiting epochs for each entry.
