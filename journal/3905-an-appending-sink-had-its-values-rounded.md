# 3905: An appending sink had its values rounded

The case `appending_sink_rounds_after_alter` found it. After `ALTER .. TYPE NUMERIC(18)`, a sink of inserts stored 1.25 as 1.

A sink checked its table's types when it connected, and later only if it was keyed and the table had new files. Now each transaction compares the types with those that were checked, under the lock that keeps them from changing. If they differ, the sink connects again.

A harmless change of type makes the sink wait for a moment. The test is `sink_destinations::appending_sink_rounds_after_alter`.
