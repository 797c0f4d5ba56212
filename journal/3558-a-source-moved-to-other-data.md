# 3558: A source could be moved to another registry or database

Caveat F18 of the list of promises had it. After a move to a registry with another schema under the same id, a row's fields were swapped. With a lost slot, a table could be moved to an unrelated database.

Nothing recorded what an id had meant. The log now lists each schema's id and digest before a record is read with it. A move compares that list with the new registry, and so does every fetch of a schema.
An id that the table has never read can't be checked. Each new schema costs one epoch's wait.

`Sealed::forget` cleared the server's identity together with the position. It now keeps it.

The tests are `an_id_keeps_its_schema_in_another_registry` and `a_table_whose_slot_is_lost_can_not_move_to_an_unrelated_database`.
