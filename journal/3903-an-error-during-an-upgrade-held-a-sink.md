# 3903: An error during an upgrade held a sink

The case `screens_and_sinks.upgrade_during_error_holds_sink` found it. A view was in error when its store was upgraded from format 3, and its sink then waited for `RESUME` although no event was missing.

Format 3 stored no cause for a gap, so an open one counted as a stop. The error that went on made it both, and nothing can be counted in such a gap.

A stop ends only with a switch of the backlog to a new view. So if the view is in error, and the last switch is older than the gap, the gap has been an error from its beginning. It now gets that cause. Its doubts are not known, so the sink still waits if the net change lacks an event.

This costs nothing. The case is its test, since it needs the binary of format 3.
