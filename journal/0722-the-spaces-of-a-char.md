# 0722: The trailing spaces of a `char(n)` mean nothing

**How it showed.** A `char(4)` column that was loaded with `'ab  '`, as a dump has it, did not equal `'ab'` (`column_type_not_kept`).

**Cause.** The type was taken for `text`, and the catalog did not remember that it had been declared otherwise.

**Fix.** A table and a view record which of their columns are `char(n)`. Trailing spaces are removed from what enters such a column by any way, from what is cast to the type, and from the constants and parameters that such a column is compared with.

**Tests.** `column_type_not_kept` in `crates/formats/tests/it/text.rs`, and the records with that name in `crates/sql/tests/slt/corners.slt`.

**Cost.** The catalog's format has changed. Such a value is read back without the spaces that it was written with.
