#!/bin/sh
# Usage: run.sh SECONDS [TARGET...]
# Fuzzes each target (default: all) for that long, JOBS (default 2) at a time.
set -eu
cd "$(dirname "$0")"
seconds=${1:?usage: run.sh SECONDS [TARGET...]}
shift
all=$(cargo run -q --manifest-path ../Cargo.toml -p keybraid-fuzzing --example corpus -- corpus)
# The parsers are safe Rust, so a sanitizer would only slow them.
cargo +nightly fuzz build --fuzz-dir . --sanitizer none --codegen-units 16
fuzzer=target/$(rustc --print host-tuple)/release/parsers
mkdir -p artifacts
# shellcheck disable=SC2016 # The inner shell expands these.
echo "${*:-$all}" | xargs -n 1 -P "${JOBS:-2}" sh -c '
    log=artifacts/$2.log
    KEYBRAID_FUZZ_TARGET=$2 "$0" -max_total_time="$1" -timeout=20 -artifact_prefix="artifacts/$2-" "corpus/$2" >"$log" 2>&1 ||
        { echo "$2: FAILED, see $PWD/$log"; exit 1; }
    echo "$2: $(tail -n 1 "$log")"' "$fuzzer" "$seconds"
