#!/usr/bin/env bash
# Unpacks a package in a scratch folder and tries it there. It installs nothing and needs no systemd.
# Usage: packaging/test.sh PACKAGE
set -euo pipefail
repo=$(realpath "$(dirname "$0")/..")
root=$(mktemp -d)
node=
trap '[ -z "$node" ] || kill "$node"; rm -rf "$root"' EXIT
dpkg-deb --raw-extract "$1" "$root"

find "$root/usr/share/doc" -name '*.md' -print0 | xargs -0 python3 "$repo/.ci/links.py"

# Run a node with its unit's own command line, moved under the scratch folder.
"$root/usr/bin/keybraid" bundle "$root/usr/share/doc/keybraid/examples/small.toml" --dir "$root/operator" \
    --hosts 127.0.0.1 --base-port 9900 >/dev/null
mkdir -p "$root/etc/keybraid" "$root/var/lib/keybraid"
bundles=("$root"/operator/nodes/*)
cp -R "${bundles[0]}" "$root/etc/keybraid/node"
read -ra start < <(sed -n "/^ExecStart=/ s|[= ]/| $root/|gp" "$root/usr/lib/systemd/system/keybraid-node.service")
"${start[@]:1}" 2>"$root/log" &
node=$!
await() { timeout 60 grep -q "$1" <(tail --pid "$node" -n +1 -F "$root/log" 2>/dev/null) || { cat "$root/log"; exit 1; }; }
await 'serves https'
kill -HUP "$node"
await SIGHUP
kill "$node"
wait "$node"
node=

DPKG_ROOT=$root "$root/DEBIAN/postrm" remove
test -f "$root/etc/keybraid/node/node.key"
DPKG_ROOT=$root "$root/DEBIAN/postrm" purge
test ! -e "$root/etc/keybraid"
test ! -e "$root/var/lib/keybraid"
echo "The package works"
