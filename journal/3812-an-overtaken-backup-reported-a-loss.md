# 3812: A backup that another had overtaken said that an object was missing

Two reviews each saw it once: a paused backup ended with "the object state/.. is missing from the store", although the store and the backup were sound.

A later backup to the same place had ended meanwhile, and deleted what only the earlier one needed. The earlier one then read its own indexes there, to clear the place out.

It now looks for a later snapshot first. If there is one, it deletes its own, and ends with that one's epoch.

The test is `a_backup_that_a_later_one_overtakes_ends_with_that_ones_epoch`.
