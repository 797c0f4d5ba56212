# 0763: Typed parameters missed rows and lost digits

**How it showed.** Since page 0605, `WHERE r = $1` with 0.1 no longer found the `real` 0.1. And `VALUES ($1, $1)` into a date and a timestamp stored midnight.

**Cause.** The number was compared as a double. The parameter kept the type of its first use, also where it was stored.

**Fix.** A parameter that is compared with a `real` is read as one. One that is stored is read as its column's type, if it can be.

**Test.** `a_parameter_is_stored_whole_and_finds_the_real_that_it_was_read_from`, in the gateway's `sql.rs`.

**Cost.** None.
