# 5070: What a pin costs an ordinary restart, and what `set-time` misses

This records a test of [5060](5060-a-leap-pins-the-store.md) and [5061](5061-an-expiry-changes-after-a-checkpoint.md) with real processes.

## What held

`set-time` gave the right rows after each of these: a table that was stopped before or during the wrong time, with and without a `RESUME`; a fork from before or during it; three leaps with twins, a standby and a named producer;
a second pool, a policy, backfills over 300,000 expired rows, and a mix of `ALTER`, `TRUNCATE` and replaced views; a bucket; a store that was upgraded under wrong clocks; both sources, and a sink to PostgreSQL.

## An `INSERT` replaced a hidden row

With the clocks right again, `INSERT INTO jobs VALUES (1, now() + INTERVAL '7 days')` found its key free, since the wrong time had expired that row. Its own expiry was ahead too, so it was taken.
After `set-time` it had replaced the first row, which is the lost claim that 23505 is there to prevent.

The leader now refuses a batch that has read and that writes to a table with an expiry, while the time is ahead and a pin could take it back. Without such a pin the row is gone anyway, and refusing would only stop the table for months.

## Downtime filled the store

Every downtime is a leap. One writer replaced the same 100 rows for 150 s, after a restart of eight hours and after one of none:

| | Batches | Files in the store | MiB | The leader's peak memory, MiB |
| --- | --- | --- | --- | --- |
| No downtime | 8,204 | 2,442, and level | 92 | 48 |
| Eight hours | 7,866 | 15,898, and growing | 191 | 47 |

At that rate the eight hours take three million files and over 30 GiB, for a table of 100 rows. In a full directory a `DROP` freed nothing, and no problem said why.

| Option | Verdict |
| --- | --- |
| Never let go, as before. | A night's downtime then stops a cluster that had always had room. |
| Always let go in a store that is nearly full. | Wrong clocks would fill the store by their own pin, and so lose rows sooner than a day. |
| **Let go at once if no table has an expiry, and otherwise at the next `DROP`.** | Only an expiry takes rows out of a table. `problems` names the cause and both ways out. |

Neither happens while the clocks disagree with the cluster. If nobody acts, the pinned log goes on into the reserve, and only more room helps then.

A coordinator also listed the whole pinned log at each start and each compaction. In a bucket that is a request for each thousand entries, one after another. It now lists from its snapshot on.

A PostgreSQL source that waited for the time was named in no problem, and put no limit on the log that its slot kept. It now counts as stuck, which does both.

## What is left

- **Clocks that stay wrong for longer than the pin, or are wrong from the start.** Until they are corrected, nothing tells them from right ones. So a pin that outlasts them is one that never ends, and the table above shows what that costs every cluster.
- **An `INSERT` from before the correction.** The refusal above needs to know that the time is wrong. Refusing after every leap would stop such tables after each restart. The log has a statement's rows as an ordinary batch, so the replay can't fail it, and both were acknowledged, so either choice loses one.
- **`DEFAULT now()`.** In a batch, those values look like any that a client has sent.
- **Versions are dated late** by the downtime of the correction, which no clock has measured. A trip just after a change of its fee was billed the old one.
- **A dead pool blocks a change of an expiry,** even if its views do not read the table, since it has a copy of every keyed table. The table's producers got three 429s in those 18 s.
