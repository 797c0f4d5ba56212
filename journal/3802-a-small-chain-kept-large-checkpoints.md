# 3802: A small chain kept dozens of large checkpoints

`backlogs.spinning_fork_keeps_all_checkpoints` still stood in one of two runs after [3800](3800-state-is-collected-by-its-author.md), on a busy machine. In the other, the fork had written 74 checkpoints of 0.9 MB within its epoch, and all were in the store.

**Cause (inferred from those sizes).** An object stays while any chain leads through it. A vnode that gets a few bytes in every checkpoint has no waste of its own, and was rewritten only at 80 links. So it kept 80 checkpoints whole, and for a long time if they came slowly.

**Fix.** A worker remembers the sizes of its objects. It rewrites its oldest chains, up to 2 MiB of them, as soon as that frees four times their size and 8 MiB more.

**Cost.** Up to 2 MiB more in a checkpoint, which frees at least 8.

**Test.** `a_small_chain_does_not_keep_dozens_of_large_checkpoints`.
