# 4255: Named producers, their children and their namesakes

**Found by** the case `named_producer_does_not_replay_in_child`, and by reading [3517](3517-a-batch-may-have-an-id.md) for what it left.

**How it showed.** A child process was refused the batches of an earlier run. And a producer whose next number another program had taken was told `duplicate`, and lost its rows.

**Cause.** Whether a batch might be a replay went by the process alone: always in the one that made the producer, and never in a child.

**Fix.** A batch that follows one which the producer has stored itself is no replay. It has an id, in Python and in TypeScript, so it fails with `seq_taken` if its number is gone. Setting `seq` back still replays.
After a fork, the first of the processes to send may replay, and the others give ids. They settle that with a lock that is made just before the fork.

**What can't be mended.** Until a producer has stored a batch, a used number may be its earlier run's. `namesakes_first_batch_is_dropped` shows it, and is expected to fail.
We looked again at having the gateway compare a digest of the rows. The second release's manual says that batches are recognized only by their numbers, so a restarted program may stamp its rows anew. Its requests are then the very same as a namesake's, and refusing them would stop it at every start.
The log also keeps one entry for each producer, and a digest for each batch would grow without end.

**Cost.** A named producer takes a second entry in the ledger. Two programs that send the same rows under one name at once used to share the work, and now one of them gets `seq_taken`.

**Tests.** That first case, and `producers::a_named_producer_notices_that_another_has_overtaken_it`.
