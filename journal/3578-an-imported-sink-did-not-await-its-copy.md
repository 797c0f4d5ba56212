# 3578: An imported sink did not wait for its copy

The case `upgraded_sink_reads_uncopied_table` found it. After an upgrade during a first copy, a sink sent a row that its view had only because the table was empty.

The import recorded which columns had been copied, but not which sinks' views await the others. It now calls the gateway's function for that.

The test is `only_what_was_copied_can_be_read_after_an_import`.
