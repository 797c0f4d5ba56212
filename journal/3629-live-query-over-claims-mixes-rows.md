# 3629: A live query over the claims mixed the rows of two JWTs

**Found by.** The review of the fixes to statements, with the case `live_query_over_claims_mixes_rows`.

**How it showed.** She resumed with a JWT for another port, got a delta, and kept the old port's rows.

**Cause.** Only a policy counted as a row filter in the sense of 3406.

**Fix.** The binder notes that a query reads the claims. Its plan is then part of the filter, and its text and parameters are part of the reader.

**Cost.** Such a query gets a snapshot when it follows from the epoch of a `SELECT`.

**Tests.** `policies::resume_with_new_claims_mixes_rows` in `crates/freshet/tests`.
