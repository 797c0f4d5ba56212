# 3521: A slow loop skips ahead

## Found by
The case `libraries.slow_loop_shows_old_rows_as_fresh`. After 32 s, a loop's rows were 28 s old, and `connected` with no lag.

## Cause
`live` took a turn for each message that waited in the socket, and dated it by when it was read.

## Fix
Python reads on a thread, dates each message by its arrival, and takes a turn only when none waits. TypeScript reads all that has come once its turns have taken 50 ms, and after a turn of over 3 s it also waits for a fresh message.

## Cost
A thread for each live collection in Python.

## Test
It is tested by `producers::slow_loop_shows_old_rows_as_fresh`.
