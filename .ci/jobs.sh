# shellcheck shell=bash
# What `run` and `quick` share: running jobs side by side, and the linters.

# The whole machine's CPU seconds so far: those that it used, and those that its host took from it.
cpu_seconds() { awk -v hz="$(getconf CLK_TCK)" '/^cpu / { print int(($2 + $3 + $4 + $7 + $8) / hz), int($9 / hz) }' /proc/stat; }
read -r used_before stolen_before < <(cpu_seconds)
step() {
    local used stolen
    read -r used stolen < <(cpu_seconds)
    printf '\n== %s (at %d s, with %d s of CPU used and %d s stolen)\n' \
        "$1" "$SECONDS" $((used - used_before)) $((stolen - stolen_before))
}
# A step has its own loopback and process IDs, so no other can take a stopped node's port, and nothing outlives it.
apart() { unshare --net --pid --mount-proc --kill-child bash -c 'ip link set lo up && "$@"; exit' - "$@"; }
# Hundreds of nodes would stall one disk, so their files get memory of their own, whatever the size of /dev/shm.
# shellcheck disable=SC2016
in_memory() { TMPDIR=$(mktemp -d) apart bash -c 'mount -t tmpfs none "$TMPDIR" && "$@"' - "$@"; }
# Runs the functions named side by side, each line under its name, and fails if any does.
together() {
    local -A pids
    local job status=0
    for job; do
        (traced "$job" 2>&1 | tee "$logs/$job" | sed --unbuffered "s/^/[$job] /") &
        pids[$job]=$!
    done
    for job; do
        wait "${pids[$job]}" || { status=1 && echo "$job" >>"$logs/failed"; }
    done
    return "$status"
}
traced() {
    set -o errtrace
    trap 'echo "Exit $? from: $BASH_COMMAND"' ERR
    "$1"
    step "Passed"
}
# The log is long, so it ends with each job that failed: its last step, and its failed tests or else its last lines.
explain() {
    local job
    [[ -e $logs/failed ]] || return 0
    while read -r job; do
        printf '\n==== FAILED: %s %s\n' "$job" "$(grep --text '^== ' "$logs/$job" | tail -n 1)"
        { grep --text --max-count 6 --after-context 9 -E 'panicked at|^ *not ok |^FAIL' "$logs/$job" ||
            tail -n 40 "$logs/$job"; } | cut -c -300
    done <"$logs/failed"
    printf '\nFailed: %s\n' "$(xargs <"$logs/failed")"
}
logs=$PWD/target/ci
rm -rf "$logs" && mkdir -p "$logs"
trap explain EXIT

PATH="$PWD/target/venv/bin:$PWD/target/conda/bin:$PWD/target/daisyway/bin:$PATH"

install_packages() {
    dpkg --status "$@" >/dev/null 2>&1 && return
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$@" >/dev/null
}

linters() {
    step "Install the linters"
    install_packages prometheus shellcheck
    python3 -m venv target/venv
    pip install --quiet --disable-pip-version-check --requirement .ci/requirements.txt
    npm --prefix crates/operator/dashboard ci --no-audit --no-fund

    step "Format and lint"
    git ls-files -z '*.rs' | xargs -0 rustfmt --check --edition 2024
    git ls-files -z .ci/run .ci/quick '*.sh' packaging/debian/{postinst,prerm,postrm} | xargs -0 shellcheck --external-sources
    git ls-files -z '*.py' | xargs -0 ruff check --no-cache
    git ls-files -z '*.py' | xargs -0 mypy --strict --ignore-missing-imports --cache-dir target/mypy
    npm --prefix crates/operator/dashboard run check
    promtool test rules examples/prometheus/alerts.test.yml
    git ls-files -z '*.md' | xargs -0 python3 .ci/links.py
    python3 .ci/modules.py crates/site/core/src crates/site/node/src
    python3 -m bugs known-issues
}

clippy() {
    # Cargo locks a target folder, so these have their own.
    export CARGO_TARGET_DIR=target/clippy
    cargo clippy --quiet --locked --workspace --all-targets -- -D warnings
    # The later steps run the programs that the tests built, with the features that tests add to their dependencies.
    cargo check --quiet --locked --bins -p keybraid -p keybraid-node
}
