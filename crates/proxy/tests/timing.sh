#!/usr/bin/env bash
# Times two proxies beside two stunnels and a direct connection, in turn. Both use mutual TLS 1.3 with AES-256-GCM.
# Needs `keybraid` and this crate's example `traffic` on the path, and stunnel.
# Usage: crates/proxy/tests/timing.sh NEW_DIRECTORY [SECONDS] [ROUNDS]
# shellcheck source-path=SCRIPTDIR source=../../../examples/site.sh
source "$(dirname "$0")/../../../examples/site.sh"
seconds=${2:-3} rounds=${3:-3}
ulimit -n "$(ulimit -Hn)"
start_network "$examples/small.toml"
traffic serve "$here:7000" 2>traffic.log &

{ identity west alice 7101 && printf '[[outbound]]\nservice = "s"\naccept = "%s:7001"\npeer = "bob"\nconnect = "%s:7500"\n' "$here" "$here"; } >west.toml
{ identity east bob 7102 && printf 'listen = "%s:7500"\n[[inbound]]\nservice = "s"\npeers = ["alice"]\ntarget = "%s:7000"\n' "$here" "$here"; } >east.toml
# CLIENT ACCEPT CONNECT
stunnel_file() {
    cat <<END
foreground = yes
debug = warning
[s]
client = $1
accept = $here:$2
connect = $here:$3
cert = tls.pem
key = tls.key
CAfile = tls.pem
verifyChain = yes
sslVersionMin = TLSv1.3
ciphersuites = TLS_AES_256_GCM_SHA384
END
}
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=s -keyout tls.key -out tls.pem 2>stunnel.log
stunnel_file yes 7002 7501 >west.conf
stunnel_file no 7501 7000 >east.conf
declare -A pids port=([direct]=7000 [proxy]=7001 [stunnel]=7002)
for site in east west; do
    keybraid proxy --config $site.toml 2>$site.log &
    pids[proxy]+=" $!"
    stunnel $site.conf 2>>stunnel.log &
    pids[stunnel]+=" $!"
done
for way in proxy stunnel; do await traffic bulk "$here:${port[$way]}" 1 0; done

cpu_ms() { for pid in ${pids[$1]:-}; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum * 10 }'; }
for trial in "bulk 1" "bulk 1000" echo; do
    read -r mode connections <<<"$trial"
    for ((round = 0; round < rounds; round++)); do
        for way in direct stunnel proxy; do
            before=$(cpu_ms $way)
            result=$(traffic "$mode" "$here:${port[$way]}" ${connections:+"$connections"} "$seconds") || fail "$way failed"
            printf '%-9s  %-7s  %s; %d ms of CPU\n' "$trial" $way "$result" $(($(cpu_ms $way) - before))
        done
    done
done
say "$(metric 7101 rekeys_total) keys, and $(metric 7101 pauses_total) pauses"
