# 4203: A backup did not read the note of the log's end

**Found by** the fix of [4002](4002-a-backup-passed-a-shortened-log-as-whole.md), which left it open.

**How it showed.** A log lost its last entries before any checkpoint followed them. The coordinator refused that store. `freshet backup` succeeded, without four acknowledged batches.

**Fix.** `freshet backup` has a `--cache`, with the coordinator's default, and makes the same test as a coordinator. It leaves the test out for a backup, and for a copy in another place, which may rightly be older.

**What failed.** We also took a segment that was born after the log's end as proof, which would work from any machine. But formats 2 and 3 name a staged segment 72,000 epochs ahead, without the bit that marks it today.
An upgraded store with such a segment would have had all its backups refused, so that was taken out again.

**What no fix can do (C5).** A store that has gone back as a whole is a sound store of an earlier moment. Only something outside it can tell, and that is the note. Losing the note alone loses nothing, so `--cache` may be lost at any time, as the interface says.

**Test.** `room.backup_misses_last_batches`.
