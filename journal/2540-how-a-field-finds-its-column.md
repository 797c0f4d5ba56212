# 2540: How a field finds its column

## The problem

A field had to have its column's exact name, and any other was ignored. SQL folds `deviceId` to `deviceid`, so the very name that the user had declared
left the column NULL, and the batch was acknowledged. So did a spreadsheet's `Ordered On`, and `{"id": 1, "payload": {...}}`. In a keyed table that NULL
also replaced the value that was there.

## The options

| Option | Why not, or why |
| --- | --- |
| Refuse every unknown field | The manual lets producers send more fields than the table has, and most topics do. |
| Ignore letter case only | It leaves `device-id`, `deviceId` for `device_id`, and padded headings dropped in silence. |
| Match on letters and digits alone | It reads MongoDB's `_id` as `id`, and `Share %` as `share`. A wrong value is worse than a NULL. |
| Match or refuse by edit distance | `temp_c` and `temp_f`, or `count` and `county`, are one edit apart. Working producers would be refused. |
| Tiers of likeness (chosen) | Case and the joining of words are read. Other symbols, ties and wrapped values are refused. What is left gets a warning. |

A field with the exact name always wins, also when it is `null`. Some feeds have both `e` and `E`, and a producer that worked must keep working.
That also gives every refusal a remedy: send the exact name.

A header that leaves a column out of a keyed table still stores NULL there, as the manual always said, and now gets a warning. Refusing only where a
value would be erased, as `INSERT` does, needs a read of every key before each batch, on the path that must be fastest.

## What it costs

A field with the exact name is read at once, as before. Any other waits for the end of its row, since an exact one may still come, and its value is scanned twice.

The machine was too busy for timings: the same binary gave 207 to 455 ns a row. So these are instructions, counted by cachegrind over the whole of
`decode_speed`, which decodes 2 million rows in each of three formats and writes them as JSON.

| Build | Instructions |
| --- | --- |
| Before | 17.53 billion |
| The first version | 18.08 billion |
| With defaults out of line, and `Target::set` always inlined | 17.77 billion |
| With its closure and `Scanner::value` inlined too | 17.68 billion |

The first version was slower only because a second caller made the compiler stop inlining `set`. A row in which six of seven names are in camel case takes
about 4,800 instructions, and roughly twice the time of a well-named one. Remembering the verdict for a whole layout would remove that, and was not built.

An ignored object is searched only in a row that lacks a field for some column. That was not measured.

## Partition folders

`freshet ingest` added a folder's value to each Parquet batch itself. Doing the same to NDJSON would need the rule for names in the command too, since a row's
own field must win. The value now travels as the parameter `default.COLUMN`, and the gateway applies it to every format in one place.
