# cargo-deny, for scripts/check-dependencies. It is built without optimization, which is quicker and is fast enough.
once cargo-deny-0.22.3 env CARGO_PROFILE_DEV_DEBUG=false \
    cargo install --quiet --locked --debug --root "$TOOLS" cargo-deny@0.22.3
