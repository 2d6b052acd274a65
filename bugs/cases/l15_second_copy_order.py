"""Per pair, IDs strictly increase.

West, which has both Alice and Bob, is paused and loses its connections. A second copy of it gives Alice a key. The
original wakes, and for a moment hears no peer. It must refuse her, or give a higher ID. There are three rounds.
"""

import signal

from bugs.rig import Faults, Shape, bug, paced, paths, up

PEERS = "north", "south", "east"


@bug("L15", "by-timing", "came after", seconds=15)
def the_original_wakes() -> Faults:
    for _ in range(3):
        with up(Shape({"west": ["alice", "bob"]}, paths(30, "north", "south"))) as net:
            alice = net.client("alice")
            for _ in paced(20, 1):
                alice.issue("bob")
            copy = net.copy("west")
            net["west"].signal(signal.SIGSTOP)
            net.kill(*PEERS)
            net.start(*PEERS, copy)
            first = net.client("alice", copy).issue("bob")[0]["key_ID"]
            net.signal(signal.SIGSTOP, *PEERS)
            net["west"].signal(signal.SIGCONT)
            for key in alice.call("bob", "enc_keys").keys:
                if key["key_ID"] <= first:
                    yield f"{key['key_ID']} came after {first}"
