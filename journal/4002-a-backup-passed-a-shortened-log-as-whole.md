# 4002: A backup passed a shortened log off as whole

**Found by** an independent test of backups, as `imports_and_clocks.backup_passes_shortened_log_as_whole`.

**How it showed.** A coordinator refused a store whose log had lost its last entries. `freshet backup` succeeded, without an acknowledged row.

**Cause.** Only the coordinator looked for catalogs and state that were born after the end of the log.

**Fix.** A backup makes the same test before it writes its snapshot. It leaves the test out if its source is itself a backup, where an interrupted run leaves such objects. It costs two listings.

A loss after which no catalog and no state was written shows only in the note in a coordinator's cache, which a backup does not read.

**Test.** `backup::backup_passes_shortened_log_as_whole`.
