# 0589: A view returns to a pool only after its old stop is lifted

**How it showed.** In `moved_view_is_stopped_for_good`, a view that had left a pool during a slow epoch could never return to it.

**Cause.** A stop names a view, and not one stay of it in the pool. A pool had learnt to lift the stop of a view that has left, with its next checkpoint. But a view that returned sooner, be it only as a new view's input, kept the stop for ever.

**Fix.** The coordinator refuses a catalog that brings a view back before its stop is lifted, and the gateway waits for that.

**Test.** `moved_view_is_stopped_for_good_no_more_even_if_it_returns_at_once`.

**Cost.** Such a statement waits for a checkpoint, which is up to 10 s in an idle pool. After 40 s it gets a 503.
