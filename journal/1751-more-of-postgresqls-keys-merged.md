# 1751: More of PostgreSQL's keys merged

Case: `sources.pg_keys_merge_by_spelling`.

**How it showed.** Two keys of a followed table became one, and the status named no problem. They were the texts `[1]` and `[1.0]` in a `jsonb`, `1 day` and `24:00:00` in an `interval`,
a time and its milliseconds in a `timestamp`, and the bit strings `1` and `01` in a `numeric`.

**Cause.** A text key had to be as Freshet prints it, but some types print equal values differently. The check passed whatever it could not parse, though a row's decoder also reads milliseconds and JSON arrays.
And only strings and enums counted as text.

**Fix.** A text key must be as Freshet prints the key that it encodes. The check reads what the decoder reads. Every type counts as text but numbers, times, truth values, bytes and `jsonb`, and [bits of a fixed length](1759-a-key-of-one-bit-was-refused.md).

**Test.** `pg_keys_merge_by_spelling`, in the gateway's `source/postgres/values.rs`. Only the case covers the bit strings.

**Cost.** Such a table waits at the first key in another form, even if no other row has the result. So does one whose key is a number with a fraction there, and a timestamp or an interval here.
