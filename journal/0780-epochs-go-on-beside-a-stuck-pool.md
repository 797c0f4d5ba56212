# 0780: Epochs go on beside a stuck pool

**How it showed.** A pool with backpressure lost its workers. The default pool's `now()` windows stopped, and the status said `healthy` at a lag of 23 s (`healthy_while_epochs_stand`).

**Cause.** No empty epoch was sealed once the strictest pool was 32 epochs behind. The other pools had computed all that was sealed, so they looked well.

**Fix.** Empty epochs stop only if the default pool is that far behind too. While they are stopped, no pool is `healthy`.

**Test.** `healthy_while_epochs_stand`, in `coordinator/src/seal/tests.rs`.

**Cost.** The stuck pool has one more empty epoch to replay for each 0.8 s of its outage, and the log is kept for it.
