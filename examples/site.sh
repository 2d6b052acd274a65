# shellcheck shell=bash
# For the scripts that run applications on a key network of their own. It enters the new directory that is their first argument.
set -euo pipefail
# shellcheck disable=SC2034 # The scripts use it.
examples=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
mkdir "${1:?usage: $0 NEW_DIRECTORY}"
cd "$1" || exit
end_jobs() { jobs -pr | xargs -r kill 2>/dev/null || true; wait; }
trap end_jobs EXIT
trap 'exit 1' INT TERM

# A loopback address of its own, on which every port is free.
# shellcheck disable=SC2034
here=127.$((1 + RANDOM % 254)).$((RANDOM % 256)).$((1 + RANDOM % 254))

say() { printf '%3d s  %s\n' "$SECONDS" "$*"; }
fail() { tail -n 15 ./*.log && echo "FAILED: $*" && exit 1; } >&2
# Waits for a command to succeed, for a minute or $patience seconds.
await() {
    local deadline=$((SECONDS + ${patience:-60}))
    until "$@" >/dev/null 2>&1; do
        ((SECONDS < deadline)) || fail "gave up waiting for: $*"
        sleep 0.05
    done
}

start_network() {
    keybraid up "$@" --dir net >up.log 2>&1 &
    await test -e net/cluster.json
}
urls() { jq -r ".nodes.$1 | [.url, .standby.url // empty] | join(\",\")" net/cluster.json; }
metrics() { curl -fsS --noproxy '*' "$1/metrics"; }

# It fails until the node's standby could take over.
kill_active() {
    local machine page
    for machine in ".nodes.$1" ".nodes.$1.standby"; do
        page=$(metrics "$(jq -r "$machine.monitor" net/cluster.json)")
        if grep -q '^keybraid_role{.*"active"} 1' <<<"$page" && grep -q '^keybraid_covered.* 1$' <<<"$page"; then
            kill -KILL "$(jq "$machine.pid" net/cluster.json)"
            return
        fi
    done
    return 1
}

# The top of a proxy's file: NODE APPLICATION METRICS_PORT
identity() {
    cat <<END
url = "$(urls "$1")"
ca = "net/ca.pem"
cert = "net/apps/$2.pem"
key = "net/apps/$2.key"
monitor_listen = "$here:$3"
END
}
# A proxy's metric, summed over its pairs: METRICS_PORT NAME
metric() { metrics "http://$here:$1" | awk "/^keybraid_proxy_$2\\{/ { sum += \$2 } END { printf \"%d\", sum }"; }
