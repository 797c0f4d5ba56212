# 0654: A source's problem showed on one gateway only

**How it showed.** While all tables waited for a copy, only the gateway with the slot had a problem, and a failed copy's problem came and went (`pg_problem_on_one_gateway`).

**Cause.** Each gateway reported what it had seen itself, and began each attempt by clearing that.

**Fix.** A gateway sends its sources' problems to the coordinator when they change, and every second while they last. The coordinator passes them on to all gateways. A problem stays until an attempt gets further, or another gateway has made the copy.

**Test.** `replication::pg_problem_on_one_gateway`.

**Cost.** A new request and a new notice in the protocol. The problems of a gateway that dies show for 4 s more.
