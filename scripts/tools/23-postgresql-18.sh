# PostgreSQL 18, whose rules for publications differ from those of 15. Set POSTGRES_18_BIN to use your own.
install_postgresql_18() {
    if ! command -v micromamba >/dev/null; then
        echo "error: the tests need PostgreSQL 18. Install micromamba, or set POSTGRES_18_BIN to the folder of its initdb." >&2
        return 1
    fi
    micromamba create --quiet --yes --root-prefix "$TOOLS/mamba" --prefix "$TOOLS/postgresql-18" \
        --override-channels --channel conda-forge postgresql=18
}
if [ -z "${POSTGRES_18_BIN:-}" ]; then
    once postgresql-18 install_postgresql_18
    POSTGRES_18_BIN=$TOOLS/postgresql-18/bin
fi
export POSTGRES_18_BIN
