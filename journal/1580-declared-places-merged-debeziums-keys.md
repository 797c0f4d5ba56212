# 1580: Narrow types merged Debezium's keys

Cases: `sources.debezium_keys_merge_by_declaration`, and `sources.debezium_keys_merge_by_spelling`, which [was fixed later](1750-debeziums-keys-remember-their-spelling.md).

**How it showed.** A table's key was a `timestamp(0)`, `varchar(1)`, `numeric(9, 1)` or `real`. Of two events whose keys differed only in what that type rounds or cuts, the second replaced the first one's row, without an error.

**Cause.** Only tables that follow PostgreSQL [checked their keys](1548-declared-places-merged-keys.md).

**Fix.** The keys of Debezium's events and tombstones get the same check, and so does one that would lose nanoseconds. Such an event goes to the table of errors.
Records without an envelope are still rounded, like the rows of a batch, since they copy no other table.

**Test.** `debezium_keys_merge_by_declaration`, in the gateway's `source/kafka/debezium.rs`.

**Cost.** An event is refused even if no other row has the altered key. Each key is converted and printed once more, which was not measured.

**What was left.** Texts that were only spelled differently still merged, in a `char(n)` or a type that is no text. A record must be judged by itself, and Debezium also sends strings for a `char(n)` with its padding, and for decimals and UUIDs.
The check that PostgreSQL's text keys get would therefore refuse sound tables. A fix needs the source's type, which an event has only if the connector is told to add it. That was not tried.
