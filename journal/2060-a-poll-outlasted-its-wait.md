# 2060: A poll outlasted its wait

Case: `delivery.poll_outlasts_its_wait`.

**How it showed.** On a gateway of 256 MiB, a poller followed four live queries of 10 MB while their view was rewritten. Calls with `wait_ms=5000` took up to 18 s.

**Cause.** A subscriber whose delta has no room gets it one view at a time after 2 s, and a snapshot after 10 s. So that a poller would come to those, [1811](1811-a-poller-who-was-behind-starved.md) made her call last that long.

**Fix.** The call ends with its wait, and the gateway remembers since when she has had no room. It knows her next call by what she follows and the epoch that she holds.
The same goes for the 30 s that a deferred part waits for room, which each call used to count afresh. In the case, no call takes over 5 s, and she gets the same messages as before.

**Tests.** `poll_outlasts_its_wait` and the test after it, in `crates/delivery/tests/it/deferrals.rs`.

**Cost.** A gateway remembers up to 32,768 such pollers, each for two minutes, in a few megabytes.

**What still stands.** Rows that must first be read from the workers, or computed, are awaited for 5 s even if `wait_ms` is less (`short_poll_waits_for_rows`). Without that, a first call with `wait_ms=0` would get no snapshot.
What has been read is soon let go, so one who calls seldom would never get her rows. A fix would have to keep her whole message until she returns, and none was tried.
