# 1424: Bytes before, after or between inputs were skipped

Case: `sources.joined_parquet_files_lose_rows`.

**How it showed.** Of two Parquet files that `cat` had joined, a gateway and `freshet ingest` loaded one, and reported success. A search of every reader found more:

- A Parquet file whose pages ended early was loaded as far as they went.
- An Arrow stream that began with its end marker was acknowledged, whatever followed.
- `freshet ingest` sent nothing of a CSV file with one line, so nobody checked that the line was a header.
- A Kafka batch was read only to the end of its first frame of LZ4, and a record only to the end of its value.

**Cause.** A Parquet file is read from its last footer, whose positions count from the start of the input. The other readers stopped where they had enough.

**Fix.** Whatever comes before a Parquet file leaves as many bytes before its footer that the footer does not account for. That many bytes at the head are searched for the start of a file, and the rows are counted.
Refusing every such gap would refuse sound files, since many writers put metadata there. The other readers go on to the end of their input.

NDJSON, gzip bodies, Avro values and the other compressions in Kafka already read or refused every byte. Two CSV files that are joined are one file, whose second header is a row.

**Tests.** `joined_parquet_files_lose_rows`, `parquet_rows_without_pages_are_missed` and `arrow_skips_bytes_after_an_end` in `formats`, `kafka_skips_trailing_bytes` in `kafka`, and `parquet::ingest_skips_part_of_a_file`.
By hand, files from pyarrow 12 and 27, DuckDB, Polars and fastparquet were all loaded, and every pair of them was refused.

**Cost.** `freshet ingest` makes two more reads of each Parquet file. A sound file is refused if one of its first values is itself an uncompressed Parquet file, and its writer left a gap as long as that value's position.
