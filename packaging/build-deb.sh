#!/usr/bin/env bash
# Builds target/debian/keybraid_VERSION_ARCH.deb and prints its path. Needs dpkg-dev and Python 3.11.
# Usage: packaging/build-deb.sh [PROGRAM]    keybraidd must be beside it. Without one, build.sh builds both.
set -euo pipefail
umask 022
repo=$(realpath "$(dirname "$0")/..")
if (($#)); then
    program=$1
else
    program=$("$repo/packaging/build.sh")/keybraid
fi

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/root
share=$root/usr/share
keybraid=$root/usr/bin/keybraid
install -D --strip "$program" "$keybraid"
install --strip "$(dirname "$program")/keybraidd" "${keybraid}d"
install -D -m 644 -t "$root/usr/lib/systemd/system" "$repo"/packaging/*.service
mkdir -p "$share/doc/keybraid"
# Side by side, as in the repository, so that the guides' links to pictures and examples hold.
cp -R "$repo"/{README.md,SECURITY.md,docs,examples} "$share/doc/keybraid"
# A link to what is not packaged, such as source code, becomes its text.
# shellcheck disable=SC2016 # Perl expands these.
find "$share/doc/keybraid" -name '*.md' -execdir perl -0pi -e \
    's{\[([^][]*)\]\((?!\w+:)([^)#\s]+)[^)]*\)}{-e $2 ? $& : $1}ge' {} +
chmod -R u=rwX,go=rX "$share/doc/keybraid"
install -D -m 755 -t "$root/DEBIAN" "$repo"/packaging/debian/{postinst,prerm,postrm}
install -m 644 "$repo/packaging/debian/copyright" "$share/doc/keybraid"
sed 's/^$/./; s/^/ /' "$repo/LICENSE-MIT" >>"$share/doc/keybraid/copyright"
features=$("$keybraid" --version | sed -n 's/.*FIPS.*/fips/p')
"$repo/packaging/sbom.py" --features "$features" >"$share/doc/keybraid/sbom.cdx.json"
gzip -9n <"$repo/CHANGELOG.md" >"$share/doc/keybraid/NEWS.gz"

mkdir -p "$share"/{man/man1,bash-completion/completions,zsh/vendor-completions,fish/vendor_completions.d}
"$keybraid" manual "$share/man/man1"
gzip -9n "$share"/man/man1/*.1
ln -s keybraid-node.1.gz "$share/man/man1/keybraidd.1.gz"
"$keybraid" completions bash >"$share/bash-completion/completions/keybraid"
"$keybraid" completions zsh >"$share/zsh/vendor-completions/_keybraid"
"$keybraid" completions fish >"$share/fish/vendor_completions.d/keybraid.fish"

# Debian's tools expect to run beside a source package's control and changelog files.
version=$("$keybraid" --version | cut -d ' ' -f 2)
install -D -m 644 -t "$work/debian" "$repo/packaging/debian/control"
printf 'keybraid (%s) stable; urgency=medium\n\n  * See NEWS.gz.\n\n -- %s  %s\n' \
    "$version" "$(sed -n 's/^Maintainer: //p' "$work/debian/control")" "$(date -R)" >"$work/debian/changelog"
gzip -9n <"$work/debian/changelog" >"$share/doc/keybraid/changelog.gz"
(cd "$work" && dpkg-shlibdeps -S"$root" "$root"/usr/bin/* && dpkg-gencontrol -P"$root")

package=$repo/target/debian/keybraid_${version}_$(dpkg --print-architecture).deb
mkdir -p "$(dirname "$package")"
dpkg-deb --root-owner-group --build "$root" "$package" >/dev/null
echo "$package"
