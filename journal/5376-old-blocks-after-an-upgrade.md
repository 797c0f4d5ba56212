# 5376: A kernel's old blocks after an upgrade

**The problem.** The blocks that format 4 has stored stay in the bag, while new ones go to [segments](5281-appended-facts-are-indexed-in-segments.md). The golden stores edited the dimensions of such blocks, but no test took one out of the bag.

**No wrong answer was found.** Each test was also run on a build that counts the retractions from the bag, and on one that leaves them out.

| Test | What happens to the old blocks | Retractions | Without them |
| --- | --- | ---: | --- |
| `old_facts_leave_their_window` | A window passes over them, between edits on three paths and two kills. | 42 | It fails. |
| `old_facts_go_with_their_views` | The views that cover them are dropped. | 20 | It fails. |
| `old_facts_are_thinned_on_full_disk` | A full disk stops the views that want most of their facts. The state falls from 73 to 15 MiB. | 160 | It fails. |
| The golden store `depot` | The views that cover them are dropped, after the recorded steps. | Not counted | It fails. |

The first three are cases in `audit/cases/upgraded_kernels.py`. They need the binary of 8af3d21d, so only the last runs in CI. All three ways retract a block through `index_part`.

**The first form of the last test passed without the retractions.** The dropped views were the only readers of a dimension's column. So the path got another id, and the kernel indexed all its facts anew, in segments.
The test now first creates views that read the same columns.
