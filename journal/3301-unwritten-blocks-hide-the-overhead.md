# 3301: Unwritten blocks hide the heap's overhead

In `large_transactions`, a worker of 256 MiB once took 473 MiB, where 456 are promised. We suspected the extra memory that thrashing is given, but a trace of another run had none.

The swap file's thread takes the heap's overhead to be its resident size less its allocations. That was mostly 30 to 100 MiB. Before the run's peak of 447 MiB it read 0, with 334 MiB allocated and about 316 resident.
So blocks that were not yet written hid the overhead, and both the heap and the arena took that room.

| Option | Verdict |
| --- | --- |
| Write each block when it is allocated. | It would take memory that is never used. Not built. |
| Let the overhead sink only slowly. | It reads up to 195 MiB just after a peak, so workers would swap for nothing. Not built. |
| Count at least a sixth of the heap, up to 48 MiB. | Chosen. |

One run afterwards peaked at 440 MiB. We never saw the breach itself again, so this cause is inferred, and the cost in speed is not measured.
