# 3618: A prepared query gave values under the wrong names

**Found by.** The review of libraries, with the cases `prepared_select_swaps_columns` and `changed_result_error_lacks_its_routine`.

**How it showed.** After a replacement that exchanged two columns of one type, asyncpg exchanged their values. Where the types did change, postgres.js never prepared again.

**Cause.** Only the types were compared with those that the client had been told, and the error named no routine.

**Fix.** The names are compared too, and the error names `RevalidateCachedQuery`. Type modifiers are not compared, since a value carries its own scale.

**Cost.** None.

**Tests.** `prepared_select_swaps_columns`.
