# 0626: A backup verifies what it keeps

**How it showed.** A backup replaced a sound one with a damaged object (`backup_copies_damage`). Another kept a segment that had been emptied in the backup, and
exited with 0 (`backup_keeps_truncated_copy`).

**Cause.** The checksums of 0245 ended the first. But an object that the backup had already was still trusted by its name, unless `--verify` was given.

**Fix.** Every backup reads what it holds, and copies again what is damaged. So does a restore that is run again. The flag is gone. Comparing sizes would
have been cheaper, but misses a flipped bit until the restore, when the original may be lost.

**Test.** `backup_keeps_truncated_copy` in `coordinator/src/log/tests.rs` covers both.

**Cost.** A repeated backup reads the whole earlier backup. It still writes only what is new.
