# 4102: A view vouches for an old receipt

**Found by.** The case `upgraded_sink_can_never_rewrite`. A receipt of format 3 has no checksum, so its table counted as the user's.

**A wrong guess.** [3537](3537-an-old-receipt-still-proves-nothing.md) took it that a proof needs the view at the old receipt's epoch. Any later commit's epoch does as well, and that is a recent checkpoint, which the workers can still read.

**Fix.** A sink that began with a snapshot compares its table's checksum with its view's, once, in the first commit at whose epoch the view can be read. If they agree in every column, the sink has written the whole table. One more row, or one value in a column of the user's, leaves the table hers.

**Cost and limit.** The view is copied to the database once more after the upgrade. A sink that is dropped or halted before it has caught up has no proof, so its table must still be emptied.

**Tests.** The case, and `sink_destinations::a_table_that_equals_its_view_is_the_sinks_without_a_receipt`, which needs no earlier release.
