# 5344: The ranges of slices are learned by queries

**Problem.** One truck's trail for an hour read every retained event.

| option | outcome |
| --- | --- |
| Ranges in the log, beside each slice | Not built. It changes a stored format, makes every entry of the log larger for all tables, and leaves stored slices without. |
| **A gateway notes the ranges of the columns that its queries test** | Chosen. It costs nothing until somebody asks. The first query on each gateway still reads all, and every query reads the log's pages. |
| An index that follows the retention | Not built. Rows do not know when they arrived, so the workers can't expire them. A table without a retention can have an ordinary index. |
| Scans and aggregates on the workers | Not built. |

With 10 million events, a trail of an hour took 233 ms, and now takes 17 to 19 ms after the first (`scripts/bench-application history`, medians of 9, on a busy machine).
