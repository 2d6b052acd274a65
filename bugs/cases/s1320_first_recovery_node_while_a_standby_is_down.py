"""A first recovery node stops a master's keys only "until its home has confirmed the change" (docs/recovery.md).

West's standby is down, except in the control.
"""

from bugs.rig import Faults, Shape, bug, deploy, sites, stage


def shape(**terms: str) -> Shape:
    return sites(200, west=[{"name": "anna", **terms}], standbys=["west"])


@bug("S1320", "open", "Anna gets catching_up", seconds=25)
def stops_the_masters_keys(control: bool) -> Faults:
    with deploy(shape()) as net:
        if not control:
            net.kill("west.standby")
        anna = net.caller("anna", "west")
        anna.issue("bob")
        net.file.write_text(shape(recovery="east").text())
        net.admin("apply", net.file)
        net.admin("sync")
        stage('"recovery"' in (net["west"].folder / "applications.jsonl").read_text(), "west has the change")
        if (outcome := anna.insist("bob", "enc_keys", seconds=10).outcome) != "ok":
            yield f"west has the change, and Anna gets {outcome}"
