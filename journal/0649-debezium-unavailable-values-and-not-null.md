# 0649: An unavailable value broke NOT NULL

**How it showed.** Debezium's update of a row that the table lacked stored NULL in a `NOT NULL` column, and `IS NULL` did not find it (`debezium_null_in_not_null`).

**Cause.** The value is in no event that Freshet has seen, and the planner trusted the constraint.

**Fix.** In a table of Debezium's changes, the planner takes only the key for never NULL. Dropping the row would lose its other columns. An event with an explicit NULL still goes to the table of errors.

**Test.** `avro::debezium_null_in_not_null`.

**Cost.** Queries of such tables keep their checks for NULL.
