# 0607: The clients altered values

| Case | How it showed, and why | Fix |
| --- | --- | --- |
| `python_stores_repr_of_bytes` | `b"ab"` was stored as five bytes, since every unknown type went through `str`. | Bytes are sent in hexadecimal, at any depth. |
| `typescript_rounds_json_integers` | Long integers were looked for only as items of arrays, so those in a document were rounded. A `bigint` was sent as a string. | Every number is looked at, and a `bigint` is sent as a number. |
| `typescript_empty_list_hides_rows` | An empty array was spelled NULL, so `NOT IN` gave no rows. | It becomes `= ANY('{}')` or `<> ALL('{}')`, and vanishes from a longer list. |
| `watch_mangles_json` | `freshet watch` and `freshet sql` parsed numbers into doubles, and exited at 1e400. | They print the gateway's JSON as it came. |
| `watch_exits_on_equal_json` | `freshet watch` took a row that changed from NULL to JSON's null for a breach of the protocol. | Only the testing tools are that strict. |

**Tests.** Those named after the cases, in `freshet`'s `clients.rs` and the client's `replica.rs`.

**Cost.** An empty array outside a list is now a syntax error, where it was NULL.
