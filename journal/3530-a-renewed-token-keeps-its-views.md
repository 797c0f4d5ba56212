# 3530: A renewed token keeps its views

## Found by
The case `renewed_token_ends_subscription_to_renamed_view`.

## Cause
The clients left out `after` to get a snapshot for a new token. Only a request with `after` follows a view's former name.

## Fix
They keep `after`, and add `snapshot=true`. The gateway treats that as it does an epoch that the store has lost.

## Cost
The clients need a gateway that knows the parameter.

## Test
It is tested by `clients::old_rows_do_not_pass_for_live_in_hooks` and `old_rows_do_not_pass_for_live_in_python_or_in_watch`.
