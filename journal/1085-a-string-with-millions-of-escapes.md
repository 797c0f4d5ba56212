# 1085: The TypeScript client reads a string with millions of escapes

**How it showed.** A message that had sixteen digits in a row, and a string with six million line breaks, threw `RangeError`. A subscriber got it again at each attempt.

**Cause.** To keep long integers, the client skipped each string with a regular expression, which took stack for each escape.

**Fix.** The expression matches single quotes and escapes, and the client keeps track of whether it is in a string.

**Test.** `typescript_rounds_json_integers` in `crates/freshet/tests/it/clients.rs` has such a reply.

**Cost.** None.
