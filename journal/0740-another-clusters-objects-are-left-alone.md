# 0740: Another cluster's objects are left alone

**How it showed.** A store's `identity` was replaced by that of an earlier cluster at the same path, as may happen when a lost one is put back. The nodes
started as a healthy, empty cluster, and within 30 s had deleted every batch and catalog.

**Cause.** Since 0622 an object's name ends with its cluster's id. With the wrong id the log looked empty, and the collector deleted objects with any other id.

**Fix.** The collector deletes only its own cluster's objects. A coordinator does not begin a log in a store that has another cluster's snapshot or first entry.

**Test.** `another_clusters_identity_destroys_nothing` in `coordinator/src/log/tests.rs`.

**Cost.** The few objects that an earlier cluster's nodes write to a bucket after it has been emptied stay there.
