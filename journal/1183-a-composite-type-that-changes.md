# 1183: A followed table notices that a composite type has changed

**How it showed.** After `ALTER TYPE .. ADD ATTRIBUTE`, PostgreSQL printed `(1,calm,)` where Freshet kept `(1,calm)`. The same went for an `enum`'s label inside a composite type.

**Cause.** A column's fingerprint had only the labels of an `enum`, or of an array or domain of one.

**Fix.** It has the labels and attributes of every type that the column's type is made of, found through `pg_depend`.

**Test.** `a_change_to_a_type_within_a_columns_type_is_copied_again` in `crates/freshet/tests/it/replication.rs`.

**Cost.** The check before each batch runs a small recursive query for each column of a type that is not built in.
