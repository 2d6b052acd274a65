#!/usr/bin/env bash
# Prints a line that begins with "fault:" if WireGuard passes traffic when both devices have lost their key.
# Usage: crates/tunnel/tests/unkeyed.sh NEW_DIRECTORY
# shellcheck source-path=SCRIPTDIR source=../../../examples/wireguard.sh
source "$(dirname "$0")/../../../examples/wireguard.sh"
begin
for site in west east; do crash_agent "$site"; done
for site in west east; do
    peer=$(<"${far[$site]}.pub")
    wg set "wg-$site" peer "$peer" remove peer "$peer" \
        endpoint "192.0.2.${far_number[$site]}:51820" allowed-ips "10.${far_number[$site]}.0.0/16"
done
! at west ping -c 1 -i 0.2 -w 7 -I 10.1.0.1 10.2.0.1 >/dev/null || echo "fault: traffic passes with no pre-shared key"
