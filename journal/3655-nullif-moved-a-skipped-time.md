# 3655: `nullif` moved a time that the clocks skip

The review that wrote the cases of `answers` found it. `nullif(timestamp, timestamptz)` cast its first argument to an instant and back, which made 03:30 of a skipped 02:30.

Outside UTC it is now a `CASE`, which gives the argument itself, and so computes it twice. The test is `session_zone_arithmetic`.
