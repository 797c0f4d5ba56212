# 4106: A fork nets what its sink has sent

**Found by.** The design of [3280](3280-a-sink-sends-every-saved-epoch.md), which listed it. A fork that never caught up kept every change of its view.

**Cause.** A hop subtracts all that a fork has had since its base, so nothing after that could be deleted.

**Fix.** A hop needs only the sum. The gateway now tells forks too what has been sent, and each vnode puts one entry in place of those, with their net change. It does so whenever they have doubled, so the sent part takes at most twice the difference between the view at the base and now.
A fork nets nothing while one with an older base is listed, since a hop may then begin before its own.

**Cost and limit.** A fork copies each change up to twice more. The few bytes that mark each gap, and the doubts of errors, still stay until it is closed.

**Tests.** `a_netted_queue_stays_small_and_keeps_its_sum_and_its_unsent_epochs` has the bound. The simulator's `--forks --changes` compares each hop with the view. No test measures a fork's state on real processes.
