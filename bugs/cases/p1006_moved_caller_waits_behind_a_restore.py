"""After a lost disk, a key that a call waits for comes back ahead of the backlog. So it must if the caller has moved."""

from collections.abc import Iterator
from contextlib import contextmanager

from bugs.rig import Client, Faults, Key, Net, bug, deploy, sites

LARGE = {"number": 16, "size": 8192}
BATCHES = 64
PATIENCE_S = 8


@contextmanager
def after_a_lost_disk(node: str, slave: str, control: bool) -> Iterator[tuple[Net, Client, list[Key]]]:
    """Yields the oldest key of a backlog. In the control, nobody has moved."""
    with deploy(sites(20_000, west=("alice", "anna"))) as net:
        alice = net.caller("alice")
        alice.token = "first"
        keys = alice.issue(slave)
        later = net.client("alice")
        for _ in range(BATCHES):
            later.issue(slave, **LARGE)
        if not control:
            net.must("evacuate", "west", "--to", "south")
        net.kill(node)
        net[node].wipe()
        net.start(node)
        net.settle()
        yield net, alice, keys


@bug("P1006", "fixed", seconds=30)
def a_slave_within_the_site(control: bool) -> Faults:
    with after_a_lost_disk("west", "anna", control) as (net, _, keys):
        if (outcome := net.caller("anna").collect("alice", keys, PATIENCE_S)) != "ok":
            yield f"Anna still gets {outcome} after {PATIENCE_S} s"


@bug("P1006", "fixed", seconds=30)
def a_masters_retry(control: bool) -> Faults:
    with after_a_lost_disk("east", "bob", control) as (_, alice, keys):
        if (retry := alice.insist("bob", "enc_keys", seconds=PATIENCE_S)).keys != keys:
            yield f"the retry still gets {retry.outcome} after {PATIENCE_S} s"
