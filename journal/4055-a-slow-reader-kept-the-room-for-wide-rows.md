# 4055: A slow reader kept the room for wide rows

## Found by
A review of the manual, which said both that a slow reader delays nobody and that one of a wide row does.

## Cause
A thread writes a wide row's JSON, and held its share of 32 MiB until the client had taken the last piece.

## Fix
A thread that waits for its client ends its turn after 100 ms if others wait. When she wants more, a new one writes the row again and passes over what she has.

## Cost
Under contention the beginning of a row is encoded again in each turn. A turn lasts at least twice as long as that takes.

## Test
`a_slow_reader_of_a_wide_row_keeps_nobody_waiting` in `crates/delivery/src/wide_rows.rs`.
