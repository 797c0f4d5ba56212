# 0246: Golden stores, and a transcript of the workers' records

**Problem.** The test of formats hashes the definitions of types ([0243](0243-one-format-number.md)). Operators encode their state and their records by
hand, so a change to those passed it. An upgrade would then have read old bytes with a new meaning.

| option | outcome |
| --- | --- |
| A version number in each operator, to be raised by hand | Not built. Nothing notices when somebody forgets, which is the case that matters. |
| A hash of the operators' source, or of the bytes that they write | Not built. Nearly every change for speed would alter it, so it would be recorded again without thought. |
| **Keep what an old version wrote, and have each new one go on from it** | Chosen. It fails only when an answer is wrong or the bytes are refused. |

A golden store is the backup of a cluster with 25 views. It has state in sorted runs, changes to that state in a checkpoint, and batches after the
checkpoint. The test restores it on another number of workers, compares all tables and views with the recorded ones, and then edits every table three
times and compares each view with its query. Reading alone would not do: most state is only read when a row is retracted or a dimension is edited.

Records can't be checked by a store, since they are never stored. So the archive also has a transcript of all that three workers were given. The
replay hands a new engine the *recorded* payloads at every level, and ignores what it sends. That also fails if the new version divides a graph into other levels.

To see what the test catches, we had one source file at a time look for its state in other tables than it had been written to, as a changed layout would. Of 16 such files the test
failed for 11 at first, and for 12 once `ntile` was added. Swapping the tags of a join's records failed the replay. It still passed for the bounds of pruned rankings, for hot keys, for the narrowed joins
that only a stop makes, and for the late rows of a table with a retention. The store has since got such a table, and that change was not tried again.

**State that a version can't read is refused, and not rebuilt.** Rebuilding it from the tables is only right for views that read no table with a
retention, and the rows of keyed tables are themselves state. A version that wants another layout adds another operator, keeps the old one for
the standing views, and leaves the change to a replan, which already builds beside the old state and spares views that would lose rows.

**Price.** An archive has about 320 kB, and each one that is replaced stays in the history. The replay does not show that an *old* worker understands a
new one.
