# 0790: Members flush before a small worker joins

**How it showed.** A joiner with `--memory 64MiB` took over 560 MiB (`small_joiner_passes_memory`).

**Cause.** A new owner loads whatever the old one had in memory, and shares go by threads alone.

**Fix.** A joiner with less memory for each thread than the members waits while its share would take over three quarters of its memory. The members are told each second to flush most of their state, as before a leave. Their budgets come back 3 s after the last such order.

**Test.** `small_joiner_passes_memory`, in `coordinator/src/steer/tests_of_room.rs`.

**Cost.** The joiner of the case still peaks at 290 MiB, which is 26 MiB more than is promised. Such a join takes some seconds more, and the members then read the flushed state from disk. They flush only down to a sixteenth of their budgets, so a joiner that is far smaller still is let in after a minute, and passes its memory. So does one that replaces a member.
