# 5162: What the first whole runs found

The changes of format 5 had each passed the tests near them. Whole runs of [the new queue](5160-one-queue-for-all-tests.md), on a machine with a load of 100 to 240, then found these.

| Failure | Cause | Fix |
| --- | --- | --- |
| `producer_names_fill_coordinator`: 205 MiB, where 200 are allowed | [The running hashes](5021-a-replay-proves-itself.md) were kept by name, so each snapshot had every name twice. | They go by 16 bytes of the name's SHA-256. Charging a token twice for each name would have lowered a documented limit. |
| `resume_blames_a_running_view_no_more_for_its_copy_in_a_fork` | Every new fork left a stopped view with its parent, which then did not list it as stopped. | Only a fork for [a replay](5080-a-fork-replays-what-a-sink-is-owed.md) does so. |
| The promise scenario `history`: `healthy` after 2.9 s without results | The gateway counted its 2 s from the sealing of the next epoch. By our reading of the code, a starved leader had sealed that late. | Results that are 2 s old are never `healthy`. The failure was seen once, and has no test of its own. |
| `a_pool_holds_producers_back_only_if_it_is_told_to` | A silent pool is now among the `problems`, and the test read a status from before the pool woke. | The tests wait for that one problem to go. Any other still fails them at once. Nobody else has checked this. |
| Seed 2 of `--forks --changes`: a needless gap | A view turned costly just as it was swapped out, which the manual calls a stop. | The judge allows that gap. A review found that nothing bounded its start, so it may now hold no epoch that was saved before the swap. |

**A fix that was wrong at first.** The age of the results was taken from the reported lag, which errs towards more. A gateway whose clock was a few seconds ahead was then never `healthy`, and `gateway_ahead_stamps_its_own_time` hung. The age now goes by the time that the cluster has certainly reached.

**Still weaker than before.** `stopped_in_forks` and `replaced_in_forks` now retry a 429 and wait for 400 s, so they no longer show that a write is prompt beside a fork. The simulator skips its check of the store's tidiness while a leap is kept and clocks are hours apart.
