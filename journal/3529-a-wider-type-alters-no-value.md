# 3529: A wider type alters no value

## Found by
The case `sink_alters_values_that_fit`. A `json` lost a member in a `jsonb`, and the `real` 0.1 became the `float8` 0.1.

## Cause
`fits` took `jsonb` for wider, and a `real` was sent as its shortest text.

## Fix
A `real` is printed as a `float8` for such a column. A `jsonb` for a `json`, and a `float8[]` for a `real[]`, are refused.

## Cost
An existing sink to such a column waits until its type is changed.

## Test
It is tested by `sink_destinations::sink_alters_values_that_fit`.
