# 0718: A live query is light only if all of it is

**How it showed.** One fetch with 1,000 constants of 1,000 bytes took a gateway past 2,500 MiB (`light_query_fills_memory`).

**Cause.** Each expression was judged alone, so the query counted as light and ran without a supervisor.

**Fix.** The nodes and the constants of all its steps are added up.

**Tests.** `light_query_fills_memory` in `crates/live/src/query.rs`.

**Cost.** A live query with over some 250 nodes, or 8 KiB of constants, runs on the threads for heavy work.
