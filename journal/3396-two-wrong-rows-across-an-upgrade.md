# 3396: Two wrong rows across an upgrade

**Found by.** An independent test of upgrades. The cases are in across_upgrades.py, and need the earlier releases.

## A subscriber's keys

**How it showed.** The first release wrote a `timestamptz` without its `Z`. A subscriber who resumed across the upgrade got deltas whose keys had it, so puts doubled her rows and deletes missed.

**Cause.** Imported epochs counted as ones whose rows she holds, although another program had sent them. That program may also have had any of the faults that have been mended since.

**Fix.** The import disowns all epochs up to its newest, so everyone who resumes across an upgrade gets one snapshot.

## A stopped table's batches

**How it showed.** Format 3 had stopped a table with a history. After the upgrade and `RESUME`, an as-of join billed a later trip at a fee that a held batch had replaced.

**Cause.** Format 3 does not date held batches, so their versions began at `RESUME`.

**Fix.** The import dates them at its newest epoch.

**What remains.** A time between such a batch and the upgrade still gets the version before it, which `trip_before_upgrade_misses_held_fee` shows. No fix is possible in general. A keyed table's past epochs are not kept, so the store does not say when the batch was sealed, and its history may already have later versions. Refusing the upgrade would not help, since the earlier release dates the batch later still.

**Tests.** `upgrade_respells_subscribers_keys` and `upgraded_held_batch_enters_history_late`, each as a case and as a unit test of the import.
