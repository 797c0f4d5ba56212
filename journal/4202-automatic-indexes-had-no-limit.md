# 4202: Automatic indexes had no limit

**Found by** [the review of row security](2610-review-of-row-security.md). Forty policies made thirty copies of one table.

**Cause.** Each policy wants a copy for the key and for each index, so the copies grow as the product of the two.

**Fix.** A relation gets at most 16. The lookups that lack one are scans, as they are while an index is being built. A store that has more keeps them, so no lookup gets slower by an upgrade.
Refusing the policy lost, since a policy protects data and must always get in.

**Test.** `a_relation_gets_a_limited_number_of_automatic_indexes`.
