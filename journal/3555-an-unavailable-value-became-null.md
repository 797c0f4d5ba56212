# 3555: Debezium's unavailable value became NULL

The case `admitted.unavailable_value_becomes_null` found it. An update that left out a large value, for a row that the table lacked, stored NULL in a `NOT NULL` column.

Such an update keeps the present value, and nothing asked whether there was one. Asking only whether the row exists would miss a column that was added later.
The reader now looks these keys up, and follows the batch's own writes. It refuses the event if the row is missing, or if an added column is NULL.

We first refused to keep any NULL, reasoning that only a large value is ever unavailable. The promise check's scenario `formats` failed on that, since the promise is to keep whatever value is there.

A batch with such an event waits for the workers to answer. A `DELETE` by hand between that lookup and the batch can still leave a NULL.

The test is `kafka::exactness::unavailable_value_becomes_null`. `debezium_null_in_not_null` asserted the NULL, and now asserts the error.
