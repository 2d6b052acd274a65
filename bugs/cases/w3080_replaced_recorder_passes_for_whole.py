"""A recorder that was replaced while it was cut off is not whole, although no running machine remembers that.

West has three witnesses, and one is down during the move. In the control its second recorder keeps its disk.
"""

import signal
import time

from bugs.rig import (
    Client,
    Faults,
    Net,
    Shape,
    bug,
    deploy,
    links,
    must,
    run,
    stage,
    wait_for,
    within,
)

NEAR, FAR = ["west", "north", "south", "mid"], ["east", "new", "relay"]
SHAPE = Shape(
    {"west": ["alice"], "north": (), "south": (), "mid": (), "east": ["bob"], "new": (), "relay": ()},
    links("west-north west-south west-mid north-east south-east mid-east new-east new-relay relay-east new-mid", 300),
    at_km={it: (0, km) for km, it in enumerate(NEAR)} | {it: (400, km) for km, it in enumerate(FAR)},
)


def has_deeds(net: Net, name: str) -> bool:
    held = Client("operator", net[name].address(), net.identity("operator")).ask("GET", "/admin/v1/holdings").body
    return bool(held) and any(it["source"] == 0 and it["is_recorded"] for it, _ in held["custody"]["deeds"])


def drop(table: str, rules: str) -> None:
    must(run("nft", "-f", "-", input=f"table ip {table} {{ chain in {{ type filter hook input priority 0; {rules}; }}; }}"))


@bug("W3080", "open", "another key", seconds=45, root=True, programs=["nft"])
def its_successor_loses_its_disk(control: bool) -> Faults:
    with deploy(SHAPE) as net:
        witnesses = net["west"].settings()["witnesses"]
        stage(len(witnesses) == 3, witnesses)
        alice = net.caller("alice")
        alice.token = "first"
        alice.issue("bob")
        wait_for("a recorder", lambda: any(has_deeds(net, it) for it in witnesses))
        first, *others = sorted(witnesses, key=lambda it: not has_deeds(net, it))

        # Its present connections lose all that is sent to it, for good, and it is paused so that it makes no more.
        own = [it.split()[3].rpartition(":") for it in run("ss", "-Htnp").stdout.splitlines() if f"pid={net[first].pid}," in it]
        ports = ", ".join({port for host, _, port in own if host == "127.0.0.1"})
        drop("cut", f"ip daddr {net[first].address()[0]} drop; ip daddr 127.0.0.1 tcp dport {{ {ports} }} drop")
        net.signal(signal.SIGSTOP, first)
        alice.token = "second"
        keys = alice.issue("bob")
        wait_for("the next recorder", lambda: any(has_deeds(net, it) for it in others))
        second, third = sorted(others, key=lambda it: not has_deeds(net, it))
        time.sleep(8)

        net.kill("west", second, third)
        if not control:
            net[second].wipe()
        net.start(second)
        # A dead machine sends nothing, but this host's kernel would go on sending what the killed ones had queued.
        dead = [it.split()[2:4] for it in run("ss", "-Htn", "state", "fin-wait-1").stdout.splitlines()]
        ends = [[*a.split(":"), *b.split(":")] for a, b in dead]
        drop("dead", "; ".join(f"ip saddr {a} tcp sport {p} ip daddr {b} tcp dport {q} drop" for a, p, b, q in ends))
        must(run("nft", "delete", "table", "ip", "cut"))
        net.signal(signal.SIGCONT, first)
        within(10, net[second].is_ready)
        if not within(20, lambda: "IDs carry on" in net.admin("move", "alice", "--node", "new", "--stopped").stdout):
            return
        print(first, second, third, net.apps()['alice'])
        net.start(third)
        reply = alice.insist("bob", "enc_keys", {}, 12)
        print("the retry got", reply.outcome)
        if reply.keys and reply.keys != keys:
            bob = net.caller("bob")
            yield f"the retry got another key, and Bob got {[bob.collect('alice', it) for it in (keys, reply.keys)]}"
