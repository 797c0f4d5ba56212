# 0240: A store knows where it is

**Problem.** Nodes find the leader through the store, and admit each other by a secret that is in the store. A copy has both. So a restore
drill on a copy of a running cluster's store made the drill's nodes join the original cluster.

| option | outcome |
| --- | --- |
| A random cluster id in the store | Not enough by itself, because the copy has the same id. |
| A node proves that it shares the leader's store, by reading a value that the leader has just written | Not built. It catches every kind of copy, but adds a write and a read to each new connection, and no node could connect while the store is slow. The copy's own nodes would still share the original's secret, cache folders and replication slots. |
| **Keep the secret together with the store's place, and refuse to start anywhere else** | Chosen (`38ad59b`). |

A bucket's place is its name and prefix. A directory's is its inode and time of creation, which survive a rename or another mount point, or else its
host and path. `freshet restore` gives a copy a new id, a new secret and its own place.

**Price.** Three kinds of copy are not noticed: a snapshot of a whole disk, a bucket of the same name at another endpoint, and a directory put back at
the original's path on its host. The last can't meet the original, but its subscribers may get deltas where they need a snapshot. The endpoint is left out
of a bucket's place because nodes often reach one bucket by different names.
