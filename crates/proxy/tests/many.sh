#!/usr/bin/env bash
# One proxy at each end carries many pairs, each with an identity of its own, a key each second and uneven traffic.
# Needs `keybraid` and this crate's example `traffic` on the path.
# Usage: crates/proxy/tests/many.sh NEW_DIRECTORY PAIRS [SECONDS]
# shellcheck source-path=SCRIPTDIR source=../../../examples/site.sh
source "$(dirname "$0")/../../../examples/site.sh"
count=$2 seconds=${3:-20} names=$(seq -f '"a%g"' -s , "$2")
sed "s/\"alice\"/$names/; s/kbps = \([0-9]*\)/kbps = \100/" "$examples/small.toml" >network.toml
start_network network.toml
traffic serve "$here:7000" 2>traffic.log &

{
    identity west a1 7101
    for ((n = 1; n <= count; n++)); do
        printf '[[outbound]]\nservice = "s"\naccept = "%s:%d"\npeer = "bob"\nconnect = "%s:7500"\n' "$here" $((10000 + n)) "$here"
        printf 'cert = "net/apps/a%d.pem"\nkey = "net/apps/a%d.key"\n' $n $n
    done
} >west.toml
{ identity east bob 7102 && printf 'listen = "%s:7500"\n[[inbound]]\nservice = "s"\npeers = [%s]\ntarget = "%s:7000"\n' "$here" "$names" "$here"; } >east.toml
declare -A pid
say "starting the proxies"
for site in east west; do
    keybraid proxy --config $site.toml 2>$site.log &
    pid[$site]=$!
done
all_keyed() { (($(metric 7101 keyed) == count && $(metric 7102 keyed) == count)); }
await all_keyed
say "all $count pairs have a key"

cpu_ms() { awk '{ print ($14 + $15) * 10 }' "/proc/${pid[$1]}/stat"; }
keys=$(metric 7101 rekeys_total) began=$SECONDS
declare -A cpu=([west]=$(cpu_ms west) [east]=$(cpu_ms east))
traffic pairs "$here:10001" "$count" "$seconds" || fail "traffic was lost"
say "$(($(metric 7101 rekeys_total) - keys)) keys in $((SECONDS - began)) s, after $(metric 7101 failures_total) failed rekeys in all"
for site in west east; do say "$site: $(($(cpu_ms $site) - cpu[$site])) ms of CPU, and $(ps -o rss= "${pid[$site]}") kB"; done
(($(metric 7101 pauses_total) + $(metric 7102 pauses_total) == 0)) || fail "a pair was paused"
