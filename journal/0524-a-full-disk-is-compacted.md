# 0524: A full disk is compacted at once

**Problem.** Deleting a third of the rows freed no disk (`deletes_free_no_disk`). Nor did stopping a view, so the next view was stopped too (`stop_frees_no_disk`). Either case passed now and then, when the disk was only just full.

**Cause.** A vnode was flushed once half of it was hidden, and merged once 40% was garbage, however full the disk was.

**Fix.** While the disk is full, 1% is enough for both. No view is stopped until three checkpoints after the last merge.

**Tests.** `deletes_free_no_disk_no_longer_once_it_is_full`, `stop_frees_no_disk_no_longer_once_it_is_full` and `no_view_is_stopped_while_a_merge_may_yet_free_the_disk`.

**Price.** A full worker rewrites its runs far more often.
