# 0051: One pass over a table for all its views

**Problem.** A thousand views that each filter and group a table by themselves cost a thousand passes over it.

**How this and the next entries were measured.** With the engine alone, in a harness like the `tidewater` example of `freshet-dataflow`:
four members in one thread, checkpoints described but not stored. Each option was switched in a private copy.
Figures are CPU nanoseconds an event. The machine was shared, at a load of 55 to 110 on 32 cores, and one binary's runs
differ by half. So options ran side by side or in turn, and we give every run. A digest of all views' rows was equal
between the options in each of them.

## Design
A worker gathers up to 65,536 rows. Each distinct expression is evaluated once, and each column that is grouped by is
turned into small numbers once. The constants that an expression is compared with cut its values into classes, and the
rows are sorted by class. Any `=`, `IN`, range, OR or NOT on it is then a few slices, whose length is known. A filter starts
from its shortest, and tests those rows one by one or, if they are many, combines bitmaps that all filters share.

| 400,000 events an epoch | runs |
| --- | --- |
| 27 views | 332, 499, 488 |
| standard, 1,200 views | 529, 794, 809 |
| the same, each distinct comparison evaluated by itself | 870, 903, 993 |
| 10,020 family views | 1,181, 1,035, 911 |
| the same, each distinct comparison evaluated by itself | 1,725, 2,083, 2,057 |
| standard, 30% of the events on one key, 8 members | 733, 804, 924; the busiest member had 1.04 times the mean |
| BI | 10,741, 12,037, 11,665 |

In the engine alone the 1,200 views cost 1.6 to 1.7 times the 27. Some of that is no overhead: their distinct counts cover
70% of the moves instead of 11%. The BI mix costs about 15 times the standard one, where 8 was the aim; 0053 says why.

An index does not help views such as `weight_kg > c`, which each take half the table. A large family of those first adds up
the rows that have the same classes and group. For 1,000 of them over `moves`, side by side, that took 243, 230 and 275 against
643, 559 and 571. We did not try it across views of different shapes: in the BI mix they filter by so many columns that we
expect about as many such cells as rows.

## What we got wrong
- We expected the index to be the whole gain. It is worth 10 to 40% at 1,200 views and half at 10,000: comparing a column
  with a constant is very cheap. On 122 views of the BI mix it gained nothing (2,272, 2,187, 2,354 with it; 1,598, 2,180,
  1,798 without, in turn; those runs also differed as much in work that was the same).
- "Evaluate once for all" is wrong for an expression that one selective view needs: `truck_id` was hashed for every ping, for
  a view that takes 3% of them. A filter's rows are now gathered first if that is cheaper than its share of the whole (9bd85d4).
- Chunks of 8,192 rows (919, 551, 766) or 262,144 (568, 704, 737) could not be told from 65,536 (869, 527, 800).
