# 1512: A stuck thread for lookups left queries by key unanswered

**How it showed.** With that thread of one worker stopped, queries by key failed after a minute, and the status said `healthy` (`stuck_lookups_are_never_answered`).

**Cause.** Nothing watched that thread. Epochs do not need it, so the worker seemed well.

**Fix.** When it has answered nothing for 3 s, the lookups that wait go to the engine's thread, as those do for which its queue has no room.

**Test.** `stuck_lookups_are_never_answered` in `worker/src/questions.rs`.

**Cost.** A lookup that takes over 3 s is computed twice. While the thread stays stuck, lookups take 3 s until 1,024 of them have filled its queue, and the status does not say why.
