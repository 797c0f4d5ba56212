# 1220: A parameter keeps its kind of text

**How it showed.** A parameter that was declared as `bpchar` kept its trailing spaces beside a `varchar` (`char_parameter_is_text`). Of 660 queries with a parameter of each type of text, 77 had other answers than PostgreSQL's.
Among them, a `text` lost its trailing spaces beside a `char(n)`.

**Cause.** All three types became one bare literal, which takes its type from its context.

**Fix.** `Parameter::declared_as` keeps the type where it matters, and the binder treats the value as a cast to it. A type that the server only inferred counts as none.
The same comparison found three more rules of PostgreSQL, which the binder now follows: several constants of an `IN` list take the type of the value that is looked for, `nullif` compares as `=` does, and a constant can be a `varchar` in a query that has no `char(n)` column.

Three of the queries still differ, which is the known issue `char_parameter_loses_its_spaces`: `LIKE`, `concat` and `to_json` do not see the trailing spaces of a `bpchar` parameter, which has no length to be padded to.

**Test.** `char_parameter_is_text`, in the gateway's `postgres.rs`.

**Cost.** A query by key with a `bpchar` parameter is planned in the general way.
