# 4300: Tests that had to beat a clock

**Found by.** A reading of the tests after journal 3387, and one run of them with 9 to 13 at once on five shared cores.

**Lifetimes.** Five cases, `only_a_jwt_that_is_signed_current_and_meant_for_us_gets_in` and `a_live_query_follows_the_time_outlives_its_index_and_ends_with_its_view` had to use a row or a token within 2 to 5 s. They now begin again with twice the lifetime if it has really passed. With a stall of 6 s put in, all five cases failed before and pass now. `resume_of_sink_is_undone` likewise doubles a backfill that ends too soon. Three sinks get their short `max_backlog` only once they are ready.

**Sleeps.** Three cases now wait for a sink's backlog, a topic's last record and a checkpoint.

**Ratios of times.** The five cases `*_by_time` compared the least of 7 to 15 timings, with a limit of 2 or 1.5. Busy cores gave ratios from 0.5 to 1.5, and with eight times the samples 1.0 to 1.1. A ratio over the limit now gets those samples.

**Merges.** `live_query_runs_ahead_of_its_epoch` failed once, since its fork was not merged in 40 s. That time included the fork's backlog, which a fork computes at a low priority. The 40 s now begin when it has caught up. The failed run was not traced.

**Left as they were.** `large_batch_stops_costly_view` takes 186 s, and passed its 400 s on the overloaded cores. `drop_at_end_of_backfill_empties_older_join` takes 16 s, and its slow request passed 30 s there. Many tests unwrap `status()`, which gives up after 3 s, and one failed so when its process was paused on purpose.
