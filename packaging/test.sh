#!/usr/bin/env bash
# Unpacks a package in a scratch folder and tries it there. It installs nothing and needs no running systemd.
# Usage: packaging/test.sh PACKAGE
set -euo pipefail
repo=$(realpath "$(dirname "$0")/..")
root=$(mktemp -d)
node=
trap '[ -z "$node" ] || kill "$node"; rm -rf "$root"' EXIT
dpkg-deb --raw-extract "$1" "$root"

find "$root/usr/share/doc" -name '*.md' -print0 | xargs -0 python3 "$repo/.ci/links.py"

# The bill has what the programs are made of, and no tool of the tests'.
jq -e '[.components[].name] | contains(["rustls", "aws-lc-sys", "cryptoki"]) and (index("proptest") | not)' \
    "$root/usr/share/doc/keybraid/sbom.cdx.json" >/dev/null

for unit in "$root"/usr/lib/systemd/system/*.service; do
    # The threshold is in tenths.
    systemd-analyze security --offline=true --threshold=20 "$unit" | tail -n 1
done

# Run a node with its unit's own command line, moved under the scratch folder.
"$root/usr/bin/keybraid" bundle "$root/usr/share/doc/keybraid/examples/small.toml" --dir "$root/operator" \
    --hosts 127.0.0.1 --base-port 9900 >/dev/null
mkdir -p "$root/etc/keybraid" "$root/var/lib/keybraid"
bundles=("$root"/operator/nodes/*)
cp -R "${bundles[0]}" "$root/etc/keybraid/node"
read -ra start < <(sed -n "/^ExecStart=/ s|[= ]/| $root/|gp" "$root/usr/lib/systemd/system/keybraid-node.service")
# Stand in for systemd: wait to be told that the node is ready, and then run the unit's reload.
export NOTIFY_SOCKET=$root/notify RUNTIME_DIRECTORY=$root
exec 3< <(timeout 60 python3 -uc 'import os, socket
notices = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
notices.bind(os.environ["NOTIFY_SOCKET"])
print("bound")
print(notices.recv(99).decode())')
read -r <&3
"${start[@]:1}" &
node=$!
grep -qx READY=1 <&3
reload=$(sed -n '/^ExecReload=/ { s/^ExecReload=//; s/\$\$/$/g; p }' "$root/usr/lib/systemd/system/keybraid-node.service")
MAINPID=$node sh -c "$reload"
sed -i '/^api_listen/ s/:[0-9]*"/:9899"/' "$root/etc/keybraid/node/node.toml"
if MAINPID=$node sh -c "$reload"; then
    echo "A reload that the node refused was reported as done"
    exit 1
fi
kill "$node"
wait "$node"
node=

DPKG_ROOT=$root "$root/DEBIAN/postrm" remove
test -f "$root/etc/keybraid/node/node.key"
DPKG_ROOT=$root "$root/DEBIAN/postrm" purge
test ! -e "$root/etc/keybraid"
test ! -e "$root/var/lib/keybraid"
echo "The package works"
