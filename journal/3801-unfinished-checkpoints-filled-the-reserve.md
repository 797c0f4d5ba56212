# 3801: Checkpoints that never ended kept the room that a `DROP` needed

The promise check's `full_store` met it now and then: after a `DROP` on a full disk, the room came back late or never. The cause was read from the code.

**Cause.** In a full store some members' parts fit and others do not. The leader then orders a later checkpoint, or a crash begins a new generation. Only a finished checkpoint freed the earlier parts, and each try left less room for one.

**Fix.** The parts of a generation that has ended are [garbage at once](3800-state-is-collected-by-its-author.md). Within a generation, a worker deletes its part, and any merge that it gives up, when it is told to save a later step.
It does so only if it has not connected again since it began that part. Then no other leader has heard of the part, and this one has just given it up.

Dividing the room among replicas was left out. One that is promised too much is refused, and its next try is without rewrites.

**Test.** The simulator's `a_full_store_gets_back_the_room_of_checkpoints_that_never_ended`, for which its bucket has a capacity.
`full_store` then passed with four seeds of four, and the room was back after 25 to 46 s. Its failure was not reproduced beforehand.
