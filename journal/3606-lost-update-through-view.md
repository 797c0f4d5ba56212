# 3606: A token that read through a view lost updates

**Found by.** The review of applications, with the case `repeatable_read_loses_update_through_view`.

**How it showed.** Two `REPEATABLE READ` transactions read 100 from a view, wrote 110 to its table, and both committed.

**Cause.** The check was left out for a token that may not read the table, and a hidden row counted as absent.

**Fix.** `Running::stored` reads all rows for every token. Only their hashes are kept.

**Cost.** A 40001 tells such a token that somebody has written one of the keys that it writes.

**Tests.** `repeatable_read_loses_update_through_view`, with row security and without.
