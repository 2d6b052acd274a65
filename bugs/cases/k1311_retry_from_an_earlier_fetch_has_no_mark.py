"""A key that has crossed one path to a node must be marked in that node's later replies (docs/api.md#extensions)."""

import time

from bugs.rig import Faults, bug, deploy, ids, sites, stage

MARK = "keybraid_single_path"


@bug("K1311", "fixed", seconds=20)
def after_both_have_moved(control: bool) -> Faults:
    """Alice retries at her new home both before and after Anna collects. In the control, only after."""
    with deploy(sites(200, west=["alice", "anna"])) as net:
        alice, anna = net.caller("alice"), net.caller("anna")
        alice.token, anna.token = "issue", "collect"
        keys = alice.issue("anna")
        net.must("evacuate", "west", "--to", "east")
        if not control:
            stage(alice.issue("anna") == keys, "the first retry has the key")
        net.stop("north")
        time.sleep(2)
        collected = anna.insist("alice", "dec_keys", ids(keys))
        stage(collected.keys == keys and MARK in collected.marks, "Anna's key came over one path")
        time.sleep(2)
        retry = alice.insist("anna", "enc_keys")
        stage(retry.keys == keys, "the last retry has the key")
        if MARK not in retry.marks:
            yield "Alice's later reply from the same node has no mark"
