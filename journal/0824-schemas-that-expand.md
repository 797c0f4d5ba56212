# 0824: A batch's schema can't fill a gateway

**How it showed.** A Parquet file of 450 kB with no rows took a gateway of 256 MiB past 1,200 MiB. A footer of 60 MB took it to 1,082 MiB.

**Cause.** [0715](0715-decoders-announce-what-they-allocate.md) checked the pages, but not the metadata. The Parquet library copies a group's name for each column in it. In an Arrow schema, which a Parquet footer may hold too,
any number of fields can share one name, and each gets a copy. An Arrow batch's buffers were announced one by one, though they are decompressed together.

**Fix.** A footer's size and its columns' paths are announced before it is read (`formats/src/parquet/footer.rs`). An Arrow header is refused if its shared parts make it over four times as large, plus 1 MiB. A batch's buffers are added up.

The decoders' fuzzer now measures all that a decoder holds, and runs batches under a supervisor, as a gateway does. It also has Avro, nested Arrow types, and Parquet's encodings and compressions.

**Tests.** `a_footer_can_not_multiply_a_name`, `a_schema_can_not_multiply_a_name` and `the_buffers_of_a_batch_are_announced_together` in `crates/formats/tests/it`.

**Cost.** A footer or a schema needs room for 32 times its size while it is read.
