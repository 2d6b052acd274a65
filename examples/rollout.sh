#!/usr/bin/env bash
# Deploys a network under a CA that keeps its key. Then, under load: a relay hangs, a change that adds
# 500 applications is killed halfway and applied again, the relay is replaced, and one key is traced
# from signed exports alone. Last it checks the load's history, in which nothing is excused, and exits
# with 1 if that has a violation or a miss. Takes about two minutes, and needs openssl and jq.
# Usage: [KEYBRAID=path/to/keybraid] examples/rollout.sh NEW_DIRECTORY [SCENARIO RELAY HEAD_START_S LOAD_S]
set -Eeuo pipefail
keybraid=${KEYBRAID:-keybraid}
dir=${1:?usage: examples/rollout.sh NEW_DIRECTORY [SCENARIO RELAY HEAD_START_S LOAD_S]}
scenario=${2:-steady} relay=${3:-r05} head_start_s=${4:-30} load_s=${5:-60}
net=$dir/net
mkdir "$dir" "$dir"/{ca,auditor}
trap 'jobs -pr | xargs -r kill; wait' EXIT
trap 'echo "line $LINENO failed: $BASH_COMMAND" >&2; exit 2' ERR

step() { printf '\n== %s\n' "$1"; }
admin() { "$keybraid" admin --dir "$net" "$@"; }
node_of() { jq -r --arg name "$1" 'select(.name == $name).node' "$net/applications.jsonl"; }
desks() { jq -s 'map(select(.name | startswith("desk"))) | length' "$net/applications.jsonl"; }
# Runs a command until it succeeds, for two minutes at most.
eventually() {
    local limit=$((SECONDS + 120))
    until "$@" 2>"$dir/last.log"; do
        ((SECONDS < limit)) || { cat "$dir/last.log" >&2 && return 1; }
        sleep 0.1
    done
}
# The CA's part: it sees only the requests.
sign_requests() {
    rm -rf "$dir/signed" && cp -R "$net/requests" "$dir/signed"
    printf '%s\0' "$dir"/signed/*.csr | xargs -0 -P 4 -I {} openssl x509 -req -in {} -out {}.pem -days 365 \
        -CA "$dir/ca/ca.pem" -CAkey "$dir/ca/ca.key" -copy_extensions copy 2>"$dir/ca/log"
}
as_application() {
    "$keybraid" key --url "$(jq -r --arg node "$(node_of "$1")" '.nodes[$node].url' "$net/cluster.json")" \
        --ca "$net/ca.pem" --cert "$net/apps/$1.pem" --key "$net/apps/$1.key" "${@:2}"
}

step "Deploy under an outside CA"
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj "/CN=Example CA" \
    -addext keyUsage=keyCertSign -days 3650 -keyout "$dir/ca/ca.key" -out "$dir/ca/ca.pem" 2>"$dir/ca/log"
# The load's applications stand for ones that have certificates already, from a CA of their own.
"$keybraid" bundle --scenario "$scenario" --dir "$dir/old" --hosts 127.0.0.1 >/dev/null
"$keybraid" admin --dir "$dir/old" --offline export | sed 's/, host = "127.0.0.1"//' >"$dir/first.toml"
"$keybraid" up "$dir/first.toml" --dir "$net" --ca-cert "$dir/ca/ca.pem" 2>&1 || [[ -d $net/requests ]]
sign_requests
admin --offline install-cert "$dir"/signed/*.pem | tail -1
jq -c --slurpfile have "$net/applications.jsonl" 'select(.name | IN($have[].name) | not)' \
    "$dir/old/applications.jsonl" >"$dir/pairs.jsonl"
cat "$dir/pairs.jsonl" >>"$net/applications.jsonl"
admin --offline trust-ca "$dir/old/ca.pem"
"$keybraid" up "$dir/first.toml" --dir "$net" >"$dir/up.log" 2>&1 &
eventually test -e "$net/cluster.json"

cp "$net"/{ca.pem,map.json} "$dir/old/load"
time_zero=$(($(date +%s) + head_start_s))
"$keybraid" load "$scenario" --kit "$dir/old/load" --duration "$load_s" --start-at $time_zero \
    --history "$dir/history.csv" >"$dir/load.log" 2>&1 &
load=$!
sleep $((head_start_s + 3))

step "A relay hangs, and a change that adds 500 applications is killed while it waits for that relay"
admin export | awk '/apps = \[/ && sites < 2 {
    names = ""
    for (n = 1; n <= 250; n++) names = names "\"desk" (250 * sites + n) "\", "
    sub(/apps = \[/, "&" names); sites++
} 1' >"$dir/network.toml"
hung=$(jq -r --arg node "$relay" '.nodes[$node].pid' "$net/cluster.json")
kill -STOP "$hung"
"$keybraid" admin --dir "$net" apply "$dir/network.toml" >"$dir/killed.log" &
change=$!
until [[ -e $net/requests/application-desk1.csr ]]; do kill -0 $change; done
kill -KILL $change
ended=0 && wait $change 2>/dev/null || ended=$?
((ended == 128 + 9))
kill -KILL "$hung"
admin sync || (($? == 1))
(($(desks) == 500))
echo "All $(desks) are enrolled."
admin apply "$dir/network.toml" || (($? == 1))

step "Replace the relay, and have the CA sign for it and for the new applications"
admin replace "$relay" || (($? == 1))
sign_requests
{ admin install-cert "$dir"/signed/*.pem || (($? == 1)); } | tail -3
eventually admin sync >/dev/null
admin sync

step "Trace a key from signed exports"
issued=$(eventually as_application desk1 new desk500)
[[ $(eventually as_application desk500 collect desk1 "${issued% *}") == "$issued" ]]
export_trails() {
    for node in "$(node_of desk1)" "$(node_of desk500)"; do
        "$keybraid" audit export --dir "$net" --node "$node" >"$dir/auditor/$node.jsonl" || return
        grep -qF "${issued% *}" "$dir/auditor/$node.jsonl" || return
    done
}
eventually export_trails
spare_s=$((time_zero + load_s - $(date +%s)))
wait $load || (($? == 1))
jobs -pr | xargs -r kill && wait
rm -rf "$net"
for trail in "$dir"/auditor/*.jsonl; do "$keybraid" audit verify --allow-partial --ca "$dir/ca/ca.pem" "$trail"; done
"$keybraid" audit query --ca "$dir/ca/ca.pem" --export "$dir"/auditor/*.jsonl --id "${issued% *}"

step "Check the load, which ran $spare_s s beyond the last of those steps"
"$keybraid" check "$scenario" "$dir/history.csv" --duration "$load_s" --no-shed || exit
((spare_s > 0)) || { echo "Give a longer LOAD_S." && exit 1; }
