# 0720: A `jsonb` is stored about as large as it prints

**How it showed.** One acknowledged row of 6 MB, an array of `1e999`, took every gateway that sent it to 2 GiB (`stored_row_fills_memory`).

**Cause.** Such a number is printed in full, at 125 times its stored size. All budgets go by stored sizes.

**Fix.** A number that prints as over 48 digits is stored with a byte of padding for every further eight. So the budgets see it, in one row or spread over many, and a batch that is too large is refused when it comes. A limit on one document would have missed many small ones.

**Test.** `stored_row_fills_memory` in `crates/scalar/src/text/json.rs`.

**Cost.** The encoding of `jsonb` has changed for such numbers, which take up to 250 bytes more.
