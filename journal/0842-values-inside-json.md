# 0842: Values inside Arrow's structs changed on their way to JSON

**How it showed.** When a struct, a list or a map of Arrow or Parquet went into a JSON column, NaN and the infinities became `null`, and a date out of range became the text of an error. A timestamp with a named zone was refused, and Parquet calls every zone `UTC`.

**Cause.** That is what Arrow's JSON writer does.

**Fix.** Those floats become the strings `"NaN"`, `"Infinity"` and `"-Infinity"`, as in PostgreSQL's `to_json`. A time in a named zone is written in UTC. One that is out of range is an error.

**Test.** `values_inside_json_are_kept_or_refused` in `crates/formats/tests/it/arrow_stream.rs`.

**Cost.** Such floats and times are copied once more.
