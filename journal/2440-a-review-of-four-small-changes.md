# 2440: A review of four small changes

An independent review tried to break 2203, 2381, 2380 and the undo in 2202. It compared the present build with an earlier one, which has none of them, and with PostgreSQL 15. It found nothing that was right before and is now wrong or refused.

**[2203](2203-a-parameter-before-a-list-took-a-columns-type.md).** We ran 4,338 random lists and 96 chosen ones, with `IN` and `NOT IN`. They had numbers of all types and several scales, dates, times, kinds of text, NULLs, quoted items, parameters, NaN and columns.
Of the random ones, 536 agree with PostgreSQL only now. In 18 we now give an answer where PostgreSQL and the earlier build both give an error.

One wrong answer was left, which 2203 now fixes too. If `r` is a `real` column that holds 0.1, then `$1 IN ('NaN', 1.5, r)` was true for `'0.1'`, and false in PostgreSQL. The same goes for `'Infinity'`.
The earlier build gives the same answer. It refused two longer lists of this kind, such as `('NaN', 1.5::numeric(3,1), r, NULL::int)`, which then gave that wrong answer too.
PostgreSQL makes the parameter a `numeric` here. Ours can't be NaN or infinite, and the parameter was read as a `real` instead. With `$1::numeric` the answer is right.

**[2381](2381-a-parameter-in-parentheses.md).** A third of those lists had `($1)`. We also put `($1)` and `(($1))` in 30 other places, such as casts, calls, `LIMIT`, subscripts, `BETWEEN` and `ANY`, with five values each.
All gave PostgreSQL's answer or failed as they do there, except that `CASE ($1) WHEN 1` is accepted, as it was before.

**[2380](2380-a-load-cut-the-rows-of-a-growing-file.md).** Complete files loaded rightly: an empty one, one with CRLF, and CSV and NDJSON without a last line break. So did a file that grew by whole rows, and one that always ended between CR and LF.
CSV and NDJSON files that grew and always ended within a row failed with the new error, and no part of a row was stored.
The case `sources.ingest_cuts_row_of_growing_file` stands only if more than one part of a row is stored, so it would miss a load that cuts just its last row. The unit test of that name covers this.

**[The undo in 2202](2202-a-null-failed-beside-a-constant.md).** The case `views.null_hides_failing_constant` is unchanged. It runs `SELECT NULL * (1 / 0)`, the first of the two statements that left `expressions.slt`, and stands on both builds.
The second, `NULL::numeric + (x + ln(0.0))`, is in no case. It shows the same bug: both builds give NULL, and PostgreSQL gives an error. The statement that took their place gives NULL in all three.
