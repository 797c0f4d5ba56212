# 3526: A hook's old rows stay old

## Found by
The case `hook_calls_old_rows_connected`. A query changed and changed back during an outage, and its old rows were `connected`.

## Cause
The held results were matched with the queries by their text, although their subscription had ended.

## Fix
Ending a subscription marks its results as no query's.

## Cost
One more render when a query changes.

## Test
It is tested by `clients::old_rows_do_not_pass_for_live_in_hooks`.
