#!/bin/bash
n=$(( $(cat /tmp/n 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/n
b() { # workload workers threads lines env...
  w=$1 k=$2 t=$3 l=$4; shift 4; rm -f /tmp/tr.*
  echo -n "$w ${k}x$t ${*//TRIAL_/}: "
  env TRIAL_TRACE=/tmp/tr "$@" timeout 70 target/release/freshet bench --spawn --workload /tmp/$w --rate max --subscribers 0 --verify-views 0 --workers $k --threads $t 2>&1 | awk '/^load/{r=$7} /^  workers/{c=$4} /^an event/{u=$3} END{printf "%s/s %sc %sus ", r,c,u}'
  f=$(ls -S /tmp/tr.* 2>/dev/null | head -1); if [ -n "$f" ] && [ $l -gt 0 ]; then python3 trial/tr.py $f $t | tr -d "'{}," | sed 's/ tasks each;/t/; s/stage:cpu.span.longest ms//; s/: /=/g' | head -$l; else echo; fi
}
case $n in
1) b c 1 24 3; b c 1 24 3 TRIAL_LANES=12; b c 1 24 1 TRIAL_LANES=8; b c 4 6 3; b c 4 6 1 TRIAL_LANES=3; b c 24 1 0; b c 24 1 1 TRIAL_POOL1=1;;
2) b o 1 24 3; b o 1 24 3 TRIAL_LANES=12; b o 1 24 1 TRIAL_LANES=8; b o 4 6 3; b o 4 6 1 TRIAL_LANES=3; b o 24 1 0; b o 24 1 1 TRIAL_POOL1=1;;
3) b o 1 24 1 TRIAL_LANES=12 TRIAL_NO_SENDERS=1; b o 4 6 1 TRIAL_NO_SPARES=1; b o 1 24 1 TRIAL_MORSEL=0; b c 1 24 1 TRIAL_MORSEL=0; b c 4 6 1 TRIAL_NO_SPARES=1;;
esac
