# 1000: The size of a batch is no proof against a view

Case: `workers.fan_out_stops_view`.

**How it showed.** A batch of 10,000 rows that each joined 20,000 stored ones stopped a `count(*)` over a table with a retention, which thereby lost its older rows. So did 30,000 rows that took 1 ms each. In smaller batches both passed.

**Cause.** [0861](0861-holes-in-the-trial.md) let the steps of a trial add up over the whole epoch. That sum says how many rows the producers sent, and nothing about the view.

**Fix.** For a view on trial, the steps of different changes no longer add up, in time or in memory. Three things can still stop it for its CPU time:

- One step. The steps of a join now begin at 64 pairs, and double only while they take under 5 ms. They used to be 4,096 pairs if the stored rows had been read before.
- The steps that one change causes, which is the replay for one edited row. No producer can send less than that. A join tells its changes apart by the addresses of their records.
- An exploding join: the epoch's own changes to its two sides make a billion pairs with each other, by an exact count of their keys, and each change finds over 4,096 rows.
  Its work grows with the square of the batch, so a million rows would hold up the pool for hours.

The sum of all steps still counts against the views that are not on trial.

A trial can now be long, so workers that die during its slow steps are no longer proof either. Five chance deaths used to stop the view.

**The option that lost** is a stop that keeps the view's state. It would end the conflict between a quick stop and a safe one. But the state is in operators that other views share, and a shared join is narrowed after a stop.
All of those would have to be forked, and their input kept without bound, across changes of the catalog.

**Tests.** In `dataflow`: `blame::fan_out_stops_view`, `a_large_batch_of_costly_rows_stops_no_view_that_is_on_trial_but_only_the_others` and `in_a_trial_the_replay_of_one_edit_adds_up_and_those_of_many_do_not`.
In `coordinator`: `deaths_during_the_slow_steps_of_a_trial_stop_no_irreplaceable_view`.

**Cost.** `promises.spinner_over_retention_holds_up_all` stands again. Its view takes 5 ms for each of 50,000 rows, and differs from the harmless one above only in degree. Its pool and its producers wait until it is through or is dropped.
The test that demanded that stop, `spinner_over_retention_holds_up_all_only_until_its_steps_add_up`, now has one edit cause the same work, as `so_it_is_if_one_edit_makes_it_spin_on_each_stored_row`.
