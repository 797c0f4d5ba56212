# 2531: An INSERT may leave out only columns that have no value

**Problem.** `INSERT INTO t (id, credit) VALUES (1, 0)` replaced the whole row, and so erased its name.

| Option | Outcome |
| --- | --- |
| Keep the other columns | Not built. It would silently change what the statement means. |
| Refuse whenever the key has a row | Not built. After `ADD COLUMN`, every older program that upserts would fail, though it erases nothing. |
| Check in the workers | Not built. The writer is acknowledged before they see the batch. |
| **Read the rows of the keys, and refuse if an omitted column has a value** | Chosen. |

The read need not be of the newest epoch, since the coordinator refuses the batch if a key was written later. Only a value that is found is confirmed at the newest one. In one run each, a single such `INSERT`
took 105 ms before and 104 ms after, and a `COPY` of 100,000 such rows 0.10 s and 0.39 s. Keys that need over 64 lookups are found by one scan. Whole rows are not checked, and cost nothing more.

A refusal tells that a key exists. Under a policy that would leak a hidden key, so there a write that leaves columns out is always refused.

I first took the binder's order for a defined one. It also gives a series an order that SQL does not promise, so only `VALUES`, `COPY` and a written `ORDER BY` decide between two rows of one key.
