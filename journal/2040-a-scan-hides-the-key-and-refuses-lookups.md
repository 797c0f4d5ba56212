# 2040: A scan hides the key, and refuses lookups

Case: `security.hidden_key_by_time`, which stays open. [1885](1885-a-lookups-time-tells-a-hidden-key.md) describes the bug. This page records an attempt to fix it.

**What was built.** A lookup carried the number of its conditions that came from the policy, and whether those were the whole policy. The gateway used a key or an index only in two cases:

- Every row that it reads passes the policy, as with `tenant = claim` and a key or an index that begins with `tenant`.
- The policy's conditions alone decide which entries are read.

Every other lookup became a scan. Under a policy that is more than comparisons, none of the reader's conditions came before it. That covered `SELECT`s, point queries, live queries and the rows that `UPDATE` and `DELETE` find.

**It closed the leak.** The case's two ratios fell from 6.8 and 3.3 to 1.0 and 0.9.

**How it failed.** It turned working queries into refusals. A table of 3 million rows had the key `id` and no index, on two workers. One token asked for its own rows by `id`, 20 times a second for 15 s. The nodes shared four busy cores.

| Policy | Fastest lookup before | With the attempt | Refused with 429, before | With the attempt |
| --- | --- | --- | --- | --- |
| `owner = current_user` | 1.6 ms | 302 ms | 0 of 300 | 149 |
| `lower(owner) = current_user` | 15 ms | 724 ms | 0 of 300 | 172 |

The cost grows with the table, so more cores only move the point at which refusals begin. It also breaks the promise that a lookup by the whole key needs no index. That is worse than the leak, so the attempt was undone.

**Options that were not built.**

- Preferring an index on the policy's column, where there is one, reads all of a tenant's rows for each lookup. Beyond 4 MiB that becomes a scan too, with the same result.
- Scanning only small relations would pass the case, and leave the leak in all others.
- In general, no lookup can be both cheap and silent. An arbitrary policy must be run on every row that has the value. To hide how many those are, each lookup must take as long as one for the most common value, which may be in every row.

**What has no such leak.** If a policy is one equality, and the key and every index begin with its column, a lookup reads only rows that the reader may see.
