#!/usr/bin/env bash
# Plants seven causes of slow or refused rekeys in turn, and checks that `keybraid explain` names each and no other.
# Takes about a minute. Needs `keybraid` on the path, cc, jq and Python 3.
# Usage: examples/explain.sh NEW_DIRECTORY
set -euo pipefail
tools=$(realpath "$(dirname "$0")/explain")
mkdir "${1:?usage: examples/explain.sh NEW_DIRECTORY}"
cd "$1"
trap 'jobs -pr | xargs -r kill 2>/dev/null || true; wait' EXIT

fail() { echo "FAILED: $*" >&2 && exit 1; }
await() {
    local deadline=$((SECONDS + 90))
    until "$@"; do
        ((SECONDS < deadline)) || { cat explained.json 2>/dev/null; fail "gave up waiting for: $*"; }
        sleep 0.5
    done
}

cat >network.toml <<'END'
node = [
  { name = "west", standby = true, apps = ["alice", "dave"] },
  { name = "east", apps = ["bob", "erin"] },
  { name = "north", relay_only = true },
  { name = "south", relay_only = true },
  { name = "island", apps = ["carol"] },
]
link = [
  { ends = ["west", "north"], kbps = 200.0 },
  { ends = ["north", "east"], kbps = 200.0 },
  { ends = ["west", "south"], kbps = 200.0 },
  { ends = ["south", "east"], kbps = 200.0 },
  { ends = ["south", "island"], kbps = 2.0 },
]
END
cc -shared -fPIC -DDELAY_MS=40 -o slow-disk.so "$tools/slow-disk.c"
LD_PRELOAD=$PWD/slow-disk.so keybraid up network.toml --dir net >up.log 2>&1 &
await test -e net/cluster.json
field() { jq -r ".nodes.$1" net/cluster.json; }
west=$(field west.url),$(field west.standby.url)
declare -A url=([alice]=$west [dave]=$west [bob]=$(field east.url) [erin]=$(field east.url))
as() { keybraid key --url "${url[$1]}" --ca net/ca.pem --cert "net/apps/$1.pem" --key "net/apps/$1.key" "${@:2}"; }
rekey() { local key && key=$(as "$1" new bob) && as bob collect "$1" "${key% *}"; }
for master in alice erin; do
    while sleep 0.1; do rekey $master || true; done >/dev/null 2>>rekeys.log &
done

# Whether the last few seconds have exactly this cause, with nothing out of sight. A host that stalls is a cause too, and
# `explain` rightly names it, so each of these waits for seconds in which the host has behaved.
pair=(alice bob) since=4s
names() {
    local code=0
    keybraid explain "${pair[@]}" --dir net --since $since --json >explained.json || code=$?
    [[ $code == $((${#1} > 0)) ]] && jq -e --arg cause "$1" \
        '.unknown == [] and ([.causes[] | "\(.cause) \(.at | join(" "))"] | join(", ")) == $cause' explained.json >/dev/null
}
show() { printf '\n%3d s  %s\n' "$SECONDS" "$1" && jq -r '.causes[] | "       \(.what)\n       \(.step)"' explained.json; }

is_healthy() { names "" && jq -e 'all(.calls[]; .count >= 4)' explained.json >/dev/null; }
await is_healthy
show "A healthy network"
keybraid explain alice bob --dir net --since $since || true

# The machines are looked up at each try, since a stall may change their roles.
of_west() { keybraid status --dir net --seconds 1 --json | jq -r --arg role "$1" '.nodes[0].machines[] | select(.role == $role).name'; }
recorder() { jq -r '[.calls[1].parts[] | select(.part == "line").machine][0] // empty' explained.json; }
data() { dirname "$(jq -r --arg name "${1%.standby}" ".nodes[\$name]$([[ $1 != *.standby ]] || echo .standby).log" net/cluster.json)"; }
slow_disk() {
    local machine
    machine=$("$@") || true
    [[ $machine ]] || { names "" && false; } || return
    echo "$(data "$machine")/" >slow-disk
    names "disk $machine"
}
await slow_disk of_west active
show "A slow disk at the active machine"
await slow_disk of_west standby
show "A slow disk at the standby"
has_slow_site() { keybraid status --dir net --json | jq -e '[.slow[] | [.site, .cause]] | index([["west", "disk"]])' >/dev/null; }
await has_slow_site
pair=(erin bob)
await slow_disk recorder
grep -q "the recorder of east" explained.json
show "A slow disk at the recorder"
rm slow-disk

pair=(alice carol)
is_short() { as alice --timeout 0.3 new carol --count 32 &>/dev/null || true; names "link south - island"; }
await is_short
show "A thin link"

pair=(dave bob)
is_full() {
    while as dave --timeout 0.3 new bob --count 128 --bits 128 &>/dev/null; do :; done
    names "quota bob"
}
await is_full
show "A full quota"

# East is held to a third of the time, as a limit on its CPU would hold it.
pair=(erin bob) since=7s
east=$(field east.pid)
(trap 'kill -CONT "$east"; exit' TERM && while kill -STOP "$east"; do sleep 0.06 && kill -CONT "$east" && sleep 0.03; done) &
limit=$!
await names "cpu east"
show "A starved CPU"
kill $limit

# East starts again, and all its lines now take a detour of 40 ms.
since=4s
addresses=$(jq -r '.nodes[] | .name + " " + .address, (select(.standby) | .name + ".standby " + .standby.address)' net/map.json)
python3 "$tools/detour.py" 40 <<<"$addresses" >detours &
await grep -q '^ready' detours
detour() { awk -v name="$1" '$1 == name { printf "\"%s\" = \"%s\"\n", $1, $2 }' detours; }
for machine in west west.standby north south island; do
    printf '\n[dial]\n%s\n' "$(detour east)" >>"$(data $machine)/node.toml"
    kill -HUP "$(field $machine.pid)"
    detour $machine
done | { printf '\n[dial]\n' && cat; } >>net/nodes/east/node.toml
kill "$east"
has_stopped() { ! kill -0 "$1" 2>/dev/null; }
await has_stopped "$east"
keybraid node --config net/nodes/east/node.toml 2>>"$(field east.log)" &
is_far() { names "line east $(recorder)"; }
await is_far
show "A far witness"

grep -h 'slow call' net/nodes/*/node.log | sed -n '1s/^/\n/p' | grep stages= || fail "no slow call was logged"
echo "Each cause was named"
