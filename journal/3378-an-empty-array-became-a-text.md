# 3378: An empty array became a text

An independent test of the clients found it, as `empty_array_becomes_a_string`. TypeScript's client wrote `'{}'` for every empty `ARRAY[..]`. Where nothing gave that a type it was a text, and in a `jsonb` column an object.

It now does so only beside an operator of arrays, and in `ANY` or `ALL`. The first fix also did so after `=`, and a test of it found `assigned_empty_array_becomes_an_object`. Elsewhere the server asks for a cast, as PostgreSQL does. We tried sending an empty JSON array as a parameter, which gave the text `[]`.

The tests are the case and `values.mjs`.
