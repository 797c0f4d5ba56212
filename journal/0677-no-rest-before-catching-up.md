# 0677: A subscriber rests only when she has caught up

**How it showed.** With `every_ms=20000`, or a `FETCH` every 20 s, a subscriber got only `progress` at her first epoch (`every_ms_never_delivers`,
`slow_cursor_never_gets_rows`). With large changes she fell ever further behind (`every_ms_falls_behind`).

**Cause.** After a rest, `progress` was overdue at once, so it was sent in place of the changes that were being recalled. Every message was followed
by a full rest, even one that stopped short of the newest epoch.

**Fix.** A reader who has been away waits for her recall before she is told of `progress`, for 0.55 to 5 s. No rest is owed after a delta or
`progress` that does not reach the newest epoch.

**Test.** The three tests of those names, in `delivery/tests/it/streams.rs`.

**Cost.** Changes that are too large for one delta come as several within one period. If a recall hangs, the first `progress` after an absence is
later by that wait.
