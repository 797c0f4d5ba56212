# 3631: One `now()` for a write and its defaults was undone

**Found by** an independent test of the fixes of [3615](3615-default-now-is-after-now.md) and [3622](3622-default-now-overwrites-other-inserts.md).

**How it showed.** `INSERT INTO done SELECT .. WHERE due <= now(); DELETE FROM jobs WHERE due <= now()` deleted 356 to 444 of 500 rows uncopied, if either table had a `DEFAULT now()`. f4be3051 lost none, and 5 of 300 beside other writers.
Under `REPEATABLE READ`, twenty confirmed inserts with such a default in their key left one row.

**Cause.** A write to such a table took its `now()` from the clock, and other statements took theirs from an epoch. Under a snapshot, all defaults had that epoch's time.

**Fix.** Both fixes are undone, since the bug that they mended only refuses rows. Defaults read the clock, and a statement's `now()` is its epoch's, as at f4be3051. `default_now_is_after_now` is open again.

**What is left to try.** A transaction needs one `now()` from the clock, for all its statements and defaults, as in PostgreSQL. Views over `now()` that it reads must then be of an epoch that is as late.

**Tests.** CI runs `repeatable_read_inserts_share_a_key` and `default_now_overwrites_other_inserts`. The three other cases in `stamps_and_references.py` whose names begin with `default_now` are apart, since an epoch that falls between their two statements still makes them stand.

The table of `interleavings.py` checked that both times are equal. It now checks only that both are there, and the equality belongs back with the fix.
