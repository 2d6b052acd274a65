#!/usr/bin/env bash
# Shows `keybraid doctor` a fit machine, and three unfit ones. Needs `keybraid` on the path, cc and jq.
# Usage: examples/doctor.sh NEW_DIRECTORY
set -euo pipefail
examples=$(realpath "$(dirname "$0")")
mkdir "${1:?usage: examples/doctor.sh NEW_DIRECTORY}"
cd "$1"
trap 'jobs -pr | xargs -r kill 2>/dev/null || true; wait' EXIT

keybraid up "$examples/small.toml" --dir net >up.log 2>&1 &
up=$!
until [[ -e net/cluster.json ]]; do kill -0 $up && sleep 0.2; done
cc -shared -fPIC -DDELAY_MS=120 -o slow-disk.so "$examples/explain/slow-disk.c"
echo "$PWD/" >slow-disk

# Exactly these checks must be at risk, and "stalls" too if this host really keeps stalling. A busy host gets a few tries.
risks() {
    local code found named
    for _ in {1..5}; do
        code=0
        found=$(keybraid --log warn doctor --json "${@:2}") || code=$?
        named=$(jq -c '[.checks[] | select(.verdict == "risk").name]' <<<"$found")
        if [[ $code == $(jq '[length, 1] | min' <<<"$named") && $(jq -r '. - ["stalls"] | join(", ")' <<<"$named") == "$1" ]]; then
            jq -r --arg run "${*:2}" '"\n\($run)", (.checks[] | select(.verdict == "risk" or .name == "rekeys") | "  \(.verdict) \(.name): \(.found)")' <<<"$found"
            return
        fi
    done
    echo "FAILED: ${*:2} should have the risks \"$1\": $found" >&2 && false
}
west=(--config net/nodes/west/node.toml)
risks "" "${west[@]}" &
fit=$!
LD_PRELOAD=$PWD/slow-disk.so risks "rekeys" "${west[@]}" &
slow=$!
risks "disk" "${west[@]}" --data /proc/keybraid
wait $fit
wait $slow
risks "" --dir net
[[ $(keybraid report --dir net --json | jq '.pairs | length') == 0 ]]

kill $up
wait $up
risks "device to north, device to south, witnesses" "${west[@]}"
echo "Each verdict was right"
