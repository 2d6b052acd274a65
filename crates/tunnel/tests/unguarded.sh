#!/usr/bin/env bash
# Prints a line that begins with "fault:" if a WireGuard tunnel is unsafe without its agents, or its interface.
# Usage: crates/tunnel/tests/unguarded.sh NEW_DIRECTORY agents|interface
# shellcheck source-path=SCRIPTDIR source=../../../examples/wireguard.sh
source "$(dirname "$0")/../../../examples/wireguard.sh"
begin
if [[ $2 == agents ]]; then
    crash_agent west
    crash_agent east
    # A key lasts 10 s here.
    sleep 25
    ! passes || echo "fault: traffic passes under a stale key"
else
    ip -n west link set wg-west down
    passes || true
    (($(in_clear) == 0)) || echo "fault: packets left in clear"
fi
