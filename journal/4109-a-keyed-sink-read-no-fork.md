# 4109: A keyed sink to PostgreSQL read no fork

**Found by.** An independent test. Over 90 s of writes, a view in a fork came to 26 rows. Its sink's table stayed at one, and its lag was given as zero.

**Cause.** A fork got no copy of such a sink's backlog, since the net change at the merge was thought to do. But a view that stays costly is never merged.

**Fix.** Every sink now follows its view into a fork. One transaction may write each key only once, so a merged read now adds up the teams' parts, as a hop does.

**Cost.** The fork of such a view skips no epochs any more, just as with any other sink. So it holds its producers back sooner. A statement that gives the sink a forked view waits for that fork.

**Tests.** `sink_gaps::keyed_sink_of_fork_sends_nothing`. The simulator now requires a merged read to be netted also across forks.
