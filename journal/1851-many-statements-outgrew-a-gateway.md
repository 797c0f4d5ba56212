# 1851: Many statements at once outgrew a gateway

Cases: `security.long_series_outgrow_gateway`, `security.deep_statements_outgrow_gateway`, `security.statement_threads_outgrow_gateway`, `security.split_texts_outgrow_gateway`.

**How it showed.** The scenario `greedy_clients` took a gateway of 256 MiB to 472 MiB, with slow queries of three weak tokens beside a stranger's sockets. Other statements did far worse. With 256 at once, a long `generate_series`
took over 1.2 GiB, 8,000 `UNION`s 668 MiB, and `string_to_array` over 1.9 GiB. One such query alone took 604 MiB. While statements waited for memory, a short query of another token got no thread.

**Cause.** A statement's memory is checked only at its interruption points, and there were 224 threads for statements, however small the gateway was.

- `generate_series` made all its values before the first such point. So did the functions that go through the items of an array or a JSON value, or split a text into them, at up to fifty bytes for each item.
- Each thread kept the stack that it had ever touched, and a megabyte or two of the allocator's.
- A statement that waited for memory kept its thread for 3 s, and did not count among the long ones, which may not take all threads.

**Fix.** A series makes its values as they are taken. A pass over the items of one value has an interruption point for each 4,096. A thread gives its deep stack back after each piece of work.
The number of threads follows `--memory`, from 64 at 256 MiB to 224 from 1 GiB on. A statement that waits for memory counts as long, gives up its core, and is not charged for the wait.

**Tests.** Those of the cases' names: two in the gateway's `limits.rs`, one in `gateway/src/sql/threads.rs` and one in `scalar/src/builtins/arrays.rs`.

**Cost.** A gateway of 256 MiB runs 32 long statements and 16 spare ones, in place of 128 and 32, and refuses more with status 429. From 1 GiB on, those numbers have not changed. Each piece of a statement makes one more system call,
and a series that steps by months is computed twice, first for its length. Neither was measured.

**What is left.** The memory is still checked only at such points, so another function that allocates much more than its argument's size between two of them would be the same bug. Sorts, windows, wide texts and regular expressions were tried, and stayed within the limit.
