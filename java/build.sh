#!/usr/bin/env bash
# Builds target/keybraid-client.jar from Debian's packages alone, with every warning an error, and prints its class path.
# Needs maven, default-jdk-headless, junit5, libgoogle-gson-java and libmaven-{compiler,jar,resources}-plugin-java.
set -euo pipefail
cd "$(dirname "$0")"
# Maven writes notes in its repository, so it gets links to Debian's.
repository=$(mktemp -d)
trap 'rm -rf "$repository"' EXIT
cp -Rs /usr/share/maven-repo/. "$repository"
# Two builds at once would spoil each other.
flock . mvn --offline -Dstyle.color=never --quiet --batch-mode -Dmaven.repo.local="$repository" -Dmaven.compiler.failOnWarning package >&2
echo "$PWD/target/keybraid-client.jar:/usr/share/java/gson.jar"
