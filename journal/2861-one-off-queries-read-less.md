# 2861: One-off queries read less, and do not store their largest input

## The problem

Without `=` on a key or an index, every row of a table went whole to the gateway, where a join stored both of its sides.

## What the workers do

- *Rejected: sending them a part of the plan.* A reader's expression can spin, fail or allocate, on the thread that computes epochs.
- *Chosen: a sieve.* It has the comparisons, order and limit that lookups already had, and a list of columns. It works on bytes and can't fail. A page reads at most 8 MiB, so epochs go on between pages.

A relation with a policy gets no sieve, since the time that a condition takes would tell of hidden rows. Nor does one that the transaction has written.

## Joins

The gateway has all other inputs before it feeds the largest. So that one probes hash tables and is never stored, as far up the plan as nothing can fail. The rest of the plan runs as before, and so do all errors.
Aggregating below the join would have helped only sums over lookups. The test of shared plans streams each input of each random query in turn, and compares the answers.

## What failed

- A limit without a full order first broke ties by the table's first column. A view breaks them only by the columns that it shows, so the two picked different rows. The test that compares each query with its view found that.
- The commit that added the sieve overwrote the part of a scan that takes back the saved steps of an unfinished epoch. Three tests said so, and were wrongly put down to another change. Commit be384315 restored it.

## Open questions

- A range of the key still reads every row. A vnode's entries could get a sorted list of their offsets when a range is first asked for, at four bytes a row and no cost to writes.
- Kafka still has one fetch under way for each broker, and one batch for each epoch.
