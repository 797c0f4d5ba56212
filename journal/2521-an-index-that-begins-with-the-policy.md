# 2521: A lookup goes through an index that begins with the policy's columns

Case: `security.hidden_key_by_time`, which is now gone. It supersedes [1885](1885-a-lookups-time-tells-a-hidden-key.md) and [2040](2040-a-scan-hides-the-key-and-refuses-lookups.md), where scans closed the leak and got half of all lookups refused.

**Decision.** The rule of 2040 is back: the reader's conditions reach the workers only if every entry that they can choose among is visible. `Visible::confine` decides that for every way of reading. Two things are new:

- For the key and for each index, gateways make a twin that begins with the columns which the policy equates. To find those, the policy is bound with a variable in place of the reader.
- Where the policy has a further condition, the lookup asks for the policy's columns alone. That reads one tenant's rows, and not all.

**Who makes the indexes.** Making them in `CREATE POLICY` was the first idea. But a pool runs one backfill at a time, so the policy would have waited behind any other backfill, with the rows exposed. An imported store would have needed a backfill planned with no cluster running. So they are a change of the catalog of their own, which any gateway makes when it sees them missing. The reply to DDL waits 2 s for it at most.

**What we had overlooked.** An index was read from its first sorted column on only if that had one value. So `id IN (1, 2)` through `(owner, id)` would have read all of the owner's rows. Each listed value now has its own range, for all indexes.

**Numbers.** One million rows of ten owners with the key `id`, on two workers. The table gives the median of 21 lookups over HTTP, in one run of each build, on four cores of a busy machine.

| Policy | `id = ..` before | after | `id IN (..)` before | after |
| --- | --- | --- | --- | --- |
| `owner = current_user` | 1.8 ms | 1.9 ms | 17 ms | 22 ms |
| `owner = current_user AND n >= 0` | 0.8 ms | 23 ms | 20 ms | 45 ms |
| `lower(owner) = current_user` | 37 ms | 257 ms | 21 ms | 214 ms |

**Cost.** Each twin is a copy of the rows, partitioned by the tenant. A policy that equates no column makes every lookup a scan, as in 2040, and a live query under it runs the policy on every change. An index on an expression would help `lower(owner)`, and was not built.
