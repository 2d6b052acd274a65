#!/usr/bin/env bash
# Records what a release leaves on disk, for tests/processes/upgrade.rs. Run it once for each release:
#
#   make.sh PATH/TO/RELEASED/keybraid format-5
#
# The keys in the result protect nothing. Its certificates, reserves and trail last for 100 years.
set -euo pipefail
keybraid=$(realpath "$1")
here=$(realpath "$(dirname "$0")")
archive=$here/$2.tar.gz
scratch=$(mktemp -d)
trap 'jobs -pr | xargs -r kill -9; rm -rf "$scratch"' EXIT
cd "$scratch"

# The map is signed, so the tests cannot move it. These addresses are unlikely to be in use.
# Each format has its own, so that their tests can run together.
host=127.0.4${2#format-}.1
standby_host=${host%.1}.2
nodes=(west north south east east.standby)
declare -A pid url=([west]=https://$host:9400 [north]=https://$host:9403 [south]=https://$host:9406
    [east]=https://$host:9409 [east.standby]=https://$standby_host:9400)
admin() { "$keybraid" admin --dir operator "$@"; }
start() {
    "$keybraid" node --config "machines/$1/node.toml" "${@:2}" 2>>log &
    pid[$1]=$!
}
stop() {
    kill "-$1" "${pid[$2]}"
    wait "${pid[$2]}" || true
}
# operate MACHINE PATH [CURL OPTION...]
operate() {
    curl -sSf --retry 10 --retry-connrefused --cacert operator/ca.pem --cert operator/operator.pem --key operator/operator.key \
        "${@:3}" "${url[$1]}/admin/v1/$2"
}
status() { operate "$1" status | jq .status; }
# call APP NODE PATH [CURL OPTION...]
call() {
    curl -sSf --retry 10 --retry-connrefused --cacert operator/ca.pem --cert "operator/apps/$1.pem" \
        --key "operator/apps/$1.key" "${@:4}" "${url[$2]}/api/v1/keys/$3"
}
# issue MASTER NODE SLAVE QUERY [CURL OPTION...]
issue() {
    call "$1" "$2" "$3/enc_keys?$4" "${@:5}" |
        jq -c --arg master "$1" --arg slave "$3" '.keys[] | {$master, $slave} + .'
}
rekey() {
    call bob east "alice/dec_keys?key_ID=$(issue alice west bob number=1 | tee -a collected.jsonl | jq -r .key_ID)" "$@" >/dev/null
}

openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 36600 -subj /CN=fixture \
    -addext keyUsage=critical,keyCertSign,cRLSign -keyout ca.key -out ca.pem
# Slow links keep the reserves, and so the archive, small.
sed -E 's/kbps = [0-9.]+/kbps = 2.0/; s/\["bob"\]/&, standby = true, standby_host = "'"$standby_host"'"/' \
    "$here/../../../../examples/small.toml" >network.toml
"$keybraid" bundle network.toml --dir operator --hosts "$host" --base-port 9400 \
    --ca-cert ca.pem --ca-key ca.key --days 36500
for node in "${nodes[@]}"; do
    printf '\n[limits]\nreserve_age_s = 3153600000\n\n[audit]\ndays = 36500\n' >>"operator/nodes/$node/node.toml"
done
mkdir machines
cp -r operator/nodes/* machines
cp -r "operator/links/$host" machines/links
"$keybraid" links --config machines/links/links.toml 2>>log &
pid[links]=$!
for node in "${nodes[@]}"; do start "$node"; done
sleep 2

admin enrol carol --node west --priority critical --peer alice
admin enrol dave --node east --shielded
admin enrol mallory --node east
mkdir revoked
cp operator/apps/mallory.* revoked
admin revoke mallory
admin enrol frank --node east
cp operator/apps/frank.* revoked
admin revoke frank
admin enrol frank --node east
cp operator/apps/bob.* revoked
admin renew --app bob
admin revoke-cert revoked/bob.pem
admin add-auditor eve
sleep 15
rekey
stop TERM west
start west
sleep 35
{
    issue alice west bob number=3
    issue alice west bob 'number=2&size=512' -H 'Idempotency-Key: waiting'
    issue alice west carol number=1
    issue dave east alice number=2
    issue alice west frank number=2 -H 'Idempotency-Key: enrolled-again'
    issue frank east alice number=2
    issue frank east bob 'number=1&size=2048'
} >waiting.jsonl
# A stock gets a reserve only after steady demand, on links that have key to spare.
until status west | jq -e 'any(.stocks[]; .reserve_bytes > 0)' >/dev/null; do rekey && sleep 0.7; done
sleep 1
"$keybraid" audit export --dir operator --node west >west.jsonl
admin backup backup.tar

# Two machines stop in good order, and three crash with commits still in their journals.
rekey -H 'Idempotency-Key: delivered'
sleep 0.6
kill -STOP "${pid[east.standby]}"
stop KILL east
stop KILL east.standby
stop KILL north
stop TERM west
stop TERM south
stop TERM links

# What the release itself finds on each disk. Alone, a node can spend none of it.
mkdir found
for node in "${nodes[@]}"; do
    cp -r "machines/$node/data" copy
    start "$node" --data copy
    sleep 1
    operate "$node" take-over -X POST >/dev/null
    sleep 1
    status "$node" >"found/$node-status.json"
    "$keybraid" audit query --dir operator --node "${node%.standby}" --json >"found/$node-trail.jsonl" ||
        [[ $node == east* ]]
    stop TERM "$node"
    rm -r copy
done
tar --owner=0 --group=0 --numeric-owner -czf "$archive" operator machines revoked found backup.tar ./*.jsonl
