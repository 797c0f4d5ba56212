# 0213: Columns keep their positions

**Problem.** A column could not be added. Positions are in every stored slice, in the rows of keyed tables, in each view's plan, and in the
fingerprints by which state is shared. Some of that state can't be built again, since its tables have a retention.

| option | outcome |
| --- | --- |
| Rewrite the stored rows and plan all views again | Not built. It takes as long as a build, and loses what the views cover beyond the retention. |
| A schema version in each slice and row, and a mapping for each version | Not built. Every reader of raw rows would need the mapping. |
| **Positions never change** | Chosen. A new column goes at the end, and a dropped one only loses its name, as in PostgreSQL. |

A slice or row that ends early is NULL in the rest, which is one test in the decoder. A table's fingerprint leaves out its columns, so views from
before and after a new column share their joins. A node that was planned for the narrower table gets a projection in front of its readers.

A view's SQL is bound again whenever a plain view is read, and when something that it reads is replaced. It must then mean what it meant. So it
sees only the columns that are older than it, and renaming a relation rewrites the SQL that names it. Whether a view reads a column is found by
planning it with and without: a search for the name would miss `*`, `NATURAL JOIN`, and a name that falls through to an outer query.

**A gateway with an old catalog** would drop the new column's values as unknown fields. Asking the coordinator before each batch would cost a
round trip. Instead each batch names the version of the table that it was read with, the coordinator refuses an outdated one, and the gateway
reads the body again. That also keeps a batch from landing in the wrong table when two have swapped their names.

**Price.** A dropped column costs about a byte in each later row, and its old values stay in the store.
