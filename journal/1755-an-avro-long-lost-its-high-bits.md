# 1755: An Avro `long` lost its high bits

Case: `sources.avro_long_loses_high_bits`.

**How it showed.** A malformed record had 2^63 in a `long`. The table got a 0, and there was no error.

**Cause.** A number's tenth byte has room for seven bits, of which only one fits. The Avro library drops the others.

**Fix.** If a record has ten bytes that look like such a number, the gateway walks it once more with its schema. If they are a number, the record goes to the table of errors.
Looking at the bytes alone lost as an option, since a float or a string can have the same ones.

**Test.** `avro_long_loses_high_bits`, in the gateway's `source/kafka/avro.rs`.

**Cost.** One more pass over each record's bytes, which was not measured.
