# 4053: A short poll in a stall

## Found by
The case `short_poll_waits_for_rows`: a poll with `wait_ms=500` took 5 s while its only worker was paused.

## Cause
A poll waits 5 s for rows that are being read, or one who calls seldom would never get them ([2060](2060-a-poll-outlasted-its-wait.md)). It did so too when nothing was being read.

## Fix
It waits only a second, or its `wait_ms`, while the status says that its view's teams are recovering or unavailable, or while live queries wait for memory. The call in the case takes 1.2 s.
We did not ask the workers whether they answer, since thousands of pollers would then add questions to a cluster in trouble.

## Test
`short_poll_waits_for_rows` in `crates/delivery/tests/it/relays.rs`.
