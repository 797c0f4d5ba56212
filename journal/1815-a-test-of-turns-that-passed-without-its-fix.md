# 1815: A test of turns passed without its fix

**How it showed.** The gateway's test `long_queries_take_all_turns` passed with a token's share of the turns and the spare turns both taken out.

**Cause.** Its token ran exactly as many statements as there are turns. One or two of them were still waiting for a core while their long constant was computed, and so had not asked for a turn. The scans used those turns.

**Fix.** The token runs twice as many statements, and they have no long constant. With both parts of the fix taken out, the old test passed six times of six on a loaded machine. In six runs of the new one, the scan never got a turn.

**Cost.** None.
