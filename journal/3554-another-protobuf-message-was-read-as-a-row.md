# 3554: Another Protobuf message was read as a row

The case `connectors.other_message_is_read_as_row` found it. A `Refund` overwrote the total of an `Order`.

With a `protobuf_schema`, the path in a record's frame was thrown away. It is now followed in the given text, and a record that names another message goes to the table of errors.
So the text must have its messages in the producer's order.

The test is `kafka::translate::tests::other_message_is_read_as_row`.
