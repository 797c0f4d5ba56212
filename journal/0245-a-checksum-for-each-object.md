# 0245: Every object ends with a checksum of all of it

**Problem.** A backup copied bytes without looking at them. Damage in the original went into the backup in silence, and damage in the backup
showed only when a restored cluster read the block, which may be long after the restore. Blocks have checksums, but a copy can't find them:
the offsets are in other objects, and sorted runs have a layout that only the engine knows.

| option | outcome |
| --- | --- |
| Follow the ledger to every block and sorted run, and check each | Not built. The backup would have to know every layout, and a new one could be left out unnoticed. |
| A manifest in the backup, with the checksum of each object as it was copied | Not built. It vouches for whatever was read, so it misses damage in the original, and a copy made by hand has none. |
| **The writer ends each object with a checksum of its key and its bytes** | Chosen (`d1c141c`). |

A backup verifies each object as it copies it. A restore reads and verifies all of them before it writes anything, and `backup --verify` reads what
the backup holds already and copies again what is damaged. The test flips a bit in every file of a backup, cuts it short and removes it.

**Price.** Each object has 8 more bytes, and its writer hashes it once more. A restore reads the backup twice. One damaged object makes a restore
refuse the whole backup, even if the damaged bytes would never be read, and there is no flag to go on anyway.
