# What the numbered scripts beside this one have in common. Each is sourced by scripts/test, installs one counterpart
# unless it is there already, and puts it on the PATH. The tests start and stop their counterparts themselves.

TOOLS=$PWD/.tools
mkdir -p "$TOOLS/bin"
export PATH=$TOOLS/bin:$TOOLS/python/bin:$PATH:$TOOLS/debian/usr/bin PYTHONPATH=$TOOLS/python
export LD_LIBRARY_PATH=${LD_LIBRARY_PATH:+$LD_LIBRARY_PATH:}$TOOLS/debian/usr/lib/$(uname -m)-linux-gnu

step() {
    printf '\n== %s\n' "$*" >&2
}

# once NAME COMMAND...: runs the command unless it has succeeded before under this name.
once() {
    local stamp=$TOOLS/installed/$1
    [ -e "$stamp" ] && return
    step "installing $1"
    "${@:2}"
    mkdir -p "$TOOLS/installed" && touch "$stamp"
}

# from_pypi PACKAGE==VERSION...
from_pypi() {
    local pip=(python3 -m pip)
    if ! "${pip[@]}" --version >/dev/null 2>&1; then
        python3 -m venv "$TOOLS/venv" || { echo "error: the tests need Python 3 with pip or venv" >&2; return 1; }
        pip=("$TOOLS/venv/bin/python" -m pip)
    fi
    # pip does not merge into a target, so each install goes through a directory of its own.
    local staging=$TOOLS/staging
    rm -rf "$staging"
    "${pip[@]}" install --quiet --disable-pip-version-check --no-warn-script-location --target "$staging" "$@"
    mkdir -p "$TOOLS/python" && cp -a "$staging/." "$TOOLS/python" && rm -rf "$staging"
}

# from_debian PACKAGE...: unpacks them, and whatever they need that this machine lacks, under $TOOLS/debian.
from_debian() {
    command -v apt-get >/dev/null || { echo "error: please install $*, or what your system calls it" >&2; return 1; }
    local apt=$TOOLS/apt
    local options=(-qq -o Dir::State::Lists="$apt/lists" -o Dir::Cache="$apt/cache" -o Debug::NoLocking=true)
    mkdir -p "$apt/lists/partial" "$apt/cache" "$apt/packages/partial"
    apt-get "${options[@]}" update
    apt-get "${options[@]}" -o Dir::Cache::Archives="$apt/packages" \
        install --download-only --reinstall --no-install-recommends "$@"
    find "$apt/packages" -name '*.deb' -exec dpkg-deb --extract {} "$TOOLS/debian" \; -delete
}
