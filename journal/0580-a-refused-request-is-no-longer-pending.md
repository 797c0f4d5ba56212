# 0580: A staged request is answered from its recorded outcome

**How it showed.** In `refused_truncate_runs_later`, a `TRUNCATE` got 400, stayed pending, and later took 100 acknowledged rows. In `applied_swap_is_called_failed`, one that had been applied was answered with "Nothing has changed".

**Cause.** The gateway passed on any error of the second step without giving the request up. And it inferred the outcome from whether a staged view still existed.

**Fix.** The version that gives a request up records that, in `Catalog::given_up`. An error of the second step gives the request up first. The reply comes only from the record, on whichever gateway the request ended.
If the gateway can't end the request or read the record, it answers 503, which says that the outcome is unknown. A statement that fails after the rest of its request has been applied gets 409.

**Tests.** `refused_truncate_runs_later_no_more` and `applied_swap_is_called_failed_no_more`.

**Cost.** The catalog's format changes, and it keeps the last 100 failures. A pool without workers in `ALTER POOL` is noticed only after the backfill, as `replacement_failed`.
