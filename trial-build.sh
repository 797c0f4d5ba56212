#!/bin/bash
set -e
if [ -e ../start/target/release/freshet ]; then mkdir -p target/release; cp ../start/target/release/freshet target/release; exit; fi
( g=workloads/courier/generate
$g --forever --seed 5231 --views-seed 5232 --events 14400000 --rate 400000 --processes 8 --out ../flood
$g --forever --seed 5233 --views-seed 5232 --events 7400000 --rate 180000 --processes 8 --out ../paced
$g --seed 5235 --views-seed 5236 --events 8000000 --rate 200000 --processes 8 --out ../plain ) &
cargo build --release --locked -p freshet 2>&1 | tail -5
wait $!
