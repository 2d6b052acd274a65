#!/usr/bin/env bash
# The same as make.sh, for a network in which slaves have collected half of each batch that has a token.
#
#   make-half-collected.sh PATH/TO/RELEASED/keybraid 0.5.0
# shellcheck source=crates/keybraid/tests/released/network.sh
source "$(dirname "$0")/network.sh" "$1" "$2-half-collected" 9

admin enrol carol --node west --recovery east
admin enrol anna --node west --recovery east
sleep 30
for slave in bob:east anna:west; do
    issue carol west "${slave%:*}" 'number=2' -H "Idempotency-Key: to-${slave%:*}" >batch.jsonl
    finish "${slave%:*}" "${slave#*:}" carol "$(head -1 batch.jsonl | jq -r .key_ID)"
    tail -1 batch.jsonl >>waiting.jsonl
done
# By then west and its recorder have forgotten the collected keys.
sleep 10
kill -STOP "${pid[@]}"
for machine in "${!pid[@]}"; do stop KILL "$machine"; done
pack waiting.jsonl
