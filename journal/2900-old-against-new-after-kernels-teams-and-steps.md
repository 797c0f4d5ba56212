# 2900: Old against new, after kernels, teams and steps

Release builds of `ee39a249` and `4e141f93` ran in turn on an idle machine of 32 cores, three times each, with four workers at full speed and new seeds.
Courier had 4M events, and 40 of its views were compared with DuckDB. Tidewater had 40M, and all its views were checked. Every answer was right.

| | `ee39a249` | `4e141f93` | Target |
| --- | --- | --- | --- |
| Courier, µs of CPU an event | 79, 68, 66 | 46, 53, 45 | 17 |
| Courier, bytes of state an event | 729, 735, 737 | 696, 647, 630 | 300 |
| Courier, bytes written an event | 971, 930, 933 | 394, 397, 381 | |
| Tidewater, µs of CPU an event | 1.00, 0.97, 0.90 | 1.13, 1.28, 1.20 | no more |

**Courier is 1.5 times cheaper, where four was the aim, and Tidewater is a fifth more costly.** Courier's last tenth still costs 2.4 times its first.

The prototype's gain came from things that are not built yet: heavy cells, packed facts, groups that change in place at their owners, and floors for `min` and `max` (journals 2700 and 2721).
Tidewater's loss is in the workers. Netting checkpoints is the suspect, since it doubled the cost of saves in `engine_cost` (journal 2820), but nobody has profiled this run.
