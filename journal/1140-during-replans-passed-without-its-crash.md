# 1140: `during_replans` passed without its crash

**How it showed.** With every crash and pause deleted from them, the audit's `during_replans` and `during_replans_on_disk` still passed, and each counted one harmed backfill.

**Cause.** They counted a backfill as harmed once the status had shown it, which was before the crash.

**Fix.** A backfill counts only if the chosen nodes have died, and the status shows a backfill both before and after that.

**Test.** By hand, with seed 3101. Both pass as they are. Both fail with "no fault fell inside a backfill" if the crashes are deleted, or wait for the backfill's end.

**Cost.** A run whose crash comes at the very end of the backfill now fails.
