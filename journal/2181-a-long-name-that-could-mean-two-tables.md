# 2181: A long name that could mean two tables

An independent review attacked [2120](2120-more-ways-in-which-a-cut-name-misled.md). As there, `C` is a name of exactly 63 bytes, and `Cx` and `Cy` begin with it. The cases are in `views`.

| Case | How it showed | Cause |
| --- | --- | --- |
| `qualifier_takes_the_outer_spelling` | In `FROM Cx WHERE EXISTS (SELECT FROM C WHERE Cx.id = 1)`, the qualifier meant the outer table, and in PostgreSQL it means the inner one. With `Cx` and `Cy` in one `FROM`, `C.id` meant the first. | The exact spelling came first, and otherwise the first that began alike. |
| `with_query_hides_another_long_name` | `WITH Cy AS (..) SELECT * FROM Cx` read the `WITH` query and not the table. So did `Cx_late` beside a `WITH` query named `Cx`. | The names of `WITH` queries are cut, and those of relations are not. |

**Fix.** Such a name is refused as ambiguous, with `42P09`, since its spelling speaks for one table and PostgreSQL's rule for the other. Two tables or aliases whose whole names differ after 63 bytes are still told apart.

**Tests.** The records under the cases' names in `sql/tests/slt/own/long_names.slt`.

**Cost.** The refusals. A plain view that calls its own `WITH` query by another long spelling fails once a relation gets exactly that name.

**No simpler rule was found.** Cutting every relation's name would break URLs and tokens, and would make a long table's late rows and bad records share its name. Never accepting a cut name would break tools that take names from the system catalog.

**What held.** The fixes of 2120 held in scripts that create, rename and drop such tables, with characters of two bytes, with late rows, and with Kafka tables of 63 and 64 bytes.

## Plain `numeric` in each format

Fifteen values with up to 16,384 digits before the point or 16,383 after it kept every digit and their scale. They came as JSON numbers and strings, CSV, strings in Arrow and Parquet, and JSON from Kafka.
They were read as JSON, in PostgreSQL's binary form, also in arrays, by a subscriber, and from a view in a restored backup. Decimals of 38 and 76 digits in Arrow and Parquet, of 180 in Avro, and of 1,800 in `COPY TO` were exact too.
A binary parameter that leaves out over about 1,000 zeros is refused on purpose, which the reference now says.
