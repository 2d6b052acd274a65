#!/usr/bin/env bash
# Installs a package in a fresh Debian, boots that, and tries its units under a real systemd. Needs root,
# systemd-container and mmdebstrap, which uses this machine's package sources. The container has no network.
# Usage: packaging/test-boot.sh PACKAGE
set -euo pipefail
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root
# shellcheck source=/dev/null
suite=$(source /etc/os-release && echo "$VERSION_CODENAME")
mmdebstrap --quiet --variant=essential --include=systemd,systemd-sysv,passwd,procps "$suite" "$root" /etc/apt/sources.list.d/debian.sources
cp "$1" "$root/keybraid.deb"

# What docs/deploy.md says, for west. The other three nodes run beside it, outside any unit.
cat >"$root/try.sh" <<'END'
set -euxo pipefail
cd /root
dpkg --install /keybraid.deb
keybraid bundle /usr/share/doc/keybraid/examples/small.toml --dir prod --hosts 127.0.0.1
cp -RT prod/nodes/west /etc/keybraid/node
cp -RT prod/links/127.0.0.1 /etc/keybraid/links
chown -R keybraid: /etc/keybraid
for node in north south east; do keybraidd --log warn --config "prod/nodes/$node/node.toml" & done
systemctl enable --now keybraid-links keybraid-node

soon() { for _ in {1..240}; do "$@" && return; sleep 0.25; done && false; }
as() { keybraid key --url "https://127.0.0.1:$2" --ca prod/ca.pem --cert "prod/apps/$1.pem" --key "prod/apps/$1.key" "${@:3}"; }
rekeys() { local key && key=$(as alice 14014 new bob) && [[ $(as bob 14023 collect alice "${key% *}") == "$key" ]]; }
main() { systemctl show --property MainPID --value keybraid-node; }
soon rekeys
[[ $(ps -o user= -p "$(main)") == keybraid ]]
grep -q '^Seccomp:.2' "/proc/$(main)/status"

# A change is saved through the unit's sandbox.
soon keybraid admin --dir prod renew --node west
cmp prod/nodes/west/node.pem /etc/keybraid/node/node.pem
systemctl reload keybraid-node
systemctl restart keybraid-node
soon rekeys

killed=$(main)
kill -KILL "$killed"
is_replaced() { systemctl is-active keybraid-node && [[ $(main) != "$killed" ]]; }
soon is_replaced
soon rekeys

systemctl stop keybraid-node
[[ $(systemctl show --property Result --value keybraid-node) == success ]]
dpkg --purge keybraid
[[ ! -e /var/lib/keybraid && ! -e /etc/keybraid ]]
touch /passed
END
cat >"$root/etc/systemd/system/try.service" <<'END'
[Unit]
Wants=multi-user.target
After=multi-user.target
SuccessAction=poweroff
FailureAction=poweroff
[Service]
Type=oneshot
ExecStart=/bin/bash /try.sh
StandardOutput=file:/try.log
END

timeout 300 systemd-nspawn --quiet --boot --register=no --keep-unit --private-network --console=read-only --directory "$root" \
    systemd.unit=try.service >"$work/boot.log" 2>&1 || true
if [[ ! -e $root/passed ]]; then
    tail -n 30 "$work/boot.log" "$root/try.log"
    journalctl --root "$root" --unit 'keybraid*' --lines 30 --no-pager
    exit 1
fi
echo "The package's units work under systemd"
