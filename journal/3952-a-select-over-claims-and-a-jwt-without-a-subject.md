# 3952: Two more ways to resume with other claims

**Found by.** The independent test of the fixes to statements, with `select_over_claims_mixes_rows`. [3406](3406-a-delta-needs-the-same-row-filter.md) had admitted the JWT without a `sub`.

**How it showed.** She got a delta, and kept the rows of her former claims.

**Cause.** A delta is safe only if every reply that may have named the epoch to her had her present filter. A `SELECT` that reads the claims itself left no record. JWTs without a subject were recorded under their filter, so anybody with her new one vouched for her.

**Fix.** Such a `SELECT` records her claims, without those that each renewal changes, and a record of other claims forbids the delta. Its text can't be part of that record, since she may spell the live query otherwise. All JWTs without a subject count as one subject's.

**Cost.** If JWTs without a `sub` see different rows of a relation at the same time, each resumption and each poll of theirs is a snapshot.

**Tests.** `select_over_claims_mixes_rows` and `jwt_without_subject_mixes_rows`, which `policies::resume_with_new_claims_mixes_rows` runs.
