#!/usr/bin/env bash
# Puts a network under two-person control, with no node's or application's secret in any operator's directory.
# Needs `keybraid` on the path, and openssl. Usage: examples/approvals.sh NEW_DIRECTORY [FIRST_PORT]
set -euo pipefail
mkdir "${1:?usage: examples/approvals.sh NEW_DIRECTORY [FIRST_PORT]}"
cd "$1"
declare -A pid
trap 'jobs -pr | xargs -r kill 2>/dev/null || true; wait' EXIT

say() { printf '%3d s  %s\n' "$SECONDS" "$*"; }
fail() { echo "FAILED: $*" >&2 && exit 1; }
await() {
    local deadline=$((SECONDS + 90))
    until "$@" >/dev/null 2>&1; do
        ((SECONDS < deadline)) || fail "gave up waiting for: $*"
        sleep 0.1
    done
}
# Usage: admin EXIT_CODE OPERATOR WORDS...
admin() {
    local code=0
    keybraid admin --dir "$2" "${@:3}" >said 2>&1 </dev/null || code=$?
    { echo "\$ ${*:2}" && cat said; } >>admin.log
    ((code == $1)) || fail "${*:2} exited with $code: $(cat said)"
}
propose() {
    admin 0 "$1" pull
    admin 1 "$@"
    mv "$1"/proposal-*.json proposal.json
}
approve() {
    admin 0 "$1" pull
    admin 0 "$1" approve proposal.json --yes
}
start() { for node; do
    keybraid node --config "$node/node.toml" >>"$node.log" 2>&1 &
    pid[$node]=$!
done; }
stop() { for node; do
    kill "${pid[$node]}"
    wait "${pid[$node]}"
done; }
url() { echo "https://$(sed -n 's/^api_listen = "\(.*\)"/\1/p' "$1/node.toml")"; }
# Usage: as FILES NODE WORDS...
as() { keybraid key --url "$(url "$2")" --ca olga/ca.pem --cert "$1.pem" --key "$1.key" --timeout 60 "${@:3}"; }
share() {
    local key
    key=$(as alice west new "$1")
    [[ $(as "$1" east collect alice "${key% *}") == "$key" ]] || fail "$1 did not get alice's key"
}
is_refused() { ! as "$@" 2>refusal && grep -q 401 refusal; }
thaw_says() {
    rm -f olga/proposal-*.json
    keybraid admin --dir olga thaw >said 2>&1 </dev/null || true
    grep -q "$1" said && ! grep -q 'not reached' said
}

cat >network.toml <<'END'
node = [{ name = "west", apps = ["alice"] }, { name = "east", apps = ["bob"] }, { name = "north" }]
link = [
  { ends = ["west", "east"], kbps = 100.0 },
  { ends = ["west", "north"], kbps = 100.0 },
  { ends = ["north", "east"], kbps = 100.0 },
]
END
keybraid bundle network.toml --dir olga --hosts 127.0.0.1 --base-port "${2:-9740}" >bundle.log 2>&1
cp -r olga/links/127.0.0.1 links
keybraid links --config links/links.toml >links.log 2>&1 &
nodes=(west east north)
for node in "${nodes[@]}"; do
    rm "olga/nodes/$node/storage.key"
    cp -r "olga/nodes/$node" "$node"
    for secret in storage mask; do (umask 077 && openssl rand -hex 32 >"$node/$secret.key"); done
done
start "${nodes[@]}"
await keybraid admin --dir olga sync

say "Each node, application and operator makes its own key"
for node in "${nodes[@]}"; do
    keybraid request --config "$node/node.toml" >request.csr
    admin 0 olga sign request.csr --role node --out "$node.pem"
done
for app in alice bob; do
    keybraid request "$app" --key "$app.key" >request.csr
    admin 0 olga sign request.csr --out "$app.pem"
done
echo "approvals = 2" >>network.toml
for name in olga piet rui; do
    keybraid request "$name" --role operator --key "$name.key" >request.csr
    admin 0 olga sign request.csr --role operator --out "$name.pem"
    echo "operators.$name = '$(openssl pkey -in "$name.key" -pubout -outform der | sha256sum | cut -c-64)'" >>network.toml
done
admin 0 olga install-cert olga.pem --key olga.key
admin 0 olga apply network.toml
for name in piet rui; do
    cp -r olga "$name"
    cp "$name.pem" "$name/operator.pem"
    cp "$name.key" "$name/operator.key"
done
# No node uses the masks that are left here.
[[ -z $(find olga/nodes olga/apps -name '*.key*' ! -name mask.key) ]] || fail "the directory still has a holder's key"
await as alice west new bob
share bob
say "Changes now need two of three operators"

propose olga enrol carol --node east
admin 2 olga approve proposal.json --yes
if as alice west new carol 2>/dev/null; then fail "one operator enrolled carol"; fi
approve piet
grep -qF '+ application "carol" node: "east"' said || fail "the second operator was not shown the change"
admin 2 piet approve proposal.json --yes
keybraid request carol --key carol.key >request.csr
propose piet sign request.csr --out carol.pem
is_refused carol east new alice || fail "carol's key worked before it was approved"
approve rui
share carol
say "Two operators have enrolled carol, and one could not"

keybraid request bob --key forged.key >request.csr
propose olga sign request.csr --out forged.pem
key=$(as alice west new bob)
is_refused forged east collect alice "${key% *}" || fail "the CA's key was enough to collect bob's"
[[ $(as bob east collect alice "${key% *}") == "$key" ]] || fail "bob lost his key"
mv proposal.json forged.json
keybraid request piet --role operator --key second.key >request.csr
propose olga sign request.csr --role operator --out second.pem
cp -r olga second
cp second.pem second/operator.pem
cp second.key second/operator.key
admin 2 second approve forged.json --yes
say "The CA's key makes neither a bob nor a second operator"

propose olga cap bob 100000
stop east
admin 1 rui revoke carol
start east
await is_refused carol east new alice
approve piet
is_refused carol east new alice || fail "a change that was proposed earlier brought carol back"
say "One operator has revoked carol, even at a node that was off"

stop "${nodes[@]}"
start "${nodes[@]}"
await keybraid admin --dir olga pull
await thaw_says 'admin approve'
mv olga/proposal-*.json proposal.json
approve piet
admin 1 piet approve proposal.json --yes
await thaw_says 'at 0 nodes'
is_refused carol east new alice || fail "a restart brought carol back"
say "A thaw took two operators, and its approval served once"

propose olga revoke-cert rui.pem
approve piet
propose piet uncap bob
approve olga
share bob
say "Two operators have revoked the third's key, and carry on"
