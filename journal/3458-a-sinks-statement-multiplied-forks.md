# 3458: A sink's statement multiplied forks

The case `upkeep.sink_statement_multiplies_forks` found it. A statement that gave a sink a view in a fork opened another fork about every 3 s.

It moved the view to the first team, whose build was as costly, and was forked off. It then found the view lacking, and moved it again.

It now waits until the fork has caught up, by the same test as a merge, or until the view is stopped. Once the fork is a minute behind, the statement fails and changes nothing. The swap of a staged request takes the same way.

The test is `sink_gaps::sink_statement_multiplies_forks`.
