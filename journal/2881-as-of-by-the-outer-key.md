# 2881: An as-of lookup by the outer row's own key

## Problem
An as-of lookup was a top-1 for each key and time, a `lead`, and a range join, and each of the three stored every inner row. If each key has one outer row, a join and a top-1 find the same row. We first believed that a unique outer key
makes that safe. It does not: the join visits a key's whole history whenever the outer time goes to NULL and back, or the outer row leaves its filter and returns.

## Options
All were written in SQL, for Courier's `dropped_elsewhere` over 2M events. These are single runs of `engine_cost` on a busy machine, and include about 0.3 µs and 42 MB for the tables.

| plan | µs an event | MB | a change of the outer row visits |
| --- | --- | --- | --- |
| top-1, `lead`, range join | 1.68 | 115 | one row |
| join, top-1 | 0.77 | 72 | the whole history |
| semi join with the time, top-1, join | 2.09 | 186 | the rows that the time passes |
| `lead` and range join, with ties left to the `lead` | 1.21 | 98 | one row |
| the second for short histories, the fourth for long ones | 0.91 | 91 | a bounded number |

With an outer time that alternates between NULL and the latest ping of a zone, in epochs of 1,000 events, the second plan took 21 µs an event over 500,000 events and 63 µs over 1M. The first took 2.9 and 3.4.

## Decision
Split by the length of the history, in one chain of operators. A count finds the keys with more than 64 rows, and gives them the time `infinity`. The join and the top-1 pass all rows of those keys, and one row of any other, to the old `lead` and range join.
On the alternating times that takes 4.2 and 4.8 µs. The number 64 is a guess at a visit that is still cheap, and has not been tuned.

## Cost
Short histories take half the CPU time and half the state. **If all histories are long, the operators take about twice the CPU time and 1.7 times the state**, since the first join stores every row once more and the top-1 now has an input that retracts.
The plan can't tell the two cases apart. The figures are in [2880](2880-six-rewrites.md).

## Open question
An as-of join operator would store the inner rows once, in order, and probe for a predecessor. It should beat every plan here in both cases, and would replace this rewrite.
