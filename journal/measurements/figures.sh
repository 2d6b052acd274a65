#!/bin/bash
# Takes a release's figures on 32 cores. Run it in the checkout to measure, which may be another than its own:
#
#   figures.sh build                  It first edits 0.4.0, so that it runs the same cases in the same way.
#   figures.sh build_package          Builds the package's program, for `second_build`.
#   figures.sh PART...                Each part has the machine to itself. See the functions below.
#
# Each case prints a line, and each part how long the machine's CPUs waited for their host's. TERSE=1 shortens the lines.
set -u
here=$(dirname "$(realpath "$0")")
program=$PWD/target/release/keybraid
release=$(sed -n 's/^version = "\(.*\)"$/\1/p' Cargo.toml)
reports=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$reports"' EXIT
ulimit -n "$(ulimit -Hn)"
unset TMPDIR

build() {
    if [[ $release == 0.4.0 ]]; then
        # Later drills run crowded nodes at niceness 10, and later benchmarks can send tokens.
        sed -i 's|^    if is_crowded {|    if std::env::var_os("GIVES_WAY").is_some() { rustix::process::nice(10)?; }\n&|' \
            crates/site/node/src/daemon.rs
        local case='Case { workload: Workload::FewCores(SMALL_KEYS, 4), ..two_paths("skip", 2, 256, \&["--closed-loop", "--idempotent"]) }'
        sed -i "s|two_paths(\"skip\", 2, 256, &\[\"--closed-loop\", \"--skip\"\])|$case|" crates/lab/drill/src/bench/cases.rs
    fi
    cargo build --quiet --locked --release --bin keybraid
}

build_package() {
    local folder
    folder=$(TMPDIR=/dev/shm packaging/build.sh) && test -s target/guided/profile &&
        install -D "$folder/keybraid" target/package/keybraid
}

# Both take a name for the line, the cores, and the command's arguments.
drill() { GIVES_WAY=1 taskset -c "$2" "$program" drill "${@:3}" --json >"$reports/$1.json"; }
bench() {
    taskset -c "$2" "$program" bench "${@:3}" --reports "$reports/$1" >/dev/null
    cat "$reports/$1"/*.json >"$reports/$1.json"
}
# Networks that start at one instant may choose the same ports.
in_memory() { TMPDIR=/dev/shm "$@" & sleep 1; }

# Only Tidewater uses the disk.
ninety_seconds() {
    local with_tokens=(four-cores --idempotent)
    [[ $release == 0.4.0 ]] && with_tokens=(skip)
    drill steady 0-7 steady --head-start 25 --duration 90 &
    sleep 20
    in_memory bench four-cores 8-15 four-cores --duration 90
    in_memory bench four-cores-tokens 16-23 "${with_tokens[@]}" --standbys --duration 90
    in_memory bench one-client 24-31 one-client-2-hops --duration 90
}

steady() { drill steady-alone 0-7 steady --head-start 25 --duration 30; }

takeovers() { drill takeovers 0-11 takeovers --standbys --seed 8801 --head-start 15 --duration 45; }

standbys() {
    local options=(steady --standbys --idempotent --head-start 25 --duration 20)
    cc -shared -fPIC -DSYNC_MS=5 -o "$reports/slow.so" "$here/../../crates/lab/drill/src/bench/slow_sync.c"
    LD_PRELOAD=$reports/slow.so in_memory drill standbys-5ms 16-31 "${options[@]}"
    drill standbys 0-15 "${options[@]}"
}

flat_out() { bench flat-out 0-31 flat-out-2-hops --duration 10; }

hub() {
    TMPDIR=/dev/shm bench hub-2 0-31 hub --hub-cores 2 --capacity 14000 --duration 10
    TMPDIR=/dev/shm bench hub-8 0-31 hub --hub-cores 8 --capacity 26000 --duration 10
}

overload() {
    in_memory bench overload 0-9 overload --duration 10
    in_memory bench overload-standbys 10-19 overload --standbys --duration 10
    in_memory bench reconnect 20-29 reconnect
}

at_peak() {
    local run=(taskset -c "${1:-0-15}" python3 "$here/takeover_at_peak.py" "$program" "$reports/peak") capacity
    capacity=$("${run[@]}")
    echo "at-peak of $capacity: $("${run[@]}" "$capacity")"
}

# The parts below cover most cases in four minutes. One disk cannot carry two Tidewaters, so those take turns on cores
# 0 to 15, while other cases run in memory on the rest. A first argument ends each line's name.
on_disk() {
    local options=(steady --head-start 22 --duration 10)
    drill "steady$1" 0-7 "${options[@]}"
    [[ $1 == -old ]] || drill "standbys$1" 0-15 "${options[@]}" --standbys --idempotent
}

peak_rates() {
    (
        [[ $1 == -old ]] || in_memory bench "tokens$1" 24-31 four-cores --standbys --idempotent --duration 6
        bench "four$1" 16-23 four-cores --duration 6
        wait
    )
    bench "flat-out$1" 16-31 flat-out-2-hops --duration 3
    bench "one$1" 16-31 one-client-2-hops --duration 2
}

# Takes the cores, the seconds of head start and of load, and cases to run one after the other.
in_turn() { for case in "${@:4}"; do bench "$case" "$1" "$case" --head-start "$2" --duration "$3"; done; }

# On 8 cores these cases pin nothing, so compare them only with each other.
other_rates() (
    in_memory in_turn 16-23 2 2 flat-out-4-hops 50000-2-hops batches large-keys shielded within-node
    in_turn 24-31 2 2 skip two-clients two-sizes odd-size idempotent one-client-4-hops
    wait
)

release_build() {
    (on_disk ""; drill takeovers 0-11 takeovers --standbys --seed 8801 --head-start 15 --duration 33) &
    sleep 2
    TMPDIR=/dev/shm peak_rates ""
    TMPDIR=/dev/shm other_rates
    TMPDIR=/dev/shm at_peak 16-31
}

# The package's program, or else $OLDER, beside the release build's other cases on Tidewater.
second_build() {
    local second=$PWD/target/package/keybraid end=-pkg
    [[ -e $second ]] || second=${OLDER-} end=-old
    [[ -z $second ]] || program=$second on_disk $end &
    sleep 2
    [[ -z $second ]] || TMPDIR=/dev/shm program=$second peak_rates $end
    in_memory in_turn 16-23 10 4 cold slow-sync
    in_memory in_turn 24-31 10 4 aligned handshakes
}

busy_hub() { TMPDIR=/dev/shm bench hub-2 0-31 hub --hub-cores 2 --capacity 14000 --duration 5; }

stolen_ticks() { awk '/^cpu / { print $9 }' /proc/stat; }

for part in "$@"; do
    began=$SECONDS stolen=$(stolen_ticks)
    "$part"
    wait
    find "$reports" -maxdepth 1 -name '*.json' -print0 | sort -z | xargs -0 python3 "$here/brief.py" ${TERSE:+--terse}
    rm -f "$reports"/*.json
    echo "= $([[ ${TERSE-} ]] || echo "$part: ")$((SECONDS - began)) s, host $((10 * ($(stolen_ticks) - stolen))) ms"
done
