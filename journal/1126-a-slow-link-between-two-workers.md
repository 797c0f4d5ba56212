# 1126: A slow link between two workers is found

**How it showed.** With a delay of 0.2 to 0.45 s between two workers, the simulator's results were up to 17 s late, and nobody was relieved.

**Cause.** Only the ways between the leader and each worker were timed (0788).

**Fix.** When the leader knocks, which it does only during a stall with idle workers, a member also times a ping to each peer. It repeats one that takes over 300 ms, and reports the link after five in a row. The worker at the end of the most such links counts as slow. Nobody does if most workers would still have one, and the links of workers that exchange over 10 MiB a second are left out.

**Test.** `a_link_that_is_slow_only_between_two_workers_is_found`, in `sim`, and `one_end_of_a_slow_link_is_relieved_unless_all_links_are_slow_or_full`, in `coordinator/src/steer/slow.rs`.

**Cost.** `Vitals` has a new field. Results are late for up to 9 s before the move. A worker that is out has no links to time, so it is tried again after 20 s, and after twice as long each further time.
