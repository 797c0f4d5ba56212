# 1020: An entry goes only where its objects are

**How it showed.** An older copy stood in the store's place while the only coordinator was paused. A gateway wrote a batch into it, and the coordinator
acknowledged that batch once the real store was back (`unseen_copy_takes_batch`). A catalog, a checkpoint or a page of history could be lost in the same way.

**Cause.** Only a coordinator that saw the copy logged `Interrupted` ([0622](0622-a-store-is-known-by-its-identity.md)). Otherwise it took a writer's word that an object was stored.

**Fix.** An entry is written only to a store that has the objects which it names for the first time. If one is missing, the leader treats the store as replaced:
it steps down, and the next entry says `Interrupted`. A directory looks for the objects through the handle that the entry is written through, so no swap can come between.
A worker looks for its new sorted runs after it has written their index, so they are where the index is.

No request to a bucket can depend on another object. There the leader looks for the objects, and for its last entry, just before the write. To get past that, a copy
must have the newest entry too, and be swapped out within that round trip.

**What lost.** A writer can't check for itself: a copy that was taken during a pause has every entry that the writer knows of.

**Tests.** `unseen_copy_takes_batch` in `coordinator/src/log/tests.rs`, and `unseen_copy_takes_run` in `worker/src/checkpoint/mod.rs`.

**Cost.** In a bucket, an entry that names objects takes three round trips in place of two, and so acknowledgements and results are one round trip later. It makes a `HEAD` request
for each object, and two more reads. In a directory it makes a `stat` for each. A checkpoint with new sorted runs takes one more round trip.
