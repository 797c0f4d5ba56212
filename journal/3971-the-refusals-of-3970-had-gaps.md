# 3971: The refusals of 3970 had gaps

**Found by.** A second independent test of [3970](3970-twelve-finds-in-the-fixes-of-time-and-cursors.md).

**How it showed.** Inserts of one transaction still replaced each other if their key had `date_trunc('second', now())`, `max(now())`, a series from `now()`, or a `now()` that the client had sent back. Jobs were still changed uncopied by an `UPDATE`, by a `DELETE` with any other condition on `now()`, and after a second copy.

**Cause.** Both checks exempted too much.

**Fix.** Only a time that is rounded to an hour or more may be written twice, and a key's values are compared with `now()` too. Every `UPDATE` and `DELETE` by a view over `now()` is compared with the earliest copy.

**Cost.** An `INSERT` with `now()` in its key reads that key, as one that leaves a column out does, and so waits while the workers are down. That is kept, since it prevents a loss. Some harmless statements are refused: two plain inserts of one key such as `to_char(now(), 'YYYY-MM')`, as in PostgreSQL, and a deletion after a copy that `ROLLBACK TO` has undone.

**Tests.** `explicit_now_in_key_replaces_rows` and `view_deletes_what_now_has_not_copied`.
