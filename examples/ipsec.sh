#!/usr/bin/env bash
# Keys an IPsec tunnel between two network namespaces, and puts it through crashes, a takeover and a lack of key.
# Needs root, `keybraid` on the path, and Debian's strongswan-charon, strongswan-swanctl, libcharon-extra-plugins,
# libstrongswan-standard-plugins, nftables, iputils-ping, curl and jq.
# Usage: examples/ipsec.sh NEW_DIRECTORY
# shellcheck source-path=SCRIPTDIR source=tunnels/sites.sh
source "$(dirname "$0")/tunnels/sites.sh"
# shellcheck source-path=SCRIPTDIR source=tunnels/tour.sh
source "$examples/tunnels/tour.sh"
start_network "$examples/small.toml"

# strongSwan keeps its own credentials. The agents add their keys to those.
echo "secrets { ike { secret = 0s$(head -c 32 /dev/urandom | base64)
} }" >swanctl.conf
for site in west east; do
    start_charon "$site"
    swan "$site" --load-creds --file "$PWD/swanctl.conf" >/dev/null
done

tunnel() {
    local here=1 there=2
    [[ $1 == west ]] || here=2 there=1
    cat <<END

[tunnel.ipsec]
remote_addrs = ["192.0.2.$there"]
local = { auth = "psk", id = "site$here" }
remote = { auth = "psk", id = "site$there" }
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

tour
