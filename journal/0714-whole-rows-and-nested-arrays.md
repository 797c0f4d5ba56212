# 0714: Whole rows, and arrays of arrays

**How it showed.** A row whose columns were all NULL was no JSON object and was not counted. `count(DISTINCT (a, b))` told `1.0` from `1` in `jsonb`, and `0` from `-0`.
An array of arrays that was cast to `text[]` became an array of their texts (`rows_and_nested_arrays`).

**Cause.** A row was taken for missing if all its columns were NULL. Rows were compared by their text. A cast of an array was applied to each item, whatever the item was.

**Fix.** An outer join marks the rows of the side that it pads, with a column that is never NULL or else with a constant, and only that mark makes a row NULL.
A value that has several spellings enters a row's text by its key. The cast is refused, as arrays of arrays are everywhere else.

**Test.** The records marked `rows_and_nested_arrays` in `crates/sql/tests/slt/corners.slt`.

**Cost.** A query that reads a whole row of an outer join may keep one more column.
