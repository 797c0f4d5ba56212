#!/bin/bash
# Times one variant of the settings in each run.
n=$(cat ../count 2>/dev/null || echo 0); echo $((n+1)) > ../count
F="--workload ../flood --rate 400k --duration 35s --grace 2s --subscribers 0"
P="--workload ../plain --rate max --subscribers 0"
G="--workload ../paced --rate 180k --duration 40s --grace 5s --subscribers 3200"
D="K_DEPTH=5 K_FLOOD=4"
v=("K_MAX=0.1|$F" "K_X=1|$F" "$D|$F" "$D K_MAX=1 K_AGE=6|$F" "$D FRESHET_CHECKPOINT_INTERVAL=4s|$F" "$D K_FULL=0.7|$F" "K_MAX=0.1|$P" "K_X=1|$P" "$D K_OPEN=6|$P" "$D K_OPEN=6 FRESHET_CHECKPOINT_INTERVAL=4s|$P" "K_MAX=0.1|$G" "K_X=1|$G")
rm -rf k; echo "${v[$n]}"
env ${v[$n]%|*} FRESHET_NO_TWINS=true FRESHET_LOG=info,freshet_worker::timeline=trace,freshet_coordinator::trace=trace,freshet_worker::pipeline=debug timeout 100 target/release/freshet bench --spawn --workers 24 --worker-memory 4GiB --gateways 2 --keep k --json r.json ${v[$n]#*|} > out 2>&1
grep -E "^load|overall|^  workers|^an event|rror" out | cut -c1-90; echo moves $(grep -c ^rebal out) steps $(cat k/logs/w*.log | grep -c "finished a step")
python3 -c "
import json;s=json.load(open('r.json'))['samples'];a,b=s[len(s)//3],s[-6]
print('late rate',(b['ingested_rows']-a['ingested_rows'])//(b['at_ms']-a['at_ms']),[(x['epoch_interval_ms'],x['lag_ms']) for x in s[3::6]])"
rm -rf k/store; python3 scripts/time-table k 2>&1 | awk '/^An epoch in|^The members. time/{p=1;next} /^The stages of|^Why/{p=0} p&&/^\| [^-]/' | tr -d '|' | tr -s ' ' | sed 's/default//g'
rm -rf k
