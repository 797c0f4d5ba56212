# 0900: The fuzzer would have passed JSON that is not UTF-8

**How it showed.** In a review. The decoders' fuzzer had come to check a row's JSON by grammar alone, because `serde_json::Value` refuses valid values such as `1e999` and `"\ud800"`.

**Cause.** `serde_json` does not check the encoding of a string that it skips.

**Fix.** The fuzzer checks the encoding first.

**Test.** `only_valid_json_passes` in `crates/fuzz/src/decoders/mod.rs`.

**Cost.** None.
