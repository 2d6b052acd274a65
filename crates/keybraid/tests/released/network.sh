#!/usr/bin/env bash
# Starts a released program's small network in a scratch folder, for the scripts beside this one. They source it with the
# program, the archive's name, and the last number of the first address.
set -euo pipefail
keybraid=$(realpath "$1")
here=$(realpath "$(dirname "$0")")
archive=$here/$2.tar.gz
scratch=$(mktemp -d)
trap 'jobs -pr | xargs -r kill -9; rm -rf "$scratch"' EXIT
cd "$scratch"

# The map is signed, so the tests cannot move it. These addresses are unlikely to be in use.
# Each archive has its own, so that their tests can run together.
digits=${2//[^0-9]/}
host=127.0.$((${#digits} == 1 ? 40 + digits : 100 + 10#$digits)).${3:-1}
standby_host=${host%.*}.$((${3:-1} + 1))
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
# finish SLAVE NODE MASTER ID
# The second call on its connection shows that the key was read.
finish() { call "$1" "$2" "$3/status" "${url[$2]}/api/v1/keys/$3/dec_keys?key_ID=$4" >/dev/null; }
# pack FILE...
# A `reserve` file is only noise that holds space, and each start writes it anew.
pack() { tar --exclude data/reserve --owner=0 --group=0 --numeric-owner -czf "$archive" operator machines "$@"; }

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
