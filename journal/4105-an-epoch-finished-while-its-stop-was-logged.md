# 4105: An epoch finished while its stop was being logged

**Found by.** Reading, in [3450](3450-a-stop-dropped-events-that-screens-had-shown.md). It was not seen on real processes.

**Cause.** At `max_lag`, the leader chooses the epoch from which the stop holds, and then writes its entry. The workers go on meanwhile, so with a slow store they could finish that epoch, and a screen could show it. The sink then netted it.

**Fix.** A team that has passed `max_lag` has no members until a second entry gives it some, and can't save in between. Its former members say how far they have come when they call back. If all of them have finished an epoch that the stop does not spare, that second entry puts the stop off.

**Limits.** The leader must stay the same between the two entries, and must have heard from every former member. An epoch can still finish in the one round trip between a worker's call and its answer. Other kinds of stop begin their generation in the same entry, and are not put off. [4108](4108-what-a-sink-of-events-still-nets.md) has the rest.

**Test.** `an_epoch_that_finishes_while_its_stop_is_being_logged_is_spared`, in `steer/shown.rs`.
