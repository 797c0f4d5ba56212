# 1040: A search with a regular expression can be interrupted

**How it showed.** A `SELECT` of 200 bytes matched a megabyte against `a([ab]{250}){20}[^ab]`, and computed on long after its time limit of 1 s (`search_outlives_limit`).

**Cause.** A search takes up to the text's length times the size of the expression's automaton, and the `regex` crate has no way to stop one.

**Fix.** The crate gets only the searches for which that product is at most 2^27, about a second's work. The others run on a Pike VM of our own, over the automaton that the crate's compiler makes, with interruption points.
There is one between the rows of a batch too, unless both the expression and the text are small.

We rejected a limit on the product, which would refuse searches that work today, and stepping the crate's lazy DFA, which finds no groups and no Unicode word boundaries.

**Tests.** `search_outlives_limit` and `both_searches_find_the_same`, in `scalar/src/builtins/search.rs`.

**Cost.** The Pike VM reads tens of megabytes a second at best, where the crate may read gigabytes. It takes over from about 400 kB of text for an expression with one `\w`, and from a few megabytes for a short one without classes.
An expression is compiled a second time when it first meets a text of over 512 bytes.
