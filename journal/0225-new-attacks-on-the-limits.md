# 0225: New attacks on the limits

A second reader tried new instances of each class of defect on a cluster with two workers of one thread, and an unrelated view that gets ten rows a second.
Each figure is from one run on a shared machine.

| Attack | Before | Cause | After |
| --- | --- | --- | --- |
| Three endless views in one epoch | The unrelated view is 6.3 s late. | They are found one after another. | 4.3 s |
| `string_agg` over a frame of 100,000 rows | 7.2 s late | A window's new rows earned credit twice. | 4.2 s |
| `array_agg` over 27 billion copies of a row | A worker of 256 MiB takes 2,679 MiB. | The allocation was not announced. | It is stopped in 0.1 s. |
| A runaway window on 32 threads | 27 s late, 3 GB, and three deaths | One thread's share was compared with a sixteenth of all threads' total. | 2.5 s late, 493 MiB, and no death |
| 24 views that each make 20 MB in one epoch | 23 are stopped. | The view that made a shared payload double was charged for all of it. | None is stopped. |
| `mode` over six million values | It is stopped. | Reading the group earned no credit. | It goes on. |
| 3,000 unfinished heads of requests | A gateway of 256 MiB takes 1,663 MiB. | The HTTP library's buffers were not counted. | 133 MiB |
| One row of 36 MB of control characters, for three subscribers | The gateway takes 975 MiB. | Each subscriber held the row's JSON. | 502 MiB, which is still over its limit |
| Sixty unread subscriptions to a row of 10 MB, over PostgreSQL's protocol | The gateway takes 1,888 MiB. | Each held three copies of the row. | 305 MiB |
| 4,000 idle connections that have each sent 500 kB | The gateway takes 936 MiB. | Their buffers stayed large. | 100 MiB |
| One endless row among 200,000 in a replan's backfill | 16.7 s late | A backfill could save up its credit. | 3.6 s |
| Seven of eight workers die, 150 ms apart | The last is given all the state. | Heirs still reported their old sizes, so each death seemed to shrink the state. | It waits for workers. |

## Several runaways in one epoch

Proving that a view passes the limit takes the limit, and one thread can prove it for only one view at a time. So any bound on the delay must lower the limit for the later ones.
Halving it again for each would bound the delay for any number of views, but would soon stop views that take a fraction of a second. A stop loses what a view covers, and a delay loses nothing.
So the limit is halved only once, and not for views that are known to be slow. Four runaways in one epoch still cost more than 5 s.

## Stopping a replan

Cancelling a replan is a change of the catalog, which can't help an older epoch that is stuck. So its new operators are first stopped in the log, under a view number of their own, and a gateway cancels the replan when it sees that.
The backfill must not end meanwhile. Its last step therefore waits until all earlier ones have been computed, which adds one epoch to every backfill that has rows.

## Checksums for the swap file

The kernel writes and reads mapped pages without telling the process. Verifying them would take paging in user space, with `userfaultfd`, which containers usually forbid. It was not built.
A failed write is as dangerous, since the kernel marks the page clean and later reads back the old contents. The worker now asks for such errors before it reports progress.
