#!/usr/bin/env bash
# The same as make.sh, for a network that has lost a site. Its recovery node has its wraps, tokens and mask.
#
#   make-recovered.sh PATH/TO/RELEASED/keybraid 0.5.0
# shellcheck source=crates/keybraid/tests/released/network.sh
source "$(dirname "$0")/network.sh" "$1" "$2-recovered" 3

admin enrol carol --node west --recovery east
admin enrol anna --node west --recovery east
sleep 30
{
    issue carol west bob 'number=2' -H 'Idempotency-Key: to-bob'
    issue carol west anna 'number=2' -H 'Idempotency-Key: to-anna'
    issue carol west anna number=1
    issue bob east anna number=1
} >waiting.jsonl
sleep 1
stop KILL west
rm -r machines/west/data
# This call waits until east has all of west's deeds.
until issue carol east bob number=1 -H 'Idempotency-Key: recovered' >recovered.jsonl; do sleep 1; done
sleep 1
for machine in east.standby east north south links; do stop TERM "$machine"; done
pack waiting.jsonl recovered.jsonl
