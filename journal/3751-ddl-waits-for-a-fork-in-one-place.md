# 3751: Statements waited for a fork without an answer

**Found by.** An independent test, with the cases `replacement_under_spinner_gets_no_answer`, `index_or_move_of_spinner_gets_no_answer`, `retention_waits_for_forked_backfill`, `new_reader_of_forked_view_waits_and_fails` and `repeated_create_of_forked_view_fails`.

**How it showed.** Beside a view that spun, a replacement of its source, an index, a move and a new retention got no answer until `max_lag`. A new reader and a repeated `CREATE` failed after a minute, although their views existed.

**Cause.** One watcher guessed from a request's words which views it waited for. When it did fire, it only ended the wait. So a refused replacement stayed pending, held up other requests and all merges, and could take effect an hour later.

**Fix.** Each wait names its team, and `gateway/src/sql/forks/waits.rs` has the rules.
A request that is in effect is answered once the fork is a second behind. Any other is refused once the fork is a minute behind, with the names of the fork's views. A pending replacement or move is then given up in the catalog, by any gateway.

We weighed waiting for as long as a fork advances. But a fork may be half an hour behind and still advance, and a request must get an answer.

Two more faults were read from the code on the way. A `CREATE SINK` waited for good for a view that never caught up and was never a minute behind, so its minute now also counts on the clock. And a gateway kept a queue for every team that a request had ever waited for.

**Cost.** A replacement whose fork falls a minute behind is no longer completed later. Such a view can be created under another name, and renamed. The catalog's `GivenUp` has new variants.

**Tests.** `whatever_needs_a_stuck_fork_is_refused_whole_and_names_its_view`, which includes the former `a_replacement_whose_backfill_never_ends_gets_an_answer`, and `a_new_reader_or_index_of_a_forked_view_and_a_repeated_create_do_not_wait_for_its_fork`, in `crates/freshet/tests/it/runaways/statements.rs`.
