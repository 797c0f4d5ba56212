# 0071: Scan NDJSON by predicting each row's keys

**Problem.** NDJSON is what most producers will send. The first reader, `serde_json` with a visitor and raw values
(12764db), took about a microsecond for an event of seven fields.

**Decision.** A producer writes every row alike. The scanner remembers the bytes that came before each value in the last
row, and one comparison then replaces the comma, the spaces, the key and its lookup. Escapes and nested values are still
`serde_json`'s. The old reader went in cb6b32d.

`cargo run --release -p freshet-formats --example decode_speed SEED`, old and new alternately, each checked against the CSV
reader. The machine was shared, and its load moved between the rounds. In ns a row:

| seed | `serde_json` | scanner | CSV | Arrow | writing JSON |
| --- | --- | --- | --- | --- | --- |
| 11 | 1,064 | 307 | 375 | 6 | 221 |
| 12 | 1,074 | 305 | 389 | 7 | 230 |
| 13 | 1,052 | 307 | 390 | 7 | 220 |
| 21 | 938 | 308 | 365 | 8 | 212 |
| 22 | 554 | 244 | 314 | 5 | 181 |
| 23 | 628 | 243 | 304 | 6 | 175 |

So it is 2.3 to 3.5 times faster, and only just at our aim of 300 ns. Producers that care should send Arrow.

**Wrong guesses.** We expected predicted keys alone to reach about 100 ns; they reached 414. Reading short integers as one
word and timestamps at fixed places gave 285 (one run each). Checking UTF-8 once for the body and not for each line should
have saved 25 ns more, and showed no gain that we could tell from the noise.

**Cost.** 170 lines that parse hostile bytes, which the fuzzer of decoders covers (0072). A row whose keys are in another
order than the last one's pays for lookups.

## Arrow streams
Arrow's stream reader decompresses as much as a stream declares. We cut the stream into messages ourselves and charge buffers,
rows and the expansion of dictionaries and views to one budget of 512 MiB before Arrow decodes anything. Any type for which
Arrow's cast is not known to be exact goes through text, so all three formats accept and refuse the same values.
