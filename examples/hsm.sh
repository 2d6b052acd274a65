#!/usr/bin/env bash
# Runs a network with standbys whose every private key is in SoftHSM2. It rekeys through a takeover, a renewal, a change
# of storage key, and a token's loss and return. Needs `keybraid` on the path, softhsm2, openssl and curl.
# Usage: examples/hsm.sh NEW_DIRECTORY [FIRST_PORT]
set -euo pipefail
mkdir "${1:?usage: examples/hsm.sh NEW_DIRECTORY [FIRST_PORT]}"
cd "$1"
declare -A pid
trap 'jobs -pr | xargs -r kill 2>/dev/null || true; wait' EXIT

say() { printf '%3d s  %s\n' "$SECONDS" "$*"; }
fail() { echo "FAILED: $*" >&2 && exit 1; }
await() {
    local deadline=$((SECONDS + 90))
    until "$@" >awaited 2>&1; do
        ((SECONDS < deadline)) || fail "gave up waiting for: $*: $(cat awaited)"
        sleep 0.1
    done
}
admin() { keybraid admin --dir olga "$@" >>admin.log; }

# Each machine has a token of its own, and so do the operator and the applications.
machines=(west west.standby east east.standby north)
export SOFTHSM2_CONF=$PWD/softhsm2.conf XDG_STATE_HOME=$PWD/state
mkdir tokens
echo "directories.tokendir = $PWD/tokens" >softhsm2.conf
(umask 077 && openssl rand -hex 8 >pin)
for token in "${machines[@]}" office; do
    softhsm2-util --init-token --free --label "$token" --pin "$(<pin)" --so-pin "$(<pin)" >>softhsm.log
done
uri() { echo "pkcs11:token=$1;object=$2?module-path=${PKCS11_MODULE:-/usr/lib/softhsm/libsofthsm2.so}&pin-source=$PWD/pin"; }

cat >network.toml <<'END'
node = [
  { name = "west", standby = true, apps = ["alice"] },
  { name = "east", standby = true, apps = ["bob"] },
  { name = "north" },
]
link = [
  { ends = ["west", "east"], kbps = 100.0 },
  { ends = ["west", "north"], kbps = 100.0 },
  { ends = ["north", "east"], kbps = 100.0 },
]
END
keybraid bundle network.toml --dir olga --hosts 127.0.0.1,127.0.0.2 --link-hosts 127.0.0.1 --base-port "${2:-9780}" \
    --ca-key "$(uri office ca)" >bundle.log

keybraid request olga --role operator --key "$(uri office olga)" >request.csr
admin --offline sign request.csr --role operator --out olga.pem
admin --offline install-cert olga.pem --key "$(uri office olga)"
for app in alice bob; do
    keybraid request "$app" --key "$(uri office "$app")" >request.csr
    admin --offline sign request.csr --out "$app.pem"
done
# A key that exists can be imported, and its file then holds the URI.
key=olga/links/127.0.0.1/links.key
softhsm2-util --import "$key" --token office --label links --id 01 --pin "$(<pin)" >>softhsm.log
uri office links >"$key"
cp -r olga/links/127.0.0.1 links
keybraid links --config links/links.toml >links.log 2>&1 &

start() { for machine; do
    keybraid node --config "$machine/node.toml" >>"$machine.log" 2>&1 &
    pid[$machine]=$!
done; }
# Usage: certify MACHINE [OPTION...]
certify() {
    keybraid request --config "$1/node.toml" "${@:2}" >request.csr
    rm -f signed.pem
    admin sign request.csr --role node --out signed.pem
}
for machine in "${machines[@]}"; do cp -r "olga/nodes/$machine" "$machine"; done
start "${machines[@]}"
await admin sync
for machine in "${machines[@]}"; do
    certify "$machine" --key "$(uri "$machine" node)"
    rm "olga/nodes/$machine/storage.key"
    keybraid storage-key --config "$machine/node.toml" --wrap "$(uri "$machine" storage)" >>admin.log
done
has_no_secrets() {
    ! grep -rl 'PRIVATE KEY' . || fail "those files hold a private key"
    for machine in "${machines[@]}"; do
        for file in "$machine"/*.key; do [[ $(<"$file") == pkcs11:* ]] || fail "$file is not wrapped"; done
    done
}
has_no_secrets
say "No file holds a private key, and no machine has a storage key or a mask in the clear"

address() { sed -n "s/^$2_listen = \"\(.*\)\"/\1/p" "$1/node.toml"; }
# Usage: as APPLICATION NODE WORDS...
as() {
    keybraid key --url "https://$(address "$2" api),https://$(address "$2.standby" api)" --ca olga/ca.pem \
        --cert "$1.pem" --key "$(uri office "$1")" --timeout 60 "${@:3}"
}
# One key always waits, so each step must keep it.
waiting=$(as alice west new bob)
rekey() {
    local last=$waiting
    waiting=$(as alice west new bob)
    [[ $(as bob east collect alice "${last% *}" 2>>marks.log) == "$last" ]] || fail "bob did not get alice's key"
}
has_metric() { curl -sf "http://$(address "$1" monitor)/metrics" >metrics && grep -q "^$2" metrics; }
has_recovered() { has_metric "$1" keybraid_covered && ! grep -q '^keybraid_alarm{.*hsm-down' metrics; }
# Sets `active` to west's serving machine, once the other could take over.
is_covered() { for active in west west.standby; do
    curl -sf "http://$(address "$active" monitor)/servingz" && has_metric "$active" 'keybraid_covered 1' && return
done; }
rekey

await is_covered
kill -KILL "${pid[$active]}"
wait "${pid[$active]}" 2>/dev/null || true
rekey
start "$active"
await is_covered
say "West's other machine has taken over, and the first is back"

before=$(<"$active/node.key")
certify "$active"
[[ $(<"$active/node.key") != "$before" ]] || fail "the machine has no new key"
admin renew --operator --node east
rekey
has_no_secrets
say "One machine has a new key, and another and the operator have new certificates for theirs"

await is_covered
changed=$active
cp "$changed/storage.key" old.key
keybraid storage-key --config "$changed/node.toml" >>admin.log &
changing=$!
rekey
wait "$changing"
! cmp -s old.key "$changed/storage.key" || fail "the storage key is as it was"
rekey
say "The serving machine has changed its storage key"

await is_covered
folder=$(dirname "$(grep -alF "$active  " tokens/*/token.object)")
mv "$folder" lost-token
await has_metric "$active" 'keybraid_alarm{.*hsm-down'
# It can make no new connection, but keys still reach it over those that it has.
meanwhile=$(as bob east new alice)
mv lost-token "$folder"
await has_recovered "$active"
[[ $(as alice west collect bob "${meanwhile% *}" 2>>marks.log) == "$meanwhile" ]] || fail "alice did not get bob's key"
rekey
say "It has lost its token, raised hsm-down, and got the token back with no restart"

kill "${pid[$changed]}"
wait "${pid[$changed]}"
cp -r "$changed" stolen
cp old.key stolen/storage.key
! timeout 60 keybraid node --config stolen/node.toml 2>refusal || fail "the old storage key opened the data"
grep -q 'belongs to another node' refusal || fail "$(cat refusal)"
start "$changed"
rekey
await keybraid audit verify --dir olga
has_no_secrets
say "The old storage key opens nothing, and every trail verifies"
