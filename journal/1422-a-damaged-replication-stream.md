# 1422: A damaged replication stream

A relay damaged the stream of a real PostgreSQL in fourteen ways.

**How it showed.** Rows were altered in silence by a change with one column too many, a value in binary, a length that was too small, and an insert that left out a value. Rows were lost after a change's tag or kind was altered, and after a commit or a keepalive named a position far ahead. A gateway of 256 MiB passed 800 MiB on empty messages, on small messages between large notices, and on descriptions of endless tables. A sound server took it to 365 MiB with rows of 900 NULLs. Messages that were cut short, and huge lengths, did no harm.

**Cause.** The parser ignores what follows a message, and the session ignored whatever it did not expect. Memory was counted by the bytes of messages, though each has a fixed cost, kept its whole read buffer alive, and may become a far larger row.

**Fix.** A message must fill its frame. Transactions must begin and end in turn, and after the replay none may lie before the sealed position. Otherwise the gateway connects again, which also finds a position beyond the log's end and copies the tables anew. A row with the wrong columns has its table copied again. Messages are copied out of the read buffer and counted with their overhead, and only followed tables have layouts. The rows of NULLs now take 122 MiB.

The protocol has no checksum, so damage that leaves a message well formed can only be prevented, by TLS. The list of transaction ids still grows by 4 bytes for each transaction for as long as a server keeps the session from sealing.

**Tests.** `replication::a_malformed_change_alters_no_row`, and `a_message_must_fill_its_frame` and `a_message_does_not_hold_on_to_the_buffer` in the gateway's `source`.

**Cost.** Each message is copied once more and parsed twice. A large transaction of narrow rows is staged in more parts. Neither was measured.
