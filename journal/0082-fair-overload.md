# 0082: Fairness has to hold in every queue

**Problem.** Under overload, producers should share what the cluster can take. A gateway gives free room in its buffer to the
producer that holds the least, and we took that to be enough. Then we tried it: one worker with a costly view, 200
connections sending batches of 100,000 rows for 30 s, and one modest producer sending a row at a time. The modest one got
into the gateway at once, and then stood behind the whole buffer in the coordinator, whose queue was first come, first served.
That had seemed fair, because a producer waits for its verdict; but one with many connections does not.

**Options.**
- *First come, first served*, as it was (e86be1d).
- *Smallest batch first* would starve a large batch for as long as the overload lasts. Not built.
- *Start-time fair queueing*, by rows: a quiet producer goes next, whatever its batch's size.

Three runs each, alternately, on a shared machine under a load of 80. In all, the view counted exactly the acknowledged rows.

| | modest batches acknowledged | refused | its answers' p50, s | max, s | flood batches acknowledged |
| --- | --- | --- | --- | --- | --- |
| first come | 3 / 1 / 3 | 2 / 4 / 2 | 6.0 / 6.0 / 6.0 | 6.2 / 6.1 / 6.1 | 226 / 242 / 181 |
| fair queueing | 51 / 45 / 49 | 0 | 0.45 / 0.61 / 0.56 | 3.2 / 2.2 / 2.0 | 230 / 247 / 215 |

The gateway peaked at 409-634 MiB, results lagged by at most 4.5 s, and a `DROP` in the middle took at most 0.06 s.

**Decision.** Fair queueing. A producer is its name; batches without one count as one producer for each gateway and table.

Reading the gateway's own queue again showed a second hole, which we did not measure: room is taken before a body is read, so
four slow uploads of 64 MiB held all of it. Batches over 8 MiB now have a buffer of their own.

**Price.** A client that uses many producer names gets many shares.
