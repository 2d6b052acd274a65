"""A key that has crossed one path for a moved master's retry must be marked in every later reply."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from bugs.rig import (
    Client,
    Faults,
    Key,
    Net,
    Reply,
    Shape,
    bug,
    deploy,
    ids,
    links,
    stage,
)

SHAPE = Shape(
    {"west": ["alice"], "east": ["bob"], "leaf": ()},
    links("west-north west-south north-east south-east north-south north-leaf", 200),
)
MARK = "keybraid_single_path"


@contextmanager
def after_a_retry_at_the_leaf() -> Iterator[tuple[Net, Client, list[Key]]]:
    with deploy(SHAPE) as net:
        alice = net.caller("alice")
        alice.token = "first"
        keys = alice.issue("bob")
        stage(MARK not in alice.insist("bob", "enc_keys").marks, "the key took two paths")
        net.must("move", "alice", "--node", "leaf")
        retry = alice.insist("bob", "enc_keys")
        stage(retry.keys == keys and MARK in retry.marks, "the retry's key came over one path")
        time.sleep(2)
        yield net, alice, keys


def judge(whose: str, reply: Reply, keys: list[Key]) -> Faults:
    stage(reply.keys == keys, f"{whose} reply has the key")
    if MARK not in reply.marks:
        yield f"{whose} reply has no mark"


@bug("K1002", "fixed", seconds=20)
def after_the_slaves_node_loses_its_disk(control: bool) -> Faults:
    """In the control, it restarts on its own disk."""
    with after_a_retry_at_the_leaf() as (net, _, keys):
        net.kill("east")
        if not control:
            net["east"].wipe()
        net.start("east")
        yield from judge("Bob's", net.caller("bob").insist("alice", "dec_keys", ids(keys)), keys)


@bug("K1002", "fixed", seconds=20)
def after_the_master_moves_back(control: bool) -> Faults:
    """In the control, she stays."""
    with after_a_retry_at_the_leaf() as (net, alice, keys):
        if not control:
            net.must("move", "alice", "--node", "west")
        yield from judge("Alice's", alice.insist("bob", "enc_keys"), keys)
