# 0502: A runaway's readers hid it

Case: `lifecycle.runaway_with_readers_is_never_stopped`.

**How it showed.** A view that spun in several operators was never stopped if its readers and indexes were most of the pool's other views. The whole pool waited for good.

**Cause.** The readers were charged equal shares of its time. So it never took four times the median of the other views.

**Fix.** An operator's time is no longer charged to views that only read one of its views. They are stopped with that view anyway. And the median leaves out the work that other views share with the suspect.

**Test.** `blame::runaway_with_readers_is_never_stopped` in `dataflow`, with readers and with views that share the operators.

**Cost.** None.
