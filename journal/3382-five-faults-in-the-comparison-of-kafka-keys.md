# 3382: Five faults in the comparison of Kafka keys

An independent test of journal 3371 found them. Three were new with that fix.

| Case | Cause | Fix |
| --- | --- | --- |
| `avro_keys_are_not_compared_once_foreign` | No key's schema was fetched once the keys were known to be foreign. | They are fetched until a name has been disproved. |
| `partial_key_is_not_compared` | A row that took one column from its record's key was not compared with the others. | It is. After a difference such rows still arrive, and tombstones are refused. |
| `equal_numbers_refuse_all_tombstones` | Keys were compared as arrays, in which 1.5 is not 1.50. | They are compared as the table encodes them. |
| `upgrade_refuses_keys_of_several_columns` | One old record made an imported table refuse tombstones that it used to apply. | Earlier records only cast doubt on names, so the table waits and asks. The case accepts that wait, and then asks for the right rows. |
| `integer_keys_flood_registry` | Integers of eight bytes seem to have schemas' ids, and nothing rules that out for a key of several columns. | The eight smallest such ids are tried in each batch. With only the first, an integer could hide the real keys, as the case in framed_keys.py showed. |

The wait of an imported table loses nothing, but it stops a table that used to run. That stays a known issue, since the earlier formats do not say where the table began.
