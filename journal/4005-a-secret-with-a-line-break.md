# 4005: A Secret with a line break locked the administrator out

**Found by** an independent test of the chart, as `imports_and_clocks.secret_with_newline_locks_administrator_out`.

**How it showed.** With a `FRESHET_TOKEN` that came from a file, every request got 401.

**Cause.** The final line break was part of the token, and no header can carry one.

**Fix.** White space around a token and a byte order mark before it are dropped, by the gateway and by the commands. The same goes for the audience and the issuer of JWTs. A gateway refuses a token with a control character inside, without printing it. It costs nothing.

**Test.** `commands::secret_with_newline_locks_administrator_out`.
