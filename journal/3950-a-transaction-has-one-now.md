# 3950: A transaction has one `now()`

**Found by.** The review of applications, with `default_now_is_after_now`, and the independent test of [3631](3631-one-now-for-a-write-and-its-defaults-was-undone.md), with `default_now_deletes_unarchived_rows`.

**How it showed.** `CHECK (made = stamped)` refused sound rows. `INSERT INTO done SELECT .. WHERE due <= now(); DELETE FROM jobs WHERE due <= now()` deleted rows uncopied whenever an epoch fell between the two.

**Cause.** Defaults read the gateway's clock, and each statement read the time of its own epoch.

**Fix.** The first query or write fixes the transaction's time, in `gateway/src/sql/now.rs`. Each choice in it answers one way to lose rows:

| Danger | Answer |
| --- | --- |
| Transactions that share an epoch's time replace each other's rows, if it is in a key (3622). | The time comes from the clock, and a gateway gives each microsecond out once. |
| A stamp that is ahead of its commit's epoch hides the row from `at <= now()`. A gateway whose clock is 20 s ahead would also delete due rows early. | The clock is the leader's last word plus the time since, so it errs towards earlier. |
| A copy from a view over `now()` lacks the rows that a later `DELETE .. WHERE due <= now()` removes. | Such a view is read at an epoch that is at least as late. |
| Programs read `now()` beside a view to learn that view's time. | A query that is alone keeps its epoch's time. So does a snapshot, if anything goes by the epochs' times. Snapshots may share that time, but of two that write one key only one commits. |
| The next lone query would have an earlier `now()` than a transaction had. | It waits for an epoch that is as late. |
| Twenty inserts of one transaction get one key (3631). | PostgreSQL fails with 23505 there. Refusing would have broken loaders that work, so the default of just such a row reads the clock again. |

`statement_timestamp()` was another name for `now()`, and now moves on with each statement.

**Cost.** Under `READ COMMITTED`, a transaction's first read of a view over `now()` waits for the next epoch, which an idle cluster seals every 400 ms. A long transaction stamps its rows with its beginning, as in PostgreSQL, so they can be late or expired at the commit.

**Tests.** `crates/serve/tests/it/now.rs`. The table of `interleavings.py` has `CHECK (made = stamped)` again.
