# 3372: A deleted row came back with a NULL

Journal 3555 had left it open. Debezium's update with an unavailable value keeps the row's present value, so the reader first looks the row up. A `DELETE` between that lookup and the batch left an update of no row, which stored NULL.

Such a batch now names the epoch of its lookup and its keys, as an `UPDATE` does. The coordinator refuses it if one of those keys has been written since, and the reader looks again. The cost is that a client who keeps writing the same keys holds the table up. `problems` then says so.

The test is `kafka::exactness::a_deleted_row_does_not_come_back_without_its_unavailable_value`.
