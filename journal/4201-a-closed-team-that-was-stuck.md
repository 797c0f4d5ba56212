# 4201: A closed team that was stuck kept its thread and memory

**Found by** reading, in [2780](2780-seats.md).

**Cause.** A seat's watchdog finds an operator that can't be interrupted or has aborted, and the worker then starts afresh. The watchdog was dropped with its seat, so nobody looked at a closed engine.

**Fix.** A dropped engine hands its thread and its watchdog to the process, which goes on inspecting it. After it has been found lost for 20 s, the worker starts afresh.
A plain deadline lost: a thread that waits for the store, or a process that was paused, would have cost the other teams a needless recovery.

**Test.** `only_an_engine_that_is_lost_and_has_not_ended_ends_the_process`. It has a stand-in for the engine, since we know of no SQL that can't be interrupted. So no test shows this on real processes.
