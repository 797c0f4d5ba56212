# 3630: Following from a `SELECT` mixed the rows of two JWTs

**Found by.** The review of the fixes to statements, with the case `resume_from_select_mixes_rows`.

**How it showed.** She followed from a query's epoch with other claims, which her other tab had used, and got a delta. With the same claims she got a needless snapshot (`resume_from_select_gets_snapshot`).

**Cause.** Only subscriptions recorded their filters.

**Fix.** Queries and point lookups record theirs too, if the JWT has a `sub`. Without one, the record would vouch for everybody.

**Cost.** Each such query of a protected relation hashes its filter. That was not measured.

**Tests.** `policies::resume_with_new_claims_mixes_rows` in `crates/freshet/tests`.
