#!/usr/bin/env bash
# Runs the commands of docs/runbooks.md on a network with standbys, under load, and checks every rekey. Needs jq.
# Usage: [SCENARIO=FILE] [LOAD_OPTIONS=...] [HEAD_START=S] [SECONDS_OF_LOAD=S] examples/runbooks.sh NEW_DIRECTORY RUNBOOK, with one of
#   blackout
#   upgrade LATER      LATER is a later keybraidd, such as the example `later-release`
#   all-at-once FOLDER FOLDER has an earlier release's keybraid and keybraidd
# shellcheck disable=SC2034,SC2086  # The page's blocks read the variables, and lists are split on purpose.
set -eu
here=$(dirname "$(realpath "$0")") dir=${1:?name a new directory} runbook=${2:?name a runbook}
scenario=$(realpath "${SCENARIO:-$here/runbooks/scenario.toml}") this=$(command -v keybraidd)
mkdir "$dir" "$dir/pids"
export KEYBRAID_DIR=$dir/net
trap 'jobs -pr | xargs -r kill 2>/dev/null || true; wait' EXIT

fail() { echo "FAILED: $*" >&2 && exit 1; }
follow() {
    local block
    block=$(sed -n "/^ *# $1\$/,/\`\`\`/p" "$here/../docs/runbooks.md" | sed '$d')
    echo "== $1 (at $SECONDS s)"
    eval "${block:?the page has no such block}"
}
signal() {
    local pids pid
    pids=$(cd "$dir/pids" && cat "${@:2}")
    kill "$1" $pids
    for pid in $pids; do while kill -0 "$pid" 2>/dev/null; do sleep 0.01; done; done
}
stop() { signal -TERM "$@"; }
start() {
    local machine
    for machine in "${@:2}"; do
        "$1" --config "$KEYBRAID_DIR/nodes/$machine/node.toml" >>"$dir/$machine.log" 2>&1 &
        echo $! >"$dir/pids/$machine"
    done
}
up() {
    "$1" up --scenario "$scenario" --standbys --dir "$KEYBRAID_DIR" >"$dir/up.log" 2>&1 &
    until [[ -e $KEYBRAID_DIR/cluster.json ]]; do kill -0 $! && sleep 0.2 || exit; done
    jq -r '.nodes | to_entries[] | "\(.key) \(.value.pid)", "\(.key).standby \(.value.standby.pid // empty)"' \
        "$KEYBRAID_DIR/cluster.json" | while read -r machine pid; do echo "$pid" >"$dir/pids/$machine"; done
    note_roles "$1"
}
note_roles() {
    until "$1" status --dir "$KEYBRAID_DIR" --seconds 1 --json | tee "$dir/status.json" |
        jq -e 'all(.nodes[]; .state == "ready" and .covered != false)' >/dev/null; do :; done
    standbys=$(jq -r '.nodes[].machines[] | select(.role != "active").name' "$dir/status.json")
    others=$(find "$dir/pids" -type f -printf '%f\n' | sort | grep -vxF "$standbys")
    one=$(head -1 <<<"$standbys")
}
begin_load() {
    local zero=$(($(date +%s) + ${HEAD_START:-4}))
    keybraid load "$scenario" --standbys ${LOAD_OPTIONS:-} --kit "$KEYBRAID_DIR/load" --duration "${SECONDS_OF_LOAD:-$1}" --start-at $zero \
        --history "$dir/history.csv" --json >"$dir/load.json" 2>"$dir/load.log" &
    load=$!
    sleep $((zero + 2 - $(date +%s)))
}
# Every answer must be right, every pair served at the end, and this true of the report.
end_load() {
    kill -0 $load || fail "the load ended first"
    wait $load || true
    jq -c '{rekeys, violations}' "$dir/load.json"
    jq -e ".violations == [] and $1" "$dir/load.json" >/dev/null || fail "not so: no violations, and $1"
    awk -F, 'NR > 1 { last[$2] = $6; if ($6 == "served") { if ($2 in at && $1 - at[$2] > gap) gap = $1 - at[$2]; at[$2] = $1 } }
        END { print "The longest time between two keys of a pair:", gap, "s"; for (pair in last) if (last[pair] != "served") exit 1 }' \
        "$dir/history.csv" || fail "a pair is not served at the end"
}

blackout() {
    up keybraid
    begin_load 20
    signal -KILL $standbys $others
    start "$this" $others ${standbys#"$one"}
    sleep 3
    follow some-did-not-boot
    start "$this" $one
    follow thaw
    end_load true
    note_roles keybraid
    jq -e 'all(.nodes[]; .frozen_bytes == 0)' "$dir/status.json" >/dev/null || fail "key is still frozen"
}

upgrade() {
    local later=${1:?name the later keybraidd} format
    up keybraid
    begin_load 100
    stop $one && start "$later" $one && note_roles keybraid
    keybraid admin finalise 2>&1 | grep "these run an earlier release" || fail "it was finalised too soon"
    for new in "$later" "$this" "$later"; do follow roll; done
    follow finalise
    stop $one
    timeout 9 "$this" --config "$KEYBRAID_DIR/nodes/$one/node.toml" --data "$dir/empty" 2>&1 | grep "needs a later release" ||
        fail "the earlier release still starts"
    start "$later" $one && note_roles keybraid
    format=$(grep -h migrating "$dir"/*.log)
    [[ $(wc -l <<<"$format") == 1 ]] || fail "only that machine should have the new format: $format"
    end_load '.rekeys.served == .rekeys.asked'
}

all-at-once() {
    local new=$this
    up "${1:?name the folder}/keybraid"
    begin_load 40
    follow all-at-once
    follow thaw
    end_load true
}

"$runbook" "${@:3}"
echo "It worked."
