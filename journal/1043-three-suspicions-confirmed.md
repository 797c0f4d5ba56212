# 1043: Three suspected wrong answers were real

**How it showed.** Reviews had suspected them, and a comparison with PostgreSQL 15 confirmed them.

- `sum(x)` over nothing but `-0` was `0`.
- `json_object_agg(k, v) OVER ()` sorted the items of an `unnest`, so of two values for one key `jsonb_object_agg` could keep the wrong one.
- `filter.a=ab%20` found nothing in the live query `SELECT k AS a`, where `k` is a `char(4)`. It ignored the space for `SELECT s AS k`, where `s` is a `text`.

**Cause.** An exact sum has no sign of zero. The order of the input was given only to an aggregate without sort keys, and that one has two of its own. The filter looked the column up by its name, in the relation that the query reads.

**Fix.** A sum of floats counts its `-0`s, and is `-0` if that is all of its values. The order of the input comes before an aggregate's own keys. The binder says which columns of a live query are `char(n)`.

**Tests.** The last records of `sql/tests/slt/consistency.slt`, and `column_type_not_kept_by_filters_and_the_catalog` in the gateway.

**Cost.** A sum of floats keeps one more count, so its state has changed. `sum(CASE WHEN at > now() - .. THEN x ELSE 0 END)` over floats also keeps the rows outside its window, as other aggregates do.
