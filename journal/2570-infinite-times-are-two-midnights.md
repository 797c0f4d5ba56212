# 2570: The infinite times are two midnights

**Problem.** PostgreSQL's tables use `'infinity'` for "still valid". We refused it, so such a table could not be followed.

**Options.**
- *The ends of the integers*, as in PostgreSQL and DuckDB. This was the first plan, and was dropped before any code was written. The as-of rewrite needs a value beyond every time for "no successor", and stored plans and state already hold one, in the year 100,203. `i64::MAX` would lie beyond it, so every stored as-of view would miss an infinite time. Each subtraction and each cast of a date would also need a check against overflow.
- *Two midnights just outside the years 1 to 99,999.* They lie inside the planner's bounds, and outside those that `RANGE` frames use for an overflow. They sort, compare and cast between date and timestamp with no code at all. This was chosen.

**Price.** The binary protocol and Arrow translate the ends of the integers. A count that happens to equal one of the two midnights is refused as out of range, as before.

**Where we differ.** A `numeric` can't be infinite, so `extract(epoch ..)` fails where PostgreSQL gives `Infinity`. `date_part` gives it. `age` fails too: PostgreSQL 15 returns 292,277 years, which is its integer read as a date.

**Test.** `infinity.slt` has PostgreSQL's answers. `freshet-fuzz times` makes up to 15% of the times in a scenario infinite: 10,173 standing queries gave no difference. It forgives an error about an infinite time on either side, since the generator subtracts times where SQL does not say on which rows. The guards that users write are in the `.slt` file.
