#!/usr/bin/env bash
# The same as make.sh, for a network whose gateway, west, has taken in a peer's keys. Alice lives there, and Bob at east.
#
#   make-crossings.sh PATH/TO/RELEASED/keybraid 0.5.0
# shellcheck source=crates/keybraid/tests/released/network.sh
source "$(dirname "$0")/network.sh" "$1" "$2-crossings" 5

new_key=(-newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 36500)
openssl req -x509 "${new_key[@]}" -subj /CN=abroad -addext keyUsage=critical,keyCertSign \
    -keyout abroad.key -out machines/west/abroad.pem
openssl req -x509 "${new_key[@]}" -subj /CN=kms -CA machines/west/abroad.pem -CAkey abroad.key \
    -addext basicConstraints=CA:FALSE -keyout kms.key -out kms.pem
cat >machines/west/gateway.toml <<END
[[peer]]
name = "abroad"
listen = "$host:9420"
own_url = "https://$host:9420"
urls = ["https://$host:9421"]
ca = "abroad.pem"
identities = ["kms"]
END
stop TERM west
start west
sleep 5
admin enrol zoe --node west --behind abroad --peer alice --peer bob
sleep 30

# tell PATH STATUS SLAVE MEMBERS
tell() {
    curl -sSf --retry 10 --cacert operator/ca.pem --cert kms.pem --key kms.key "https://$host:9420/kmapi/v1/$1" \
        --json "{\"initiator_sae_id\": \"zoe\", \"target_sae_ids\": [\"$3\"], $4}" |
        jq -e --arg status "$2" 'all(.ack_status == $status)' >/dev/null
}
# relay SLAVE BYTES FILE, which prints the ID
relay() {
    local id key
    id=$(cat /proc/sys/kernel/random/uuid) key=$(openssl rand "$2" | base64 -w0)
    tell ext_keys relayed "$1" "\"keys\": [{\"key_id\": \"$id\", \"value\": \"$key\"}]" || return
    jq -nc --arg slave "$1" --arg key_ID "$id" --arg key "$key" '{master: "zoe", $slave, $key_ID, $key}' >>"$3"
    echo "$id"
}
for place in alice/west bob/east; do
    slave=${place%/*}
    for bytes in 16 32 64; do relay "$slave" "$bytes" waiting.jsonl >/dev/null; done
    id=$(relay "$slave" 32 gone.jsonl)
    tell ext_keys/void voided "$slave" "\"key_ids\": [\"$id\"]"
    id=$(relay "$slave" 32 gone.jsonl)
    finish "$slave" "${place#*/}" zoe "$id"
done
sleep 6
for machine in east.standby east west north south links; do stop TERM "$machine"; done
pack waiting.jsonl gone.jsonl
