#!/usr/bin/env bash
# Joins two operators' networks by ETSI GS QKD 020, and rekeys both ways with curl. Needs `keybraid` on the path, curl and jq.
# Usage: examples/gateway.sh NEW_DIRECTORY [FIRST_OF_TWO_PORTS]
set -euo pipefail
mkdir "${1:?usage: examples/gateway.sh NEW_DIRECTORY [FIRST_OF_TWO_PORTS]}"
cd "$1"
trap 'jobs -pr | xargs -r kill 2>/dev/null || true; wait' EXIT

say() { printf '%3d s  %s\n' "$SECONDS" "$*"; }
fail() { echo "FAILED: $*" >&2 && exit 1; }
await() {
    local deadline=$((SECONDS + 60))
    until "$@" 2>/dev/null; do
        ((SECONDS < deadline)) || fail "gave up waiting for: $*"
        sleep 0.1
    done
}

declare -A app=([north]=alice [south]=zoe) other=([north]=south [south]=north) pid
declare -A port=([north]=${2:-9020} [south]=$((${2:-9020} + 1)))
field() { jq -r ".nodes.$2" "$1/cluster.json"; }
for net in north south; do
    cat >"$net.toml" <<END
node = [{ name = "city", apps = ["${app[$net]}"] }, { name = "relay" }, { name = "border" }]
link = [
  { ends = ["city", "border"], kbps = 30.0 },
  { ends = ["city", "relay"], kbps = 30.0 },
  { ends = ["relay", "border"], kbps = 30.0 },
]
END
    keybraid up "$net.toml" --dir "$net" >"$net.log" 2>&1 &
    await test -e "$net/cluster.json"
    pid[$net]=$(field "$net" border.pid)
done
say "Two networks are up, each under its own CA"

stop_border() { kill -KILL "${pid[$1]}" && tail --pid "${pid[$1]}" --sleep-interval 0.02 --follow /dev/null; } 2>/dev/null
start_border() {
    keybraid node --config "$1/nodes/border/node.toml" >>"$1-border.log" 2>&1 &
    pid[$1]=$!
}
for net in north south; do
    peer=${other[$net]}
    cp "$peer/ca.pem" "$net/nodes/border/$peer-ca.pem"
    cat >"$net/nodes/border/gateway.toml" <<END
[[peer]]
name = "$peer"
listen = "127.0.0.1:${port[$net]}"
own_url = "https://127.0.0.1:${port[$net]}"
urls = ["https://127.0.0.1:${port[$peer]}"]
ca = "$peer-ca.pem"
machines = ["border"]
END
    keybraid admin --dir "$net" enrol "${app[$peer]}" --node border --behind "$peer" --peer "${app[$net]}" >>admin.log
    stop_border "$net"
    start_border "$net"
done

# A network's application calls its own node about the other network's.
call() {
    curl --silent --fail --cacert "$1/ca.pem" --cert "$1/apps/${app[$1]}.pem" --key "$1/apps/${app[$1]}.key" \
        "$(field "$1" city.url)/api/v1/keys/${app[${other[$1]}]}/$2"
}
collect() {
    local got
    got=$(await call "$1" "dec_keys?key_ID=$(jq -r '.keys[0].key_ID' <<<"$2")")
    jq --exit-status --slurp '.[0].keys == .[1].keys and all(.key_container_extension.keybraid_gateway)' <<<"$2$got" >/dev/null ||
        fail "${app[$1]} did not get the same key, marked as having crossed"
}
for net in north south; do
    key=$(await call "$net" enc_keys)
    collect "${other[$net]}" "$key"
    say "${app[$net]} has rekeyed with ${app[${other[$net]}]}"
done

key=$(await call north enc_keys)
stop_border south
# Any key that she still gets was relayed earlier, so zoe must get it too.
while ready=$(call north enc_keys); do collect south "$ready"; done
say "With the other gateway dead, alice is refused"
start_border south
collect south "$key"
collect south "$(await call north enc_keys)"
say "Her earlier key survived, and new ones cross again"

id=$(jq -r '.keys[0].key_ID' <<<"$key")
for entry in north:exported south:imported; do
    keybraid audit query --dir "${entry%:*}" --events "${entry#*:}" | grep "$id" || fail "no trail has $id as ${entry#*:}"
done
