# dbt and its test suite for adapters. They get an environment of their own, since they pin libraries that other tools use too.
install_dbt() {
    python3 -m venv "$TOOLS/dbt"
    PYTHONPATH= "$TOOLS/dbt/bin/pip" install --quiet --disable-pip-version-check \
        dbt-core==1.10.23 dbt-postgres==1.9.1 dbt-adapters==1.25.1 dbt-tests-adapter==1.20.0 pytest==9.2.0
}
once dbt-1.10.23 install_dbt
export DBT_BIN=$TOOLS/dbt/bin
