# 3379: A filter of None matched its name

An independent test of the clients found it, as `filter_of_none_matches_its_name`. Python's client sent each filter as `str` prints it, so `None` showed the rows with that text. TypeScript's did the same with `null` and `undefined`.

Both now refuse those. Python writes any other filter as it writes a parameter, which also mends `bytes`.

The tests are the case and `values.mjs`.
