# 3381: A relative path lost its partition

An independent test of loading found it, as `relative_path_loses_partition`. From within the folder `year=2027`, `freshet ingest` stored NULL for the year, since it looked only at the path as it was typed.

It now goes by the absolute path. Links are not followed, so a link's own name still counts. A test of the fix found `linked_folder_loses_partition`, so the working folder is now named as the shell names it.

The tests are both cases.
