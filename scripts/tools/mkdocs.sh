# MkDocs, which builds the documents as a site. Only scripts/site needs it, so it has a folder of its own.
install_mkdocs() {
    TOOLS=$TOOLS/mkdocs from_pypi mkdocs==1.6.1 mkdocs-material==9.8.1
}
mkdir -p "$TOOLS/mkdocs"
once mkdocs-material-9.8.1 install_mkdocs
export PYTHONPATH=$TOOLS/mkdocs/python
