# 1721: A `name` is cut, and an empty array sorts first

Cases: `views.long_name_and_empty_array_differ`, and `views.long_identifier_is_not_cut`, which [1725](1725-identifiers-are-cut.md) fixed later.

**How it showed, and the cause.** See [1601](1601-a-long-name-and-an-empty-array.md).

**Fix.** A `name` is a kind of text, like `varchar`. A cast, a write to such a column, and a constant or text that takes the type from its context cut it to 63 bytes. A source refuses a key that would be cut. A cast to `"char"` keeps one byte.

PostgreSQL sorts `[]` first only at the top level. So a `jsonb` keeps its bytes, which are also those of its parts. Only comparisons and the encoding of rows and keys take an empty array for no bytes at all.

`INSERT INTO u TABLE t` and `WITH .. TABLE w` were syntax errors, since `TABLE` was read as a query only after a few words.

**Tests.** The records under the case's name in `sql/tests/slt/kinds_of_text.slt`, and `a_long_name_is_cut` in `formats`.

**Cost.** The encoding of `[]` and the catalog changed. A `name` column no longer keeps a longer text.

**What is left.** Identifiers are not cut. A column's name is also that of a field in a batch, so cutting it would make a working producer's field unknown, and lose its values.
