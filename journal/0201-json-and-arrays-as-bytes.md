# 0201: JSON and arrays are bytes that sort as their values do

**Problem.** Real events are nested. The binder imitated a few arrays by rewriting them into rows, which gave wrong answers
for a NULL array and could not store one.

**Options.**
- Arrow's `List` and `Struct`. Every operator, codec, checkpoint and exchange would need a case for them, and a JSON
  document has no fixed shape.
- Text. Each `->` would parse the document again, and equal documents would not be equal keys.
- Bytes in an encoding whose order is the values' order.

**Decision.** Bytes. An array is its items end to end, each encoded as a column of a row is. `jsonb` has an encoding of its
own with sorted keys. To all but `scalar` and the formats they are `bytea`, so joins, groups, indexes, state and subscriptions
took them without a change. `unnest` is one new stateless operator, and `array_agg` is one more reader of the bag that
`string_agg` keeps.

**What we got wrong.** Equal bytes are not the only equal values: `1` and `1.0` are the same `jsonb`, as `1 day` and `24 hours`
are the same interval. Keys are made canonical for that reason. The query fuzzer then found that a correlated subquery
saw the canonical form and not the row's own, which had been so for intervals all along.

**Checked.** Against PostgreSQL, 200,000 seeds of expressions gave four differences, all of a path into a `json` object that
repeats a key. That is written down and left out of the grammar. 7,183 queries from 300 seeds gave none.

**The price.** One dimension, and a lower bound of 1. The item at a position is found by walking to it. An `array_agg` is
made anew when its group changes, as a `string_agg` is.
