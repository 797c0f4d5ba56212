# 0804: Offsets with seconds, days in a frame of times, and tiny powers

**How it showed.** A timestamp with the offset `+05:53:28`, as PostgreSQL prints old times, was refused. A `RANGE` frame over a `time` counted the days of its offset, which PostgreSQL ignores.
`power(0.1, 1000)` failed, and `-1` to an odd power of 20 digits was `1`.

**Cause.** The parser ended an offset at its minutes. A frame's limit was computed as an interval. A power was first computed as a float, and as nothing else if its exponent was beyond 64 bits.

**Fix.** The seconds are read, the days and months are dropped, a power that is too small is zero, and every whole exponent is applied exactly.

**Tests.** The records on offsets and powers in `sql/tests/slt/corners.slt`, and the one on a time of day in `consistency.slt`.

**Cost.** None.
