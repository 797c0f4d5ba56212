# 2084: The TypeScript client stored a `Blob` as `{}`

Case: `delivery.typescript_stores_blob_as_braces`. An attack on [1821](1821-typescript-missed-bytes-of-another-realm.md) found it.

**How it showed.** A `Blob`, a `Promise` that had not been awaited, or an object whose `toJSON` gives an `ArrayBuffer` was sent to a `bytea` column. The batch was acknowledged, and the table got the text `{}`. `new Number(NaN)` became NULL.

**Cause.** The client had a list of the classes that have no form in JSON, and there are many more.

**Fix.** It refuses any object without fields, unless its built-in class is that of a plain object, an array or a boxed value. A boxed number is sent as the number.

**Test.** `typescript_rounds_json_integers` in `crates/freshet/tests/it/clients.rs` has these values too.

**Cost.** A batch with an `Error` that has no fields of its own, or with a `RegExp`, is now refused. It used to store `{}`.
