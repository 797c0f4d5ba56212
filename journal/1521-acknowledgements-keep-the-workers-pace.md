# 1521: In a flood, acknowledgements keep the workers' pace

**How it showed.** A flood's rows became a hundred times more costly, and acknowledged batches were still not shown 15 s later (`costly_rows_outrun_results`).
When the workers suddenly ran 40 times slower, producers were answered at full speed for half a second, and then not at all for 6 s. They gave up before the 429 came, so they were neither evenly slowed nor refused.

**Cause.** A batch was acknowledged as soon as it was sealed. So even a few producers filled a backlog that was sized by the workers' past speed.

**Fix.** The leader withholds an epoch's acknowledgements while a flood is before it: more than a full epoch's rows, or more than 12,500 for each worker. Producers who wait for their answers then keep about two epochs in flight.
It withholds none for over 6 s, since a gateway would give up and the outcome would be unknown. It withholds none during a recovery either, so that a crash slows no producer.
While a flood's results are over 3 s late, a numbered batch is refused after 2 s, also in a recovery. Other batches, which can't safely be sent again, still wait for 6 s.

We rejected a smaller backlog. It would have to hold a hundredth of a second's work, and would idle the workers between epochs.

**Tests.** `costly_rows_outrun_results` in `coordinator/src/leader/mod.rs`, and `a_swamped_cluster_refuses_numbered_batches_before_their_producers_give_up`.

**Cost.** During a flood, every producer's acknowledgements come later, by the time that the backlog takes. If the leader dies then, more batches have an unknown outcome. The effect on throughput was not measured.

**What remains.** One epoch can take over 10 s by itself (`costly_epoch_outruns_results`). Only acknowledging after computing would prevent that, and no wait for it can be both bounded and certain of its outcome.
