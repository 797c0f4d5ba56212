# 2121: A review of parameters' types and of trimmed steps

An independent review of [1727](1727-three-types-that-were-not-kept.md) compared 3,590 queries with PostgreSQL 15. `BETWEEN` was right for numbers and times.

## `pg_typeof` gave a scale

Case: `views.typeof_numeric_has_its_scale`. It said `numeric(6,2)` where PostgreSQL says `numeric`, since it used the name that is meant for messages. It now uses the name without precision and scale, at no cost. The test has the case's name, in `sql/tests/slt/numerics.slt`.

## A parameter takes two kinds of text

Case: `views.parameter_takes_two_kinds_of_text`, which [2180](2180-a-parameters-first-use-settles-its-type.md) has fixed since.

**How it shows.** With the value `'a '`, `$1 = a_char AND $1 = a_text` compares the text with `'a '`. PostgreSQL has made the parameter a `char(n)` by then, and compares it with `'a'`. A `name` and a value of over 63 bytes differ in the same way.
So can a parameter that is cast after another use, as in `$1 = ANY ('{}'::date[])` beside `$1::text`, which keeps the value's own text.

**Cause.** A parameter's first use settles its type, but the three kinds of text are one type. Each use reads the value as a quoted constant.

**The attempt that failed.** The first comparison made the parameter a constant of the other side's kind, for all later uses. Of 1,568 queries, nearly all with two such uses, 152 then differed from PostgreSQL, and 300 had before. But four that had been right became wrong, so it was undone.
The binder takes `WHERE` before the select list, and PostgreSQL after it, so they disagree on which use is the first. And `IN`, `coalesce`, casts and functions settle a kind too, only after their arguments are bound.

## Trimmed steps

`Engine::trim` ([1830](1830-a-backfill-reads-only-what-a-view-needs.md)) was read for a way to drop what is needed. None was found.

- It selects nodes by the function and the stops by which the epoch's circuit is compiled, and stops change only with a generation.
- A new generation replaces the queue of chores and the member's reads, and the outcome of an older one's job is ignored. So a trimmed epoch never takes the place of another generation's.
- It keeps the inputs of every gate that runs, by that gate's own test. It does not look at state, so spilling and moves do not affect it.

In twelve runs on three workers, one request created or resumed two views, and the batches of one were damaged. In half of the runs, two batches of the other were damaged too, and later put back.
The first view was dropped among three faults, each a killed worker, a new worker or a killed coordinator. The other view always had the count and the sum of all acknowledged rows, and no node panicked. The state was too small to spill.
