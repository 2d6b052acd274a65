#!/usr/bin/env bash
# Loses a site in three ways, and brings its applications home each time. Needs `keybraid` on the path, and jq.
# Usage: examples/recovery.sh NEW_DIRECTORY
set -euo pipefail
mkdir "${1:?usage: examples/recovery.sh NEW_DIRECTORY}"
cd "$1"
declare -A pid
trap 'kill -CONT "${pid[@]}" 2>/dev/null || true; jobs -pr | xargs -r kill 2>/dev/null || true; wait' EXIT

say() { printf '%3d s  %s\n' "$SECONDS" "$*"; }
fail() { echo "FAILED: $*" >&2 && exit 1; }
await() {
    local deadline=$((SECONDS + 60))
    until "$@" >/dev/null 2>&1; do
        ((SECONDS < deadline)) || fail "gave up waiting for: $*"
        sleep 0.1
    done
}

cat >network.toml <<'END'
node = [
  { name = "west", standby = true, apps = [{ name = "anna", recovery = "south" }] },
  { name = "east", apps = ["bob"] },
  { name = "north" },
  { name = "south" },
]
link = [
  { ends = ["west", "north"], kbps = 30.0 },
  { ends = ["north", "east"], kbps = 30.0 },
  { ends = ["west", "south"], kbps = 30.0 },
  { ends = ["south", "east"], kbps = 30.0 },
  { ends = ["north", "south"], kbps = 30.0 },
]
END
keybraid up network.toml --dir net >up.log 2>&1 &
await test -e net/cluster.json
field() { jq -r ".nodes.$1" net/cluster.json; }
pid=([west]=$(field west.pid) [west.standby]=$(field west.standby.pid))
home=$(field west.url),$(field west.standby.url)
both="$home;$(field south.url)"
declare -A url=([alice]=$both [anna]=$both [bob]=$(field east.url))
admin() { keybraid admin --dir net "$@" >>admin.log; }
admin enrol alice --node west --recovery south

as() { keybraid key --url "${at:-${url[$1]}}" --ca net/ca.pem --cert "net/apps/$1.pem" --key "net/apps/$1.key" --timeout "${within:-10}" "${@:2}"; }
# Each pair has one key waiting: the last that its master got.
declare -A waiting
rekey() {
    local pair master slave last
    for pair in "alice bob" "bob anna" "alice anna"; do
        read -r master slave <<<"$pair"
        last=${waiting[$pair]:-}
        waiting[$pair]=$(as "$master" new "$slave")
        [[ -n $last ]] || continue
        LC_ALL=C sort --check --unique <<<"$last"$'\n'"${waiting[$pair]}" || fail "the IDs of $pair fell"
        [[ $(as "$slave" collect "$master" "${last% *}" 2>>marks.log) == "$last" ]] || fail "$slave did not get $master's key"
    done
}
start() { for machine; do
    keybraid node --config "net/nodes/$machine/node.toml" >>"$machine.log" 2>&1 &
    pid[$machine]=$!
done; }
stop() {
    kill -KILL "${pid[@]}"
    for process in "${pid[@]}"; do tail --pid "$process" --sleep-interval 0.02 --follow /dev/null; done
} 2>/dev/null
is_recovered() { { keybraid status --dir net || true; } | grep -q -- 'evacuate --back west'; }
come_home() {
    if at=$home within=1 as alice new bob 2>/dev/null; then fail "west issued a key to alice while she was away"; fi
    await admin evacuate west --back
    at=$home within=1 as alice new bob >/dev/null
    rekey
    say "They are home again"
}
rekey

say "Both of west's machines fall silent"
kill -STOP "${pid[@]}"
rekey
say "Its applications have rekeyed at south"
await is_recovered
kill -CONT "${pid[@]}"
come_home

say "Both are destroyed, with their disks"
stop
rm -r net/nodes/west/data net/nodes/west.standby/data
rekey
say "Its applications have rekeyed at south"
start west west.standby
come_home

say "Both stop, and an operator does not wait"
as anna collect alice "${waiting[alice anna]% *}" >/dev/null
unset 'waiting[alice anna]'
stop
admin evacuate west --to south --stopped
rekey
start west west.standby
come_home
