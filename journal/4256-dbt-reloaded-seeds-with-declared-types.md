# 4256: dbt loaded unchanged seeds with declared types again

**Found by** a review of [4012](4012-dbt-loaded-an-unchanged-seed-again.md).

**How it showed.** A second `dbt build` failed if a seed had a `timestamptz(0)` or a `char(3)`, and a model joined it to a table with a retention.

**Cause.** The adapter cast the file's values to the types in the information schema. Those lack a time's places and an array's items, and a bare `character` has one letter.

**Fix.** It casts to the seed's own `column_types`. A text's length is left out, since a cast cuts what a column keeps whole.

**Test.** The seed of `deploys::dbt_threads_conflict_over_a_reader` has both types and an array.
