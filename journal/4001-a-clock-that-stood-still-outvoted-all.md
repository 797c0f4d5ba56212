# 4001: A clock that stood still outvoted all others

**Found by** an independent test of clocks, as `imports_and_clocks.leader_whose_clock_stood_still_outvotes_all`. It read the two related faults from the code.

**How it showed.** The coordinator came back with the time at which it had stopped. `now()` stayed behind by the whole downtime, and the status blamed the right clocks.

**Cause.** A leader whose clock fitted the log settled the time without a vote. That one clock then prevented any jump.

**Fix.** Such a time is only a guess, until a gateway that has kept the time or a vote settles it. So is the earlier of two clocks that differ. While a gateway is there and some clock is ahead of the guess, no time is told or sealed. A gateway that learned the time from this leader is no witness.

Always waiting for the vote was rejected: workers with wrong clocks could then outvote a quick restart before its gateway has reconnected. So a guess stands until some gateway has spoken.

**Related.** A leader that hears no other clock follows no jump. If the clocks are evenly split, tokens expire by the half that agrees with the settled time, and otherwise by the later half. The earlier half used to win, which made expired tokens valid again.

**Cost.** A quick cold start with just two clocks, of which the other is ahead, waits up to 10 s for a third.

**Test.** Five tests in `leader/time.rs`, the first named after the case.
