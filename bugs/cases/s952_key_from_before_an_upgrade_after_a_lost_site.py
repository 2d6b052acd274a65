"""Every acknowledged key can be collected at the recovery node (docs/recovery.md), a peer's too.

The gateway and the slave's node go back to release 0.3.0 and are upgraded again. That leaves rows like those of a key that
0.3.0 itself took in. In the control they only restart.
"""

from bugs.cases.a950_going_back_hides_keys_from_a_revocation import restart
from bugs.rig import Faults, bug, sites, wait_for
from bugs.rig.foreign import beside_a_peer, foreign, new_keys, wait_for_books

PATIENCE_S = 8


@bug("S952", "open", "a relayed key gets catching_up", seconds=30)
def at_the_recovery_node(control: bool) -> Faults:
    shape = sites(200, [{"name": "alice", "recovery": "north"}], [foreign("zoe", "alice"), "bob"])
    with beside_a_peer(shape) as (net, peer):
        net.install_all()
        wait_for_books(net)
        relayed, own = peer.relay(new_keys()), net.caller("bob").issue("alice")
        for name in "west", "east":
            restart(net, name, goes_back=not control)
        wait_for_books(net)
        net.wait_for_clean_status()
        net.kill("west")
        alice = net.caller("alice", "north")
        wait_for("a key from our own network", lambda: alice.collect("bob", own) == "ok")
        if (outcome := alice.collect("zoe", relayed, PATIENCE_S)) != "ok":
            yield f"a relayed key gets {outcome} for {PATIENCE_S} s, while one from our own network is served"
