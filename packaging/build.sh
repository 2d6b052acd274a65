#!/usr/bin/env bash
# Builds keybraid and keybraidd, optimised by a profile of nodes at work, and prints the folder that has them.
# Needs `rustup component add llvm-tools`, or else an llvm-profdata of rustc's LLVM version, such as Debian's.
# Usage: packaging/build.sh [CARGO_PROFILE]
# What it gains, and what else was tried: journal/decisions/profile-guided-build.md.
set -euo pipefail
cd "$(dirname "$0")/.."
cargo_profile=${1:-deb}
host=$(rustc --print host-tuple)
llvm=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
profdata=$(PATH=$(rustc --print sysroot)/lib/rustlib/$host/bin:$PATH command -v llvm-profdata "llvm-profdata-$llvm" |
    while read -r tool; do "$tool" merge --version 2>&1 | grep -q "version $llvm\." && echo "$tool"; done | head -n 1) || true
: "${profdata:?there is no llvm-profdata of LLVM $llvm. Run \`rustup component add llvm-tools\`}"
target=$PWD/target/guided
programs=$target/$host/${cargo_profile/#dev/debug}
work=$target/training
rm -rf "$work" "$target/profile" && mkdir -p "$work"

# The flags are added to those of .cargo/config.toml, or to RUSTFLAGS, which replaces them.
# With --target they do not reach build scripts.
build() {
    local flags=${1:+$(printf "'%s'," "$@")}
    env ${RUSTFLAGS+"RUSTFLAGS=$RUSTFLAGS $*"} cargo build --config "target.$host.rustflags = [$flags]" \
        --locked --profile "$cargo_profile" --target "$host" --target-dir "$target" --bin keybraid --bin keybraidd >&2
}

generate() { LLVM_PROFILE_FILE=/dev/null "$programs/keybraid" generate "${@:2}" --nodes 12 --dir "$work/$1" >&2; }

# Each process writes its counts as it ends. Missed rekeys, which are exit code 1, only mean a slow host.
# The counts must include a store's, since a node that is slow to end is killed.
drill() {
    for _ in 1 2 3; do
        echo "Training: $*" >&2
        rm -rf "$work/raw"
        LLVM_PROFILE_FILE=$work/raw/%p.profraw timeout 300 "$programs/keybraid" drill "$work/$1/scenario.toml" "${@:2}" \
            --no-proxy --log error >/dev/null || (($? == 1)) || continue
        "$profdata" merge --failure-mode=all --output "$work/last" "$work/raw" || continue
        "$profdata" show --covered "$work/last" | grep keybraid_store >/dev/null || continue
        mv "$work/last" "$(mktemp "$work/XXXXXX.profdata")"
        return
    done
    return 1
}

# The benchmarks use none of these networks. Code that no drill reaches is optimised for size.
train() {
    drill city --duration 10 &&
        drill city --duration 10 --standbys --idempotent &&
        drill faults --standbys &&
        drill faults --load 5 --duration 4 --idempotent &&
        drill ample --closed-loop --skip --duration 2 &&
        drill ample --closed-loop --standbys --idempotent --duration 2 &&
        drill ample --handshake-per-call --batch 4 --idempotent --duration 4 &&
        drill ample "${on_one_core[@]}" --load 12 --retry --duration 3
}

# Counters are placed before LTO, so the first build can do without it.
build -Cprofile-generate -Clto=off -Clinker-plugin-lto=no
generate city mesh --seed 8401 --pairs 900 --supply 1.5 --head-start-s 12 --traffic slow,large-keys,shielded
generate faults rings --seed 8402 --pairs 600 --supply 2 --head-start-s 4 --duration-s 12 \
    --traffic cold,aligned,bulk-flood --faults takeover,kill
generate ample grid --seed 8403 --pairs 300 --head-start-s 2
sed -i 's/kbps = [0-9.]*/kbps = 4000.0/' "$work/ample/network.toml"
core=$(sed -n 's/^Cpus_allowed_list:\s*\([0-9]*\).*/\1/p' /proc/self/status)
mapfile -t on_one_core < <(sed -n "s/.*{ name = \"\(\w*\)\".*/--pin=\1=$core/p" "$work/ample/network.toml")
if train; then
    "$profdata" merge --output "$target/profile" "$work"/*.profdata
    rm -rf "$work"
    # The rest move each function's cold blocks out of the way, and order the others for the processor's caches.
    build "-Cprofile-use=$target/profile" -Cllvm-args=-enable-split-machine-functions \
        -Cllvm-args=-enable-ext-tsp-block-placement -Clink-arg=-Wl,-z,keep-text-section-prefix
else
    echo "warning: a drill could not run here, so the programs are built without a profile" >&2
    build
fi
echo "$programs"
