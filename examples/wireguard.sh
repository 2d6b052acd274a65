#!/usr/bin/env bash
# Keys a WireGuard tunnel between two network namespaces, and puts it through crashes, a takeover and a lack of key.
# Needs root, `keybraid` on the path, and Debian's wireguard-go, wireguard-tools, nftables, iputils-ping, curl and jq.
# Usage: examples/wireguard.sh NEW_DIRECTORY
# shellcheck source-path=SCRIPTDIR source=tunnels/sites.sh
source "$(dirname "${BASH_SOURCE[0]}")/tunnels/sites.sh"
# shellcheck source-path=SCRIPTDIR source=tunnels/tour.sh
source "$examples/tunnels/tour.sh"
start_network "$examples/small.toml"

declare -A far=([west]=east [east]=west) far_number=([west]=2 [east]=1)
for site in west east; do wg genkey | tee "$site.key" | wg pubkey >"$site.pub"; done
for site in west east; do
    start_wireguard "$site" "wg-$site"
    await wg show "wg-$site"
    # Until the agents agree on a key, each end has one of its own, so nothing passes.
    wg set "wg-$site" listen-port 51820 private-key "$site.key" peer "$(<"${far[$site]}.pub")" preshared-key <(wg genpsk) \
        endpoint "192.0.2.${far_number[$site]}:51820" allowed-ips "10.${far_number[$site]}.0.0/16"
    ip -n "$site" link set "wg-$site" up
    ip -n "$site" route add "10.${far_number[$site]}.0.0/16" dev "wg-$site"
done

tunnel() { echo "wireguard = { interface = \"wg-$1\", peer = \"$(<"${far[$1]}.pub")\", subnets = [\"10.${far_number[$1]}.0.0/16\"], file = \"/dev/null\" }"; }

# A key that was only loaded would show with the handshake of the key before.
session() {
    local key handshake
    read -r _ key _ _ handshake _ < <(wg show "wg-$1" dump | tail -n 1)
    ((handshake > 0)) && echo "$(sha256sum <<<"$key" | cut -c -16) $handshake"
}

has_rules() { table west list | grep drop >/dev/null; }

without_the_interface() {
    say "taking west's interface down, with its agent and then as at boot"
    ip -n west link set wg-west down
    ! passes || fail "traffic passes without the interface"
    table west flush
    await has_rules
    crash_agent west
    table west flush
    guard west
    has_rules || fail "the guard left an empty table"
    table west delete
    # The guard must work where the agent could not start.
    mv net/apps/alice.key .
    guard west
    mv alice.key net/apps
    # This one has the wire's address for its source.
    ! at west ping -c 1 -W 0.3 10.2.0.1 >/dev/null 2>&1 || fail "traffic passes without the interface"
    (($(in_clear) == 0)) || fail "$(in_clear) packets left in clear"
    ip -n west link set wg-west up
    ip -n west route add 10.2.0.0/16 dev wg-west
    nothing_arrives || fail "traffic passes before the agent has started"
    start_agent west
    rekeyed
}

[[ ${BASH_SOURCE[0]} != "$0" ]] || tour without_the_interface
