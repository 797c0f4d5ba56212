#!/bin/bash
# One round of a side. Both checkouts use this file.
n=$(cat count 2>/dev/null || echo 0); echo $((n+1)) > count
F="--workers 24 --worker-memory 4GiB --workload ../flood --rate 600k --duration 18s --grace 40s"
P="--workers 24 --worker-memory 4GiB --workload ../plain --rate max"
run() {
  name=$1; vars=$2; shift 2; rm -rf k
  env $vars FRESHET_NO_TWINS=true FRESHET_LOG=info,freshet_worker::timeline=trace,freshet_coordinator::trace=trace,freshet_worker::pipeline=debug timeout 80 target/release/freshet bench --spawn --gateways 2 --subscribers 0 --keep k "$@" > out 2>&1
  echo "$name $vars:" $(grep -E "^load|^  workers|^an event|rror|^answers +(right|[0-9])" out | cut -c1-62) moves $(grep -c ^rebal out) steps $(cat k/logs/w*.log | grep -c "finished a step")
  rm -rf k/store
  [ $name = P ] && python3 ../candidate/scripts/time-table k 2>&1 | awk -F'|' '/^The members. time/{p=1;next} /^Why/{p=0} p&&$3+0>1{printf "%s%s", $2, $3}'; echo
  rm -rf k
}
if [ $(basename $PWD) = start ]; then
  run p A=1 $P; run F A=1 $F
  w=$([ $n = 1 ] && echo 48 || echo 72)
  [ $n -lt 2 ] && for r in grid2 hubs; do run R$w FRESHET_ROUTE=$r --workers $w --worker-memory 1GiB --mix core --rate max --events 24M --verify-views 0; done
else
  run P A=1 $P $([ $n = 0 ] && echo --oracle workloads/oracle --verify-views 8); run P K_OLDEST=1 $P; run F A=1 $F
  [ $n != 1 ] && run F K_OLDEST=1 $F
  [ $n = 1 ] && { run F K_FUEL=1 $F; run F "K_FUEL=1 K_ALONE=1" $F; }
fi; true
