"""A node copes with empty batches, late keys and an odd status, and heeds a device's alarm (docs/devices.md)."""

from bugs.rig import Answer, Devices, Faults, bug, deploy, now, pair, within


class Late(Devices):
    """Keys reach the far end after 0.2 s. Until then its batch is empty."""

    empty: object = None

    def dec_keys(self, wanted: list[str]) -> Answer:
        if any(id in self.waiting and now() < self.waiting[id][0] + 0.2 for id in wanted):
            return 200, {"keys": self.empty}
        return super().dec_keys(wanted)


class Extended(Devices):
    extension: object = ""

    def enc_keys(self, number: int) -> Answer:
        status, body = super().enc_keys(number)
        return status, body | {"key_container_extension": self.extension}


class Tapped(Devices):
    name: object = 1

    def status(self, end: int) -> Answer:
        extra = {"source_KME_ID": self.name, "status_extension": {"keybraid_eavesdropping": True}}
        return 200, super().status(end)[1] | extra


def supplies(devices: Devices) -> Faults:
    with deploy(pair(devices)) as net:
        if (reply := net.client("alice").insist("bob", "enc_keys", seconds=10)).status != 200:
            yield f"the link gave no key in 10 s: {reply.outcome}"


@bug("S916", "fixed", seconds=15)
def an_empty_batch_is_null(control: bool) -> Faults:
    """As Go writes an empty list."""
    Late.empty = [] if control else None
    yield from supplies(Late(40))


@bug("S916", "fixed", seconds=15)
def an_unused_extension_is_text(control: bool) -> Faults:
    Extended.extension = {} if control else ""
    yield from supplies(Extended(40))


@bug("S916", "fixed", seconds=15)
def a_name_is_a_number(control: bool) -> Faults:
    Tapped.name = "1" if control else 1
    with deploy(pair(Tapped(40))) as net:
        if not within(10, lambda: "eavesdropping" in net["west"].alarms()):
            outcome = net.client("alice").insist("bob", "enc_keys", seconds=2).outcome
            yield f"a device that reports an eavesdropper raised no alarm, and a call for key got {outcome}"
