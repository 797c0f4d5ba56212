# 1128: Using up a CPU quota like the others' is not slowness

**How it showed.** In a test of the leader's rules, workers with equal CPU quotas were relieved in turn.

**Cause.** The kernel stops the worker with the most to do. It looked slow beside the others, and well again once it was idle, while its heir was stopped in its place.

**Fix.** A worker reports the quota of its control group, and whether it has used 70% of it. Its stops and its pace then do not count against it, unless a quarter of the workers have over 2.6 times its quota, or none at all.

**Test.** `workers_under_equal_quotas_are_not_relieved_in_turn`, in `coordinator/src/steer/slow.rs`. It has not been tried under a real control group.

**Cost.** `Vitals` has a new field. The quota is read once, at the start, and only from the worker's own group.
