# 3367: `freshet up` ended its cluster if a worker had been added by hand

**Found by** an independent test of the operator's tools, as `operators.up_ends_beside_added_worker`.

**How it showed.** A pool's worker was started by hand, as the guide to pools shows, and `freshet up` was restarted. It served for 90 s, and then ended all its nodes, since "the cluster did not settle".

**Cause.** `Cluster::settled` wanted the active workers to be exactly those that it had started.

**Fix.** It passes over workers that it does not know. One of its own that is dead and still active is waited for as before. It costs nothing.

**Test.** The case itself, which CI runs.
