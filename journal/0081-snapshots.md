# 0081: A snapshot is a shared base and the change since

**Problem.** A subscriber's first message has all its views at one epoch. Reading them from the workers for each newcomer
is 40,000 questions to each of 300 workers, and a large view would be in memory once for each client. Keeping a live copy of
every watched view would cost a hash-table update for every changed row, also when nobody new ever comes.

**Decision.** A gateway reads a view once, keeps the encoded rows for 10 s, and serves a snapshot at any later epoch as a
cursor over them and over the net change from its ring. Views read at different times can then be shown at one epoch. JSON is
made 1,024 rows at a time for each client, and shared if that is the whole view.

`scripts/bench-snapshots`: 20 clients at once, 5M rows, 193 MiB of JSON each. One run for each line.

| | machine | snapshot: growth, time | `SELECT *`: growth, time |
| --- | --- | --- | --- |
| an I/O thread for each of 32 cores; a dataflow for each page of a `SELECT` | shared | 327 MiB, 6.3 s | 386 MiB, 22.4 s |
| 4 I/O threads; pages filtered and projected directly | shared, load 160 | 177 MiB, 14.4 s | 231 MiB, 15.9 s |
| the same | idle | 174 MiB, 5.6 s | 151 MiB, 5.1 s |

The gateway's lag stayed at the 400 ms between idle epochs throughout the last run. We had expected the rows to be all of the
growth, but half of it went with the number of threads, each of which has a heap of its own.

## A wrong guess: one question a view is cheap enough
It is with 4 workers. With 300, and 40,000 subscribers arriving at once, first snapshots took about 30 s: 1,200 questions,
each waiting for the slowest worker. Now up to 256 views share a question, and only those that a worker leaves out, as large
or failed, are read alone in pages. Recalled changes were grouped like that from the start. A test on a simulated clock
holds 5,000 subscribers to the questions that 8 cause.

## Filters
A delta or a base is divided by the filtered columns once, and a subscriber looks its value up. 12,000 connections on one
gateway, a view of 400,000 rows, batches of 2,000 updates, every subscriber's rows checked; three runs each, alternately, on
a shared machine under a load of 90:

| | all snapshots delivered in | gateway cores afterwards |
| --- | --- | --- |
| 12,000 different values | 0.9-1.3 s | 0.95-1.02 |
| one value | 1.0-1.4 s | 0.89-1.12 |

**Price.** The first byte of a snapshot waits until the whole view has been read, so that a message is never abandoned halfway.
A view must fit into the gateway's 4 GiB for bases.
