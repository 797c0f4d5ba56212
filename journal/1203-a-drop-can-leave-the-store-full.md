# 1203: A DROP can leave the store full

**How it showed.** On a file system of 128 MB, a view had filled the store beside a table of 18 MB. Over three minutes after its `DROP`, about 70 MB of its state were still there, and batches were refused (`drop_leaves_store_full`).
[1027](1027-checkpoints-filled-the-store.md) frees a store only if little state stays. No row was lost, and views were still served.

**Cause.** An object of a checkpoint has a link for each of a worker's vnodes, with the state of all views. It is deleted only when every one of those vnodes has been saved whole again. That fails in two ways.

- The state that stays needs room for a second copy before anything is freed. The checkpoint that does not fit then holds up all later ones.
- A vnode with little waste is saved whole only after 30,000 epochs, which is about three hours without input. A few such vnodes keep all objects alive.

**Not fixed, for lack of time.** The second could be cured by rewriting the chains that keep sparse objects alive, as `waste.rs` does for sorted runs. That changes how much every cluster writes, and needs measuring.
The first needs objects that can be freed one at a time, or a reserve that grows with the state.

**Test.** The case is expected to fail. It needs user namespaces, in which it mounts a small file system.
