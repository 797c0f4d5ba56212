# 1817: A malformed parameter was stored as another text

Case: `delivery.malformed_parameter_is_stored`.

**How it showed.** A client passed a string that ended in half of an emoji, as JavaScript's `slice` can make one. The table got the string's JSON, with its quotes and escapes. A URL with `caf%E9`, in Latin-1, stored a replacement character.
Both statements were acknowledged, though a batch with such a value is refused.

**Causes.** A string that could not be decoded was treated as an array or an object is, whose own text is the value. The library that splits a URL replaces what is not UTF-8.

**Fix.** Both get status 400. The second check covers all parameters, so two producers' names or two filters can no longer become one in that way.

**Test.** The one of the case's name, in `crates/gateway/tests/it/sql.rs`.

**Cost.** None.
