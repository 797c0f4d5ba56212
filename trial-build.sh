#!/bin/bash
set -e
( cd ../start; CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --locked -p freshet 2>&1 | tail -5 ) & old=$!
( g=workloads/courier/generate
$g --forever --seed 5241 --views-seed 5242 --events 10800000 --rate 600000 --processes 8 --out ../flood
$g --seed 5245 --views-seed 5246 --events 7000000 --rate 200000 --processes 8 --out ../plain ) & data=$!
cargo build --release --locked -p freshet 2>&1 | tail -25
wait $old $data; ls target/release/freshet ../start/target/release/freshet
