# 0008: Counts have 64 bits

**Problem.** Equal rows are counted and not listed, so a few joins can make more than 2⁶³ of them. Reading found it, and tests showed
it: `count(*)` over four copies of a table of 60,000 rows was negative.

| option | outcome |
| --- | --- |
| Overflow checks in the engine's crates | Not built. It would catch nearly every sum, but we had not measured what it costs the hot loops. |
| Bound the copies of one row at once | Built first, and not enough: 10,000 rows just under the bound still wrapped. |
| **A join keeps a balance of its large counts in each vnode** | Chosen. Ordinary joins store nothing for it. |

A series or a union can multiply a join's result again, and has no state for a balance. So each refuses a row with over a billion copies.

**Price.** Some results that would fit are refused, such as 32M by 32M equal rows on one key. And the bounds are not a proof:
billions of rows just under them could still overflow. Checked sums would be the general cure. None of this was timed.
