# 3706: A reply named a later epoch than its rows

**Found by.** An independent test of migrations, with the case `reply_names_later_epoch_than_its_rows`.

**How it showed.** `INSERT ..; SELECT ..` over HTTP named the commit's epoch for rows that were read earlier. A subscriber who went on from there lacked rows.

**Cause.** The reply's epoch must have the request's writes, so it was overwritten.

**Fix.** The query runs again after the commit. Naming the earlier epoch would have broken the other promise. The second run keeps the request's own row for each key, since another write in the same epoch may have replaced it. Such a row, and the rows of a `REPEATABLE READ` request, belong to no epoch, so they still differ from those of the epoch that is named.

**Cost.** The query runs twice.

**Tests.** `reply_names_later_epoch_than_its_rows`, in `crates/serve/tests/it/migrations.rs`.
