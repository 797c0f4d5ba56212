# 4050: A relayed snapshot goes on after a fault

## Found by
The cases `crash_cuts_large_snapshot` and `slow_reader_cuts_other_relays`. In the second, all five readers were cut off after 79 to 109 of 240 MB.

## Cause
A snapshot that is larger than its gateway is read from the members of one generation, at one epoch. A crash or a move ends that generation.
The second case was no longer about slow readers. Its view is now forked off, and its readers were cut off together, as the workers lost their epoch. Its regression test missed that, since the mock cluster has no forks and kept its members.

## Fix
The relay notes which vnodes it has given. When its read is lost, it reads the view again at the newest epoch, from whichever team has it then. It leaves those vnodes out, and takes back the changes since its own epoch, which it has from the view's ring (`delivery/src/relay/remainder.rs`).
The message is closed only if a digest of all that was sent equals that of the last read less those changes. Our first version forgot one term of that sum, and the check cut every continued message.

## Cost
Each relayed row is hashed twice. Each fault costs one more read of the view.

## What stays
The connection is still closed if the changes since the snapshot's epoch are gone or too many for the gateway, or the view is in error by then. A large delta is still cut if the workers lose its epoch, as in [1772](1772-three-limits-that-stay.md).

## Tests
`crash_cuts_large_snapshot` in `crates/delivery/tests/it/relays.rs`. The case `faults_cut_snapshot_of_changing_views` checks the rows of a keyed view and a bag that are rewritten during three faults.
