# 0553: RANGE frames near the ends of a type

**How it showed.** A frame over a `time` wrapped around at midnight, so that a row's count was 0. Near the limits of an integer the view was in error (`time_frame_wraps`, `range_frame_wraps_or_fails`).

**Cause.** A frame's limit was computed like any sum, in the type of the sort key.

**Fix.** A time is compared as an interval, and an integer as a wider number. A limit beyond the range of timestamps lies before or after all of them.

**Test.** The records under these names in `sql/tests/slt/consistency.slt`, whose answers are PostgreSQL's.

**Cost.** Such a window stores its wider sort key beside the column, and does not share an operator with calls that have no such frame.
