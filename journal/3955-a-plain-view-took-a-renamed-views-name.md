# 3955: A plain view took a renamed view's name without its history

**Found by.** The review of the fix of [3626](3626-two-renames-of-plain-views-discard-history.md), from the code.

**How it showed.** After `total` was renamed, `CREATE VIEW total` over its table was taken, and the name lost the expired rows.

**Cause.** A materialized view's former name was compared only with the next materialized bearer, whom subscribers follow. Queries go by any bearer.

**Fix.** Every vacated name is compared with its next bearer.

**Cost.** None.

**Test.** `plain_view_takes_renamed_views_name`.
