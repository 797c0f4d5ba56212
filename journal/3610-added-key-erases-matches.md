# 3610: `ADD PRIMARY KEY` erased the matches of an as-of join

**Found by.** The review of applications, with the case `added_key_erases_as_of_matches`.

**How it showed.** A view lost every match whose version was past its table's history.

**Cause.** Each table with a new id was taken for an empty one, whose matches may go. This one gets all its rows back.

**Fix.** The definer notes which tables are refilled, and the comparison of 3609 does not count those as emptied.

**Cost.** The statement is refused with 55000 under such a view.

**Tests.** `added_key_erases_as_of_matches`.
