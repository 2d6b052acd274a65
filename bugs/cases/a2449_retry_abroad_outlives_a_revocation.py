"""A revoked name's keys are dead once the peer has acknowledged their voids (docs/gateways.md)."""

import uuid

from bugs.rig import Faults, bug, ids, stage, within
from bugs.rig.gateways import joined


@bug("A2449", "fixed", "collected again", seconds=25)
def between_two_keybraids() -> Faults:
    with joined() as (ours, theirs):
        alice, zoe = ours.client("alice"), theirs.client("zoe")
        keys, zoe.token = alice.issue("zoe"), uuid.uuid4()
        stage(zoe.collect("alice", keys) == zoe.collect("alice", keys) == "ok", "a retry gets the key")
        ours.must("revoke", "alice")
        if not within(30, lambda: zoe.call("alice", "dec_keys", ids(keys)).status == 400):
            yield "30 s after its master's revocation, a key was collected again abroad"
