# 3651: Local days are not in order

Three cases of `answers` found it. In `day_that_starts_twice_misses_change` and `day_that_returns_splits_group`, a group was forgotten while it could still change. In `local_date_closes_hours_late`, a day was shown two hours late.

**Cause.** Casts and sums in a zone had a fixed margin on every day of the year, from the zone's changes since 1970. `date_trunc` had none, and was taken never to be after its argument, which it is where midnight comes twice.

**Fix.** The margin is gone. A frontier holds the plain expression, and `least_from` works out the least that it can still give, from the changes near that time. Operators, closed windows and kernels all use it, so it also applies to stored plans.
The inverse of a `date_trunc` with a zone allows for a repeated midnight.

**The option that lost.** A margin for `date_trunc` too would have made every local day late.

**Cost.** A look at the zone's rules for each such frontier in each epoch, which was not measured. An imported `EMIT ON WINDOW CLOSE` keeps its stored margin until it is built again.

**Tests.** `day_that_starts_twice_misses_no_change`, `day_that_returns_splits_no_group`, `local_date_closes_as_soon_as_it_is_over`, and a comparison with all later times in `scalar/src/builtins/zone/changes.rs`.
