# 2021: The TypeScript client's `send` threw, refused too much, and dropped a sign

Cases: `delivery.typescript_send_throws`, `delivery.typescript_refuses_ignored_field` and `delivery.typescript_drops_sign_of_zero`.

**How it showed.** For a value that it could not send, `send` threw, so a caller's `.catch` never ran. Since [1819](1819-typescript-stored-the-json-of-bytes.md), it also refused a `Map`, a `Set` or an invalid `Date` in a field that the table ignores, which had worked.
And `-0` was stored as `0`. A subscriber to a view that had both could be left with the wrong one after a delete.

**Cause.** `send` encoded the rows before it made its promise, and did not know the table's columns. `JSON.stringify` writes `-0` as `0`, and the client also uses it to tell rows apart.

**Fix.** `send` is an `async` function. It still encodes the rows at the call, and keeps the order of the calls. If a field has such a value, it asks for the table's columns, and sends the batch if none takes that field. `-0` is written with its sign.

**Test.** `typescript_rounds_json_integers` in `crates/freshet/tests/it/clients.rs` has these values too.

**Cost.** A batch with such a field takes one more request. It is still refused if the token may not read the table. The number `-0` in a `text` column is now `-0`.
