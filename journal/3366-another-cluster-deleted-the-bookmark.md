# 3366: Another cluster's worker deleted a coordinator's bookmark

**Found by** an independent test of the operator's tools, as `operators.other_cluster_deletes_coordinators_note`.

**How it showed.** While a cluster was stopped, a worker of another one started with the same cache folder, which is the default. The first cluster then went on from an older copy of its store without a word.

**Cause.** A worker clears the folders of clusters that do not run, and took the bookmark for a part of the cache. It is the one file there that the store can't give back. The tests knew of this, and gave their nodes a cache of their own.

**Fix.** The bookmark stays. Each cluster that has had a coordinator on a machine thus leaves a folder with one small file there.

**Tests.** The case, and `only_the_files_of_stopped_clusters_are_removed`.
