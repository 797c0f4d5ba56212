# 3290: A review of the mended losses

This is a short review of journals 3280 to 3282, and of the late rows of a table that a team ignores. It changed no code.

## Do the tests fail without their fixes?
We ran seven tests on real processes, against the builds before and after the fixes. All pass after them, and six fail before:

| Test of | Before the fix |
| --- | --- |
| A proxy's limit | The load ends with 413. |
| A replacement over a history | The statement is accepted. |
| Late rows in a pool | The late row is missing. |
| An enum's order | The mistyped list is accepted. |
| A replaced view in a fork | The sink lacks two of nine events. |
| OAUTHBEARER | `CREATE SINK` is refused. |

`a_sink_goes_on_after_its_view_was_stopped_in_a_fork` passes with both builds. So only a unit test and the simulator check that a stop keeps the saved epochs, and we did not run those without the fix.

## An enum still gives a wrong answer
PostgreSQL had the rows (1, calm) and (2, rough), and a view took the least by that column. We renamed the two labels into each other's places, so PostgreSQL's answer went from (1, calm) to (1, rough).
After the `ALTER COLUMN .. TYPE` that the problem asks for, the view had (2, rough). It kept that row until a second column of the enum was corrected too, since the copy waits for all of them.
The list changes at one epoch and the rows at a later one. It is now a known issue.

## What we only read
- A Kafka table skips no record that was written after it first saw the partition. It can skip older ones, which it was meant to read, and its readers get no error. That is now a known issue too.
- The route's tests keep their cases of a wait, a netted gap and a lost reader. Those that changed follow the new rule.
- The status names the fork that a sink waits for after a replacement. The manual now says that a lower `max_lag` applies to the pool's other views too.

## Open questions
- An enum's new list should take effect in the epoch in which the copy does, or the table should be unreadable in between.
- Sinks through forks have not been tried with pools, twins, policies or restores by anybody but their author.

## Afterwards
The change to Kafka tables, `cab74cb9`, was reverted. A table that stops with a clear message is better than one that goes on with a hole.
