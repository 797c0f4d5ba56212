# 0707: A CSV header can name a column whose name has spaces around it

**How it showed.** CSV and `COPY` stored NULL in a column named `"amount "`, and acknowledged the rows (`copy_drops_spaced_column`, `copy_drops_a_column`).

**Cause.** Every name in a header was trimmed, and a field that names no column is ignored.

**Fix.** A name is trimmed only if no column has it as it is.

**Test.** `copy_drops_spaced_column` in `crates/formats/tests/it/text.rs`.

**Cost.** None.
