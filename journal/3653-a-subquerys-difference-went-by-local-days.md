# 3653: A subquery's difference of times went by local days

The case `answers.subquery_window_is_an_hour_off` found it.

The optimizer turns `b - a < '30 days'` into a sum, which is right only in UTC. The binder reached that rule in the session's zone, when it deferred a subquery's errors. Now the rule itself and all of that deferral run in UTC. It costs nothing.

The test is `subquery_window_is_not_an_hour_off`.
