# 1482: A large epoch reaches an operator in the order of its vnodes

Case: `workers.self_joined_batch_passes_memory`, which [1321](1321-a-trial-counts-only-the-keys-of-a-joins-smaller-side.md) left open.

**How it showed.** Three million keys on both sides of a join held up a worker of 48 MiB for about a minute, and then took it to 386 MiB or more.

**Cause.** Two things thrashed the swap file. A trial counted the keys in one hash table. And the join got its records in the order of their arrival, so that each went to another vnode's table.

**Fix.** The trial sorts the keys' hashes. Any operator that has over 16 MiB of records gets them copied into groups of vnodes, as tables and views did, but still in one call.
The case takes 12 s and 224 MiB. With the first change alone it took 71 s and 328 MiB. A join of two million texts with themselves takes 20 s and 207 MiB with the groups, and 75 s and 282 MiB without.

**Test.** `self_joined_batch_passes_memory_never`, in `crates/freshet/tests/it/runaways/proofs.rs`.

**Cost.** One more copy of such records, also on a worker that has room for them.
