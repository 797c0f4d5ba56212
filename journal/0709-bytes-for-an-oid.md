# 0709: A client's bytes are trusted only as `bytea`

**How it showed.** Three bytes of Arrow's binary type were accepted into a column of the type `oid`. Printing them panicked, so streams broke off and a view was stopped (`arrow_bytes_poison_oid`).

**Cause.** The types that are stored as bytes in an encoding of our own were listed by name, and the list lacked `oid` and its relatives.

**Fix.** The list is gone. Bytes pass unchecked only into `bytea`.

**Test.** `arrow_bytes_poison_oid` in `crates/formats/tests/it/arrow_stream.rs`.

**Cost.** None.
