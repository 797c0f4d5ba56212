# Views that swap held their pool up

Found by the cases `caveats.spinner_on_swapped_memory_holds_up_its_pool` and `workers.swapping_runaway_holds_up_pool`.

**How it showed.** An unrelated view waited over 4 s beside the first, and 6 s beside the second.

**Cause.** Both rules dated from when a verdict stopped the view. Swapping was not charged, since a neighbour may cause it. A runaway had to pass its room a second time, at the pace of the swap file.

**Fix.** Outside a fork, a stage that has itself outgrown its room is charged for its paging, and gets no allowance for its rows. A view that has by then allocated twice what its reads explain is forked off at once.
The rules that stop a view, in its fork, are unchanged. The unrelated view then waited 0.7 s and 1.4 s.

**The second case was itself wrong.** It timed the whole run until the stop, of which 8 s pass in the fork and delay nobody. It now times an unrelated view, and allows 2 s in place of 8.
Its regression tests judge no time, and so could not notice.

**Cost.** A sound view whose step swaps is forked off sooner.

**Test.** `spinner_on_swapped_memory_is_forked_off` checks the outcome. Only the two cases judge the time.
