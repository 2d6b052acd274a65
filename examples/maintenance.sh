#!/usr/bin/env bash
# Under full Tidewater load: adds a link, drains a relay, renews every certificate, and restarts
# every node in turn. Then checks the history. Takes about four minutes, and needs curl and jq.
# Usage: [KEYBRAID=path/to/keybraid] examples/maintenance.sh NEW_DIRECTORY
set -euo pipefail
keybraid=${KEYBRAID:-keybraid}
dir=${1:?usage: examples/maintenance.sh NEW_DIRECTORY}
net=$dir/net
mkdir "$dir"
trap 'jobs -pr | xargs -r kill; wait' EXIT

field() { jq -r --arg node "$1" ".nodes[\$node].$2" "$net/cluster.json"; }
now() { jq -n "(now - $time_zero) * 1000 | floor / 1000"; }
sleep_until() { sleep "$(jq -n "[0, $1 - $(now)] | max")"; }

"$keybraid" up --scenario steady --dir "$net" 2>"$dir/up.log" &
up=$!
until [[ -e $net/cluster.json ]]; do kill -0 $up; sleep 0.2; done
time_zero=$(($(date +%s) + 30))
"$keybraid" load steady --kit "$net/load" --duration 200 --start-at $time_zero --history "$dir/history.csv" \
    >"$dir/load.log" 2>&1 &
load=$!

sleep_until 10 && "$keybraid" admin --dir "$net" add-link s01 s02 --kbps 20
sleep_until 20 && "$keybraid" admin --dir "$net" drain r05
sleep_until 30 && "$keybraid" admin --dir "$net" renew

# A node's own pairs are excused while it is down, so the checker is told when that was.
printf 'base = "steady"\nduration_s = 200\n' >"$dir/restarts.toml"
sleep_until 40
for node in $(jq -r '.nodes | keys[]' "$net/cluster.json"); do
    pid=$(field "$node" pid) stopped=$(now)
    kill "$pid"
    while kill -0 "$pid" 2>/dev/null; do sleep 0.01; done
    "$keybraid" node --config "$net/nodes/$node/node.toml" >>"$(field "$node" log)" 2>&1 &
    printf '[[fault]]\nkind = "node-kill"\nnode = "%s"\nat_s = %s\nfor_s = %s\n' \
        "$node" "$stopped" "$(jq -n "$(now) - $stopped")" >>"$dir/restarts.toml"
    until curl -fs -o /dev/null "$(field "$node" monitor)/readyz"; do kill -0 $!; sleep 0.05; done
    sleep_until "$stopped + 2.5"
done

# The generator's own verdict knows nothing of the restarts.
wait $load || true
"$keybraid" check "$dir/restarts.toml" "$dir/history.csv" --no-shed
