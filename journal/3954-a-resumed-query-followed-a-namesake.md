# 3954: A resumed query followed a namesake

**Found by.** [3708](3708-resumed-subscribe-follows-namesake.md), which mended this for a view's name, and left live queries and renamed schemas.

**How it showed.** With `search_path = dev, public`, `SUBSCRIBE (TABLE v) WITH (after = ..)` got the deltas of `public.v` once `dev.v` was gone.

**Cause.** The name was resolved in the newest catalog alone, which has no record of a dropped table or a renamed schema.

**Fix.** The name is also resolved in the catalog of her epoch, which the store keeps for as long as she can resume. If that gives another name, or can't be read, she gets a snapshot. A query's name now follows the rules of 3708 too, and stays in its schema while the subscription runs.

**Cost.** One read of the store for a `SUBSCRIBE` that resumes from before some DDL.

**Test.** `resumed_query_follows_namesake`.
