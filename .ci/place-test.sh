#!/usr/bin/env bash
# Runs a test program for Cargo. The simulator's keep every core busy, so they wait until the lock is free, and get all.
# Usage: place-test.sh ALL_CORES LOCK PROGRAM...
if [[ ${CARGO_PKG_NAME:-} == keybraid-sim ]]; then
    exec flock "$2" taskset --cpu-list "$1" "${@:3}"
fi
exec "${@:3}"
