# A PostgreSQL with PostGIS, which spatial answers are compared with. Set POSTGIS_BIN to use your own.
install_postgis() {
    if ! command -v micromamba >/dev/null; then
        echo "error: the tests need PostGIS 3.6. Install micromamba, or set POSTGIS_BIN to the folder of its initdb." >&2
        return 1
    fi
    micromamba create --quiet --yes --root-prefix "$TOOLS/mamba" --prefix "$TOOLS/postgis" \
        --override-channels --channel conda-forge postgis=3.6.3 postgresql=18
}
if [ -z "${POSTGIS_BIN:-}" ]; then
    once postgis-3.6.3 install_postgis
    POSTGIS_BIN=$TOOLS/postgis/bin
fi
export POSTGIS_BIN
