# 3101: Dimensions without declared keys are joined to each other first

**This rule was withdrawn.** [3111](3111-a-review-of-the-general-operators.md) has views that it made hundreds of times dearer.

## Problem
People write `sales JOIN shops JOIN cities JOIN countries`, so every sale is shuffled and stored three times. [2882](2882-reducing-joins-without-statistics.md) kept that order, since another could be many-to-many, and added semi joins.
Those help only where there is a filter `column = constant`, and they made families of views up to 35% dearer.

## Options
| | |
| --- | --- |
| Measure the tables at `CREATE` | Not built. Views are often created over empty tables. |
| Aggregate each dimension by its key, and send repeated keys the old way | Safe for all data, and rejected on paper. An aggregate retracts, so nothing above it would be append-only any more. |
| **Guess keys from names** | Chosen. |

## Decision
A table has an *identifier* if its first column is `id`, or names the table itself, as `city_id` and `c_custkey` do. `order_items.order_id` is none. A table that is joined on its identifier is attached to the table that refers to it, provided
that one is joined on its own identifier too. Filtered dimensions then go ahead of unfiltered ones. The semi joins of 2882 remain for other tables, and below an `EXISTS`.

## Results
These are single runs of `engine_cost` on a very busy machine, with equal digests. The counts of rows do not depend on the machine.

| | rows into joins, millions | rows out of joins |
| --- | --- | --- |
| TPC-H without keys | 17.3 to 14.8 | 3.7 to 2.1 |
| six queries over videos, written before the rule | 18.3 to 16.0 | 9.7 to 7.2 |
| 4 views of four tables, each for one nation | 8.1 to 2.0 | 0.8 to 0.3 |
| 8 of them | 4.3 to 2.0 | 3.8 to 0.6 |
| 25 of them | 5.3 to 2.3 | 4.8 to 1.9 |

Together with [3100](3100-a-join-keeps-logs.md), those families take between a sixth and an eighth of the CPU time, and under a quarter of the state.

## Cost
- A wrong guess changes no answer. But if an identifier's values repeat, and the facts reach few of those rows, the dimensions make pairs that the written order would not.
- A table that is referred to may be the larger one. In `ads JOIN plays JOIN people`, all 1.3M plays now meet the people, where 0.3M did.
- Views that began with the same two tables shared that join, and no longer do if they attach different dimensions. That is why the videos gain so little.

## Open questions
- Measured sizes could veto a move where the tables have rows, as 2882 describes.
- Families over tables without identifiers still pay for 2882's semi joins.
