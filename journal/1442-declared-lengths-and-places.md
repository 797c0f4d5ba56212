# 1442: Declared lengths and places

**How it showed.** `concat`, `LIKE` and `to_json` did not see the trailing spaces of a `bpchar` parameter (`char_parameter_loses_its_spaces`). Nor did `concat`, `format`, `octet_length` and JSON see those of any `char(n)`.
A `timestamp(0)` column kept all six places, and a `varchar(n)` the spaces beyond its length. An aggregate over a recursion, or over a CTE that is a `VALUES` list, took its rows by value.

**Cause.** A `char(n)` is stored without its spaces, and only patterns had them put back, for which a `bpchar` has no length. The catalog did not record a column's places. Rows that are known while planning had no position.

**Fix.** A `bpchar` constant is a `char(n)` of its own length. Whatever prints a value pads it, and each branch of a `CASE` or `coalesce` to its own length. Statements and ingestion round a time to its column's places, and cut those spaces. Such a CTE is ordered by position.

**What is left.** All values of a `numeric` expression have one scale, which is 18 where none is declared (`numeric_has_18_places`). A scale for each value needs another representation in rows, keys, sums and Arrow columns, and was not tried.
`varchar(n)` still takes a longer text, which PostgreSQL refuses. No answer is wrong by that, and refusing would break producers that work.

**Tests.** The records under the case's name in `sql/tests/slt/consistency.slt`, `char_parameter_is_text` in the gateway, and `a_timestamp_keeps_only_its_declared_places` and `a_varchar_loses_only_the_spaces_beyond_its_length` in `formats`.

**Cost.** The catalog's format changed. Ingestion visits each value of such a column once more.
