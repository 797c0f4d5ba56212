# 0725: A live query got a snapshot across an error

**How it showed.** A live query that resumed across an error of its view got a snapshot where a delta is promised (`live_query_resume_snapshot`, and the audit's `moving_errors`).

**Cause.** Workers gave no rows of a view that was in error, so the query could not be worked back to the subscriber's epoch.

**Fix.** Workers give the rows that do not fail when they are asked to. [0235](0235-resuming-across-an-error.md) has the design.

**Test.** `a_reader_resumes_from_before_an_error_that_still_lasts_and_gets_a_delta` in `crates/gateway/tests/it/live.rs`.

**Cost.** Questions for rows have a new field.
