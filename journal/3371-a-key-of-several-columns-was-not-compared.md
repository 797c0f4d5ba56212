# 3371: A Kafka key of several columns was not compared with its row

A review of journal 3568 found it. If a topic's keys had the names of the table's key columns for other values, a tombstone deleted another row. Only keys of one column were compared, and even those no longer once the topic's keys were known to be foreign.

Each row's record key is now compared with the row, whatever the number of its columns. Fields that are spelled alike need no decoding. With a registry, that fetches the schemas of the keys too.

The tests are `a_key_of_several_columns_is_compared_with_its_rows` and `names_are_compared_after_the_keys_are_known_to_be_foreign`.
