# 4003: A backup inside the store wedged the next coordinator

**Found by** an independent test of backups, as `imports_and_clocks.backup_under_snapshots_wedges_coordinator`.

**How it showed.** After a backup to `STORE/snapshots/nightly` in a bucket, no coordinator led again, and none said why.

**Cause.** A bucket lists all keys under a prefix, and the store kept only their last parts. The coordinator took the snapshot of the backup for its own, and looked for it for ever.

**Fix.** Every listing leaves out what lies in deeper folders. A snapshot that is listed but missing is an error, unless a newer one has come. It costs nothing.

**Test.** `backup::backup_under_snapshots_wedges_coordinator`, which also backs up under `log` and `state`.
