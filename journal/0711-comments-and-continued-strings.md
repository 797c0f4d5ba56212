# 0711: Comments after operators, and continued strings, are read as PostgreSQL reads them

**How it showed.** In `2 >--1 OR 3 >` the comment was run as SQL, and the second part of a continued `E''` string became an alias (`text_misread`).

**Cause.** The tokenizer takes `--` and `/*` for part of the operator before them. Only plain strings were joined with their continuations.

**Fix.** If a comment may follow an operator, all comments are replaced by spaces before tokenizing. A continuation is read with the prefix of the string's first part.

**Test.** The records marked `text_misread` in `crates/sql/tests/slt/corners.slt`.

**Cost.** A continuation of an `E''` string that has `\'` in it is a syntax error.
