# 3516: A proxy's 500 doubled a named load

## Found by
The case `libraries.proxy_500_doubles_named_load`. Run again, the load stored its rows twice.

## Cause
The 500 passed for a refusal, so the load left a checkpoint before a batch that was stored.

## Fix
The load follows the rule of [3515](3515-only-a-gateway-settles-a-batch.md), and leaves a checkpoint only after a gateway's own refusal, or a 413 whose batch is known not to be stored.

## Cost
None.

## Test
It is tested by `producers::proxy_500_doubles_named_load`.
