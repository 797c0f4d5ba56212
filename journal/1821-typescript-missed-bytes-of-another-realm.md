# 1821: The TypeScript client missed the bytes of another realm

Case: `delivery.typescript_misses_foreign_bytes`. An independent review of [1819](1819-typescript-stored-the-json-of-bytes.md) found it.

**How it showed.** A `SharedArrayBuffer`, or an `ArrayBuffer` that another realm had made, was sent to a `bytea` column. The batch was acknowledged, and the table got the text `{}`. Such a `Uint8Array` was refused.
A realm is a set of JavaScript's built-in classes, and each frame of a page or context of `node:vm` has its own.

**Cause.** The client recognized bytes, maps, sets and dates with `instanceof`, which knows only the classes of its own realm.

**Fix.** It asks for the object's built-in class by name.

**Test.** `typescript_rounds_json_integers` in `crates/freshet/tests/it/clients.rs` has these values too.

**Cost.** One more call for each object that is sent, which was not measured.

Since 1819, a batch is also refused for a `Map`, a `Set` or an invalid `Date` in a field that the table does not have and would ignore. The client does not know the table's columns, so leave such a field out.

## What held

The same review tried these with real processes.

| Fix | Tried | Result |
| --- | --- | --- |
| [1816](1816-json-keys-merged-in-clients.md), [1710](1710-a-view-grouped-by-a-numeric-lost-its-key.md) | 28 views over `json` keys and plain `numeric`s of several spellings, under 26 rounds of changes. Each was polled whole, with a filter and through a live query, and resumed on either of two gateways. Two were also read by their keys. | After each round, the client's rows equalled a `SELECT`. |
| [1817](1817-a-malformed-parameter-was-stored.md) | 19 URLs with stray percent signs, cut or encoded surrogates and Latin-1, in parameters, a filter and a producer's name. | Nothing was stored as another text, and nothing valid was refused. |
| [1818](1818-a-truncate-ended-a-live-query.md) | While an epoch was stuck on a damaged batch, its table was truncated, or dropped with its view and created again. | The table's live queries went on with a snapshot, and the view's subscriptions ended with `view_dropped`. |

A `TRUNCATE` of such a table waits if a materialized view reads the table, as it did before 1818. It finishes once the batch is restored, and the subscribers then get a snapshot.
