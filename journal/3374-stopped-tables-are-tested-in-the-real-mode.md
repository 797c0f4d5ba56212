# 3374: Stopped tables are tested in the real mode

The review of the causes found that these tests ran with the hidden flag `--undivided`, which no user has. Since epochs have steps, a batch of many rows no longer stops its table.

No step divides a batch of 4,096 rows, so wide rows still do. The tests now send 120 to 140 MB of them to a worker with 32 or 48 MiB of both memory and disk. The flag is deleted, and those tests no longer raise `--view-cpu-limit`.

A `RESUME` with the same room stops the table again, as the manual says. So each test first restarts the worker with a larger disk. Five cases used to pass if their table was never stopped, and now fail then.
