"""A tunnel's traffic takes no other tunnel, unless that names the destination as closely (docs/tunnels.md#the-firewall)."""

from bugs.cases.k1281_other_end_narrows_the_wider_tunnel import send_to_the_plant
from bugs.cases.s645_new_child_stops_the_tunnel import PROGRAMS
from bugs.rig import Faults, bug


@bug(
    "K1282",
    "open",
    "went by the office's session",
    seconds=15,
    root=True,
    programs=PROGRAMS,
)
def while_both_are_up(control: bool) -> Faults:
    """The office has the wider far subnet, but the narrower near one. In the control both have the same near one."""
    office = ["10.1.0.0/16" if control else "10.1.0.0/24"], ["10.2.0.0/16"]
    plant = ["10.1.0.0/16"], ["10.2.4.0/22"]
    yield from send_to_the_plant((office, plant), (office, plant))
