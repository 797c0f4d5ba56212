#!/bin/bash
# Run in either checkout.
me=$(basename $PWD); n=$(( $(cat /tmp/n$me 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/n$me
b() { # workload workers threads lines env...
  w=$1 k=$2 t=$3 l=$4; shift 4; rm -f /tmp/tr.*
  echo -n "$w ${k}x$t ${*//TRIAL_/}: "; what="--workload /tmp/$w"; [ $w = t ] && what="--events 16M"
  env TRIAL_TRACE=/tmp/tr "$@" timeout 60 target/release/freshet bench --spawn $what --rate max --subscribers 0 --verify-views 0 --workers $k --threads $t 2>&1 | awk '/^load/{r=$7} /^  workers/{c=$4} /^an event/{u=$3} END{printf "%s/s %sc %sus ", r,c,u}'
  f=$(ls -S /tmp/tr.* 2>/dev/null | head -1); if [ -n "$f" ] && [ $l -gt 0 ]; then python3 trial/tr.py $f $t 2>&1 | tr -d "'{}," | sed 's/ tasks each;/t/; s/stage:cpu.span.longest ms//; s/: /=/g' | head -$l; else echo; fi
}
if [ $me = start ]; then
  b c 24 1 0; b o 24 1 0; [ $n = 3 ] && b t 1 16 0
else
  l=$(( n == 1 ? 3 : 0 )); b c 1 24 $l; b c 4 6 $l; b o 1 24 $l; b o 4 6 $l
  case $n in 1) ;; 2) b c 24 1 0; b o 24 1 0;; 3) b t 1 16 0; b o 1 24 0 TRIAL_NO_HELP=1; b o 1 24 0 TRIAL_NO_HANDING=1;; esac
fi
[ $n = 2 ] && timeout 40 target/release/freshet bench --spawn --rate 20 --duration 6s --subscribers 10 --verify-views 0 --workers 1 --threads 8 2>&1 | grep -B1 "overall"
if [ $n$me = 2candidate ]; then
  workloads/courier/generate --forever --seed 521 --views-seed 522 --events 9600000 --rate 160000 --processes 16 --out /tmp/f >/dev/null
  timeout 120 target/release/freshet bench --spawn --workload /tmp/f --rate 160000 --workers 4 --threads 6 --gateways 2 --subscribers 3200 --grace 15s --oracle workloads/oracle --verify-views 6 2>&1 | grep -E "^load|overall|^  workers|^an event|^answers|rror" | cut -c1-130
fi
exit 0
