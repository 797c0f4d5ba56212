# 3505: A key in a text column has two spellings

## Found by
The case `connectors.text_key_keeps_stale_row`. A key went from 1.5 to 1.50, and the row `1.5` stayed for good.

## Cause
An update staged only its new row, which a `text` column takes for another key.

## Fix
If the table holds a column of the key as text, and its spelling changes, the old row is staged as a delete. Other tables still get an update, which keeps their further columns. Only `numeric` and its arrays are concerned: a view keyed by a float, an interval or `jsonb` is refused as having no key.

## Cost
None.

## Test
It is tested by `sink_destinations::text_key_keeps_stale_row`.
