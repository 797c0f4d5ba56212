# 3805: After a `DROP`, a resting cluster kept the inodes

`durability.small_batches_take_all_inodes` passed at `ee39a249`, and stood again: after the `DROP`, 882 inodes were free, and batches need 1,000.

[Its regression test](1831-a-ballast-and-a-reserve-of-inodes.md) did not notice, since it checks only the arithmetic of the reserve, and that was right. What had broken is the way back.
A cluster whose batches are refused has no input, so it rests. It then kept [its last segments](3804-batches-left-the-store-by-epochs.md), and up to three blocks of the log, which are 768 files.

A cluster that begins to rest now compacts its log twice, which leaves one block.

The test is `resting::small_batches_take_all_inodes`, which counts the objects of a running cluster.
