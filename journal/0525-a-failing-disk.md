# 0525: A worker with a failing disk is relieved

**Problem.** A disk that had gone counted as full, and got a view stopped (`lost_disk`). One that hung stopped all results for good (`hung_disk`). One that was slow set the pace of the whole pool (`slow_disk`).

**Cause.** The cache did not tell its errors apart, and waits for the disk were left out of a worker's speed.

**Fix.** A worker reports an error that is not lack of room, the age of its oldest unfinished read, and its mean wait for a block. It counts as slow, and so loses its vnodes, if it has such an error,
or if it mostly waits for a disk that is far slower than its peers'. After 5 s without an answer it is given up, since it can't finish a planned move. A lone worker without a disk reads from the store.

**Tests.** `a_lost_disk_is_named_and_does_not_count_as_full`, `a_hung_disk_gets_its_worker_given_up_until_it_answers` and `a_slow_disk_gets_its_worker_relieved_unless_all_disks_are_like_it`.

**Price.** `Vitals` has four more fields, and each read of the disk takes a lock twice.
