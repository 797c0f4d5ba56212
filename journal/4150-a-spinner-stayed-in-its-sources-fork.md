# 4150: A spinner stayed in the fork of the view that it read

**Found by.** The case `spinner_stays_in_costly_views_fork` ([3764](3764-three-faults-beside-forks-that-stand.md)).

**How it showed.** Just after DDL, a costly view and its spinning reader stayed in one fork. The first never finished an epoch, and a cheap replacement of the second was refused.

**Cause.** Without a checkpoint since the last DDL, a fork runs its first epochs under its parent's catalog. That does not tell the views that the fork serves from its copies of their sources, so it never asked to be forked again.

**Fix.** A generation's assignment names the views that the fork was made for. Those and their readers are what it serves under an older catalog.

**Cost.** One more field in a message. Nothing that is stored changes.

**Tests.** `a_spinner_leaves_the_fork_of_the_costly_view_that_it_reads`, and the case.
