# 3764: Three faults beside forks that still stand

## `spinner_stays_in_costly_views_fork`

**Found by.** An independent test of [3751](3751-ddl-waits-for-a-fork-in-one-place.md).

**How it shows.** A view takes some seconds for an epoch, and its reader spins. They stay in one fork, so the first never comes to another epoch. A cheap replacement of the reader goes to that fork too, and is refused after a minute.

**Cause (read).** If no checkpoint has come since the last DDL, a fork runs its first epochs under its parent's catalog. That does not say which views the fork serves, so `Wiring::serves_others_than` is false, and the fork is never forked again. After a checkpoint the two views are parted.

**A wrong guess.** We thought that both views were asked for together, which would leave none behind. Asking for them one by one changed nothing, and was taken out again.

**What to try.** Send a fork's workers the views that it was made for, beside `is_frugal`. There was no time to test forks of forks under an older catalog. The refusal now at least names all of the fork's views.

## `second_spinner_holds_replaced_views_sink`

**Found by.** An independent test of [3760](3760-a-sink-waited-for-a-replaced-spinner.md).

**How it shows.** A sink's view reads one that spins, and is replaced by one that does not. The sink still waits until `max_lag`.

**Cause.** The fork must save the epochs that screens have had, and it can't while the other view spins. To give the fork up would stop that view before its `max_lag`.

**What to try.** Have the leader fork the remaining views off again. Their stops in the old fork must then be put off for the sink, which `Shown::defer` does not do for a fork's. It was not built, for lack of time.

## Runs of the simulator that run out of time

`freshet-sim 9 --teams` and `621000377 --stops` each failed at one commit with "the cluster does not recover", and passed at a later one. In both logs the cluster was still advancing.
The two minutes count from the end of the storm. But these clients go on at random until they have made a merge or a `RESUME`, and meanwhile they start backfills and have workers die.
Seed 9 began its first merge 6 s before its time was up. A client should take its outstanding step as soon as the storm is over. We did not change that, since a changed test needs an independent review.

## A larger run of seeds

At 5e3effef, nine modes ran 500 seeds from 621000000, and 500 from 1621000000, which have twins. The modes were the plain one, `--pools`, `--runaways`, `--spill`, `--mixed`, `--skew`, `--sql`, `--stops` and `--changes`. None gave a wrong row. `621000377 --stops` and `621000125 --changes` were not healthy in time, and the second was not traced.

`--forks`, `--teams` and `--sinks` ran only 32 seeds each. `620000014 --sinks` failed with "nets epoch 39 in silence". By a reading of the code, the real sink names that gap. That was not confirmed, and the assertion is unchanged.
