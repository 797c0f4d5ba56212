# 2302: A lone query is told to try again

Case: `delivery.lone_select_is_told_to_retry`. This bug is open.

**How it showed.** On an idle gateway of 256 MiB, `SELECT count(*)` over a view of 60 MB got status 429, "other statements hold this gateway's memory", eight times in a row.
A statement that can never fit should get `program_limit_exceeded`, so that its client does not try again.

**Likely cause.** A statement has one claim for the rows that it has read and another for what it computes. The budget calls a shortage lasting only if one claim alone is beyond its capacity.

**No fix was tried,** for lack of time. The claims of one statement would have to be counted together.
