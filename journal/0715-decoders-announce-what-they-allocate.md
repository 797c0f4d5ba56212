# 0715: The decoders announce what they will allocate

**How it showed.** A Parquet file of 108 bytes aborted a gateway (`parquet_aborts_gateway`). Four kinds of small batch took one past 1,200 MiB (`batch_fills_memory`): NULLs of a huge fixed width,
a gzip page that understates its size, an Arrow dictionary of lists, and an array as text.

**Cause.** The Parquet library allocates by counts and widths that the file declares, and decompresses some streams to their end. Our own estimates left out lists in dictionaries, and the items of an array's text.

**Fix.** Every Parquet page now passes two checks. Before it is decompressed, gzip, Brotli and LZ4 frames are tried against the declared size. Afterwards, its lists, dictionary entries, lengths and shared prefixes are announced to the batch's supervisor.
A step has fewer rows if its columns are wide. Nested strings are read as views too. The two estimates are mended.

**Tests.** Those with the cases' names in `crates/formats/tests/it`, and `a_page_can_not_expand_beyond_its_declared_size`.

**Cost.** A gateway decompresses gzip and Brotli pages twice. That was not measured.
