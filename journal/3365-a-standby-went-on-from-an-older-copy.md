# 3365: A standby went on from an older copy of the store

**Found by** an independent test of the operator's tools, as `operators.standby_goes_on_from_older_copy`.

**How it showed.** All nodes were stopped, an older copy took the store's place, and all were started with their caches. The former leader refused the store. The standby took over after 1.1 s, an acknowledged row was gone, and the state was `healthy`.

**Cause.** A coordinator moved its bookmark only when it wrote an entry. One that had only stood by had a bookmark of zero.

**Fix.** A standby also notes what it has read. The bookmark's thread now writes the newest number, where its queue of one could drop the last before a rest. It costs a standby one small local write for each look at a log that has grown.

A coordinator that was down since before the copy was taken knows nothing of the later entries, so it can still go on from that copy. That is the case of a lost note, which no node can see.

**Test.** The case itself, which CI runs.
