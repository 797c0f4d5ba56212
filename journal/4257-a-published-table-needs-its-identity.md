# 4257: PostgreSQL refuses updates of a published table without an identity

The case `dropped_key_refuses_users_update` shows it, and is expected to fail. The rule is PostgreSQL's own, for any publication of updates. A cure must act inside the user's transaction, and while no gateway runs.

| Attempt | Outcome |
| --- | --- |
| An event trigger that takes the table out of the publication. | With the rights that the manual asks for, PostgreSQL answered "Must be superuser to create an event trigger". |
| Publishing the schema, or a list of columns. | The update was refused in both. |
| Setting `REPLICA IDENTITY FULL` on each table. | Not run. It locks the user's table and logs every old row, and in version 18 a virtual column then causes the same refusal. |
| A decoder that needs no publication. | Not run. It would have to be installed on the server, and could not read the publications that users give. |

So the guard stays, and so does the manual's safe order for a migration. No row is lost, since the statement fails as a whole.
