#!/bin/bash
# Compares ways to build one commit, side by side on 32 cores. Needs Debian's llvm-22 and bolt-22.
#
#   builds.sh build                   Leaves each way's programs in target/ways/WAY.
#   builds.sh PART WAY...             Runs one case for each way at once. See the functions below.
#
# A way may end in +daemon, to run keybraidd for each node, or in +conf, +decay, +quiet or +cache for the allocator's settings.
# The results are in journal/decisions/profile-guided-build.md.
set -u
here=$(dirname "$(realpath "$0")")
cd "$here/../.." || exit
ways=$PWD/target/ways host=$(rustc --print host-tuple)
ulimit -n "$(ulimit -Hn)"
unset TMPDIR

keep() { mkdir -p "$ways/$1" && cp "$2"/keybraid{,d} "$ways/$1" && echo "$1 at $SECONDS s" >>"$ways/times"; }
# Takes the way's name, the Cargo profile, and rustc's flags.
compile() {
    local flags=${3:+$(printf "'%s'," "${@:3}")}
    cargo build --quiet --locked --config "target.$host.rustflags = [$flags]" --profile "$2" --target "$host" \
        --target-dir "target/$1" --bin keybraid --bin keybraidd 2>"$ways/$1.log" && keep "$1" "target/$1/$host/$2"
}
guided() { compile "$1" deb "-Cprofile-use=$PWD/target/guided/profile" "${@:2}"; }

bolt() {
    local from=$ways/bolt/input to=$ways/bolt
    mkdir -p "$to/counts"
    # BOLT takes a name with either of these words for a part of another function.
    nm "$ways/unsplit/keybraid" | awk '$3 ~ /^_ZN.*\.(warm|cold)/ && !seen[$3]++ { print $3, "renamed" NR }' >"$to/names"
    llvm-objcopy-22 --redefine-syms="$to/names" "$ways/unsplit/keybraid" "$from"
    llvm-bolt-22 "$from" '-skip-funcs=aws_lc.*' -instrument -instrumentation-file="$to/counts/f" -instrumentation-file-append-pid -o "$to/counting"
    "$from" generate mesh --nodes 12 --seed 8401 --pairs 900 --supply 1.5 --head-start-s 12 --dir "$to/city"
    TMPDIR=/dev/shm timeout 90 "$to/counting" drill "$to/city/scenario.toml" --duration 10 --standbys --idempotent &
    sleep 3
    TMPDIR=/dev/shm timeout 90 "$to/counting" drill "$to/city/scenario.toml" --duration 10
    wait $!
    merge-fdata-22 "$to"/counts/* >"$to/profile"
    llvm-bolt-22 "$from" '-skip-funcs=aws_lc.*' -o "$to/keybraid" -data="$to/profile" -reorder-blocks=ext-tsp -reorder-functions=cdsort \
        -split-functions -split-all-cold -icf=safe -use-gnu-stack && echo "bolt at $SECONDS s" >>"$ways/times"
}

build() {
    mkdir -p "$ways"
    cc -shared -fPIC -x c -o "$ways/daemon.so" - <<'END'
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
__attribute__((constructor)) static void swap(int count, char **words) {
    if (count > 1 && !strcmp(words[1], "node")) words[1] = getenv("DAEMON"), execv(words[1], words + 1), abort();
}
END
    echo 'int madvise(void) { return -1; }' | cc -shared -fPIC -x c -o "$ways/quiet.so" -
    cc -shared -fPIC -DSYNC_MS=0.4 -o "$ways/slow.so" crates/lab/drill/src/bench/slow_sync.c
    cargo fetch --quiet --locked
    rm -f target/guided/profile
    (made=$(TMPDIR=/dev/shm packaging/build.sh 2>"$ways/guided.log") && keep guided "$made") &
    local script=$!
    (renice 19 $BASHPID && compile release release) >/dev/null &
    (renice 19 $BASHPID && compile fat deb) >/dev/null &
    until [[ -s target/guided/profile && ! -e target/guided/training ]]; do kill -0 $script || return && sleep 1; done
    echo "trained at $SECONDS s" >>"$ways/times"
    local no_lto=(-Clto=off -Clinker-plugin-lto=no)
    (guided unsplit "${no_lto[@]}" -Clink-arg=-Wl,--emit-relocs && bolt >"$ways/bolt.log" 2>&1) &
    (renice 10 $BASHPID && guided plain "${no_lto[@]}" -Cllvm-args=-enable-split-machine-functions \
        -Cllvm-args=-enable-ext-tsp-block-placement -Clink-arg=-Wl,-z,keep-text-section-prefix) >/dev/null &
    wait
    sync
}

# Takes the way, its cores, and the command's arguments.
run() {
    local folder=$ways/${1%%+*} settings=()
    [[ $1 == *+daemon ]] && settings+=("LD_PRELOAD=$ways/daemon.so" "DAEMON=$folder/keybraidd")
    [[ $1 == *+conf ]] && settings+=("MALLOC_CONF=tcache_max:1024,dirty_decay_ms:0")
    [[ $1 == *+decay ]] && settings+=(MALLOC_CONF=dirty_decay_ms:0)
    [[ $1 == *+quiet ]] && settings+=(MALLOC_CONF=dirty_decay_ms:0 "LD_PRELOAD=$ways/quiet.so")
    [[ $1 == *+cache ]] && settings+=("MALLOC_CONF=tcache_max:262144,dirty_decay_ms:0")
    env "${settings[@]}" taskset -c "$2" "$folder/keybraid" --log error "${@:3}"
}
drill() { run "$1" "$2" drill "${@:3}" --json >"$reports/$1.json"; }
bench() { run "$1" "$2" bench "${@:3}" --reports "$reports/$1" >/dev/null && cat "$reports/$1"/*.json >"$reports/$1.json"; }

# One disk cannot carry several Tidewaters, so give these two one way at a time.
steady() { drill "$1" 0-7 steady --head-start 25 --duration 10; }
standbys() { drill "$1" 0-15 steady --standbys --idempotent --head-start 25 --duration 10; }
in_memory() { TMPDIR=/dev/shm LD_PRELOAD=$ways/slow.so drill "$@" steady --head-start 25 --duration 10; }
four_cores() { TMPDIR=/dev/shm bench "$@" four-cores --duration 7; }
tokens() { TMPDIR=/dev/shm bench "$@" four-cores --standbys --idempotent --duration 7; }
one_client() { TMPDIR=/dev/shm bench "$@" one-client-2-hops --duration 4; }
flat_out() { bench "$@" flat-out-2-hops --duration 5; }
search() { TIMEFORMAT=$1\ %U && { time run "$@" search --seeds 40 >/dev/null 2>&1; } 2>"$reports/$1.txt"; }

stolen_ticks() { awk '/^cpu / { print $9 }' /proc/stat; }

[[ $1 == build ]] && { build; exit; }
reports=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$reports"' EXIT
stolen=$(stolen_ticks) each=$((32 / ($# - 1))) place=0
# The ways take their places in a random order.
for way in $(shuf --echo "${@:2}"); do
    "$1" "$way" "$((place * each))-$(((place + 1) * each - 1))" 2>/dev/null &
    place=$((place + 1))
    # Networks that start at one instant may choose the same ports.
    sleep 1
done
wait
echo "$1, host $((10 * ($(stolen_ticks) - stolen))) ms"
# Each line has rekeys a second, misses, the median wait and p99, the nodes' cores, and violations.
for way in "${@:2}"; do
    cat "$reports/$way.txt" 2>/dev/null || python3 -c '
import json, sys
it = json.load(sys.stdin)
rekeys, wait = it["rekeys"], it["wait_ms"]
print(sys.argv[1], round(rekeys["served"] / it["duration_s"]), rekeys["missed"], round(wait["p50"], 2), round(wait["p99"]),
      round(it["resources"]["nodes"]["cores"], 2), *it["violation_counts"])' "$way" <"$reports/$way.json" 2>/dev/null || echo "$way failed"
done 2>/dev/null
