"""A device that sets `keybraid_eavesdropping` in its status raises `eavesdropping` (docs/devices.md), at either end.

The manual gives no time, so this waits for 70 s. Each control taps only the device of the link's leader.
"""

import time

from bugs.rig import Answer, Devices, Faults, bug, pair, up, within


class Tapped(Devices):
    tapped_end: int | None = None

    def status(self, end: int) -> Answer:
        alarm = {"status_extension": {"keybraid_eavesdropping": True}} if end == self.tapped_end else {}
        return 200, super().status(end)[1] | alarm


def tap(end: int, goes_dry: bool) -> Faults:
    devices = Tapped(20)
    devices.tapped_end = None if goes_dry else end
    with up(pair(devices)) as net:
        time.sleep(6)
        devices.tapped_end, devices.kbps = end, 0 if goes_dry else 20
        if not within(70, lambda: any("eavesdropping" in net[name].alarms() for name in net.nodes)):
            yield f"no alarm for the device at {('west', 'east')[end]}"


@bug("W8", "open", "no alarm for the device at east", seconds=90)
def while_it_goes_on_serving(control: bool) -> Faults:
    for end in [0] if control else [0, 1]:
        yield from tap(end, goes_dry=False)


@bug("W8", "open", "no alarm for the device at east", seconds=90)
def once_it_has_gone_dry(control: bool) -> Faults:
    for end in [0] if control else [0, 1]:
        yield from tap(end, goes_dry=True)
