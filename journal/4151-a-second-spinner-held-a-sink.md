# 4151: A view that spun held the sink of its replaced reader

**Found by.** The case `second_spinner_holds_replaced_views_sink` ([3764](3764-three-faults-beside-forks-that-stand.md)).

**How it showed.** A sink's view read one that spun, and was replaced. The sink sent nothing until `max_lag`.

**Cause.** A fork must save the epochs that screens have had, and can't while a view spins. It was given up only if it had no views left.

**Fix.** Once such a fork has stood still for a minute, the leader forks its remaining views off again. Their stops in the old fork hold only from the first epoch that no screen has shown. So the old fork replays those epochs, saves them, and passes the rest, which the sink names.
It takes a view that was dropped after the fork was opened, so the new fork does not do the same a minute later.

**Cost.** The remaining views begin their epoch again, and their `max_lag` counts afresh. The leader does not know which view a sink follows, so this also happens once if a view without a sink is dropped beside a spinner that has one.

**Test.** The case. It takes over a minute, since the minute is no setting.
