# 4052: A stop is told to a subscriber who was away

## Found by
The case `resume_across_stop_gets_snapshot`.

## Cause
`RESUME` gives a view a new id. To a gateway that looked like a replacement, so a subscriber who had missed the `end` got a snapshot within her 60 s.

## Options
No delta is possible, since the rows from before the stop are gone. An `end` for every older epoch would end a screen that wakes a day later, and would never let an `EventSource` go on.

## Fix
Within the 60 s she gets the `end` that connected subscribers got, with the code `view_resumed`. It names her own epoch, so that she can still resume her other views from it. After that time, or with `snapshot=true`, she gets a snapshot.
A connected subscriber who looks only after the `RESUME` gets the same `end`.
Our first version did so for tables too. But a table is also resumed when only one pool's copy was stopped, so its live queries still get a snapshot.

## The snapshot in the promise check's `resumed`
That scenario stops and resumes the views of readers who nap, beside a blackout. Its judge excuses an `end` there, and no snapshot. So this bug gives exactly the report that was seen once. We have no record of that run to prove it.
