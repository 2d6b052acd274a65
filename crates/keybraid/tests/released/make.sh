#!/usr/bin/env bash
# Records what a release leaves on disk, for tests/processes/upgrade.rs. Run it once for each release:
#
#   make.sh PATH/TO/RELEASED/keybraid 0.5.0
#
# The keys in the result protect nothing. Its certificates, reserves and trail last for 100 years.
# shellcheck source=crates/keybraid/tests/released/network.sh
source "$(dirname "$0")/network.sh" "$1" "$2" 1

rekey() {
    call bob east "alice/dec_keys?key_ID=$(issue alice west bob number=1 | tee -a collected.jsonl | jq -r .key_ID)" "$@" >/dev/null
}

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
admin enrol mia --node east
admin enrol rita --node east --refuse-single-path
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
    issue mia east alice number=1 -H 'Idempotency-Key: moved'
} >waiting.jsonl
admin move mia --node west
curl -sSf --cacert operator/ca.pem --cert operator/apps/rita.pem --key operator/apps/rita.key "${url[east]}/capabilities" >/dev/null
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
    until status "$node" | jq -e '.machine.role == "active"' >/dev/null; do
        operate "$node" take-over -X POST >/dev/null
        sleep 1
    done
    status "$node" >"found/$node-status.json"
    "$keybraid" audit query --dir operator --node "${node%.standby}" --json >"found/$node-trail.jsonl" ||
        [[ $node == east* ]]
    "$keybraid" report --dir operator --since 2020-01-01T00:00:00Z --json >"found/$node-report.json" || (($? == 1))
    stop TERM "$node"
    rm -r copy
done
pack revoked found backup.tar ./*.jsonl
