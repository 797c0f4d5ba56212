# 3384: One now() still costs rows by a detour

A third independent test of the transaction's one `now()` found two more losses that f4be3051 does not have.

`now_deletes_what_view_has_not_copied` is mended. A transaction copied a view over `now()`, and then deleted by its own, earlier time. Only the opposite order was refused, and now both are.

The other stands, in four cases of stored_times.py. If the time reaches a key after it was rounded, stored as a local time or sent by `COPY`, a second insert replaces the first. An `INSERT` replaces the row of its key by design, and nothing in such a value says that it came from `now()`. Taking every time near `now()` for it would refuse sound upserts by chance, so we did not add that guess.

We did not undo the one `now()`. Without it, a copy and a delete by `due <= now()` lose rows, and a check that compares a default with `now()` refuses sound rows. Those take plainer use.

One rule would end the guessing: refuse every plain `INSERT` or `COPY` that replaces a row of its own transaction, if the key has a time. That breaks programs which mean to do so, and was not tried.
