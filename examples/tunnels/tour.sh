# shellcheck shell=bash
# What both kinds of tunnel are put through. The script that reads this defines:
#   tunnel SITE    what follows `[[tunnel]]` for its kind
#   session SITE   prints the name of the one key that the site has a session under, and the name of that session

passes() { at west ping -c 1 -W 0.3 -I 10.1.0.1 10.2.0.1 && at east ping -c 1 -W 0.3 -I 10.2.0.1 10.1.0.1; } >/dev/null 2>&1
is_stopped() { [[ $(metric 9101 keyed)$(metric 9102 keyed) == 00 ]] && ! session west && ! session east; }
in_clear() { for site in west east; do at "$site" nft -j list counter ip watch clear; done | jq -s '[.. | .packets? // 0] | add'; }

# Both ends have a session that has not been seen before, under a key that has not, and traffic passes.
is_rekeyed() {
    local west east
    west=$(session west) && east=$(session east) && [[ ${west% *} == "${east% *}" ]] || return 1
    ! grep -qwF -e "${west% *}" -e "west-${west#* }" -e "east-${east#* }" seen.txt || return 1
    passes && [[ $(session west) == "$west" ]] && echo "${west% *} west-${west#* } east-${east#* }" >>seen.txt
}
rekeyed() {
    await is_rekeyed
    say "traffic passes in a new session, under key $(tail -n 1 seen.txt | cut -d ' ' -f 1)"
}

begin() {
    local site
    : >seen.txt
    { identity west alice 9101 && cat <<END && tunnel west; } >west.toml
vici = "/run/west/charon.vici"
interval_s = 2
max_age_s = 10

[[tunnel]]
name = "office"
peer = "bob"
connect = "127.0.0.1:7400"
END
    { identity east bob 9102 && cat <<END && tunnel east; } >east.toml
vici = "/run/east/charon.vici"
listen = "127.0.0.1:7400"
interval_s = 2
max_age_s = 10

[[tunnel]]
name = "office"
peer = "alice"
END
    start_agent west
    start_agent east
    rekeyed
    for site in west east; do
        at "$site" nft 'add table ip watch; add counter ip watch clear
            add chain ip watch out { type filter hook postrouting priority 1000; }
            add rule ip watch out oifname wire ip daddr 10.0.0.0/8 counter name clear'
    done
}

# shellcheck disable=SC2016
echoes() { at "$1" awk '$1 == "Icmp:" && $10 != "InEchos" { print $10 }' /proc/net/snmp; }
# Not even one way.
nothing_arrives() {
    local before
    before="$(echoes west) $(echoes east)"
    at west ping -c 3 -i 0.1 -W 0.3 -I 10.1.0.1 10.2.0.1 >/dev/null 2>&1 || true
    at east ping -c 3 -i 0.1 -W 0.3 -I 10.2.0.1 10.1.0.1 >/dev/null 2>&1 || true
    [[ $before == "$(echoes west) $(echoes east)" && $before != "0 0" ]]
}

without_agents() {
    say "killing both agents, and leaving only west its firewall"
    crash_agent west
    crash_agent east
    table east delete
    # A key lasts 10 s here.
    sleep 10
    nothing_arrives || fail "traffic passes under a stale key"
    say "the kernel has stopped the tunnel"
    start_agent west
    start_agent east
    rekeyed
}

# Any arguments are a further step.
tour() {
    begin
    ip netns exec west ping -i 0.01 -I 10.1.0.1 10.2.0.1 >ping.txt &
    local ping=$! site
    rekeyed
    rekeyed

    for site in west east; do
        say "killing the agent of $site"
        crash_agent "$site"
        start_agent "$site"
        rekeyed
    done
    say "killing the active machine of each site's node"
    local actives=() standbys=() machine
    for site in west east; do
        for machine in ".nodes.$site" ".nodes.$site.standby"; do
            if curl -fsS --noproxy '*' "$(jq -r "$machine.monitor" net/cluster.json)/metrics" | grep '^keybraid_role{.*"active"} 1' >/dev/null; then
                actives+=("$(jq "$machine.pid" net/cluster.json)")
            else
                standbys+=("$(jq "$machine.pid" net/cluster.json)")
            fi
        done
    done
    ((${#actives[@]} == 2)) || fail "a node had no active machine"
    kill -KILL "${actives[@]}"
    rekeyed
    rekeyed
    kill -INT "$ping"
    wait "$ping" || true
    local sent received gap
    read -r sent received < <(awk '/transmitted/ { print $1, $4 }' ping.txt)
    gap=$(awk -F '[= ]' '/bytes from/ { if ($6 - last - 1 > most) most = $6 - last - 1; last = $6 } END { print most + 0 }' ping.txt)
    say "$received of $sent pings came back, and at most $gap in a row were lost"
    ((gap < 30 && received * 100 >= sent * 95)) || fail "the tunnel was down"
    ! grep stopped ./*-agent.log || fail "the tunnel was stopped"

    say "pausing west's node, so that no key comes"
    kill -STOP "${standbys[0]}"
    await is_stopped
    ! at west ping -c 3 -i 0.1 -W 0.3 -I 10.1.0.1 10.2.0.1 >/dev/null 2>&1 || fail "traffic passes under a stale key"
    ! at east ping -c 3 -i 0.1 -W 0.3 -I 10.2.0.1 10.1.0.1 >/dev/null 2>&1 || fail "traffic passes under a stale key"
    say "the tunnel has stopped"
    kill -CONT "${standbys[0]}"
    rekeyed
    without_agents
    "$@"
    (($(in_clear) == 0)) || fail "$(in_clear) packets left in clear"
    # The watch does count what takes the wire.
    at west ping -c 1 -W 0.1 10.3.0.1 >/dev/null || true
    (($(in_clear) > 0)) || fail "the watch for packets in clear is blind"
    say "nothing left in clear"
}
