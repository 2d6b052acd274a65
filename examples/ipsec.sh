#!/usr/bin/env bash
# Keys an IPsec tunnel between two network namespaces, and puts it through crashes, a takeover and a lack of key.
# Needs root, `keybraid` on the path, and Debian's strongswan-charon, strongswan-swanctl, libcharon-extra-plugins,
# libstrongswan-standard-plugins, nftables, iputils-ping, openssl, curl and jq.
# Usage: examples/ipsec.sh NEW_DIRECTORY
# shellcheck source-path=SCRIPTDIR source=tunnels/sites.sh
source "$(dirname "$0")/tunnels/sites.sh"
# shellcheck source-path=SCRIPTDIR source=tunnels/tour.sh
source "$examples/tunnels/tour.sh"
start_network "$examples/small.toml"

# strongSwan keeps its own credentials. The agents add their keys to those.
start_strongswan() {
    start_charon "$1"
    SWANCTL_DIR=$PWD/$1 swan "$1" --load-creds >/dev/null
}
declare -A far=([west]=east [east]=west)
for site in west east; do
    mkdir -p "$site/private"
    : >"$site/swanctl.conf"
    openssl req -x509 -newkey rsa:2048 -noenc -subj "/CN=$site" -keyout "$site/private/key.pem" -out "$site.pem" 2>/dev/null
    start_strongswan "$site"
done

tunnel() {
    local here=1 there=2
    [[ $1 == west ]] || here=2 there=1
    cat <<END

[tunnel.ipsec]
remote_addrs = ["192.0.2.$there"]
local = { auth = "pubkey", id = "CN=$1", certs = ["$PWD/$1.pem"] }
remote = { auth = "pubkey", id = "CN=${far[$1]}", certs = ["$PWD/${far[$1]}.pem"] }
children.net = { local_ts = ["10.$here.0.0/16"], remote_ts = ["10.$there.0.0/16"] }
END
}

# The site's only session, which by strongSwan's own log is under the PPK that it is named after.
session() {
    local sessions name id
    sessions=$(swan "$1" --list-sas | grep '^office')
    [[ $sessions =~ ^(office@[0-9a-f]+):\ #([0-9]+),\ ESTABLISHED[^$'\n']*$ ]] || return 1
    name=${BASH_REMATCH[1]} id=${BASH_REMATCH[2]}
    grep -qF "using PPK for PPK_ID '$name'" "$1-charon.log" && echo "$name $id"
}

is_guarded() { table west list; }
has_no_session() { ! swan west --list-sas | grep ^office && ! swan east --list-sas | grep ^office; }

without_strongswan_or_agents() {
    say "reloading west's firewall, and then stopping its strongSwan"
    table west delete
    await is_guarded
    kill "$(</run/west/charon.pid)"
    await test ! -e /run/west/charon.pid
    ! passes || fail "traffic passes without strongSwan"
    (($(in_clear) == 0)) || fail "$(in_clear) packets left in clear"
    start_strongswan west
    # It numbers its sessions from 1 again.
    sed -i 's/ west-[0-9]*//' seen.txt
    rekeyed

    say "killing both agents"
    crash_agent east
    await unloaded west
    crash_agent west
    local killed=$SECONDS
    await passes
    await has_no_session
    # A key lasts 10 s here, and strongSwan takes up to 12 more.
    ((SECONDS - killed <= 24)) || fail "the session outlived its key"
    # A reload removes strongSwan's own guard.
    SWANCTL_DIR=$PWD/west swan west --load-conns >/dev/null
    ! passes || fail "traffic passes under a stale key"
    say "strongSwan has ended the session by itself"
    table west delete
    guard west
    ! passes || fail "traffic passes before the agent has started"
    start_agent west
    start_agent east
    rekeyed
}
unloaded() { ! swan "$1" --list-conns | grep -E '^office@[0-9a-f]+:'; }

tour without_strongswan_or_agents
