# 2206: Slow workers restart a large epoch

Case: `caveats.slow_workers_restart_large_epoch`, which is open.

**How it shows.** The checker's `large_transactions` ran with seed 93011 beside many other checks, at a load of up to 131 on 32 cores. Its third transaction is larger than all workers' memory, and takes 16 s on a quiet machine.
It had not arrived after three minutes, and other batches got no answer. Three of the four workers were `slow`, and the vnodes went to and fro between them. That breaks P12, P35 and P40. No answer was wrong.

The case slows three of four workers by turns, each to a fifth of its speed. An epoch that takes 5 s is then not shown after 60 s, in which there are seven moves. With two slow workers it took 46 s.

**Cause.** By the status and the case: a move that sheds a slow worker does not wait for the running epoch, so that epoch begins again on fewer workers, who must swap more. If they then seem slow, or the others recover, it begins once more.

**Why it stands.** It was found by the last check, and there was no time to try a fix. One would be to make no second move for slowness within one epoch.

**Test.** As one of [the known issues](../docs/reference/known-issues.md), the case is expected to stand.
