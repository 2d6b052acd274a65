"""A trail says that its disk was emptied, and says that its machine was replaced only if it was (docs/storage.md)."""

import shutil

from bugs.rig import (
    Faults,
    Net,
    bug,
    deploy,
    keybraid,
    must,
    rekey,
    small,
    wait_for,
    within,
)

TIP = "tip-0-0.json"
"""Where a witness keeps the end of west's trail."""


def witnesses_with_a_tip(net: Net) -> list[str]:
    names: list[str] = net["west"].settings()["witnesses"]
    wait_for("the witnesses to note the trail", lambda: all((net[it].data / TIP).exists() for it in names))
    return names


def restart(net: Net, name: str, is_emptied: bool) -> None:
    """Returns once it has fetched what it lacks, so that no two machines are bad at once."""

    def comparisons() -> int:
        return net[name].log.read_text().count("the audit trail has been compared")

    net.kill(name)
    before = comparisons()
    if is_emptied:
        net[name].wipe()
    net.start(name)
    net.settle()
    wait_for(f"{name} to compare its trail", lambda: comparisons() > before)


@bug("W3780", "open", "verify passes", seconds=40)
def after_its_witnesses_disks(control: bool) -> Faults:
    """In the control the witnesses keep their disks."""
    with deploy(small()) as net:
        wait_for("a rekey", lambda: rekey(net.caller("alice"), net.caller("bob")) == "ok")
        # A second round is for a note that was under way during the first.
        for name in witnesses_with_a_tip(net) * (1 if control else 2):
            if (net[name].data / TIP).exists():
                restart(net, name, not control)
        restart(net, "west", True)

        def verdict() -> str:
            (file := net.root / "west.jsonl").write_text(must(net.run("audit export", "--node", "west")).stdout)
            return keybraid("audit", "verify", "--allow-partial", "--ca", net.dir / "ca.pem", file).stdout

        wait_for("the witnesses to check the trail", lambda: "have not checked" not in verdict())
        if "Unbroken" in verdict():
            yield "verify passes a trail that began anew on an emptied disk"


@bug("W3782", "open", "records that an operator replaced", seconds=25)
def after_new_keys(control: bool) -> Faults:
    """In the control no witness is away."""
    with deploy(small()) as net:
        west, away = net["west"], witnesses_with_a_tip(net)[0]
        old = shutil.copy(west.folder / "node.pem", net.root)
        before = (net[away].data / TIP).read_text()
        if not control:
            net.stop(away)
        must(keybraid("storage-key", "--config", west.config))
        net.admin("renew", "--node", "west")
        if control:
            within(10, lambda: (net[away].data / TIP).read_text() != before)
        net.admin("revoke-cert", old)
        if not control:
            before = (net[away].data / TIP).read_text()
            net.start(away)
        net.settle()
        wait_for("a new note", lambda: (net[away].data / TIP).read_text() != before)
        if "replaced the machine" in net.run("audit verify").stdout:
            yield "west has its whole trail, which records that an operator replaced it"
