"""Disks and lines that are each quick enough must be quick enough together."""

from collections import Counter

from bugs.rig import Faults, Net, bug, diamond, must, now
from bugs.rig.lines import Lines
from bugs.rig.net import BASE_PORT

SYNC_MS, ROUND_TRIP_S = 60, 0.04


@bug("P531", "open", "calls were refused or late", seconds=10)
def calls_of_changing_sizes(control: bool) -> Faults:
    """There is no fault, and key to spare. The delays alone use up the time of a call for a new size."""
    with Net(shim=True) as net:
        net.file.write_text(diamond(400).text(net.new_host))
        must(net.run("bundle", net.file, "--base-port", BASE_PORT, "--link-hosts", net.new_host()))
        lines = Lines(net)
        net.install_all()
        alice = net.client("alice")
        alice.issue("bob")
        for name in [] if control else net.nodes:
            lines.set(name, round_trip_s=ROUND_TRIP_S)
            net[name].delay_syncs(SYNC_MS)
        for _ in range(10):
            alice.insist("bob", "enc_keys", seconds=2)
        outcomes: Counter[str] = Counter()
        for size in range(128, 128 + 8 * 10, 8):
            alice.token, asked = size, now()
            outcome = alice.call("bob", "enc_keys", {"size": size}).outcome
            outcomes[outcome if now() - asked < 0.2 else "late"] += 1
        if outcomes.keys() != {"ok"}:
            yield f"calls were refused or late: {dict(outcomes)}"
