# 0825: A very wide template for a number

**How it showed.** `to_char(1, repeat('9', 1000000))` panicked, which failed its statement.

**Cause.** Rust's `format!` pads to at most 65,535 characters.

**Fix.** The function pads by itself.

**Test.** A record in `crates/sql/tests/slt/corners.slt`.

**Cost.** None.
