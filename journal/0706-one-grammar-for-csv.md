# 0706: `freshet ingest` cuts CSV by the gateway's grammar

**How it showed.** A file whose lines end in CR, or whose header has an inch sign, was taken whole for its header, so nothing was sent and the command exited with 0 (`ingest_takes_csv_for_header`).
One quote inside an unquoted field made it take quadratic time (`ingest_spins_on_a_quote`).

**Cause.** The command had a grammar of its own: a row ended at an LF before which the number of quotes was even.

**Fix.** `CsvRowEnds`, beside the gateway's reader, finds the ends of rows in one pass. A header whose quote is never closed is an error, and so is a row of over 64 MiB.

**Tests.** The two tests with those names in `crates/freshet/src/ingest/mod.rs`.

**Cost.** The command looks at each byte, where it used to search for line breaks. That was not measured.
