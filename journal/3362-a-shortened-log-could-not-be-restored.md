# 3362: No command opened a store that had lost the end of its log

**Found by** the case `upkeep.shortened_log_cannot_be_restored`.

**How it showed.** If a coordinator had restarted during the lost entries, coordinators refused the store, as they should. But so did `freshet restore`, which the manual gives as the way out.

**Cause.** `Log::load` fails if the object `leader` has a later term than the log, and a restore loaded the log with it. It failed in the same way if the lost entries reached back before the newest snapshot.

**Fix.** `Log::load_what_is_left` gives the ledger together with the sign of a loss. A restore takes the ledger. Coordinators and backups still fail, since a backup must not pass a shortened log off as whole. The import does the same ([3361](3361-an-old-backup-was-refused.md)). It costs nothing.

**Test.** `golden::killed::shortened_log_cannot_be_restored`, for formats 2, 3 and 4.
