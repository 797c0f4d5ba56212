# 3404: An epoch says whether the cluster may rest after it

## Who found it
The cases `records.rested_query_gets_row_twice` and `records.now_goes_back_on_new_gateway`.

## How it showed
A client read a query over `now()` during a rest, followed it from that epoch, and got a row again. On a gateway that started during a rest, `now()` was 14 s earlier than before.

## Cause
During a rest, one epoch has many values of `now()`. Only the gateways that were connected at the time knew of that.

## Fix
The log marks each epoch after which the cluster may rest, and it rests after no other. A live query over `now()` that resumes from such an epoch gets a snapshot. A query that needs `now()` at such an epoch waits until its gateway has heard of the rest, or of the next epoch.

We did not let a query over `now()` end the rest, since a query must write nothing to the log. Nor did we infer a rest from the gap to the next epoch, since a change of leader leaves one too.

## Cost
One more field in format 4. All imported epochs have the mark.

## Tests
`resting.rs` in `crates/serve/tests` has one for each case.
