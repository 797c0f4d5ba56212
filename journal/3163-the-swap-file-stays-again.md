# 3163: A second attempt to delete the swap file

Journal 2800 kept the swap file because a batch of very wide rows was beyond any step. Forks have since brought a frugal mode, which takes 64 rows at a time. So commit `7c1cbd08`, on the branch `no-swap`, deletes the swap again.
A stage that passes its room is forked off at once, a frugal fork's lanes go one after another, and only there may work pass the budget.

**Five of the 53 tests of runaways failed, so it was not merged.** Three of those were then failing with the swap file too, after a change to joins. In the other two a worker passed `--memory` by over 200 MiB, so we sampled its resident size:

| | The limit | Before the fork | In the fork |
| --- | --- | --- | --- |
| 5,000 rows of 100 KB, MiB | 232 | 138 | under 140 for 14 s, and then 436 |
| A running `string_agg` over 128 partitions on 32 threads | 456 | 499 | 804 |

Wide batches are solved, then. What is left:

- The late rise in the first row fits what journal 2800 saw of merging sorted runs with keys of 100 KB. A view without a key has its whole row as the key. That was not confirmed with a profile.
- A window function makes all results of a partition before it emits any. It needs a cursor that goes by bytes.
- The room of a stage counts live bytes. With 32 threads the process had over 200 MiB more than that before any lane halted.
