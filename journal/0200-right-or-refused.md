# 0200: Read what PostgreSQL reads, and refuse the rest at CREATE

**Problem.** About thirty of 41,000 queries from other engines' test suites had another answer than PostgreSQL's. Our
expression fuzzer had run clean all along.

**Why the fuzzer missed them.** Its grammar listed whole literals and templates that we had thought of, and put
parentheses around every operand. The parsers were written from the same list, so it could only confirm them.

**Decision.**
- The grammar now builds intervals, clocks, templates and chains of operators from parts.
- A parser knows all of PostgreSQL's vocabulary, and refuses the words that it does not implement. Before, `to_char` took
  an unknown pattern for plain text, and the interval reader took a second bare number for seconds.
- Precedence is corrected in a dialect of our own for `sqlparser`. We rejected rotating the syntax tree in the binder,
  which had been done for `-2 ^ 2`: it needs a rule for each pair of operators, and those had been forgotten.
- Each parameter that stands for something (a pattern, a unit, a flag) declares how to check a constant. The planner runs
  those checks on the finished plan, so a new function gets them without a line of its own.

**Relatives that we found on the way.** `time(0)` ignored its precision. `'09:05.5'` was read as hours and minutes in times
and timestamps too. `~` ranked with `=`. `\b`, `\<` and `[a&&b]` meant something else to the `regex` crate, which also
skips an empty match that follows another match. A string continued on the next line became the column's name.
`to_timestamp('09:05', 'HH24:MI')` gave the year 1 for 1 BC.

**What the new grammar found in the new code.** 60 differences in the first 13,815 seeds, of five kinds. One was a wrong
value: PostgreSQL reads `2.3 months` by parts, and `P2.3M` as one float, so the two differ by a day that is worth 24 hours.

**Too much text in a branch that is not taken.** A batch computes every branch for all rows. A row that runs out of room
is now evaluated once more, alone and lazily. Evaluating every `CASE` lazily would need a filter and a merge of each branch's
columns in every batch, for the sake of rows of tens of megabytes; we did not build that.

**Refused on purpose.** `INTERVAL '1' WEEK` is one second in PostgreSQL, which nobody means. An outer aggregate over a
subquery would have to move that subquery to another level, for a query that we have seen only in PostgreSQL's own tests.
