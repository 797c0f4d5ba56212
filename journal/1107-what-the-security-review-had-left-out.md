# 1107: What the review of security had left out

The review behind pages 0700 to 0724 listed what it had seen without a case, and what it had not examined. Each item has now been tried against real processes.

| Item | Result |
| --- | --- |
| `to_char` with a very wide template | Fixed in [0825](0825-a-wide-template-for-a-number.md). |
| 9,000 connections with short heads | 333 MiB for a gateway of 256 MiB, and 606 MiB with 18,000. Fixed in [1101](1101-idle-connections.md). |
| `ORDER BY` with 60,000 keys | It passed both its time and its memory. Fixed in [1104](1104-long-lists-of-keys.md). |
| A fallback to a scan that betrays hidden rows | See [0700](0700-hidden-rows-and-memory.md) and [0823](0823-a-scan-and-hidden-rows.md). |
| A hostile PostgreSQL server | Three ways to fill the memory were fixed in [1103](1103-hostile-sources.md). A flood of notices and a huge count of SCRAM iterations did no harm. Its replication stream was not damaged. |
| A hostile schema registry, and Avro | An endless answer was fixed in [1103](1103-hostile-sources.md). Very deep, cyclic and huge fixed types did no harm. Damaged records are the fuzzer's ([0824](0824-schemas-that-expand.md)). |
| A hostile Kafka broker | Two bugs are open ([1103](1103-hostile-sources.md)). Naming 2,000 brokers took 470 MiB in the same way. A few seconds of randomly damaged replies did no harm. |
| The clients' TLS | The Rust and Python clients send nothing to a server with an unknown issuer, another name, an expired certificate or no TLS. A redirect was fixed in [1105](1105-a-redirect-took-the-token.md). The TypeScript client leaves all that to `fetch`, and was only read. |
| Pages on a public origin | Chromium 156 sends no request from a public address to loopback. Other pages got through under other names, which was fixed in [1102](1102-other-names-for-this-machine.md). |
| Tables of bad records | As documented, a token whose pattern matches `NAME_errors` reads the bad records of a table with a policy. A token for `NAME` alone does not. |
| Writes under a policy | As documented, a writer can replace a hidden row. None of 15 forms of write revealed a hidden value, or whether a key exists. |
| Resuming under a former name | As documented, it works with any `after`, and the view's policies apply. A live query can't use the former name. |
