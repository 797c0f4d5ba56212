# ruff and mypy. Only scripts/check-python needs them, so they have a folder of their own. mypy also reads the
# annotations of the packages that the tests use.
install_python_checkers() {
    TOOLS=$TOOLS/checkers from_pypi ruff==0.17.9 mypy==2.5.0
}
source scripts/tools/21-psycopg.sh
mkdir -p "$TOOLS/checkers"
once ruff-0.17.9-mypy-2.5.0 install_python_checkers
export PYTHONPATH=$TOOLS/checkers/python:$PYTHONPATH
