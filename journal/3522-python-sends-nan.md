# 3522: Python sends NaN

## Found by
The case `libraries.python_client_cannot_send_nan`. The batch was refused as invalid JSON.

## Cause
`json.dumps` writes NaN and the infinities as bare words.

## Fix
They are put in quotes, at any depth.

## Cost
A row whose text has one of these words is scanned once more.

## Test
It is tested by `producers::python_client_cannot_send_nan`.
