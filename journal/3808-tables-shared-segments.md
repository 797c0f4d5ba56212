# 3808: An expired batch stayed beside another table's

The case `operators.expired_batch_stays_beside_other_table` found it. A gateway wrote all batches of 20 ms into one segment, and that stays for as long as any of its rows.
So a table without a retention kept its neighbours' batches for ever, also those of keyed and dropped tables.

Each table now has segments of its own. Grouping tables by their retention lost, since a `DROP`, a `TRUNCATE` or a new retention would bring the bug back. So did copying the survivors out, which would pass all input through the coordinator.

**Cost.** A gateway makes up to 50 writes a second for each table that it is sent, where it made 50 in all. Its effect on speed was not measured.

The test is `resting::expired_batch_stays_beside_other_table`.
