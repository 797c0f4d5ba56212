# 1441: A regular expression takes the longest match

**How it showed.** `regexp_match('12.50 kg', '\d+|\d+\.\d+')` was `12`, and `(.*?)(\d+)(.*)` had other groups than in PostgreSQL. Removing `[^[:alpha:]]` from `café` left `caf`. The documents listed both as differences.

**Cause.** The `regex` crate follows Perl: the first alternative that matches wins, and named classes are ASCII. PostgreSQL takes the longest match, or the shortest if the first quantifier is lazy, and then divides it among the groups.

**Fix.** The crate only says whether and where a match begins. An automaton of our own finds its end, and divides it by PostgreSQL's rules. It replaces the Pike VM that long texts had, and also runs the expressions that are too large for the crate. Named classes cover Unicode. A range may begin or end with a hyphen, `\x` takes all hexadecimal digits that follow, and `\w` has no combining marks.

**Tests.** The last records of `sql/tests/slt/consistency.slt`. The fuzzer's `expressions` composes ambiguous expressions, and agrees with PostgreSQL on them.

**Cost.** `LIKE` and `~` match as before, but compile twice. The functions that return a match read it once more, and up to twice for each group, a character at a time. That was not measured.
A group in a repetition that can end in several places takes time quadratic in the match, and can be interrupted.
