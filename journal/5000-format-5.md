# 5000: Format 5, and an import from three formats

## The problem

Format 4 is released at `8af3d21d`, and several fixes need the log or the catalog to remember something new.

## The decision

`crates/format4` freezes it, as [3360](3360-format-4.md) did for format 3. A script compared each frozen type of format 3 with the live one, and took the changed types and methods from the live source.
The crate defines only those, and exports the rest from `crates/format3`. Plans did not change at all. The other option was a second whole copy, of about 2,700 lines. The price of sharing is that some methods of `format3` had to become public.

The import is a chain: 2, 3, 4, and then the live types. Each step but the last has frozen types at both ends, so a new field needs one edit, in `convert.rs`.

**What must not run twice.** The import of format 3 also worked out things that format 3 did not store: which columns had been copied, which topics must learn their keys, the dates of held batches, which views are outdated, and what a team owes its sinks.
Format 4 has the true values, and those guesses would overwrite them. So they are applied only to older stores. Every import still disowns the old epochs, since any release may spell or order rows otherwise than the one before.

## Tests

The killed stores of format 4 were recorded with the released binary. They are upgraded or restored and then give PostgreSQL's answers, and the upgrade is interrupted after every write (`golden::killed`).
