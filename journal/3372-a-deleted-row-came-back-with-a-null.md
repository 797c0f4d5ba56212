# 3372: A deleted row came back with a NULL

Journal 3555 had left it open. Debezium's update with an unavailable value keeps the row's present value, so the reader first looks the row up. A `DELETE` between that lookup and the batch left an update of no row, which stored NULL.

Such a batch now names the epoch of its lookup and its keys, as an `UPDATE` does. The coordinator refuses it if one of those keys has been written since, and the reader looks again.

A test of the fix found `producer_of_other_keys_starves_topic`: a large batch over HTTP counts as a write of all keys, so two busy producers kept the topic from ever getting through. After a refusal the reader now locks its keys, as a statement does. Such producers then wait for up to 3 s.

The test is `kafka::exactness::a_deleted_row_does_not_come_back_without_its_unavailable_value`.
