name: test

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    # Vulnerabilities are published whether or not the code changes.
    - cron: "0 4 * * 1"

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

jobs:
  test:
    runs-on: ubuntu-latest
    # scripts/test takes PostgreSQL 15, Chromium and promtool from Debian 12's packages, and needs its Python 3.11.
    container:
      image: rust:1.95-bookworm
      # The tests kill clusters, so something must reap the orphaned processes.
      options: --init --shm-size 2g
    timeout-minutes: 300
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-node@v4
        with:
          node-version: 20
      - uses: mamba-org/setup-micromamba@v2
        with:
          init-shell: none
      - name: Install what scripts/test takes for granted
        run: |
          apt-get update
          apt-get install --yes --no-install-recommends python3-pip python3-venv
          rustup component add clippy rustfmt
          git config --global --add safe.directory "$PWD"
      - run: scripts/test

  advisories:
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: scripts/check-dependencies advisories
