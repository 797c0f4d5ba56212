# 3361: A backup of an earlier format was refused after an interrupted one

**Found by** the case `upkeep.old_backup_is_refused`.

**How it showed.** The first release took a backup, and its next backup to the same place was killed. `freshet restore` then said that an entry of the log was missing, although no backup has a log.

**Cause.** The import took an object that is younger than the ledger for a sign that the log had lost its end. An interrupted backup leaves just such objects. The live code makes that check only for a coordinator that is to continue the log, and the import's copy made it for everybody.
With format 4, every interrupted backup of format 3 would have been refused too.

**Fix.** `read::ledger` only adds the log up. `read::ledger_to_continue` has all four signs of a lost end, and only `freshet upgrade` calls it. It costs nothing.

**Test.** `golden::killed::old_backup_is_refused`, for formats 2 and 3.
