# 1552: A word went on after a combining mark

Cases: `views.word_goes_on_after_a_mark`, and `views.regex_differs_in_rare_corners`, which stands.

**How it showed.** `\y`, `\m` and `\M` found no edge of a word at a combining accent or at `‿`, where PostgreSQL finds one.

**Cause.** [1441](1441-a-regular-expression-takes-the-longest-match.md) took those characters out of `\w`, but left the edges to the `regex` crate.

**Fix.** Our own automaton decides on the edges, and the crate searches for such an expression only in ASCII.

**Test.** The record under the first name in `sql/tests/slt/consistency.slt`.

**Cost.** An expression with such an edge reads other texts, and those of over 16 KiB, a character at a time. That was not measured.

**What is left.** Case is ignored by Unicode's folding, where PostgreSQL takes only a character's upper and lower case in its locale. And one of 8,000 random expressions had a group that was NULL in place of empty. No fix was tried for either.
