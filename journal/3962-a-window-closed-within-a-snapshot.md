# 3962: A window closed within a snapshot

**Found by.** An independent test of the core, with `window_closes_within_repeatable_read`.

**How it showed.** After a worker's restart, one transaction counted 0 closed windows and then 1.

**Cause.** A newer epoch counted as the snapshot if nobody had written since. But a window closes one epoch after the write that moves its watermark.

**Fix.** A view with `EMIT ON WINDOW CLOSE` counts as one that changes without a write.

**Cost.** Reading it fails with 40001 whenever the workers have given the snapshot up.

**Test.** `window_closes_within_repeatable_read`.
