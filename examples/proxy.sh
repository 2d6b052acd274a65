#!/usr/bin/env bash
# Runs pgbench against PostgreSQL through two proxies, over a takeover at each end and a shortage of key.
# Needs `keybraid` on the path, and Debian's postgresql, curl and jq. It needs no root.
# Usage: examples/proxy.sh NEW_DIRECTORY
# shellcheck source-path=SCRIPTDIR source=site.sh
source "$(dirname "${BASH_SOURCE[0]}")/site.sh"
# With a tenth of the usual links, there is less key to use up.
sed -E 's/kbps = (.)(.)\.0/kbps = \1.\2/' "$examples/small.toml" >network.toml
start_network network.toml --standbys

# PostgreSQL refuses to run as root, and another user may not be able to reach this directory.
servers=(/usr/lib/postgresql/*/bin) data=$(mktemp -d) as=()
trap 'end_jobs; rm -rf "$data"' EXIT
if ((EUID == 0)); then
    chown nobody "$data"
    as=(setpriv --reuid nobody --regid nogroup --clear-groups)
fi
env -C "$data" "${as[@]}" "${servers[-1]}/initdb" --no-sync --auth trust --username bank . >postgres.log
env -C "$data" "${as[@]}" "${servers[-1]}/postgres" -F -D . -h "$here" -p 7432 -k '' >>postgres.log 2>&1 &
await pg_isready -h "$here" -p 7432 -U bank -d postgres

cat >west.toml <<END
$(identity west alice 7101)
max_age_s = 6

[[outbound]]
service = "ledger"
accept = "$here:7433"
peer = "bob"
connect = "$here:7500"
END
cat >east.toml <<END
$(identity east bob 7102)
max_age_s = 6
listen = "$here:7500"

[[inbound]]
service = "ledger"
peers = ["alice"]
target = "$here:7432"
END
for site in east west; do
    keybraid proxy --check --config $site.toml
    keybraid proxy --config $site.toml 2>$site.log &
done
has_had() { (($(metric 7101 rekeys_total) >= $1 && $(metric 7102 rekeys_total) >= $1)); }
await has_had 1

# PostgreSQL and its clients know nothing of the proxies.
export PGHOST=$here PGPORT=7433 PGUSER=bank PGDATABASE=postgres
pgbench --initialize --quiet 2>pgbench.log
pgbench --no-vacuum --client 8 --rate 200 --time 3600 >>pgbench.log 2>&1 &
pgbench=$!

# This goes round the proxies.
ask() { PGPORT=7432 psql --no-psqlrc --tuples-only --no-align --command "$1"; }
done_so_far() { ask 'select count(*) from pgbench_history'; }
has_done() { (($(done_so_far) >= $1)); }
goes_on() {
    await has_had $(($(metric 7101 rekeys_total) + 2))
    await has_done $(($(done_so_far) + 100))
    say "$(done_so_far) transactions so far, under $(metric 7101 rekeys_total) keys"
}
goes_on

for site in west east; do
    say "killing the active machine of $site"
    await kill_active $site
    goes_on
done

say "cutting west's links, and using up its key"
for relay in north south; do keybraid fault --dir net link-cut west $relay >>faults.log; done
is_paused() {
    local bits
    for bits in 8192 1024 128; do
        while keybraid key --url "$(urls west)" --ca net/ca.pem --cert net/apps/alice.pem --key net/apps/alice.key \
            --timeout 0.3 new bob --count 8 --bits $bits; do :; done
    done
    [[ $(metric 7101 keyed)$(metric 7102 keyed) == 00 ]]
}
passed() { echo "$(metric 7101 sent_bytes_total) $(metric 7102 sent_bytes_total)"; }
# A node gives its last key out slowly, so one more may come.
stays_paused() {
    local keys
    keys=$(metric 7101 rekeys_total)
    is_paused && before=$(passed) && sleep 2 && after=$(passed) && [[ $(metric 7101 rekeys_total) == "$keys" ]]
}
await stays_paused
[[ $after == "$before" ]] || fail "traffic passes under a stale key"
grep -q 'not enough key' west.log || fail "the pause was not for a shortage"
say "traffic has paused"
for relay in north south; do keybraid fault --dir net link-heal west $relay >>faults.log; done
goes_on

# pgbench ends its run on the signal of its own timer.
kill -ALRM $pgbench
wait $pgbench || fail "pgbench failed"
grep '^number of .*transactions' pgbench.log
grep -q '^number of failed transactions: 0 ' pgbench.log || fail "a transaction failed"
grep -qx "number of transactions actually processed: $(done_so_far)" pgbench.log || fail "the two ends count differently"
[[ $(ask 'select (select sum(delta) from pgbench_history) = (select sum(abalance) from pgbench_accounts)') == t ]] ||
    fail "the books do not balance"
say "no transaction failed, and no connection was lost"
