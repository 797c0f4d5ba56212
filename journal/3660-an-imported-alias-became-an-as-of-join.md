# 3660: An imported alias became an as-of join

A review of upgrades found it. In format 2, `FROM a asof JOIN b` gives `a` an alias. A plain view is parsed whenever it is read, so after the upgrade it was an `ASOF JOIN`, and had fewer rows.

The import of format 2 now quotes each such word, in views and in staged statements, by the parser's own rule. In a store of format 3 the word may be meant either way, and is left alone.

The test is `an_imported_alias_asof_stays_a_name`.
