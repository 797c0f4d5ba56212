# 5161: A name that went with its schema

**Found by.** A use of the console. With `s.v` open, `ALTER SCHEMA s RENAME TO z` and then a replacement of `z.v` showed "This view was dropped", of a view that ran.

**Cause.** When a schema goes, the former names in it are forgotten on purpose, since `s.v` could then mean a relation of `public`, with other rights. An open subscription went on until its request had to be resolved again. A name that meant nothing was then taken for a drop. A live query and a `DROP SCHEMA` after `SET SCHEMA` had the same end.

| Option | Verdict |
| --- | --- |
| Follow the view by its identity, under the old name. | No. The subscriber could not resume, and her rights are by name. |
| End every subscription at the rename. | No. Today they go on, and a program may rely on that. |
| End it when it has to be resolved again, and say why. | Chosen. The error is `view_renamed`. It leaves the new name out, since her token may not cover it. |

The catalog already kept such names for views, to guard their history. It now keeps them for tables too, and `Catalog::has_lapsed` tells a rename from a drop.

**The console** followed a renamed view by its id, which a replacement changes. It now goes by `former_names` in the catalog. It parsed documents and printed them again, which sorted numeric keys and dropped repeated ones, so it now keeps each document's text. A `jsonb` therefore has PostgreSQL's spaces, and `digits.cjs` expects those. Times were sorted as text, in which `Z` comes after the dot of a fraction.

**Tests.** `a_running_relation_whose_name_went_with_its_schema_is_not_called_dropped`, `names.cjs` and `digits.cjs`.
