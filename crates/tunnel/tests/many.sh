#!/usr/bin/env bash
# One agent at each end rekeys many tunnels three times, and traffic passes through every one.
# Usage: crates/tunnel/tests/many.sh NEW_DIRECTORY wireguard|ipsec COUNT [INTERVAL_S]
# shellcheck source-path=SCRIPTDIR source=../../../examples/tunnels/sites.sh
source "$(dirname "$0")/../../../examples/tunnels/sites.sh"
kind=$2 count=$3 interval=${4:-10}
sed 's/kbps = \([0-9]*\)/kbps = \10/' "$examples/small.toml" >network.toml
start_network network.toml

address() { echo "10.$1.$((1 + $2 / 250)).$((1 + $2 % 250))"; }
each() { for ((n = 0; n < count; n++)); do "$@" "$n"; done; }
own_address() { echo "address add $(address "$1" "$2")/32 dev lo"; }
each own_address 1 | ip -n west -batch -
each own_address 2 | ip -n east -batch -
# Nothing passes but through a tunnel.
ip -n west route delete default
ip -n east route delete default

wireguard_peer() {
    wg genkey | tee "$1.key" | wg pubkey >"$1.pub"
    await wg show "spoke$1"
    wg set "spoke$1" listen-port $((20000 + $1)) private-key "$1.key" peer "$(<hub.pub)" allowed-ips 10.1.0.0/16
    printf 'link set spoke%d up\nroute add %s dev spoke%d\n' "$1" "$(address 1 "$1")" "$1" | ip -n east -batch -
    wg set hub peer "$(<"$1.pub")" endpoint "192.0.2.2:$((20000 + $1))" allowed-ips "$(address 2 "$1")"
}
spoke() { GOMAXPROCS=1 start_wireguard east "spoke$1"; }
if [[ $kind == wireguard ]]; then
    wg genkey | tee hub.key | wg pubkey >hub.pub
    start_wireguard west hub
    each spoke
    await wg set hub listen-port 51820 private-key hub.key
    each wireguard_peer
    ip -n west link set hub up
    ip -n west route add 10.2.0.0/16 dev hub
else
    printf 'secrets { ike { secret = 0s%s\n} }\n' "$(head -c 32 /dev/urandom | base64)" >swanctl.conf
    for site in west east; do
        start_charon "$site" 0
        swan "$site" --load-creds --file "$PWD/swanctl.conf" >/dev/null
    done
fi

tunnel() {
    local here=$1 there=$((3 - $1)) n=$2
    printf '[[tunnel]]\nname = "t%d"\n' "$n"
    if ((here == 1)); then printf 'peer = "bob"\nconnect = "127.0.0.1:7400"\n'; else echo 'peer = "alice"'; fi
    case $kind$here in
    wireguard1) echo "wireguard = { interface = \"hub\", peer = \"$(<"$n.pub")\", subnets = [\"$(address 2 "$n")\"] }" ;;
    wireguard2) echo "wireguard = { interface = \"spoke$n\", peer = \"$(<hub.pub)\", subnets = [\"$(address 1 "$n")\"] }" ;;
    *)
        echo "ipsec.remote_addrs = [\"192.0.2.$there\"]"
        echo "ipsec.local = { auth = \"psk\", id = \"site$here-$n\" }"
        echo "ipsec.remote = { auth = \"psk\", id = \"site$there-$n\" }"
        echo "ipsec.children.net = { local_ts = [\"$(address "$here" "$n")\"], remote_ts = [\"$(address "$there" "$n")\"] }"
        ;;
    esac
}
settings() { printf 'vici = "/run/%s/charon.vici"\ninterval_s = %d\nmax_age_s = %d\n' "$1" "$interval" $((interval + 40)); }
{ identity west alice 9101 && settings west && each tunnel 1; } >west.toml
{ identity east bob 9102 && settings east && echo 'listen = "127.0.0.1:7400"' && each tunnel 2; } >east.toml
say "starting the agents"
start_agent east
start_agent west

all_have() { for port in 9101 9102; do (($(metric $port rekeys_total | awk "\$1 >= $1" | wc -l) == count)) || return 1; done; }
total() { { metric 9101 "$1" && metric 9102 "$1"; } | awk '{ sum += $1 } END { print sum }'; }
for keys in 1 2 3; do
    await all_have $keys
    say "all $count tunnels have had $keys keys in use"
done
ends() { address 1 "$1" && address 2 "$1"; }
each ends | at west xargs -n 2 -P 8 ping -q -c 1 -i 0.2 -w 2 -I >pings.txt || fail "a tunnel passes nothing: see pings.txt"
(($(total stops_total) == 0)) || fail "a tunnel was stopped"
say "traffic passes all of them, after $(total rekeys_total) rekeys and $(total failures_total) failures at the two ends"
for site in west east; do say "$site's agent: $(ps -o cputimes=,rss= "${agents[$site]}" | awk '{ print $1 " s of CPU and " $2 " kB" }')"; done
