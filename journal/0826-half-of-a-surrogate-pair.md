# 0826: Half of a surrogate pair stopped the command line

**How it showed.** One row with the `json` value `"\ud800"` made `freshet watch` and `freshet sql` fail for every reader of its view. The decoders' fuzzer found the value.

**Cause.** JSON's grammar allows that string, but a Rust string can't hold it.

**Fix.** It is shown as it was written.

**Test.** `half_of_a_surrogate_pair_is_shown_as_it_was_written` in `crates/client/src/exact.rs`.

**Cost.** None.
