# 3527: No JSON value ends a subscriber

## Found by
The case `one_json_value_ends_python_subscribers`. An integer of 5,000 digits, a huge exponent or deep nesting ended every Python subscriber.

## Cause
`int`, `Decimal` and Python's parser have limits that `json` lacks. TypeScript's reviver and its identities of rows were recursive too.

## Fix
Such numbers arrive as a `Decimal` or as text. Both clients parse and compare deep values without recursion.

## Cost
Deep values are parsed slowly in Python.

## Test
It is tested by `producers::one_json_value_ends_python_subscribers`.
