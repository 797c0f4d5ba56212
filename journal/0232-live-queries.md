# 0232: Where a live query runs

**Problem.** 40,000 readers each want their own page of one view of 10M rows. Each page needed a materialized view.

| option | outcome |
| --- | --- |
| A view for each query, on the workers | Not built. Each costs an entry in the log and a new catalog, and a reader's expressions would run where they can hold up every view. |
| The gateway holds the whole view, with indexes | Not built. Every gateway would need the view's size in memory, and its first reader would wait for all of it. |
| **The gateway holds each query's rows, and gets the view's changes** | Chosen. |

A query is split in two. Its *lookup* is the comparisons of columns with constants, and its order and limit if those are by columns. Rows
are encoded so that bytes sort as values do, so a lookup compares bytes and can't fail. It is all that a worker runs for a reader. The rest
runs in the gateway, by the engine's own expressions and operators.

**One operation starts a query at any epoch.** Workers have only recent rows, but a minute of changes. So the gateway looks the rows up
now, and takes back the changes since. That serves a newcomer, a subscriber who resumes on a gateway that has never seen her query, and a
page whose spare rows have run out. Nothing about a live query is stored anywhere.

**Readers pull.** Each epoch's changes are sorted once for all queries of one form. A query is brought forward when its reader is due a
message, by a binary search in each epoch. So a slow reader's query costs nothing, and the pacing of a crowd paces this work too. A query that a
change does not concern still pays that search, once an epoch.

**A page is not the engine's `Top`.** That operator must hold its whole input, for want of anybody to ask when rows leave. A page holds
its rows and half as many again, and asks the workers. Queries with aggregates do run the engine's dataflow, at about 128 KiB each.

**Row filters** come between the lookup and the reader's expressions, so that no error of hers can show a row that is hidden.

## Wrong guesses
- A subscriber who had waited for her query to reach an epoch took the newest epoch again when she woke. Under load that was always a later
  one, so she waited again. She now finishes the epoch that she began.
- A lookup chose its epoch when it joined the queue. When 40,000 queries arrived in ten seconds on an overloaded machine, new ones got no
  rows at all in four runs of six, although the lag was soon back at 300 ms. A queue that is longer than the two seconds for which workers
  can read an epoch has every lookup refused, and queued again. A live query's lookup now takes its epoch when it leaves the queue.
- That was not the whole cause: one of the next two runs failed in the same way, with the workers overloaded. A busy worker answers one
  question an epoch, and a question held 256 lookups. With 4,096, two runs of two finished, though the slowest first rows took 9.7 s.

**Price.** Every gateway receives all changes of a view that it serves any query of. Keyed tables now keep a minute of their changes, as
views do.
