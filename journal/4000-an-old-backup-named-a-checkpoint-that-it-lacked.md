# 4000: An old backup named a checkpoint that it lacked

**Found by** an independent test of imports, as `imports_and_clocks.old_backup_of_large_epoch_cannot_be_restored`.

**How it showed.** A backup that format 3 had taken during a large epoch was refused, because an object of state was missing. Format 3 restored it.

**Cause.** Its ledger names the checkpoint within that epoch, which no backup copies. The import read every index that the ledger names, and only then did the restore drop that checkpoint.

**Fix.** An import for a restore drops such checkpoints first. An upgrade in place keeps them. A backup of format 4 does not name them at all. It costs nothing.

**Test.** The golden archive `midway` has such a store and its backup, written by f4be3051. The earlier build fails on it with the same message. One test restores the backup. Another upgrades the store, checks that its next backup names no such checkpoint, and goes on from within the epoch.
