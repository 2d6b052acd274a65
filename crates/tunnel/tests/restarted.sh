#!/usr/bin/env bash
# Prints a line that begins with "fault:" if WireGuard passes traffic under a lease, once both devices have lost their
# key with no agent running. They are made anew at once, or their peers are replaced after the agents' watch has ended.
# Usage: crates/tunnel/tests/restarted.sh NEW_DIRECTORY device|peer
# shellcheck source-path=SCRIPTDIR source=../../../examples/wireguard.sh
source "$(dirname "$0")/../../../examples/wireguard.sh"
begin
# No lease ends during the test.
sed -i 's/^max_age_s.*/max_age_s = 600/' west.toml east.toml
for site in west east; do crash_agent "$site" && start_agent "$site"; done
rekeyed
rekeyed
rekeyed
for site in west east; do crash_agent "$site"; done

is_gone() { [[ ! -e /run/wireguard/wg-$1.sock ]]; }
is_unwatched() { table "$1" list | sed -n '/set watched/,/^\t}/p' >watched.txt && [[ -s watched.txt ]] && ! grep expires watched.txt; }
if [[ $2 == device ]]; then
    for site in west east; do
        ip -n "$site" link delete "wg-$site"
        await is_gone "$site"
        start_wireguard "$site" "wg-$site"
        await wg show "wg-$site"
    done
    port=51821
else
    for site in west east; do await is_unwatched "$site"; done
    port=51820
fi
for site in west east; do
    peer=$(<"${far[$site]}.pub") subnet=10.${far_number[$site]}.0.0/16
    wg set "wg-$site" listen-port $port private-key "$site.key" peer "$peer" remove peer "$peer" \
        endpoint "192.0.2.${far_number[$site]}:$port" allowed-ips "$subnet"
    ip -n "$site" link set "wg-$site" up
    ip -n "$site" route replace "$subnet" dev "wg-$site"
done
! at west ping -c 1 -i 0.2 -w 7 -I 10.1.0.1 10.2.0.1 >/dev/null || echo "fault: traffic passes with no pre-shared key"
# Only the firewalls have stopped it.
for site in west east; do at "$site" nft flush ruleset; done
await passes
