# 2460: A review of the last changes to parameters

An independent review tried to break [2420](2420-indirect-first-uses-of-a-parameter.md), and the rule of [2203](2203-a-parameter-before-a-list-took-a-columns-type.md) that a quoted constant has no say in a parameter's type.
It sent the same statements to the new build, to a build from before both fixes, and to PostgreSQL 15. It found nothing that the earlier build and PostgreSQL agree on and that is now wrong, refused or stored differently.

**Writes and indirect uses.** Each statement had one untyped parameter, and ran with and without a description. After a write we read the table. The values were mostly spelled as drivers spell them.

- 3,102 runs put 47 statements on 19 column types: updates, upserts, inserts of several rows, `INSERT .. SELECT`, `ANY`, `UNION`, `lag` and the array functions. PostgreSQL answers 2,738. Of those, 228 differed before and 204 do now. Those 204 use `RETURNING` or assign a row, which we refuse, or show the padding of a `char(n)`, or are the `$1 = ANY (ARRAY[an_array])` of 2420.
- 658 runs stored a parameter in a text or JSON column after one of about 100 other first uses, such as JSON operators, casts with a precision, arithmetic and lists. PostgreSQL answers 394.
- 66 runs stored times and other values as texts in a session with another time zone. Two differed only because PostgreSQL had `bytea_output = 'escape'`, a setting that we refuse.

A few writes that PostgreSQL refuses, and that we accept, now store another spelling. With a `date` `d` and a `timestamptz` `z`, `UPDATE .. SET t = $1 WHERE $1 IN (d, z)` stores `2020-01-02 00:00:00+00` for `'2020-01-02'`. That follows from the rule of 2420.

**Lists.** We ran 2,696 random lists with `IN` and `NOT IN`, with many quoted items, `'NaN'` and `'Infinity'` among them. 268 agree with PostgreSQL only now, and none gave another answer than it does.
In 16 we now give an answer where PostgreSQL and the earlier build both give an error. We refuse 67 that PostgreSQL answers, and the earlier build did not get those right either.

**The changed case.** The change of `views.parameter_takes_type_of_later_use` is justified, and is as strict. Its statement with `ANY` moved, with the same value and expected answer, to `views.parameter_forgets_an_indirect_first_use`. That case fails on the earlier build and passes now.
The new statement, with an array in `lag`, gives `{05}` on both builds and `{5}` in PostgreSQL, so the case still stands for both of its statements. PostgreSQL gives every answer that the two cases expect.

**Not tried.** Parameters in binary or with a declared type, and the HTTP interface beyond those cases.
