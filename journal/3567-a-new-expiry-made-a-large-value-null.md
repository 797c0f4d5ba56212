# 3567: A new expiry made a large value NULL

The cases `new_expiry_nulls_large_value` and `new_expiry_nulls_debeziums_large_value` found it. An update just after `ALTER TABLE .. SET (ttl_expiration_expression = ..)` brought an expired row back without its large value.

A source keeps no value of a row that may have expired, but it learns of a new definition up to 100 ms late. A first expiry now counts as an alteration, so the log refuses the batches that were made before it.

The test is `replication::stalls::new_expiry_nulls_large_value`.
