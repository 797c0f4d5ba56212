# 1870: A zero in Avro lost its places

Case: `sources.avro_zero_loses_its_places`.

**How it showed.** Avro's `big-decimal` 0.00 was stored as 0, although [a plain `numeric` keeps its scale](1700-each-numeric-has-its-own-scale.md). One with thousands of zeros after the point went to the table of errors.

**Cause.** The library printed the number. It leaves out a zero's places, and gives a small number an exponent.

**Fix.** It is printed as Avro's other decimals are.

**Test.** `avro_zero_loses_its_places`, in the gateway's `source/kafka/avro.rs`.

**Cost.** None.
