# 1428: Bad records escaped their table's policy

Case: `security.bad_records_escape_policy`.

**How it showed.** A token for `pay*` saw only its own rows of the Kafka table `pay`, but read anybody's in `pay_errors`, if one of their fields did not fit. The guide to access control only warned of it ([1107](1107-what-the-security-review-had-left-out.md)).

**Cause.** The table of bad records is made without being asked for, and had no policy.

**Fix.** It is protected whenever its Kafka table has a policy. That policy can't be evaluated on a record that is no row, so only the policies of the table of bad records itself pass any.

**Test.** `bad_records_escape_policy`, in the gateway's `hidden_rows.rs`.

**Cost.** A token that is to read the bad records of a protected table needs a policy for that.
