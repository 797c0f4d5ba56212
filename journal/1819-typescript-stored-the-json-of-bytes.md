# 1819: The TypeScript client stored the JSON of bytes

Case: `delivery.typescript_stores_json_of_bytes`.

**How it showed.** A `Buffer` was sent to a `bytea` column, in a batch or as a parameter. The table got the text `{"type":"Buffer","data":[1,255]}`. An `ArrayBuffer`, a `Map` and a `Set` became `{}`, and an invalid `Date` became NULL. All were acknowledged.

**Cause.** That is what `JSON.stringify` makes of them.

**Fix.** Bytes are sent in hexadecimal, as the Python client sends them. The other values, and typed arrays of other items, are refused before anything is sent.

**Test.** `typescript_rounds_json_integers` in `crates/freshet/tests/it/clients.rs` has these values too.

**Cost.** A `Buffer` inside a JSON document is now such a string, and no longer an object.
