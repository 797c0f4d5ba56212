# 2120: More ways in which a cut name misled

An independent review attacked [1915](1915-a-subquery-took-one-long-name-for-another.md). Below, `C` is a name of exactly 63 bytes, and `Cx` and `Cy` begin with it. The cases are in `views`.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `second_drop_takes_a_longer_name` | With the tables `C` and `Cx`, a second `DROP TABLE IF EXISTS C` dropped `Cx`. | Once `C` was gone, it was the cut name of `Cx`. | A relation can't get a name that is another's cut name, or whose cut form is another's name. PostgreSQL refuses both too. |
| `late_rows_lose_their_name` | If `T_late` had 63 bytes, it meant the table `T_latest`, also in an older view and in a `DROP`. | Cut names were tried before those of late rows. | What has exactly the written name comes first. |
| `view_reads_its_own_with_query` | A view read a query of its `WITH` clause in place of a table. That followed a rename to a long name or to one with a quote, or the use of a cut name. | The name that is put into a view's text gets its schema if the text has that name elsewhere. The search was for the whole name, without doubled quotes. | It is for the cut name, as SQL spells it. |
| `resumed_cut_name_means_another_table` | A live query over `C` held the rows of `Cx`. After `Cy` was made and `Cx` dropped, it got the deltas of `Cy`. | A subscriber's names are looked up again, and nothing records since when a cut name has meant its relation. | A live query, and a `SUBSCRIBE` with `after`, must have the whole name, as they had to before [1725](1725-identifiers-are-cut.md). |
| `conflict_alias_is_taken_for_a_table` | In a subquery of `ON CONFLICT`, the alias `Cy` meant the table `Cx`. | This one alias was still cut. | It stays whole like the others. |

**Tests.** The records under the cases' names in `sql/tests/slt/own/long_names.slt`, and `resumed_cut_name_means_another_table` in `sql/tests/it/plans.rs` and in the gateway's `tests/it/postgres.rs`.
The test of `view_by_cut_name_changes_its_table` made the table `C` beside `Cx`, and now expects that to be refused. Its views must still read their table beside two other long names.

**Cost.** The two refusals. Making a relation whose name has 60 bytes or more compares that name with all others.

**What held.** About 100 statements with long names were compared with PostgreSQL 15, with aliases, windows, indexes, renames and characters of two bytes.
So were about 1,000 random writes and changes of definitions, each followed by queries. Their tables had long names, and keys and columns of the types `numeric`, `bpchar`, `name` and arrays, with views, indexes and restarts.
Long names also worked in a staged replacement, a policy, an ingest, a filter and a followed table. Kafka was not tried.

**The changed test is justified,** by [an independent review](2181-a-long-name-that-could-mean-two-tables.md). PostgreSQL refuses that table too, and the old test required the state in which a second `DROP` lost a table.
The last query is unchanged, and still fails if a view keeps the cut name, since three relations then begin alike. Only the `INSERT` into the refused table is gone.
