# 3518: A named load knows its table's schema

## Found by
The case `libraries.named_load_skips_new_table_in_schema`. A load into a recreated `ops.pings` reported success and stored nothing.

## Cause
The load looked for its table by `relname` alone, and took finding nothing for an identity.

## Fix
It compares the qualified name, and fails if no table has it.

## Cost
A load that an earlier release began outside `public` is refused, and does not begin again.

## Test
It is tested by `producers::named_load_skips_new_table_in_schema`.
