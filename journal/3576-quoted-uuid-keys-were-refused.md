# 3576: Keys that were UUIDs in JSON were refused

The case `json_uuid_keys_are_refused` found this regression of 3550. All 100 rows went to the table of errors.

The key was a UUID as JSON, and no value at all as a text with quotes. That counted as two meanings.

A JSON string is no longer a candidate for the format `text` if its column is no text, and it is a value only without its quotes. Other formats still count, so `"12"` stays in doubt for an `int`, whose four bytes it may be.

The test is `json_uuid_keys_are_refused`.
