# 2650: A review of how values are read

## What was tried

The rule is that a value is stored as its sender meant it, or the batch is refused with the cause. It was tried on a running cluster.

- About 60 kinds of value in Arrow and Parquet, written by pyarrow, pandas, polars and DuckDB, each against 26 column types.
- About 70 spellings in CSV and JSON against the same types, compared with `COPY` in PostgreSQL 18, and 36 bodies of `COPY` in its three formats.
- 70 variants of a CSV file and 49 of an NDJSON file, as people save them, through HTTP and through `freshet ingest`.
- Instants, with the infinities and the year 12345, in results, arrays, `to_json`, keys of deletes, `freshet sql` and `freshet watch`, and back in.

## What did not hold

| Input | It gave | Now |
| --- | --- | --- |
| `df.set_index("id").to_parquet()` with the ids 1, 2, 3 | NULL in `id`, since pandas saves such an index only as a note | Refused |
| pandas' `NA` and `NaT` in the Python client | The texts `<NA>` and `NaT` | NULL |
| NumPy's values in the Python client | Strings inside `jsonb`, and a long array with `...` for its middle | Numbers and lists |
| DuckDB's `VARIANT` for `jsonb` | Its encoding, as an object | Refused |
| A pandas `Period` | 684 for January 2027 | Refused |
| Midnight in Tokyo, from Arrow, for a `date` | The day before, although the same frame as CSV gave the right day | The day in its own zone |
| A `float32` of 2³¹ for an `integer` | 2147483600, its shortest text | Refused |
| A date, or 20270104, for a `time` | Midnight | Refused, as in PostgreSQL |
| `{"v": 2, "v": null}` | 2 | Refused, as two values are |
| Late rows and warnings | Nothing in `freshet sql`, the console or a client's `sql`, and only a field of a producer's result | Shown |
| A folder `day=..` with files that have `meta.day` or `_day` | A needless refusal | Read |
| A JSON array for `= ANY($1)` | A needless refusal | Read |

pandas' note has the range, so the ids could be made from it. But it survives when a table is filtered or split among files, and would then give wrong ids.

## What held

Unsigned and 256-bit numbers, `INT96`, nanoseconds, durations, dictionaries and maps were kept, rounded to the column's declared places, or refused. So were exponents,
Excel's serial dates and separators of thousands. The instants came back equal. Years BC are refused.

## Camel case

A field whose name is not exact waited for the end of its row, in case the exact name followed, and was scanned twice. It is now read at once. If a second field for its
column then comes, or the row fails in any other way, the row is dropped from the builders and read again in the old way, as is the rest of its batch. Matches of names are also remembered.
In `decode_speed`, on a busy machine, such a row took 263 ns and a well-named one 225 ns. [Page 2540](2540-how-a-field-finds-its-column.md) found twice the time before.

## What was left

- A quoted empty field, as `csv.QUOTE_ALL` writes for `None`, was read as NULL for one commit. But `COPY` uses the same reader, and then took an empty number that PostgreSQL refuses.
  It is again refused, as is pandas' `1.0` for an integer in a text. Both errors name the value.
- A file that lacks a column of a keyed table still replaces whole rows, with a warning. The released manual says so and has an example that does it, and every producer
  lacks a column just after `ADD COLUMN`.
- `{"id": 1, "owner": {"name": "x"}}` is still refused if the column `name` has no field. An envelope with its own `id` looks the same, and there the value would be lost.
- A text may hold NUL, which PostgreSQL refuses. A `timestamp` ignores the offset in a text, as in PostgreSQL, but takes a zoned Arrow value in UTC.
- Where a Parquet writer changes a timestamp's unit, as pyarrow does with seconds, the `parquet` crate drops the zone, so a `date` still gets the day in UTC. [2690](2690-the-last-check.md) mends that.
