# 3375: JDBC read values under old columns

An independent test of the drivers found it, with pgjdbc 42.5.5. After a view was replaced, a `PreparedStatement` gave `cost` as `price`, and a `real` as an integer.

The fix of journal 3618 remembered only what a description of the statement had said. That driver describes the statement's first portal instead, and reads all later rows by it.

A statement and its portals now share what the client was last told. A portal that is not described fails with 0A000 if its columns differ from that, and the driver prepares the statement again.

The test is the case `jdbc_reads_values_under_old_columns`.
