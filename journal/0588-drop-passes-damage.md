# 0588: DROP gets a backfill past a damaged batch

**How it showed.** In `drop_does_not_pass_damage`, a new view met a damaged old batch. All views and producers stood still, even after `DROP TABLE .. CASCADE` and a restart.

**Cause.** Dropped things were left out of a stuck epoch only if a worker named a suspect or died, and one that can't read its input does neither. And only live inputs were left out, never those of a build.

**Fix.** A member's problem counts as a reason too. The build inputs of dropped tables are left out, and a cancelled build is stopped as a replan is, so that it is fed nothing.

**Test.** `drop_does_not_pass_damage_no_more`, which drops first the view alone and then the table.

**Cost.** A pool that stands still for a second with a problem, just after a `DROP`, replays from its checkpoint once.
