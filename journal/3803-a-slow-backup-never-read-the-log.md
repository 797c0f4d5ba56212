# 3803: A slow backup never got past the log

The case `operators.slow_backup_never_reads_the_log` found it. A backup read the newest snapshot and the entries after it. On a slow link those were deleted meanwhile, and it began again, for ever.

Letting the lease keep the log would not do, since even the listing of the entries can grow faster than such a link carries it.

If the log is not loaded after 10 s, the backup now looks for a number at which it has no entry yet, in strides that double. Any snapshot from there on has all that was acknowledged before the command began. As soon as there is one, the backup takes that alone.

The test is `leases::slow_backup_never_reads_the_log`.
