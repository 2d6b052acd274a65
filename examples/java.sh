#!/usr/bin/env bash
# Builds the Java client, and rekeys with it through 2 ms timeouts and the death of a machine at each end.
# Needs `keybraid` on the path, curl, jq, and the packages that java/build.sh names.
# Usage: examples/java.sh NEW_DIRECTORY
# shellcheck source-path=SCRIPTDIR source=site.sh
source "$(dirname "${BASH_SOURCE[0]}")/site.sh"
class_path=$("$examples/../java/build.sh")
sed 's/\.0, swing/0.0, swing/' "$examples/small.toml" >network.toml
start_network network.toml --standbys

: >java.log
exec {input}> >(exec java -XX:-UsePerfData -cp "$class_path" "$examples/../java/examples/Rekey.java" "$(urls west)" "$(urls east)" >java.log 2>&1)
java=$!
hundreds() { grep -cx '[0-9]*' java.log || true; }
has_done() { (($(hundreds) >= $1)); }
goes_on() {
    await has_done $(($(hundreds) + 3))
    say "$(hundreds)00 keys so far"
}
goes_on
for site in west east; do
    say "killing the active machine of $site"
    await kill_active $site
    goes_on
done
exec {input}>&-
wait $java || fail "the program failed"
say "$(tail -n 1 java.log)"
grep -q ' [1-9][0-9]* timeouts' java.log || fail "no call timed out, so this has shown nothing"
