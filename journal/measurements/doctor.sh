#!/usr/bin/env bash
# Puts `doctor`'s verdicts beside a drill's, under one condition. Needs `keybraid` on the path, cc, jq and Python 3.
# Usage: journal/measurements/doctor.sh SYNC_MS ROUND_TRIP_MS BUSY_LOOPS
set -euo pipefail
sync=$1 trip=$2 loops=$3
repo=$(realpath "$(dirname "$0")/../..")
cd "$(mktemp -d)"
trap 'jobs -pr | xargs -r kill; wait; rm -rf "$PWD"' EXIT
cc -shared -fPIC -DSYNC_MS="$sync" -o slow.so "$repo/crates/lab/drill/src/bench/slow_sync.c"
export LD_PRELOAD=$PWD/slow.so KEYBRAID_LOG=error
cat >scenario.toml <<END
network = "$repo/examples/small.toml"
head_start_s = 8
duration_s = 20
traffic = [{ from = "west", to = "east", pairs = 20 }]
END
((trip == 0)) || echo "line = [{ round_trip_ms = $trip }]" >>scenario.toml

keybraid up "$repo/examples/small.toml" --dir net >/dev/null &
up=$!
until [[ -e net/cluster.json ]]; do sleep 0.2; done
if ((trip > 0)); then
    python3 "$repo/examples/explain/detour.py" "$trip" < <(jq -r '.nodes[] | .name + " " + .address' net/map.json) >detours &
    until grep -q ready detours; do sleep 0.2; done
    awk 'BEGIN { print "\n[dial]" } NF == 2 && $1 != "west" { printf "%s = \"%s\"\n", $1, $2 }' detours >>net/nodes/west/node.toml
fi
for ((loop = 0; loop < loops; loop++)); do while :; do :; done & done
verdict() { keybraid doctor "$@" --json | jq -r '[if .is_fit then "fit" else "UNFIT" end, (.checks[] | select(.name | test("^(rekeys|west)$")).found | capture("take (?<ms>[0-9.]+)").ms + " ms")] | join(" ")' || true; }
own=$(verdict --config net/nodes/west/node.toml)
# The running nodes do not take the detour.
all=-
((trip > 0)) || all=$(verdict --dir net)
kill $up
drill=$(keybraid drill scenario.toml 2>&1 | grep -E '^(PASS|FAIL|error|Wait)' | tr -s ' \n' ' ' || true)
echo "sync $sync ms, round trip $trip ms, $loops loops | --config: $own | --dir: $all | $drill"
