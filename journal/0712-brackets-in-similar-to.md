# 0712: SIMILAR TO finds the end of a bracket expression

**How it showed.** `SIMILAR TO '[[:alnum:]_]+'` matched `a.b` and not `a_b` (`pattern_matches_otherwise`).

**Cause.** The translation to a regular expression ended a bracket expression at the first `]`.

**Fix.** It now finds brackets with the function that regular expressions use.

**Test.** The records marked `pattern_matches_otherwise` in `crates/sql/tests/slt/corners.slt`.

**Cost.** None.
