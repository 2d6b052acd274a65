# shellcheck shell=bash
# Two sites, for the scripts that show tunnels. It moves the script that reads it into namespaces of its own, so
# that nothing on the machine is touched, and no process outlives it.
#
#   10.1.0.1 [west] 192.0.2.1 ------ 192.0.2.2 [east] 10.2.0.1
#
# The key network and the agents use the script's own loopback. Alice is the agent of west, and Bob of east.
set -euo pipefail
: "${1:?usage: $0 NEW_DIRECTORY}"
if (($$ != 1)); then
    exec unshare --net --mount --pid --mount-proc --kill-child bash "$0" "$@"
fi
# shellcheck disable=SC2034 # The scripts use it.
examples=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
umask 077
mkdir "$1"
cd "$1" || exit
trap 'exit 1' INT TERM

fail() { tail -n 15 ./*.log && echo "FAILED: $*" && exit 1; } >&2
say() { printf '%3d s  %s\n' "$SECONDS" "$*"; }
at() { ip netns exec "$@"; }
# Waits up to a minute for a command to succeed.
await() {
    local deadline=$((SECONDS + 60))
    until "$@" >/dev/null 2>&1; do
        ((SECONDS < deadline)) || fail "gave up waiting for: $*"
        sleep 0.05
    done
}

mount -t tmpfs none /run
export STATE_DIRECTORY=/run/kept
ip link set lo up
ip netns add west
ip netns add east
ip link add wire netns west type veth peer wire netns east
lay_out() {
    ip -n "$1" link set lo up
    ip -n "$1" link set wire up
    ip -n "$1" address add "10.$2.0.1/32" dev lo
    ip -n "$1" address add "192.0.2.$2/24" dev wire
    ip -n "$1" route add default via "192.0.2.$((3 - $2))"
}
lay_out west 1
lay_out east 2

start_network() {
    keybraid up "$1" --dir net --standbys >up.log 2>&1 &
    await test -e net/cluster.json
}

# The top of an agent's file: SITE APPLICATION METRICS_PORT
identity() {
    cat <<END
url = "$(jq -r ".nodes.$1 | .url + \",\" + .standby.url" net/cluster.json)"
ca = "net/ca.pem"
cert = "net/apps/$2.pem"
key = "net/apps/$2.key"
state = "/run/$1-agent"
monitor_listen = "127.0.0.1:$3"
END
}

declare -A agents
start_agent() {
    # The agent runs beside the nodes here, so its firewall has to be sent to its site.
    mkdir -p "$1-bin"
    local program
    for program in nft ss ip; do
        printf '#!/bin/sh\nexec %s netns exec %s %s "$@"\n' "$(command -v ip)" "$1" "$(command -v $program)" >"$1-bin/$program"
        chmod +x "$1-bin/$program"
    done
    PATH=$PWD/$1-bin:$PATH keybraid tunnel --config "$1.toml" 2>>"$1-agent.log" &
    agents[$1]=$!
}
# Lists, flushes or deletes the table of a site's agent: SITE VERB
table() { at "$1" nft "$2" "$(at "$1" nft list tables inet | grep keybraid_)"; }
# As at boot.
guard() { at "$1" keybraid tunnel --guard --config "$1.toml"; }
crash_agent() {
    kill -KILL "${agents[$1]}"
    wait "${agents[$1]}" 2>/dev/null || true
}

# The values of a metric, one for each tunnel: METRICS_PORT NAME
metric() { curl -fsS --noproxy '*' "http://127.0.0.1:$1/metrics" | awk "/^keybraid_tunnel_$2\\{/ { print \$2 }"; }

start_wireguard() {
    at "$1" wireguard-go --foreground "$2" >>"$1-wireguard.txt" 2>&1 &
}

# ESP runs in user space, unless KERNEL_ESP is set.
start_charon() {
    mkdir -p "/run/$1"
    local esp=kernel-libipsec
    [[ ! -v KERNEL_ESP ]] || esp=
    cat >"$1-strongswan.conf" <<END
charon {
    load = random nonce pem pkcs1 pkcs8 x509 openssl hmac kdf $esp kernel-netlink socket-default vici
    filelog { stderr { default = ${2:-1} } }
}
swanctl { load = random pem pkcs1 pkcs8 x509 openssl }
END
    # shellcheck disable=SC2016
    STRONGSWAN_CONF=$PWD/$1-strongswan.conf at "$1" \
        sh -c 'mount --bind "/run/$0" /run && exec /usr/lib/ipsec/charon' "$1" 2>>"$1-charon.log" &
    await swan "$1" --stats
}
swan() { STRONGSWAN_CONF=$PWD/$1-strongswan.conf swanctl "${@:2}" --uri "unix:///run/$1/charon.vici" 2>>swanctl.log; }
