# 1723: Cases, and a last quantifier

Case: `views.regex_differs_in_rare_corners`.

**How it showed.** `'ς' ~* 'σ'` was true, and a lazy optional group was NULL in place of empty ([1552](1552-a-word-went-on-after-a-mark.md)).

**Cause.** The `regex` crate ignores case by Unicode's folding, where PostgreSQL takes a character for its upper and lower case. And PostgreSQL drops a `{1,1}` or `{1,1}?` on a group at the end of a branch, together with its preference.

**Fix.** The expression is rewritten with both cases of each character and range, and then compiled as it is. That quantifier is dropped.
A comparison of characters also showed that `[[:alpha:]]` lacked the digits of other scripts, `[[:upper:]]` and `[[:lower:]]` the title-case letters, `upper` the Greek vowels with an iota below them, and that `initcap` took `²` for a digit.

**Tests.** The records under the case's name in `sql/tests/slt/kinds_of_text.slt`. By hand, 8,000 random expressions with lazy quantifiers, edges of words and either case had PostgreSQL's groups.

**Cost.** An expression that ignores case is parsed once more.
