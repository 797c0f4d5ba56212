# 3706: A reply named a later epoch than its rows

**Found by.** An independent test of migrations, with the case `reply_names_later_epoch_than_its_rows`.

**How it showed.** `INSERT ..; SELECT ..` over HTTP named the commit's epoch for rows that were read earlier. A subscriber who went on from there lacked rows.

**Cause.** The reply's epoch must have the request's writes, so it was overwritten.

**A fix that was undone.** The query ran again after the commit, since naming the earlier epoch would break the other promise. An independent test of that fix found two worse bugs in it.
The second run had a later `now()`, so `UPDATE .. SET claimed = now(); SELECT .. WHERE claimed = now()` found its row in 0 of 20 tries (`last_query_has_another_now`).
And others' writes could fail only the second run, so 35 of 35 refused requests kept their writes (`last_query_fails_after_the_commit`). Both are plain use, while the first bug needs a subscriber who resumes from such a reply.
So the query runs once again, as in PostgreSQL, and CI runs those two cases.

**What is left to try.** A transaction's rows belong to no epoch. Its reply needs one number for reading its writes and none to resume from, which is a change of the interface. The case is expected to fail.
