# 3611: A copy could not be replaced by its own text

**Found by.** The review of leftovers, with the case `unchanged_copy_cannot_be_replaced`.

**How it showed.** After a deploy, `CREATE OR REPLACE` with the view's own text was refused, and the hint was to discard its history.

**Cause.** There were two definitions of the same query. That of replacements compared the relations read, among which a copy has its original.

**Fix.** `Definer::is_same_query` serves both. A copy that is restated stays a copy.

**Cost.** None.

**Tests.** `unchanged_copy_cannot_be_replaced`. The fuzzer of DDL replaces a view with its own text after each request.
