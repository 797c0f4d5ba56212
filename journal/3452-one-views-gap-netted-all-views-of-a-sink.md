# 3452: One view's gap netted all views of a sink

The cases `other_views_error_loses_inserts` and `backlogs.other_views_stop_loses_inserts` found it. Ten alerts passed through one view of a sink of inserts while another was in error or stopped, and PostgreSQL got none.

A survey joined the gaps of all views, and each view's reader widened its spans by all of them. Now each reader has its own view's gaps and repartitions. It asserts that no span reaches beyond the team that it reads.
A commit still ends only at an epoch at which all views have an answer, so the sound view waits, and loses nothing.

The test is `sink_gaps::other_views_trouble_loses_inserts`.
