# 2162: Four known issues that stay open

[2140](2140-ten-caveats-that-are-bugs.md) describes them.

## `takeover_waits_half_a_minute`: an attempt failed

We shortened `SHORTAGE_PATIENCE` from 30 s to 2 s. The case then passed, and the survivor kept to its memory. We then killed one of two workers of 32 MiB just after two batches of 1.5 million rows, on crowded cores.

| The lost worker | Results went on, with a wait of 30 s | With one of 2 s |
| --- | --- | --- |
| stays away | after 58 s | after 24 s |
| is restarted after 4 s | after 11, 11 and 11 s | after 33, 20 and 17 s |

The survivor has by then begun to compute the unsaved epochs alone. So the shorter wait keeps the promised 5 s in neither case, and doubles the stall in the usual one. We undid it.
A fix would have to begin the takeover at once, and give it up when the worker returns.

## Three for which we built nothing

- **`wide_row_ends_subscription`.** A gateway gets a row in one message, and holds it twice meanwhile. Lifting the limit would only break its `--memory` instead. Workers would have to send a row in pieces, and the writers of JSON to take it so.
- **`crash_cuts_large_snapshot`.** A message can't be taken back, so the rest must be of the same epoch. After a crash the workers go back to a checkpoint, and their pages follow another placement. They would have to keep that epoch again as they replay it, and a read would have to continue across placements.
- **`stalled_pool_holds_up_replacement`.** The catalog holds one pending request, and its second step plans it again with the same ids ([0212](0212-replacing-takes-two-versions.md)). Several at once need another format, and a rule for which of them conflict.
