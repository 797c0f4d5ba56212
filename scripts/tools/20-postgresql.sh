# PostgreSQL, which the fuzzer compares answers with. Set POSTGRES_BIN to use your own.
if [ -z "${POSTGRES_BIN:-}" ]; then
    POSTGRES_BIN=/usr/lib/postgresql/15/bin
    if [ ! -x "$POSTGRES_BIN/initdb" ]; then
        once postgresql-15 from_debian postgresql-15 postgresql-client-15
        POSTGRES_BIN=$TOOLS/debian$POSTGRES_BIN
    fi
fi
export POSTGRES_BIN PATH=$POSTGRES_BIN:$PATH
