# 1816: Rows whose keys were `json` merged in clients

Case: `delivery.json_keys_merge_in_clients`.

**How it showed.** A view was grouped by `doc -> 'a'`, of the type `json`. One group was NULL, and another was the document `null`. The Python client held one row for both, and later failed on a delete.

**Cause.** The snapshot named that column as the key. Freshet tells `json` values apart by their text, but a client parses them. So it can't tell NULL from `null`, `[1]` from `[ 1 ]`, or two numbers that it rounds alike.
The planner already found no key in a `jsonb` column, for another reason.

**Fix.** Rows whose key has a document, or an array of them, are sent as a bag.

**Test.** The one of the case's name, in `crates/delivery/src/channel.rs`.

**Cost.** A change of such a row is a `delete` of the whole old row and a `put`, where it was only a `put`.
