# 2202: A NULL failed beside a constant that PostgreSQL does not compute

**How it showed.** After [2002](2002-using-null-and-the-types-of-a-list.md), `NULL::timestamptz < 'x'::text::timestamptz` and `NULL::text || repeat('a', 5000000)` failed. They had given NULL, as they do in PostgreSQL.

**Cause.** That fix let every failing constant count beside a NULL. But PostgreSQL does not fold a call that depends on the connection's settings, and it has no such limit on a text.

**Fix.** A constant does not count if it fails for one of Freshet's limits, if it reads a text as a time, or if it takes a `timestamptz`.

**Test.** `null_fails_beside_unfolded_constant`, in `expressions.slt`.

**Cost.** None.
