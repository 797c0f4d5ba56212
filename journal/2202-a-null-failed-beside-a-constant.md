# 2202: A NULL failed beside a constant that PostgreSQL does not compute

Cases: `views.null_hides_failing_constant` and `views.null_beside_failing_constant_differs`, which stand.

**How it showed.** [2002](2002-using-null-and-the-types-of-a-list.md) made `NULL * (1 / 0)` fail, as it does in PostgreSQL. Then `NULL::timestamptz < 'x'::text::timestamptz` and `NULL::text || repeat('a', 5000000)` failed too. They had given NULL, as they do in PostgreSQL.

**Cause.** That fix let every failing constant count beside a NULL. But PostgreSQL does not fold a call that depends on the connection's settings, and it has no such limit on a text.

**Attempts.** We excepted constants that fail for one of Freshet's limits, read a text as a time, or take a `timestamptz`. [A review](2400-a-review-of-2340-and-2202.md) had to except arrays too.
Even then `NULL::numeric + extract(epoch FROM timestamptz '2020-01-01') / 0` failed, because the `extract` has been folded by the time that the rule looks.

**Fix.** That part of 2002 is undone, with its exceptions and its two test statements. The old bug is the lesser one: it gives NULL, which is the value for any other operand, where PostgreSQL's planner happens to meet the error first. It is among the known issues.

**Tests.** `null_fails_beside_unfolded_constant` and `null_fails_beside_text_read_as_array`, in `expressions.slt`.

**Cost.** None.
